"""The five promises, while real nodes fail under load. The harness is bench/faults."""

import asyncio
import json
import os
import runpy
import subprocess
import sys
from types import SimpleNamespace

import pytest
from cluster import ROOT, binary
from fleet import Broken, promise

sys.path.append(str(ROOT / "bench/faults"))

import check_answers
import check_credit
import check_recovery
import check_room
import check_service
import check_tenants
import traffic
from record import Record, Recorder, Verdict

# Runs without --quick have 20 workers and six clients, so only one of them runs at a time.
full_size = pytest.mark.xdist_group("full-size")


def harness(*arguments, may_breach=()):
    argv = [sys.executable, ROOT / "bench/faults/run", *arguments]
    environment = os.environ | {"QUILLPATH_BIN": binary()}
    run = subprocess.run(argv, env=environment, capture_output=True, text=True, timeout=900)
    # The last line of a failure's output says where its record is kept.
    assert run.returncode == 0 or may_breach, run.stdout + run.stderr
    figures = json.loads(run.stdout.splitlines()[-1])
    assert set(figures["breaches"]) <= set(may_breach), run.stdout + run.stderr
    return figures


@pytest.mark.long
def test_every_promise_holds_through_every_kind_of_fault():
    figures = harness("--quick")
    # A run that never resumed a stream, used a tier or saw credit lapse would prove nothing of it.
    proofs = ["resumed_streams", "tokens_peer", "tokens_store", "stale_after_silence_s"]
    proofs += [f"answered_as_{form}" for form in ("chat", "messages", "responses")]
    for figure in [
        *proofs,
        "stopped_answers",
        "credit_due_on_return",
        "requests_with_certain_room",
    ]:
        assert figures[figure] > 0, figure


@pytest.mark.long
def test_the_promises_hold_when_links_are_encrypted_and_wall_clocks_disagree():
    faults = "cut-worker-both,restart-store,restart-router"
    figures = harness("--quick", "--tls", "--skew", "--only", faults)
    assert figures["stale_after_silence_s"] > 0 and figures["tokens_peer"] > 0


@pytest.mark.long
def test_a_worker_whose_events_do_not_arrive_does_not_hold_a_restarted_router_up():
    faults = "restart-router-beside-delay-events,restart-router-beside-lose-events"
    assert harness("--quick", "--only", faults)["credit_due_on_return"] > 0


@pytest.mark.long
def test_the_promises_for_engines_hold_through_bridges():
    faults = "kill-engine,lose-events-engine,pause-worker"
    figures = harness("--quick", "--bridged", "--only", faults)
    assert figures["stale_after_silence_s"] > 0 and figures["answered_as_chat"] > 0


@pytest.mark.long
def test_a_small_prompt_at_starved_engines_is_answered_or_refused_in_time(tmp_path):
    flags = ["--quick", "--bridged", "--record", tmp_path / "record"]
    harness(*flags, "--only", "stall-before-deadline")


def shares_no_salt(folder):
    """A hit with the right answer was then on the tenant's own blocks."""
    verdict = Verdict()
    check_tenants.check_salts(Record([folder]), verdict)
    return not verdict.breaches


@pytest.mark.long
@full_size
@pytest.mark.xfail(reason="refusals_through_bridges", raises=Broken, strict=False)
def test_engines_refuse_nothing_after_an_overload_or_for_a_longer_route(tmp_path):
    """Whether it shows depends on the machine, so it may pass."""
    flags = ["--bridged", "--record", tmp_path / "record"]
    figures = harness(*flags, "--only", "overload,delay", may_breach=["service"])
    promise(not figures["breaches"], figures)


@pytest.mark.long
def test_requests_in_a_slowed_fleet_of_engines_hit_only_what_others_sent(tmp_path):
    flags = ["--quick", "--bridged", "--record", tmp_path / "record"]
    harness(*flags, "--only", "slow-fleet")
    assert shares_no_salt(tmp_path / "record")


@pytest.mark.long
@full_size
def test_a_prompt_that_comes_just_as_a_store_exits_is_read_from_the_others(tmp_path):
    rounds = ",".join(["resize-stores"] * 3)
    flags = ["--load", "0.2", "--record", tmp_path / "record"]
    harness(*flags, "--only", rounds)
    rows = "".join(it.read_text() for it in (tmp_path / "record").glob("*.jsonl")).splitlines()
    audits = [json.loads(it) for it in rows if "no hit is lost when a store leaves" in it]
    assert len(audits) == 12
    promise(all(it["ok"] for it in audits), audits)


@pytest.mark.long
def test_a_fleet_on_tight_links_recovers_from_a_dip():
    figures = harness("--quick", "--congested", "1.5", "--load", "0.76", "--only", "dip-workers-2")
    assert figures["recovery_2_s_dip_of_workers_s"] <= 3


def test_a_cluster_that_the_harness_did_not_start_can_be_watched(cluster):
    files = ["--cluster", cluster.folder / "cluster.json"]
    files += ["--tenants", cluster.folder / "tenants.toml"]
    figures = harness("watch", *files, "--seconds", "4", "--rate", "5", "--clients", "1")
    assert figures["credit_given"] > 0 and figures["stranger_samples"] > 0


# The checks excuse some things that look like breaches. These records lie on both sides of each.


def breaches(check, folder, rows):
    recorder = Recorder(folder)
    with recorder.file:
        setup = {"own_fleet": True, "bridged": False, "decode": 12, "speed": 1, "tenants": ["acme"]}
        recorder.write("setup", at=0, **setup)
        for row in rows:
            recorder.write(**row)
    verdict = Verdict()
    check(Record([folder]), verdict)
    return [breach for found in verdict.breaches.values() for breach in found]


def fault(name, effect, start, end):
    row = {"kind": "fault", "name": name, "nodes": ["worker-0"], "effect": effect}
    return row | {"start": start, "end": end}


@pytest.mark.parametrize(
    ("effect", "ago", "lost", "text", "is_wrong", "is_breach"),
    [
        pytest.param("dead", 0.5, 1, "a", False, False, id="lost its worker"),
        pytest.param("cut", 3, 1, "a", False, False, id="lost it while TCP backed off"),
        pytest.param("dead", 0.5, 0, "a", False, True, id="no attempt was lost"),
        pytest.param("dead", 0.5, 1, "a", True, True, id="the answer was wrong"),
        pytest.param("dead", 3, 1, "a", False, True, id="long after a crash"),
        pytest.param("cut", 11, 1, "a", False, True, id="long after a partition"),
        pytest.param("cut", 3, 1, "", False, True, id="no text shows whose blocks they were"),
    ],
)
def test_a_hit_on_a_new_prompt_is_excused_only_as_its_own_first_try(
    tmp_path, effect, ago, lost, text, is_wrong, is_breach
):
    rows = [*hit_on_new_prompt(text, is_wrong, lost), fault("any", effect, 1, 20 - ago)]
    found = breaches(check_tenants.check, tmp_path, rows)
    assert len(found) == is_breach, found


def test_a_slowed_fleet_excuses_no_hit_on_a_new_prompt(tmp_path):
    rows = [*hit_on_new_prompt("a", False, 1), fault("slow", "", 1, 30) | {"speed": 0.5}]
    assert breaches(check_tenants.check, tmp_path, rows)


def hit_on_new_prompt(text, is_wrong, lost):
    """A request, and its router's counts before and after it."""
    attempt = {"router": "router-0", "sent": 20, "head": 22, "text": text}
    attempt["sources"] = {"fast": 160, "computed": 0}
    request = {"kind": "request", "at": 20, "tenant": "acme", "salt": "", "attempts": [attempt]}
    request |= {"segments": [["new", 160]]} | ({"is_wrong": True} if is_wrong else {})
    counts = {"kind": "losses", "node": "router-0"}
    before = {"asked": 19.9, "answered": 19.9, "count": 7}
    after = {"asked": 22.1, "answered": 22.1, "count": 7 + lost}
    return [request, counts | before, counts | after]


LATE_EVICTION = """
import asyncio, sys, time, types
import keeping

async def main(destroyed):
    began, held = time.monotonic(), (1 << 1024) - 1

    async def stored(faults, markers):
        return [held >> 64 * (time.monotonic() - began > 2.2)]

    keeping.stored, audits = stored, []
    faults = types.SimpleNamespace(audit=lambda *audit: audits.append(audit[2:]))
    async with keeping.losing_nothing(faults, ["a prompt"], "a fault"):
        await asyncio.sleep(began + 2.3 - time.monotonic())
        held >>= destroyed
    print(*audits[-1])

asyncio.run(main(int(sys.argv[1])))
"""


@pytest.mark.parametrize(("destroyed", "is_sound"), [(0, True), (1, False)])
def test_an_eviction_for_a_late_write_is_no_loss_and_one_block_more_is(destroyed, is_sound):
    # It needs a process of its own, because the harness too has a module named `fleet`.
    argv = [sys.executable, "-c", LATE_EVICTION, str(destroyed)]
    environment = os.environ | {"PYTHONPATH": str(ROOT / "bench")}
    said = subprocess.check_output(argv, cwd=ROOT / "bench/faults", env=environment, text=True)
    assert said == f"{is_sound} {destroyed} of 960 were lost\n"


def test_a_keep_alive_is_no_token_and_no_garble():
    # Another benchmark has a module of the same name.
    client = runpy.run_path(ROOT / "bench/faults/client.py")

    def read(*chunks, is_engines=True):
        async def arrive():
            for chunk in chunks:
                yield chunk

        headers = {"x-quillpath-tokens": "computed=1", "x-quillpath-worker": "worker-0"}
        headers["content-type"] = "text/event-stream"
        response = SimpleNamespace(headers=headers, status=200, sent=0, chunks=arrive)
        attempt = {"text": "", "gap": 0, "events": 0, "ids": []}
        attempt |= {"engine_salt": "any"} if is_engines else {}
        return asyncio.run(client["read"]("ids", response, attempt, None)), "first" in attempt

    alive, done = b":\n\n", b"data: [DONE]\n\n"
    assert read(alive, alive * 2) == ("short", False)
    assert read(alive, alive + done) == ("whole", True)
    for garbled in [done, alive], [b"x\n\n"]:
        with pytest.raises(ValueError):
            read(*garbled)
    with pytest.raises(ValueError):
        read(alive, is_engines=False)


def test_a_plan_that_fails_leaves_no_open_request_out_of_the_record():
    recorded = []

    async def send(stop):
        await stop.wait()
        recorded.append("the open requests")

    async def plan():
        raise LookupError

    with pytest.raises(LookupError):
        asyncio.run(traffic.under_load(plan(), send, []))
    assert recorded


def samples(nature, held, credited):
    """Four a second of one worker and one router, which name the blocks in these spans of time."""
    sides = [("holding", "worker-0", held), ("credit", "router-0", credited)]
    return [
        {"kind": kind, "node": node, "role": "worker", "marker": "m", "nature": nature}
        | {"asked": at, "answered": at + 0.01, "coming": []}
        | {"ranges": [["worker-0", 0, 10] for start, end in spans if start <= at < end]}
        for at in (quarter / 4 for quarter in range(200))
        for kind, node, spans in sides
    ]


@pytest.mark.parametrize(
    ("nature", "is_reset", "credited", "is_breach"),
    [
        pytest.param("hot", True, [(0, 31), (38.2, 40)], False, id="came and went unseen"),
        pytest.param("hot", True, [(0, 31), (38.2, 44)], True, id="and stayed credited"),
        pytest.param("hot", True, [(0, 39)], True, id="never withdrawn"),
        pytest.param("hot", False, [(0, 31), (38.2, 40)], True, id="restored with no reset"),
        pytest.param("planted", True, [(0, 31), (38.2, 40)], True, id="never sent again"),
    ],
)
@pytest.mark.parametrize(
    "reset", [fault("evict", "", 38.1, 38.11), fault("kill", "dead", 38.1, 38.2)]
)
def test_a_reset_excuses_only_credit_for_blocks_that_could_have_come_back(
    tmp_path, reset, nature, is_reset, credited, is_breach
):
    """The worker loses a marker at 30 s, and no later sample shows it. The reset is at 38.1 s."""
    rows = [reset] * is_reset + samples(nature, [(0, 30)], credited)
    found = breaches(check_credit.check, tmp_path, rows)
    assert any("eviction" in breach for breach in found) == is_breach, found


@pytest.mark.parametrize(
    ("held", "credited", "is_breach"),
    [
        pytest.param([(0, 30), (45, 50)], [(0, 31), (38.2, 40)], False, id="came back unseen"),
        pytest.param([(0, 30), (45, 50)], [(0, 31), (38.2, 44)], True, id="outlived the lease"),
        pytest.param([(0, 30), (45, 50)], [(0, 31), (37, 40)], True, id="restored too early"),
        pytest.param([(0, 30)], [(0, 31), (38.2, 40)], True, id="never came back"),
    ],
)
def test_a_silence_excuses_only_credit_for_blocks_that_did_come_back(
    tmp_path, held, credited, is_breach
):
    rows = samples("hot", held, credited)
    for row in rows:
        if row["kind"] == "holding" and 38.1 < row["asked"] < 45:
            row["ranges"] = None
    found = breaches(check_credit.check, tmp_path, rows)
    assert any("after its" in breach for breach in found) == is_breach, found


@pytest.mark.parametrize(
    ("refused_from", "overload_at", "is_breach"), [(23, 23, False), (22, 23, True), (23, 27, True)]
)
def test_a_later_overload_excuses_only_the_refusals_that_it_met(
    tmp_path, refused_from, overload_at, is_breach
):
    requests = [
        {"at": at, "attempts": [{"ended": at, "end": "whole" if at < refused_from else "refused"}]}
        for at in (22 + tenth / 10 for tenth in range(40))
    ]

    def check(record, verdict):
        check_service.check_waking(record, 22, requests, verdict)

    found = breaches(check, tmp_path, [fault("overload", "", overload_at, 40) | {"room": False}])
    assert len(found) == is_breach, found


@pytest.mark.parametrize(("cut", "cut_at"), [("router-1", 23), ("router-0", 23), ("router-1", 25)])
def test_no_later_partition_excuses_refusals_after_a_router_woke(tmp_path, cut, cut_at):
    times = (22 + tenth / 10 for tenth in range(40))
    requests = [
        request_at(at, at, "router-1", end="whole" if at < 23 else "refused") for at in times
    ]

    def check(record, verdict):
        check_service.check_waking(record, 22, requests, verdict)

    assert breaches(check, tmp_path, [fault("partition", "cut", cut_at, 40) | {"nodes": [cut]}])


@pytest.mark.parametrize(
    ("slow_until", "tokens", "seconds", "is_breach"),
    [
        pytest.param(5, 13, 10.9, False, id="a second of decoding"),
        pytest.param(5, 13, 11.1, True, id="and a late first token"),
        pytest.param(5, 1, 10.05, True, id="cut by a stop string"),
        pytest.param(40, 13, 12.4, False, id="slowed decoding"),
        pytest.param(40, 13, 12.6, True, id="slowed, and a late first token"),
        pytest.param(25, 13, 11.1, True, id="slowed only while it waited"),
        pytest.param(40, None, 11.1, True, id="refused while slowed"),
    ],
)
def test_an_unstreamed_answer_is_allowed_its_decoding_and_no_more(
    tmp_path, slow_until, tokens, seconds, is_breach
):
    request = {"stream": False, "max_tokens": 13, "segments": [["new", 160]]}
    attempt = {"router": "router-0", "sent": 20, "head": 20 + seconds, "ended": 20 + seconds}
    attempt |= {"gap": 0} | ({"end": "whole", "usage": [160, tokens, 0]} if tokens else {})
    attempt.setdefault("end", "refused")

    def check(record, verdict):
        check_answers.check_wait(record, request, attempt, verdict)

    found = breaches(check, tmp_path, [fault("slow fleet", "", 1, slow_until) | {"speed": 0.4}])
    assert len(found) == is_breach, found


def request_at(at, head, router="router-0", **attempt):
    attempt = {"router": router, "sent": at, "head": head, "ended": head, "end": "whole"} | attempt
    row = {"kind": "request", "at": at, "due": at, "tenant": "acme", "salt": "", "stream": True}
    return row | {"segments": [["seen", 16]], "attempts": [{"status": 200} | attempt]}


@pytest.mark.parametrize(
    ("new", "is_breach"),
    [
        pytest.param(request_at(25, 26), True, id="went ahead"),
        pytest.param(request_at(21, 26), False, id="came before the stall could be known"),
        pytest.param(request_at(25, 30), False, id="accepted after the error"),
        pytest.param(request_at(25, 26, "router-1"), True, id="at another router"),
        pytest.param(request_at(25, 29, "router-1"), False, id="there, as workers came back"),
        pytest.param(request_at(25, 29), True, id="here, as workers came back"),
        pytest.param(request_at(25, 26, status=429), False, id="refused"),
    ],
)
def test_no_new_request_may_pass_a_stream_that_is_then_given_up(tmp_path, new, is_breach):
    lost = request_at(15, 16, last=20, ended=29.3, end="error")
    assert len(breaches(check_answers.check_precedence, tmp_path, [lost, new])) == is_breach


def test_a_stream_that_is_given_up_at_once_beside_a_shortage_is_a_breach(tmp_path):
    lost = request_at(15, 16, last=20, ended=22, end="error")
    rows = [fault("slow fleet", "slowed", 19, 30) | {"room": False}, lost, request_at(21, 21.5)]
    assert breaches(check_answers.check_precedence, tmp_path, rows)


@pytest.mark.parametrize(("healed", "is_breach"), [(12, True), (14, False)])
def test_giving_a_stream_up_early_makes_no_older_fault_an_excuse(tmp_path, healed, is_breach):
    lost = request_at(15, 16, last=20, ended=24, end="error")
    cut = fault("partition", "cut", 5, healed) | {"nodes": ["router-0"]}
    rows = [lost, cut, request_at(21, 22, "router-1")]
    assert len(breaches(check_answers.check_precedence, tmp_path, rows)) == is_breach


@pytest.mark.parametrize(("router", "is_breach"), [("router-0", True), ("router-1", False)])
def test_a_cut_off_router_answers_only_for_the_requests_that_it_accepted_itself(
    tmp_path, router, is_breach
):
    lost = request_at(15, 16, last=20, ended=29.3, end="error")
    cut = fault("partition", "cut", 20, 30) | {"nodes": ["router-0"]}
    found = breaches(
        check_answers.check_precedence, tmp_path, [lost, cut, request_at(25, 26, router)]
    )
    assert len(found) == is_breach, found


@pytest.mark.parametrize(
    ("first_try", "at", "is_breach"),
    [
        pytest.param({}, 22, False, id="answered"),
        pytest.param({"status": 503, "end": "refused"}, 22, True, id="sent elsewhere"),
        pytest.param({"status": 429, "end": "refused"}, 22, True, id="told to wait"),
        pytest.param({"end": "error"}, 22, True, id="had to resume"),
        pytest.param({"status": 429, "end": "refused"}, 19, False, id="sent before"),
    ],
)
def test_nothing_excuses_a_refusal_where_the_harness_made_sure_of_room(
    tmp_path, first_try, at, is_breach
):
    request = request_at(at, at, **first_try)
    request["attempts"] += request_at(at, at, "router-1")["attempts"]
    pause = fault("pause", "frozen", 15, 19) | {"nodes": ["router-0"], "room": False}
    span = {"kind": "room", "name": "a pause", "start": 20, "end": 25}
    found = breaches(check_room.check, tmp_path, [pause, span, request, request_at(21, 21)])
    assert len(found) == is_breach, found


@pytest.mark.parametrize(
    ("tenant", "at", "is_breach"),
    [("globex", 21, True), ("globex", 22, False), ("acme", 21, False)],
)
def test_a_quiet_tenant_may_be_refused_only_once_an_overload_has_lasted(
    tmp_path, tenant, at, is_breach
):
    refused = request_at(at, at, status=429, end="refused") | {"tenant": tenant}
    rows = [fault("overload", "", 20, 32) | {"room": False}, refused]
    assert len(breaches(check_room.check, tmp_path, rows)) == is_breach


@pytest.mark.parametrize(
    ("status", "at", "router", "is_overloaded", "is_breach"),
    [
        pytest.param(503, 21, "router-0", False, False, id="sent elsewhere"),
        pytest.param(429, 21, "router-0", False, True, id="told to wait"),
        pytest.param(429, 21, "router-0", True, False, id="in an overload, before it could know"),
        pytest.param(429, 26, "router-0", True, True, id="in an overload, once it had to know"),
        pytest.param(503, 21, "router-1", False, True, id="by a sound router"),
    ],
)
def test_a_cut_off_router_answers_503_and_no_other_does(
    tmp_path, status, at, router, is_overloaded, is_breach
):
    rows = [fault("partition", "cut", 20, 30) | {"nodes": ["router-0"]}]
    rows += [fault("overload", "", 15, 30) | {"room": False}] * is_overloaded
    rows.append(request_at(at, at, router, status=status, end="refused"))
    found = breaches(check_room.check, tmp_path, rows)
    assert len(found) == is_breach, found


@pytest.mark.parametrize(
    ("pause", "seconds", "marks", "is_breach"),
    [
        pytest.param((20, 20.8), 10.1, {}, True, id="a stall counts as waiting"),
        pytest.param((29.5, 30.3), 10.4, {}, False, id="unless it comes at the deadline"),
        pytest.param((20, 27), 16.9, {}, False, id="a long pause is set aside"),
        pytest.param((1, 2), 19.9, {"max_wait": 20}, False, id="within a longer limit"),
        pytest.param((1, 2), 20.1, {"max_wait": 20}, True, id="past a longer limit"),
    ],
)
def test_only_a_routers_long_pause_or_a_tenants_limit_allows_a_longer_wait(
    tmp_path, pause, seconds, marks, is_breach
):
    request = request_at(20, 20 + seconds, gap=0) | marks

    def check(record, verdict):
        check_answers.check_wait(record, request, request["attempts"][0], verdict)

    found = breaches(check, tmp_path, [fault("pause", "frozen", *pause) | {"nodes": ["router-0"]}])
    assert len(found) == is_breach, found


@pytest.mark.parametrize(("has_room", "is_breach"), [(True, True), (False, False)])
def test_one_refusal_in_thousands_is_a_breach_while_there_is_room(tmp_path, has_room, is_breach):
    rows = [request_at(20, 21)] * 3000 + [request_at(20, 21, status=429, end="refused")]

    def check(record, verdict):
        check_service.check_refusals(record, record.requests, verdict)

    found = breaches(check, tmp_path, [*rows, fault("kill", "dead", 19, 25) | {"room": has_room}])
    assert len(found) == is_breach, found


@pytest.mark.parametrize(("computed_s", "is_breach"), [(9, False), (1, True)])
def test_a_large_prompt_is_allowed_only_the_compute_that_it_got(tmp_path, computed_s, is_breach):
    request = request_at(20, 38, end="refused", gap=0) | {"segments": [["large", 200_000]]}

    def check(record, verdict):
        check_answers.check_wait(record, request, request["attempts"][0], verdict)

    progress = {"kind": "progress", "segment": "large", "seconds": computed_s}
    assert len(breaches(check, tmp_path, [progress])) == is_breach


@pytest.mark.parametrize(("slow_second", "is_breach"), [(22, False), (23, True), (29, True)])
def test_recovery_lasts_until_the_last_second_that_misses_the_limits(
    tmp_path, slow_second, is_breach
):
    times = (20 + tenth / 10 for tenth in range(120))
    rows = [request_at(at, at + (0.6 if int(at) == slow_second else 0.4)) for at in times]
    dip = fault("dip", "slowed", 18, 20) | {"room": False, "recovery": 12}
    assert len(breaches(check_recovery.check, tmp_path, [dip, *rows])) == is_breach


@pytest.mark.parametrize(("sent", "ended"), [(25, 34.3), (29.5, 38.8), (31.8, 36), (31.8, 31.9)])
def test_the_next_shortage_excuses_no_refusal_of_a_recovery(tmp_path, sent, ended):
    dip = fault("dip", "slowed", 18, 20) | {"room": False, "recovery": 12}
    following = fault("dip", "slowed", 32, 40) | {"room": False}
    refused = request_at(sent, ended, status=429, end="refused")
    rows = [dip, following, refused, *[request_at(sent, sent + 0.1)] * 300]
    assert len(breaches(check_recovery.check, tmp_path, rows)) == 1
