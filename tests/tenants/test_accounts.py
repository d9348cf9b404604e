"""Limits and the request log hold while routers and workers are slow, paused, stopped or killed."""

import contextlib
import itertools
import json
import resource
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from urllib.parse import urlsplit
from zlib import crc32

import pytest
import tenancy
from clients import prompt_of
from cluster import ROOT, binary, eventually
from distance import Distance
from engine import MODEL
from fleet import ask, credit, in_background, key, known_bug, metric, promise
from tenancy import purge

#: So many, that each router is the arbiter of some.
TENANTS = [f"t{number}" for number in range(24)]
VOCABULARY = ROOT / "crates/prompt/vocabulary"


def limited(nodes, count, limit="requests_per_minute = 1", flags=lambda _: []):
    nodes.list_tenants(warm=limit and "open_requests = 99", **dict.fromkeys(TENANTS, limit))
    addresses = [nodes.address() for _ in range(count)]
    routers = [nodes.router(*flags(address), listen=address) for address in addresses]
    nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    return routers


def ask_all(routers):
    """One small request of each tenant, all at once."""
    with ThreadPoolExecutor(len(TENANTS)) as pool:
        pairs = zip(itertools.cycle(routers), TENANTS)
        return list(pool.map(lambda it: ask(it[0], [1], it[1], max_tokens=1, timeout=15), pairs))


def statuses(*routers):
    return {answer.status for answer in ask_all(routers)}


def proxied(nodes, count, limit="requests_per_minute = 1"):
    """Routers that have linked, and the proxies through which they reach each other."""
    distance, proxies = Distance(nodes), []

    def behind_proxy(address):
        proxies.append(distance.proxy(address))
        return ["--advertise", proxies[-1].address]

    routers = limited(nodes, count, limit, behind_proxy)
    for router in routers:
        assert ask(router, [1], "warm", max_tokens=1).status == 200
    return routers, proxies


def delay(proxies, seconds):
    for proxy in proxies:
        proxy.delay = seconds


def served_at_once(routers):
    """Each tenant asks three routers at the same time. Gives how often tenants were served."""
    with ThreadPoolExecutor(3) as pool:
        rounds = list(pool.map(lambda turn: ask_all(routers[turn:] + routers[:turn]), range(3)))
    assert all(it.status in (200, 429) and it.ended < 10 for answers in rounds for it in answers)
    return {sum(it.status == 200 for it in answers) for answers in zip(*rounds, strict=True)}


@pytest.mark.alone
@pytest.mark.parametrize("settling_s", [0, 2])
def test_far_routers_hold_no_request_for_long_and_still_share_one_limit(nodes, settling_s):
    routers, proxies = proxied(nodes, 12, "requests_per_minute = 2")
    assert statuses(*routers) == {200}
    delay(proxies, 0.3)
    time.sleep(settling_s)
    assert served_at_once(routers) == {1}
    assert served_at_once(routers[1:] + routers[:1]) == {0}


@known_bug("sudden_delay_splits_limit")
def test_a_sudden_delay_of_seconds_gives_no_tenant_more_than_its_limit(nodes):
    routers, proxies = proxied(nodes, 3)
    # An arbiter's own grants must not reach the others before they pass it over.
    delay(proxies, 5)
    assert (served := served_at_once(routers)) <= {1, 2, 3}
    assert served_at_once(routers) == {0}
    promise(served == {1}, served)


def test_a_router_that_hears_no_other_serves_tenants_that_have_used_nothing(nodes):
    """It cannot tell this from the delay above, in which the others have served them."""
    (router, *others), _ = proxied(nodes, 3)
    with others[0].paused(), others[1].paused():
        assert statuses(router) == {200}


@pytest.mark.parametrize("seconds", [1, 3])
def test_a_router_that_wakes_reads_the_last_news_of_one_that_has_stopped(nodes, seconds):
    (leaving, staying), _ = proxied(nodes, 2, "output_tokens_per_minute = 1000")
    hang_up, begun = threading.Event(), set()

    def stream(tenant):
        def on_event(_):
            return begun.add(tenant) or hang_up.is_set()

        ask(leaving, [1], tenant, max_tokens=1000, stream=True, on_event=on_event)

    clients = [in_background(stream, tenant) for tenant in TENANTS]
    eventually(lambda: len(begun) == len(TENANTS), "the streams")
    assert statuses(staying) == {429}
    with staying.paused():
        hang_up.set()
        for client in clients:
            client.join()
        assert leaving.stop() == 0
        time.sleep(seconds)
    assert statuses(staying) == {200}


def test_a_far_router_that_keeps_stalling_answers_in_time(nodes):
    (router, *_), proxies = proxied(nodes, 4, "requests_per_minute = 1000")
    delay(proxies, 0.7)
    time.sleep(3)
    with ThreadPoolExecutor(48) as pool:
        asked = []
        while len(asked) < 48 or not all(it.done() for it in asked):
            with router.paused():
                time.sleep(0.9)
            for _ in range(6):
                if len(asked) < 48:
                    tenant = TENANTS[len(asked) % len(TENANTS)]
                    asked.append(pool.submit(ask, router, [1], tenant, max_tokens=1, timeout=15))
                time.sleep(1 / 6)
    assert {(it.result().status, it.result().ended < 10) for it in asked} == {(200, True)}


def test_a_far_router_that_wakes_waits_for_those_that_are_on_their_way(nodes):
    (awake, _, sleeper), proxies = proxied(nodes, 3)
    delay(proxies, 0.5)
    time.sleep(2)
    with sleeper.paused():
        time.sleep(3)
        assert statuses(awake) == {200}
        time.sleep(1)
    assert statuses(sleeper) == {429}, (sleeper.process.poll(), sleeper.log())


def test_a_files_first_limit_is_shared_from_its_first_request(nodes):
    routers, served, refusing = limited(nodes, 4, ""), [], set()

    def client(router):
        while len(refusing) < len(routers):
            answer = ask(router, [1], "t0", max_tokens=1)
            if answer.status != 200:
                refusing.add(router.name)
            elif "x-ratelimit-limit-requests" in answer.headers:
                served.append(router.name)

    with ThreadPoolExecutor(len(routers)) as pool:
        pool.map(client, routers)
        nodes.list_tenants(t0="requests_per_minute = 5")
    assert len(served) == 5


def test_a_burst_while_a_router_starts_gets_one_limit(nodes):
    *others, restarted = limited(nodes, 4, "requests_per_minute = 40")
    turns = itertools.product(range(60), TENANTS, others)
    with ThreadPoolExecutor(24) as pool:
        restart = pool.submit(restarted.restart)
        answers = pool.map(lambda it: (it[1], ask(it[2], [1], it[1], max_tokens=1).status), turns)
        served = Counter(tenant for tenant, status in answers if status == 200)
    assert restart.result() and set(served.values()) == {40}


def test_usage_outlasts_two_routers_that_die_together(nodes):
    *doomed, survivor = limited(nodes, 3)
    assert statuses(*doomed) == {200}
    assert statuses(*doomed) == {429}
    for router in doomed:
        router.process.kill()
    assert statuses(survivor) == {429}


@pytest.mark.parametrize("seconds", [1, 3, pytest.param(30, marks=pytest.mark.lasting)])
def test_a_router_that_wakes_knows_what_was_used_meanwhile(nodes, seconds):
    awake, *_, sleeper = limited(nodes, 4)
    with ThreadPoolExecutor(1) as pool:
        with sleeper.paused():
            time.sleep(seconds)
            assert statuses(awake) == {200}
            second = pool.submit(statuses, sleeper)
            time.sleep(0.2)
        assert second.result() == {429}


def test_a_router_that_starts_judges_nobody_before_it_has_heard_all(nodes):
    # Routers that start apart also dial a new one at different times.
    served, *asking, restarted = limited(nodes, 5, flags=lambda _: time.sleep(0.06) or [])
    assert statuses(served) == {200}
    with ThreadPoolExecutor(1) as pool:
        for turn in range(4):
            restart = pool.submit(restarted.restart, "--data", nodes.folder / f"empty-{turn}")
            ready = pool.submit(lambda: statuses(restarted.answers("/ready")))
            while not ready.done():
                assert statuses(*asking) == {429}
            assert restart.result() and ready.result() == {429}


def test_a_step_of_the_wall_clock_across_a_restart_gives_no_fresh_minute(nodes):
    (router,) = limited(nodes, 1)
    assert statuses(router) == {200}
    router.stop()
    file = nodes.folder / router.name / "usage.json"
    saved = json.loads(file.read_text())["contents"]
    saved["unix_time"]["secs"] -= 120
    text = json.dumps(saved)
    file.write_text(f'{{"crc32":{crc32(text.encode())},"contents":{text}}}')
    router.start()
    nodes.ready()
    assert statuses(router) == {429}


def ids_logged(nodes, router):
    return [line["id"] for line in nodes.logged(router)]


def test_a_router_that_stops_logs_the_requests_that_a_paused_worker_had(nodes):
    router, frozen = nodes.router(), nodes.worker()
    nodes.ready()
    prompt = prompt_of(1, 4096)
    assert ask(router, prompt).is_whole
    nodes.worker()
    nodes.ready()
    with frozen.paused():
        in_background(lambda: ask(router, prompt, headers={"x-request-id": "left"}, timeout=0.3))
        assert ask(router, prompt, headers={"x-request-id": "moved"}).is_whole
        router.stop()
    assert sorted(ids_logged(nodes, router)[1:]) == ["left", "moved"]


@pytest.mark.parametrize("kind", ["stand-in", "engine"])
def test_a_line_is_in_the_file_before_its_client_has_the_whole_answer(nodes, kind):
    router = nodes.router()
    nodes.bridge(nodes.engine(token_time=0)) if kind == "engine" else nodes.worker()
    nodes.ready()
    for number in range(40):
        name, lines = f"request-{number}", []

        def at_end(answer, lines=lines):
            return answer.is_whole and not lines.extend(ids_logged(nodes, router))

        options = {"headers": {"x-request-id": name}, "on_event": at_end}
        assert ask(router, [number], max_tokens=2, stream=number % 2 == 1, **options).is_whole
        assert name in (lines or ids_logged(nodes, router))


def test_what_a_killed_worker_had_computed_is_logged(nodes):
    router, workers = nodes.router(), [nodes.worker(), nodes.worker()]
    nodes.ready()

    def computed(worker):
        return metric(worker, 'worker_tokens_total{source="computed"}')

    client = in_background(ask, router, prompt_of(2, 60_000))
    first = eventually(lambda: [it for it in workers if computed(it) > 10_000], "progress")[0]
    first.kill()
    client.join()
    (line,) = eventually(lambda: nodes.logged(router), "the line")
    assert line["outcome"] == "answered" and line["prompt_tokens"]["computed"] > 68_000


def test_what_a_killed_bridges_engine_had_computed_is_logged(nodes):
    router, engines = nodes.router(), [nodes.engine(pace=2000), nodes.engine(pace=2000)]
    bridges = [nodes.bridge(engine) for engine in engines]
    nodes.ready()
    client = in_background(ask, router, prompt_of(3, 4000))
    (first,) = eventually(lambda: [at for at, it in enumerate(engines) if it.seen], "the request")
    time.sleep(1)
    bridges[first].kill()
    client.join()
    (line,) = eventually(lambda: nodes.logged(router), "the line")
    assert line["outcome"] == "answered"
    assert line["prompt_tokens"]["computed"] > 4000, line


def test_a_prompt_that_an_engine_turns_down_is_not_billed(nodes):
    def busy_once(handler, _):
        return next(calls) == 0 and handler.reply({"error": {"message": "busy"}}, 503)

    router, calls = nodes.router(), itertools.count()
    for _ in range(2):
        nodes.bridge(nodes.engine(on_request=busy_once))
    nodes.ready()
    assert ask(router, prompt_of(3, 200)).is_whole
    (line,) = nodes.logged(router)
    assert next(calls) == 2 and line["prompt_tokens"]["computed"] == 200, line


def test_a_write_that_is_cut_short_tears_no_line(nodes):
    # A limit on the size of files cuts a write as a full disk does.
    program = nodes.folder / "quillpath"
    program.write_text(f'#!/bin/sh\ntrap "" XFSZ\nexec "{binary()}" "$@"\n')
    program.chmod(0o700)
    router, log = nodes.router(program=program), nodes.folder / "router-0.requests"
    nodes.worker()
    nodes.ready()
    assert ask(router, [1]).is_whole
    room = eventually(lambda: log.stat().st_size, "the first line") + 100
    resource.prlimit(router.pid, resource.RLIMIT_FSIZE, (room, -1))
    assert ask(router, [2]).is_whole
    eventually(lambda: log.stat().st_size == room, "the file to be full")
    rotated = log.rename(nodes.folder / "rotated")
    resource.prlimit(router.pid, resource.RLIMIT_FSIZE, (-1, -1))
    router.stop()
    lines = rotated.read_text().splitlines() + log.read_text().splitlines()
    assert [json.loads(line)["outcome"] for line in lines] == ["answered"] * 2


@pytest.mark.parametrize(("last", "left"), [(b":", 2), (b".", 2), (b"}", 3)])
def test_a_line_that_a_kill_cut_short_does_not_spoil_the_next(nodes, last, left):
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    log = nodes.folder / f"{router.name}.requests"
    assert ask(router, [1]).is_whole
    # What another router that shares the file leaves if it is killed between two pages.
    lines = 2 * log.read_bytes()
    log.write_bytes(lines[: lines.rindex(last) + 1])
    assert ask(router, [2]).is_whole
    assert [line["outcome"] for line in nodes.logged(router)] == ["answered"] * left


def test_a_stream_that_fails_is_logged_with_its_cause(nodes):
    router, worker = nodes.router(), nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    ask(router, [1], max_tokens=5000, stream=True, on_event=lambda _: worker.process.kill())
    (line,) = eventually(lambda: nodes.logged(router), "the line")
    assert (line["outcome"], line["cause"]) == ("failed", "no_worker")


def test_an_engines_error_is_logged_with_its_cause_and_as_no_token(nodes):
    def refuse(handler, body):
        if body["seed"] > 0:
            return handler.reply({"error": {"message": "no"}}, body["seed"])
        handler.open_stream()
        handler.say("a")
        time.sleep(0.1)
        handler.data({"error": {"message": "no", "code": 500}})
        return handler.close_stream()

    router, engine = with_engine(nodes)
    engine.on_request = refuse
    for status in (400, 500, -1):
        ask(router, [1], "acme", max_tokens=2, stream=True, seed=status)
    eventually(lambda: len(nodes.logged(router)) == 3, "the lines")
    lines = [(it["cause"], it["output_tokens"]) for it in nodes.logged(router)]
    assert lines == [("invalid_request", 0), ("engine_error", 0), ("engine_error", 1)]


def test_text_that_a_resumed_stream_repeats_is_counted(nodes):
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    body = {"path": "/v1/responses", "input": "a", "max_output_tokens": 100, "stream": True}
    digest = ask(router, **body).events[-1][1].split(":")[0]
    assert ask(router, headers={"last-event-id": f"{digest}:99"}, **body).status == 200
    lines = eventually(lambda: nodes.logged(router)[1:], "the second line")
    assert lines[0]["output_tokens"] == 100


def with_engine(nodes, *bridge_flags, router_flags=(), limit=1000, **settings):
    nodes.list_tenants(acme=f"output_tokens_per_minute = {limit}")
    router, engine = nodes.router(*router_flags), nodes.engine(**settings)
    own_id = ["--tenant-id", tenancy.id_of(nodes, "acme")] * ("--tenant" in bridge_flags)
    nodes.bridge(engine, *bridge_flags, *own_id)
    nodes.ready()
    return router, engine


def test_a_batch_that_the_engine_would_not_count_is_refused(nodes):
    router, _ = with_engine(nodes, "--tenant", "acme", owner="llamacpp")
    assert ask(router, "a", "acme", model=MODEL).status == 200
    batches = [{"prompt": ["a", second]} for second in ("b", [1, 2])]
    for batch in (*batches, {"prompt": "a", "n": 2}, {"prompt": "a", "n_cmpl": 2}):
        refusal = ask(router, tenant="acme", model=MODEL, **batch)
        assert refusal.status == 400 and "batch" in refusal.body


def test_so_is_one_for_a_model_whose_other_engines_would_count_it(nodes):
    router, _ = with_engine(nodes, "--tenant", "acme", owner="llamacpp")
    for _ in range(2):
        nodes.bridge(nodes.engine())
    nodes.ready()
    assert ask(router, ["a", "b"], "acme", model=MODEL, max_tokens=2).status == 400


def test_so_is_one_that_an_unknown_engine_is_seen_to_count_as_one_answer(nodes):
    def on_request(handler, body):
        choices = [{"index": n, "text": "abcde", "finish_reason": "length"} for n in range(2)]
        usage = {"prompt_tokens": 1, "completion_tokens": body["seed"]}
        return handler.reply({"choices": choices, "usage": usage})

    settings = {"owner": "unknown", "has_events": False, "on_request": on_request}
    router, _ = with_engine(nodes, "--tenant", "acme", **settings)
    answers = [ask(router, "a", "acme", n=2, max_tokens=5, seed=counted) for counted in (10, 5)]
    assert [it.status for it in answers] == [200, 400]


def test_no_client_can_have_its_tokens_packed_into_fewer_events(nodes):
    router, engine = with_engine(nodes)
    assert ask(router, [1], "acme", stream=True, stream_interval=2000).is_whole
    assert "stream_interval" not in engine.seen[0]


def charge_for(nodes, router, engine, events, **body):
    """The tokens that are logged for a stream that has these events' choices and never ends."""

    def stream(handler, _):
        handler.open_stream()
        for choice in events:
            handler.data({"choices": [{"index": 0, "finish_reason": None} | choice]})
        handler.data({"choices": [{"index": 0, "text": "~", "delta": {"content": "~"}}]})
        return over.wait(30)

    over, engine.on_request, before = threading.Event(), stream, len(nodes.logged(router))
    ask(router, tenant="acme", stream=True, on_event=lambda it: "~" in it.body, **body)
    (line,) = eventually(lambda: nodes.logged(router)[before:], "the line")
    over.set()
    assert line["outcome"] == "cancelled"
    return line["output_tokens"]


CHAT = {"messages": [{"role": "user", "content": "a"}], "max_tokens": 5000}
LONG = {"max_tokens": 5000}
#: It has no spaces, so only a vocabulary can tell its tokens.
DENSE = "f(x)+g(y)*h(z);" * 100


@pytest.mark.parametrize(
    ("choice", "body"),
    [
        ({"text": DENSE}, {"prompt": [1], "max_tokens": 5000}),
        ({"delta": {"content": DENSE}}, CHAT),
        ({"delta": {"content": DENSE}}, CHAT | {"path": "/v1/messages"}),
        ({"delta": {"reasoning": DENSE, "reasoning_content": DENSE}}, CHAT),
        ({"delta": {"tool_calls": [{"index": 0, "function": {"arguments": DENSE}}]}}, CHAT),
    ],
    ids=["completion", "chat", "messages", "reasoning", "call"],
)
def test_the_models_vocabulary_counts_them_and_the_limit_then_holds(nodes, choice, body):
    router, engine = with_engine(nodes, router_flags=["--tokenizer", VOCABULARY])
    counted = ask(router, DENSE + "~", "acme", path="/tokenize", add_special_tokens=False)
    tokens = json.loads(counted.body)["count"]
    assert charge_for(nodes, router, engine, [choice], model=MODEL, **body) == tokens > 1000
    assert ask(router, [1], "acme", max_tokens=1).status == 429


@pytest.mark.parametrize("flags", [[], ["--tokenizer", VOCABULARY]], ids=["unknown", "known"])
def test_but_no_stream_is_charged_for_more_than_its_engine_wrote(nodes, flags):
    router, engine = with_engine(nodes, router_flags=flags)

    def charge(texts, **body):
        events = [{"text": text} for text in texts]
        return charge_for(nodes, router, engine, events, prompt=[1], **{"max_tokens": 400} | body)

    assert charge([" the"] * 300) == 301
    assert charge(["\ufffd"] * 20) == 21
    assert charge([DENSE, " the"], echo=True) == 3
    assert charge([DENSE], max_tokens=9) == (9 if flags else 2)
    if not flags:
        assert charge([" правительство", "中华人民"] * 20) <= 50


def calling(arguments):
    return {"delta": {"tool_calls": [{"index": 0, "function": {"arguments": arguments}}]}}


def test_escaped_arguments_are_charged_as_the_text_that_they_stand_for(nodes):
    router, engine = with_engine(nodes, router_flags=["--tokenizer", VOCABULARY], limit=100_000)
    text = 'мир 中文 😀 "\\u" \r\n' * 15
    counted = ask(router, f'"{text}"~', "acme", path="/tokenize", add_special_tokens=False)
    escaped = json.dumps(text)
    # An event may end anywhere in an escape.
    for size in (len(escaped), 23):
        events = [calling(escaped[at : at + size]) for at in range(0, len(escaped), size)]
        assert (
            charge_for(nodes, router, engine, events, **CHAT) == json.loads(counted.body)["count"]
        )


def test_only_an_echo_is_left_out_of_the_charge(nodes):
    router, engine = with_engine(nodes, router_flags=["--tokenizer", VOCABULARY], limit=100_000)
    words = " the" * 50
    for echo in (0, 0.0, "0", "false", "Off", "n", True, 1, "yes"):
        tokens = charge_for(nodes, router, engine, [{"text": words}], prompt=[1], echo=echo, **LONG)
        assert tokens == 2 if echo in (1, "yes") else tokens >= 50, (echo, tokens)
    for choice in (calling(words), {"delta": {"reasoning": words}}):
        assert charge_for(nodes, router, engine, [choice], echo=True, **CHAT) >= 50


@pytest.mark.parametrize(
    "most", [1, pytest.param(300, marks=known_bug("burst_of_long_answers"), id="ended-by-itself")]
)
def test_a_burst_of_long_answers_stays_within_the_limit(nodes, most):
    def one_token(handler, body):
        return handler.answer(body | {"max_tokens": 1}) or True

    router, engine = with_engine(nodes, token_time=0, on_request=one_token)
    for _ in range(30):
        assert ask(router, [1], "acme", max_tokens=most).is_whole
    engine.token_time, engine.on_request = 0.01, lambda *_: None
    with ThreadPoolExecutor(8) as pool:
        answers = list(pool.map(lambda n: ask(router, [n], "acme", max_tokens=300), range(8)))
    assert {it.status for it in answers} <= {200, 429}
    promise(300 * sum(it.status == 200 for it in answers) <= 1000)


def test_a_burst_that_could_pass_the_limit_and_does_not_is_served_at_once(nodes):
    """A router cannot tell it from the burst above until it has accepted all of it."""

    def one_token(handler, body):
        together.wait(5)
        return handler.answer(body | {"max_tokens": 1}) or True

    together = threading.Barrier(1)
    router, _ = with_engine(nodes, token_time=0, on_request=one_token)
    for _ in range(30):
        assert ask(router, [1], "acme", max_tokens=300).is_whole
    together = threading.Barrier(8)
    with ThreadPoolExecutor(8) as pool:
        answers = list(pool.map(lambda n: ask(router, [n], "acme", max_tokens=300), range(8)))
    assert [it.status for it in answers] == [200] * 8


@pytest.mark.parametrize("stream", [False, True])
def test_a_client_that_sends_one_request_at_a_time_keeps_a_limit_of_one(nodes, stream):
    routers, proxies = proxied(nodes, 2, "open_requests = 1")
    delay(proxies, 0.02)

    def in_turn(tenant):
        return [ask(it, [1], tenant, max_tokens=1, stream=stream).status for it in routers * 2]

    with ThreadPoolExecutor(8) as pool:
        assert Counter(itertools.chain(*pool.map(in_turn, TENANTS))) == {200: 4 * len(TENANTS)}


@pytest.mark.parametrize("tokens", [1, 500])
def test_so_it_does_if_the_routers_are_far_apart(nodes, tokens):
    routers, proxies = proxied(nodes, 2, "open_requests = 1")
    delay(proxies, 0.4)

    def in_turn(tenant):
        first = ask(routers[0], [1], tenant, max_tokens=tokens, stream=True)
        assert first.is_whole
        return ask(routers[1], [1], tenant, max_tokens=1).status

    with ThreadPoolExecutor(len(TENANTS)) as pool:
        seen = Counter(pool.map(in_turn, TENANTS))
    promise(seen == {200: len(TENANTS)}, seen)


def test_what_an_answer_left_of_its_estimate_is_free_for_the_next_request(nodes):
    routers, proxies = proxied(nodes, 2, "output_tokens_per_minute = 1000")
    delay(proxies, 0.02)

    def in_turn(tenant):
        first = ask(routers[0], [1], tenant, max_tokens=1).text
        return [ask(it, [1], tenant, max_tokens=900, stop=first).status for it in routers * 2]

    with ThreadPoolExecutor(8) as pool:
        assert Counter(itertools.chain(*pool.map(in_turn, TENANTS))) == {200: 4 * len(TENANTS)}


def test_a_request_that_lay_in_a_socket_awaits_no_receipt_past_ten_seconds(nodes):
    tenants = [f"t{number}" for number in range(96)]
    nodes.list_tenants("warm", **dict.fromkeys(tenants, "open_requests = 1"))
    router, arbiter, _ = nodes.router(), nodes.router(), nodes.worker()
    nodes.ready()
    assert ask(router, [1], "warm", max_tokens=1).status == 200
    # Together they take the worker over ten seconds, so some answers come just before the deadline.
    requests = [(prompt_of(it, 1500), it) for it in tenants]
    with ThreadPoolExecutor(len(tenants)) as pool:
        with router.paused():
            asked = [pool.submit(ask, router, *it, max_tokens=1) for it in requests]
            time.sleep(1.5)
        time.sleep(6.8)
        with arbiter.paused():
            assert max(it.result().ended for it in asked) < 10


def test_a_paused_arbiter_keeps_no_stream_silent_for_ten_seconds(nodes, pool):
    router, other = limited(nodes, 2, "open_requests = 50")
    assert statuses(router, other) == {200}
    begun = set()
    fields = {"max_tokens": 9000, "stream": True, "on_event": lambda it: begun.add(id(it))}
    answers = [pool.submit(ask, router, [1], tenant, **fields) for tenant in TENANTS]
    eventually(lambda: len(begun) == len(TENANTS), "tokens")
    nodes.nodes[-1].kill()
    # Each stream's error is due after 9.3 s, and a silent arbiter's link lasts for 2 s.
    time.sleep(8.7)
    with other.paused():
        events = [it.result().events for it in answers]
    assert max(it[-1][0] - it[-2][0] for it in events) < 10


def test_a_purge_puts_no_error_after_the_end_of_an_engines_stream(nodes):
    router, _ = with_engine(nodes, limit=10**9, token_time=0)
    over = threading.Event()

    def stream(number):
        bodies = []
        while not over.is_set():
            bodies.append(ask(router, [number], "acme", max_tokens=1, stream=True).body)
        return bodies

    with ThreadPoolExecutor(16) as pool:
        streams = pool.map(stream, range(16))
        try:
            for _ in range(40):
                lines = len(nodes.logged(router))
                eventually(lambda lines=lines: nodes.logged(router)[lines + 16 :], "more answers")
                purge(router, "acme")
        finally:
            over.set()
        ends = {it.partition("[DONE]")[2] for it in itertools.chain(*streams) if "[DONE]" in it}
    assert ends == {"\n\n"}


def test_a_cut_stream_is_not_charged_for_the_event_that_gives_its_role(nodes):
    def on_request(handler, _):
        handler.open_stream()
        handler.data({"choices": [{"index": 0, "delta": {"role": "assistant", "content": ""}}]})
        # The second token is a part of a character.
        for text in ("a", "", "é"):
            handler.say(text)
        handler.rfile.read(1)
        return True

    router, _ = with_engine(nodes, on_request=on_request)
    chat = {"messages": [{"role": "user", "content": "Go."}], "stream": True}
    ask(router, tenant="acme", **chat, on_event=lambda it: len(it.events) == 4)
    (line,) = eventually(lambda: nodes.logged(router), "the line")
    assert line["output_tokens"] == 3


def test_a_request_whose_place_is_given_away_has_ended_although_its_arbiter_is_paused(nodes, pool):
    nodes.list_tenants(**dict.fromkeys(TENANTS, "open_requests = 1"))
    router, other, may_end = nodes.router(), nodes.router(), threading.Event()

    def on_request(handler, body):
        handler.open_stream()
        handler.say("a")
        if body["prompt"] == "first":
            may_end.wait()
        handler.say("b", "stop")
        return handler.close_stream()

    engine = nodes.engine(on_request=on_request)
    nodes.bridge(engine)
    nodes.ready()
    assert all(ask(it, "a", "t0", stream=True).is_whole for it in (other, router))
    begun = set()

    def first(tenant):
        assert ask(
            router, "first", tenant, stream=True, on_event=lambda _: begun.add(tenant)
        ).is_whole
        return time.monotonic()

    def second(tenant):
        sent, answer = time.monotonic(), ask(router, "second", tenant, stream=True)
        return sent + answer.began if answer.status == 200 else float("inf")

    ends = [pool.submit(first, it) for it in TENANTS]
    eventually(lambda: len(begun) == len(TENANTS), "tokens")
    with other.paused():
        # The arbiter is passed over 1.25 s after its last greeting.
        time.sleep(0.8)
        may_end.set()
        starts = [pool.submit(second, it) for it in TENANTS]
        overlaps = [end.result() - start.result() for end, start in zip(ends, starts, strict=True)]
    # The first ones' ends have yet to be read when their places are free.
    assert max(overlaps) < 0.4, overlaps


def test_a_names_new_holder_has_a_minute_of_its_own(nodes):
    nodes.list_tenants(acme="requests_per_minute = 1")
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert [ask(router, [1], "acme", max_tokens=1).status for _ in range(2)] == [200, 429]
    nodes.tenants.write_text(nodes.tenants.read_text().replace("sk-acme-1", "sk-heir-1"))
    eventually(lambda: ask(router, [1], "acme").status == 401, "the hand-over")
    assert ask(router, [1], "heir", max_tokens=1).status == 200


def test_a_request_whose_key_moves_during_its_upload_is_billed_to_whom_it_is_served(nodes):
    def list_keys(holder):
        keys = {it: [f"sk-{it}-1", *["sk-moved-1"] * (it == holder)] for it in ("a", "b")}
        tenancy.list_keys(nodes, **keys)

    list_keys("a")
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    texts = {it: ask(router, [1], it, max_tokens=9).text for it in ("a", "b")}
    body = json.dumps({"prompt": [1], "max_tokens": 9}).encode()
    with contextlib.closing(HTTPConnection(urlsplit(router.url).netloc)) as link:
        head = key("moved") | {"content-length": len(body), "x-request-id": "slow"}
        link.request("POST", "/v1/completions", body[:5], head)
        assert ask(router, [1], "moved", max_tokens=9).text == texts["a"]
        list_keys("b")
        eventually(lambda: ask(router, [1], "moved", max_tokens=9).text == texts["b"], "the move")
        link.send(body[5:])
        assert json.load(link.getresponse())["choices"][0]["text"] == texts["b"]
    assert [it["tenant"] for it in nodes.logged(router) if it["id"] == "slow"] == ["b"]


@pytest.mark.parametrize(
    ("batch", "has_events"),
    [
        ([[1] * 161, [2] * 161], True),
        (["\1" * 161, "\2" * 161], True),
        pytest.param([[1] * 161, [2] * 161], False, marks=known_bug("batch_hits_are_understated")),
    ],
    ids=["ids", "texts", "no events"],
)
def test_every_cached_prompt_of_a_batch_is_logged_as_cached(nodes, batch, has_events):
    def ids(prompt):
        return list(prompt.encode()) if isinstance(prompt, str) else prompt

    def tokenize(handler, body):
        return handler.path == "/tokenize" and handler.reply({"tokens": ids(body["prompt"])})

    def on_request(handler, body):
        """vLLM gives only the last prompt's hits."""
        prompts = list(map(ids, body["prompt"]))
        hits = [handler.rank.prefill(it, body.get("cache_salt")) for it in prompts]
        usage = {"prompt_tokens": sum(map(len, prompts)), "completion_tokens": len(prompts)}
        usage["prompt_tokens_details"] = {"cached_tokens": hits[-1]}
        choices = [{"index": at, "text": "a", "finish_reason": "stop"} for at in range(len(hits))]
        return handler.reply({"choices": choices, "usage": usage})

    router, _ = with_engine(nodes, on_request=on_request, on_probe=tokenize, has_events=has_events)
    assert ask(router, batch, "acme", max_tokens=1).status == 200
    eventually(lambda: not has_events or credit(router, [2] * 161, "acme"), "its events")
    assert ask(router, batch, "acme", max_tokens=1).status == 200
    first, second = (it["prompt_tokens"]["computed"] for it in nodes.logged(router))
    assert first == 322
    promise(second != 161 + 1)
    assert second == 2
