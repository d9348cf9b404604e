"""Requests whose prompts one engine computes, and whose answers another writes."""

import contextlib
import json
import time
from types import SimpleNamespace

import pytest
from api_servers import api_server
from clients import prompt_of
from cluster import eventually, up
from engine import words
from fleet import ask, credit, metric, own_host
from pairs import Exchange, Paired, SpellingPair
from test_pods import EVENTS, PORT, REPLAY, bridge_of

both = pytest.mark.parametrize("owner", ["vllm", "sglang"])
STREAM = {"stream": True, "stream_options": {"include_usage": True}}
ANSWER = "".join(words(4))
CHAT = {"messages": [{"role": "user", "content": str(prompt_of(1, 400))}]}


@pytest.fixture
def split(nodes):
    exchange = Exchange()

    def start(prefillers=1, decoders=1, kind=Paired, flags=(), **settings):
        rig = SimpleNamespace(router=nodes.router(), exchange=exchange)
        rig.prefillers, rig.decoders = (
            [nodes.engine(kind, role=role, exchange=exchange, **settings) for _ in range(count)]
            for role, count in (("prefill", prefillers), ("decode", decoders))
        )
        for engine in rig.prefillers + rig.decoders:
            engine.bridge = nodes.bridge(engine, *flags)
        nodes.tried()
        eventually(lambda: len(weighed(rig.router)) == prefillers + decoders, "every engine")
        return rig

    yield start
    assert not exchange.breaches


def weighed(router):
    question = {"tenant": "default", "model": "coder", "prompt": [1]}
    return router.call("/explain", question).json().get("candidates", [])


def usage_of(answer):
    assert answer.is_whole, answer.body
    return (answer.events[-2][2] if answer.events else json.loads(answer.body))["usage"]


def hits_of(answer):
    return usage_of(answer)["prompt_tokens_details"]["cached_tokens"]


def waiting(engines):
    return eventually(lambda: next((it for it in engines if it.waits), None), "an engine to wait")


@both
def test_every_api_is_split_and_no_client_sees_or_gives_a_ticket(split, owner):
    rig = split(owner=owner)
    forged = {"kv_transfer_params": {"remote_request_id": "theirs"}, "bootstrap_room": 7}
    for stream in (False, True):
        for path, name, more in [
            ("completions", "prompt", forged),
            ("chat/completions", "messages", forged),
            ("messages", "messages", {"max_tokens": 4}),
            ("responses", "input", {}),
        ]:
            text, before = f"{stream} {path} {prompt_of(1, 400)}", len(rig.exchange.used)
            body = {name: [{"role": "user", "content": text}] if name == "messages" else text}
            answer = ask(
                rig.router, path=f"/v1/{path}", model="coder", stream=stream, **body | more
            )
            assert answer.status == 200 and "w3" in answer.body, answer.body
            assert not any(it in answer.body for it in ("remote_", "bootstrap", "for the client"))
            assert len(rig.exchange.used) == before + 1
    eventually(lambda: not rig.exchange.pinned, "all blocks to be free")


@both
def test_usage_and_charges_are_the_prefillers_and_tenants_stay_apart(nodes, split, owner):
    nodes.list_tenants("acme", "globex", "default")
    rig, opening = split(prefillers=2, owner=owner), prompt_of(1, 3200)
    first = ask(rig.router, opening, "acme")
    prefillers = {it.bridge.name for it in rig.prefillers}
    eventually(lambda: prefillers & credit(rig.router, opening, "acme").keys(), "credit")
    second = ask(rig.router, opening + prompt_of(2, 3000), "acme", **STREAM)
    stranger = ask(rig.router, opening, "globex", **STREAM)
    assert [hits_of(it) for it in (first, second, stranger)] == [0, 3200, 0]
    assert second.headers["x-quillpath-tokens"] == "fast=3200,peer=0,store=0,computed=3000"
    assert (second.worker, usage_of(second)["completion_tokens"]) == ("bridge-2", 4)
    eventually(lambda: len(nodes.logged(rig.router)) == 3, "the log")
    assert sorted(it["prompt_tokens"]["computed"] for it in nodes.logged(rig.router)) == [
        3000,
        3200,
        3200,
    ]


def test_vllm_stays_on_one_engine_when_a_split_would_not_pay_or_cannot_be_made(split):
    rig, prompt = split(decoders=2), prompt_of(1, 4000)
    # A decoder keeps only what it has computed itself.
    home = ask(rig.router, prompt, echo=True).worker
    eventually(lambda: credit(rig.router, prompt).get(home), "the decoder's credit")
    turn = ask(rig.router, prompt + prompt_of(2, 200))
    assert (turn.worker, hits_of(turn)) == (home, 4000)
    for seed, fields in enumerate([{"n": 2}, {"echo": True}], 3):
        assert ask(rig.router, prompt_of(seed, 4000), **fields).text == ANSWER
    assert not rig.prefillers[0].seen

    for decoder in rig.decoders:
        decoder.is_unpaired = True
    assert ask(rig.router, prompt_of(5, 4000)).text == ANSWER
    for decoder in rig.decoders:
        decoder.bridge.stop()
    assert ask(rig.router, prompt_of(6, 4000)).worker == "bridge-0"


def test_sglang_refuses_what_would_hang_and_waits_for_a_long_prompt(split):
    rig = split(owner="sglang")
    refusal = ask(rig.router, [1, 2], n=2)
    assert refusal.status == 400 and "`n` must be 1" in refusal.body
    rig.prefillers[0].pace = 10_000
    assert ask(rig.router, prompt_of(1, 25_000), **STREAM).text == ANSWER
    assert len(rig.exchange.used) == 1


@both
def test_when_either_side_fails_the_other_is_cancelled_and_both_begin_again(split, pool, owner):
    rig = split(prefillers=2, decoders=2, owner=owner)
    held = rig.decoders if owner == "vllm" else rig.prefillers
    for seed, side in enumerate((rig.prefillers, rig.decoders)):
        for engine in held:
            engine.go.clear()
        asking = pool.submit(ask, rig.router, prompt_of(seed, 1000))
        eventually(lambda: any(it.is_met for it in [*rig.exchange.pinned.values()]), "both sides")
        (blocks,), decoder = rig.exchange.pinned.values(), waiting(rig.decoders)
        if side is rig.prefillers:
            blocks.prefiller.thawed.clear()
        else:
            decoder.bridge.kill()
        eventually(lambda n=seed: len(rig.exchange.used) == 2 * n + 2, "a second ticket")
        eventually(lambda: sum(len(it.waits) for it in rig.decoders) == 1, "one request to be left")
        for engine in held:
            engine.go.set()
        assert asking.result().text == ANSWER
        if owner == "vllm":
            # Only its lease frees a ticket that a decoder may have been reading.
            rig.exchange.pinned.clear()
        eventually(lambda: not rig.exchange.pinned, "the prefiller to be cancelled")


@both
def test_a_request_leaves_a_prefiller_whose_scheduler_hangs(split, owner):
    rig, prompt = split(prefillers=2, owner=owner), prompt_of(1, 2000)
    ask(rig.router, prompt)
    (home,) = (it for it in rig.prefillers if it.seen)
    eventually(lambda: credit(rig.router, prompt).get(home.bridge.name), "its credit")
    home.ranks[0].awake.clear()
    assert ask(rig.router, prompt + prompt_of(2, 2000)).text == ANSWER


@both
def test_a_client_that_leaves_while_it_waits_for_a_seat_frees_both_sides(split, pool, owner):
    rig = split(owner=owner, flags=["--engine-seats=1"])
    with seat_taken(rig, pool):
        assert ask(rig.router, prompt_of(1, 1000), timeout=2).status is None
        eventually(lambda: len(rig.prefillers[0].seen) == 2, "the prefill")
        eventually(lambda: not rig.exchange.pinned, "its blocks to be free", seconds=10)
    assert [it["max_tokens"] for it in rig.decoders[0].seen] == [1] * (owner == "vllm") + [3000]


@contextlib.contextmanager
def seat_taken(rig, pool):
    state = SimpleNamespace(has_begun=False, is_over=False)

    def on_event(_):
        state.has_begun = True
        return state.is_over

    long = {"max_tokens": 3000, "stream": True, "on_event": on_event}
    answering = pool.submit(lambda: ask(rig.router, prompt_of(9, 1000), **long))
    eventually(lambda: state.has_begun, "the long answer")
    yield
    state.is_over = True
    answering.result()


def test_a_ticket_that_grows_stale_in_a_queue_is_freed_and_the_decoder_computes(split, pool):
    rig = split(flags=["--engine-seats=1"])
    bridge = rig.decoders[0].bridge
    with seat_taken(rig, pool):
        rig.prefillers[0].lease_s = 0.5
        asking = pool.submit(ask, rig.router, prompt_of(1, 1000))
        eventually(lambda: metric(bridge, "bridge_requests_open") == 2, "it to reach the decoder")
        expiries = [it.expires for it in [*rig.exchange.pinned.values()]]
        eventually(lambda: time.monotonic() > max(expiries, default=0), "its lease to end")
    assert (asking.result().text, hits_of(asking.result())) == (ANSWER, 0)
    eventually(lambda: not rig.exchange.pinned, "its blocks to be free")
    assert metric(bridge, 'bridge_tickets_total{outcome="missing"') == 1


@both
def test_a_split_stream_moves_to_another_decoder(split, owner):
    script, cuts = " ".join(map(str, range(1000, 1010))), [9]
    cut = {"on_token": lambda _, __, tokens: cuts and tokens >= cuts[0] and cuts.pop()}
    rig = split(decoders=2, kind=SpellingPair, owner=owner, scripts=[script], **cut)
    chat = {"messages": [{"role": "user", "content": str(prompt_of(1, 400))}], "temperature": 0}
    completion = {"prompt": "system: a secret\nassistant: "}
    for body in (chat, completion):
        cuts[:] = [9]
        answer = ask(rig.router, model="coder", max_tokens=200, **body, **STREAM)
        assert (answer.text, answer.is_whole, cuts) == (script, True, [])
    assert len(rig.exchange.used) == (4 if owner == "sglang" else 1)


def await_roles(router, *roles):
    def shown():
        nodes = router.call("/status").json()["nodes"]
        return sorted(it["engine_role"] or "none" for it in nodes if it["state"] == "live")

    eventually(lambda: shown() == sorted(roles), "the roles")
    eventually(lambda: len(weighed(router)) == len(roles), "every engine")


def test_up_takes_roles_but_not_for_an_engine_without_a_connector(nodes):
    engines = [nodes.engine(is_backed=it) for it in (True, True, False)]
    roles = zip(("prefill", "decode", "decode"), engines, strict=True)
    with up("--engines", ",".join(f"{role}+http://{it.address}" for role, it in roles)) as cluster:
        await_roles(cluster.routers[0], "prefill", "decode", "none")


def test_a_pods_label_gives_its_role(nodes):
    router, api, exchange = nodes.router(), api_server(nodes), Exchange()
    for role in ("prefill", "decode"):
        host = own_host()
        engine = Paired(*(f"{host}:{it}" for it in (PORT, EVENTS, REPLAY)), exchange=exchange)
        nodes.callback(engine.start().stop)
        api.add(role, host, labels={"quillpath/role": role})
    bridge_of(nodes, api, "--trust-engine-cache", "--weights-version=1")
    await_roles(router.answers("/ready"), "prefill", "decode")
    assert ask(router, prompt_of(1, 1000)).text == ANSWER
    assert (len(exchange.used), exchange.breaches) == (1, [])


def test_an_unstreamed_request_is_refused_when_sglangs_only_prefiller_hangs(split):
    rig = split(owner="sglang")
    rig.prefillers[0].ranks[0].awake.clear()
    assert ask(rig.router, prompt_of(1, 2000), timeout=15).status in (429, 503)


def other_template(body):
    return body.get("prompt", list(range(1, 21)))


@both
def test_a_decoder_with_another_template_is_given_no_ticket(split, owner):
    rig = split(owner=owner)
    [decoder] = rig.decoders
    decoder.tokens = other_template
    answer = ask(rig.router, **CHAT)
    assert rig.prefillers[0].seen and not rig.exchange.used
    assert answer.text == ANSWER if owner == "vllm" else answer.status in (429, 503)
    eventually(lambda: not rig.exchange.pinned, "all blocks to be free")


def test_no_answer_uses_a_copy_whose_tokens_differ_though_they_were_counted_alike(split):
    rig = split()
    [prefiller], [decoder] = rig.prefillers, rig.decoders
    decoder.counted = prefiller.counted
    decoder.tokens = other_template
    assert ask(rig.router, **CHAT).text == ANSWER
    assert rig.exchange.breaches.pop() == "a ticket of another prompt"
    copy, answer = decoder.seen
    assert copy["cache_salt"] != answer["cache_salt"]


def test_sglangs_that_show_no_tokens_do_not_pair_with_different_templates(split):
    rig = split(owner="sglang", counted=lambda _: None)
    rig.decoders[0].tokens = other_template
    answer = ask(rig.router, **CHAT)
    assert answer.status == 502 and "/tokenize" in answer.body
    assert not rig.exchange.used
    del rig.decoders[0].tokens
    assert ask(rig.router, prompt="No template has a part in this.").text == ANSWER


@pytest.mark.parametrize("fields", [STREAM, {"prompt": "unread"}, {"add_special_tokens": None}])
def test_sglang_splits_a_chat_with_fields_that_only_its_tokenising_refuses(split, fields):
    rig = split(owner="sglang")
    answer = ask(rig.router, **CHAT, **fields)
    assert answer.is_whole and answer.text == ANSWER, answer.body
    assert len(rig.exchange.used) == 1


def test_a_chat_that_sglang_refuses_to_tokenise_gets_its_reason(split):
    def on_probe(handler, body):
        if handler.path == "/tokenize" and body.get("user") == "odd":
            return handler.reply({"message": "roles must alternate"}, 400)
        return Paired.on_probe(handler.engine, handler, body)

    rig = split(owner="sglang", on_probe=on_probe)
    answer = ask(rig.router, **CHAT, user="odd")
    assert answer.status == 400 and "roles must alternate" in answer.body
    assert not rig.exchange.used
    assert ask(rig.router, **CHAT).text == ANSWER


def test_sglangs_tokens_are_compared_as_it_answers_from_them(split):
    """Only its `/tokenize` heeds the field, and then leaves out the end of the template."""
    rig = split(owner="sglang")
    [prefiller], [decoder] = rig.prefillers, rig.decoders
    decoder.tokens = other_template
    decoder.counted = lambda it: (prefiller if "add_generation_prompt" in it else decoder).tokens(
        it
    )
    assert ask(rig.router, **CHAT, add_generation_prompt=False).status in (429, 503)
    assert prefiller.seen and not rig.exchange.used
