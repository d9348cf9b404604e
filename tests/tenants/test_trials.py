"""The trial of salts over an engine's life: when it is repeated, and when the engine fails it."""

import contextlib
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import binary, eventually
from engine import Engine, Handler
from fleet import ask, promise
from tenancy import id_of
from test_isolation import (
    close_silent_connections,
    fall_silent,
    serve,
    statuses,
    tokens,
    usage,
    verdict,
)

TRUST = "--trust-engine-cache"


class HiddenCache:
    """A cache behind an engine, which ignores salts. Nothing hits there until `is_written`."""

    def __init__(self, chunk=256, is_written=False):
        self.chunk, self.is_written, self.openings = chunk, is_written, set()
        self.settings = {"is_backed": None, "on_probe": self.look_up, "on_request": self.look_up}

    def look_up(self, handler, body):
        prompt = body["prompt"]
        opening = tuple(prompt[: self.chunk])
        if len(opening) == self.chunk and self.is_written and opening in self.openings:
            return handler.reply(usage(prompt, len(prompt) // self.chunk * self.chunk))
        self.openings.add(opening)


def is_served_from_cache(answer):
    return answer.status == 200 and '"cached_tokens":0' not in answer.body.replace(" ", "")


def first_verdict(bridge):
    """The gauge lags a little behind the bridge's readiness."""
    return eventually(lambda: {*verdict(bridge)} - {"pending"}, "a verdict").pop()


def retrials(bridge):
    return bridge.log().count("tried again")


def freeze(engine, bridge):
    """Has the engine fall silent until its bridge doubts it."""
    before = retrials(bridge)
    fall_silent(engine, bridge)
    engine.thawed.set()
    eventually(lambda: retrials(bridge) > before, "another trial")


def test_an_engine_is_not_listed_as_serving_while_it_is_tried_again(nodes):
    engine, may_end = nodes.engine(), threading.Event()
    _, bridge = serve(nodes, engine)
    engine.on_probe = lambda _, body: len(body.get("prompt", [])) > 100 and not may_end.wait(60)

    def state():
        return bridge.call("/engines").json()[0]["state"]

    freeze(engine, bridge)
    bridge.answers("/ready")
    assert state() == "joined"
    may_end.set()
    eventually(lambda: state() == "serving", "the trial's end")


#: The operator has vouched for it wrongly, or the engine denies it.
MISLED = pytest.mark.parametrize(
    "is_backed, flags", [(None, [TRUST]), (False, [])], ids=["vouched for", "denied"]
)


@MISLED
def test_a_retrial_does_not_forget_that_a_cache_holds_other_tenants_prompts(
    nodes, is_backed, flags
):
    cache, secret = HiddenCache(), tokens(1100)
    engine = nodes.engine(**cache.settings | {"is_backed": is_backed})
    router, bridge = nodes.router(), nodes.bridge(engine, "--engine-owner=default", *flags)
    nodes.ready()
    assert ask(router, secret, "acme").status == 200
    freeze(engine, bridge)
    cache.is_written = True
    eventually(lambda: verdict(bridge) == ["ignored"], "the leak to be found")
    assert ask(router, secret).status == 403


@contextlib.contextmanager
def decoding(router, engine):
    """Keeps one of acme's answers under way."""
    is_over = threading.Event()
    with ThreadPoolExecutor() as clients:
        stream = {"stream": True, "max_tokens": 2300, "on_event": lambda _: is_over.is_set()}
        clients.submit(ask, router, tokens(32), "acme", **stream)
        try:
            eventually(lambda: engine.seen, "the answer to begin")
            yield
        finally:
            is_over.set()


def test_a_repeat_computes_only_short_prompts_beside_clients_answers(nodes):
    lengths = []

    def count(handler, body):
        lengths.extend([len(body["prompt"])] * bool(body.get("cache_salt") and engine.seen))

    engine = nodes.engine(is_backed=None, on_probe=count)
    router, bridge = serve(nodes, engine, TRUST, "--let-engine-idle")
    with decoding(router, engine):
        eventually(lambda: len(lengths) >= 5, "a repeat")
    assert verdict(bridge) == ["honoured"] and max(lengths) <= 1200, lengths


@MISLED
def test_a_late_cache_is_found_by_a_repeat_beside_clients_answers(nodes, is_backed, flags):
    cache = HiddenCache()
    engine = nodes.engine(**cache.settings | {"is_backed": is_backed})
    router, bridge = serve(nodes, engine, "--let-engine-idle", *flags)
    cache.is_written = True
    with decoding(router, engine):
        eventually(lambda: verdict(bridge) == ["ignored"], "the first repeat", 11)


@pytest.mark.parametrize(
    "change, result",
    [
        ({"honours_salts": False}, "ignored"),
        ({"is_backed": True}, "backed"),
        ({"is_backed": None}, "backed"),
    ],
)
def test_a_busy_engine_that_is_replaced_with_no_sign_fails_the_next_repeat(nodes, change, result):
    engine = nodes.engine(has_events=False)
    router, bridge = serve(nodes, engine, "--let-engine-idle")
    vars(engine).update(change)
    with decoding(router, engine):
        eventually(lambda: verdict(bridge) == [result], "the first repeat", 11)


def test_a_request_that_waits_at_a_held_port_counts_as_given_to_the_next_process(nodes):
    engine, secret = nodes.engine(has_events=False), tokens(1100)
    router, bridge = nodes.router(), nodes.bridge(engine, "--engine-owner=default")
    nodes.ready()
    assert ask(router, [1], "acme").status == 200
    engine.thawed.clear()
    with ThreadPoolExecutor() as clients:
        clients.submit(ask, router, secret, "acme")
        eventually(lambda: "stopped answering" in bridge.log(), "the silence to be noticed")
        engine.honours_salts = False
        engine.thawed.set()
    eventually(lambda: verdict(bridge) == ["ignored"] and engine.seen[1:], "another trial")
    answer = eventually(lambda: (it := ask(router, secret)).status != 503 and it, "an answer")
    assert answer.status == 403, answer.body


def test_a_leak_that_is_found_late_bars_a_names_next_holder(nodes):
    cache, secret = HiddenCache(), tokens(1100)
    nodes.list_tenants("acme")
    own = ["--tenant=acme", "--tenant-id", id_of(nodes, "acme")]
    router, bridge = serve(nodes, nodes.engine(**cache.settings), TRUST, *own)
    assert ask(router, secret, "acme").status == 200
    nodes.list_tenants("globex")
    eventually(lambda: ask(router, [1], "acme").status == 401, "the removal")
    subprocess.run([binary(), "purge", "acme", "--admin", router.admin], check=True)
    cache.is_written = True
    eventually(lambda: verdict(bridge) == ["ignored"], "the leak to be found")
    nodes.tenants.write_text(nodes.tenants.read_text() + '[tenants.acme]\nkeys = ["sk-next-1"]\n')
    answer = eventually(lambda: (it := ask(router, secret, "next")).status != 401 and it, "the key")
    assert answer.status == 403


@MISLED
def test_retrials_in_quick_succession_still_find_a_late_cache(nodes, is_backed, flags):
    cache = HiddenCache()
    engine = nodes.engine(has_events=False, **cache.settings | {"is_backed": is_backed})
    proxy = nodes.proxy(engine.address)
    _, bridge = serve(
        nodes, engine, f"--engine=http://{proxy.address}", "--let-engine-idle", *flags
    )
    cache.is_written = True
    close_silent_connections(proxy)
    # With this flag, no trial comes by the clock.
    eventually(lambda: verdict(bridge) == ["ignored"], "the leak to be found", 10)


@pytest.mark.parametrize("status", [429, 500])
def test_an_error_is_not_taken_for_having_no_store(nodes, status):
    has_computed, errors = [], [status]

    def fail_once(handler):
        if handler.path == "/server_info" and has_computed and errors:
            return handler.reply({}, errors.pop())

    def note(handler, body):
        has_computed.extend(body["prompt"][1:2])

    engine = nodes.engine(owner="sglang", is_backed=True, on_get=fail_once, on_probe=note)
    router, bridge = serve(nodes, engine, owned_by="acme")
    assert (errors, first_verdict(bridge), statuses(router)) == ([], "backed", [200, 403])


@pytest.mark.parametrize(
    "errors, result", [([503], "honoured"), ([500], "honoured"), ([500] * 99, "backed")]
)
def test_only_a_lasting_error_is_taken_for_a_foreign_connector(nodes, errors, result):
    errors = list(errors)

    def plugin(handler, body):
        if "kv_transfer_params" in body:
            answer = usage([1], 0) | {"kv_transfer_params": {"quillpath": "alone"}}
            return handler.reply({}, errors.pop()) if errors else handler.reply(answer)

    _, bridge = serve(nodes, nodes.engine(is_backed=True, on_probe=plugin))
    assert first_verdict(bridge) == result


@pytest.mark.parametrize("window", [1024, 8192])
def test_an_engine_that_does_not_tell_its_window_is_tried_within_it(nodes, window):
    class Untold(Engine):
        def cards(self):
            return [{"id": self.model, "owned_by": "another"}]

        def on_probe(self, handler, body):
            return len(body["prompt"]) >= window and handler.reply({}, 400)

    router, _ = serve(nodes, nodes.engine(Untold, owner="other", has_events=False), TRUST)
    assert statuses(router) == [200, 200]


def test_requests_wait_for_the_retrial_of_a_slow_engine(nodes):
    engine = nodes.engine(pace=800)
    router, bridge = serve(nodes, engine)
    freeze(engine, bridge)
    with ThreadPoolExecutor() as clients:
        answers = clients.map(lambda _: ask(router, tokens(32), "acme"), range(4))
        eventually(lambda: verdict(bridge) == ["pending"], "the trial to be under way")
        assert [it.status for it in answers] == [200] * 4


def test_a_server_that_soon_closes_silent_connections_is_not_tried_without_end(nodes, monkeypatch):
    monkeypatch.setattr(Handler, "timeout", 2)
    router, bridge = serve(nodes, nodes.engine())
    end = time.monotonic() + 9
    while time.monotonic() < end:
        assert statuses(router) == [200, 200]
    assert retrials(bridge) <= 2


def test_a_full_engine_that_falls_silent_for_a_moment_keeps_its_tenants(nodes):
    engine = nodes.engine()
    router, bridge = nodes.router(), nodes.bridge(engine)
    nodes.ready()
    assert ask(router, tokens(100), "acme").status == 200
    engine.capacity = 0
    assert ask(router, tokens(100), "acme").status == 200
    freeze(engine, bridge)
    answers = [ask(router, tokens(100), tenant) for tenant in ("acme", "acme", None)]
    promise(all(it.status != 403 for it in answers), (verdict(bridge), [it.body for it in answers]))
    engine.capacity = 200_000
    eventually(lambda: ask(router, tokens(100), "acme").status == 200, "it to pass again")


def test_two_versions_never_share_a_cache_that_lies_behind_both(nodes):
    router, shared = nodes.router(), HiddenCache(is_written=True)
    for version in ("old", "new"):
        nodes.bridge(nodes.engine(**shared.settings), "--weights-version", version)
    nodes.ready()
    prompt = tokens(1100)
    first = ask(router, prompt)
    nodes[first.worker].stop()
    second = eventually(
        lambda: (it := ask(router, prompt)).status != 503 and it or None, "an answer"
    )
    promise(not is_served_from_cache(second), (second.worker, second.body))
    assert "--trust-engine-cache" in second.body
    nodes[second.worker].restart("--trust-engine-cache")
    eventually(lambda: ask(router, tokens(40)).status == 200, "it to be trusted")


@pytest.mark.parametrize(
    "chunk, is_prompt", [(256, False), (16_384, True)], ids=["late", "in long chunks"]
)
def test_no_unannounced_cache_serves_one_tenant_from_anothers_prompt(nodes, chunk, is_prompt):
    cache, secret = HiddenCache(chunk, is_prompt), tokens(chunk + 100)
    # No trial comes between the two requests, since the engine is idle then.
    router, _ = serve(nodes, nodes.engine(**cache.settings), "--let-engine-idle")
    first = ask(router, secret, "acme", max_tokens=1)
    cache.is_written = True
    second = ask(router, secret, "globex", max_tokens=1)
    assert {first.status, second.status} <= {200, 403} and not is_served_from_cache(first)
    promise(not is_served_from_cache(second), second.body)
