"""Names, versions and windows stay with the engines that have them, whatever the others do."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import expected
from cluster import eventually
from engine import MODEL
from fleet import ask, live_at, promise

PROMPT = list(range(1, 40))
CHAT = [{"role": "user", "content": "Hi"}]
CANARY = ["--weights-version", "new", "--session-percent", 100]


def gone(router, node):
    eventually(lambda: node.name not in live_at(router), f"{node.name} to go")


def listing(nodes, *names):
    return nodes.engine(cards=lambda: [{"id": name} for name in names])


@pytest.mark.parametrize("window", [8016, 32_768])
def test_chats_without_a_limit_use_all_engines(nodes, window):
    def seated():
        seats = threading.Semaphore(2)

        def answer(handler, body):
            handler.rank.waiting.add(threading.get_ident())
            with seats:
                return handler.answer(body)

        return answer

    router = nodes.router("--window=4096")
    for it in [8000 if window == 8016 else 4096] * 5 + [window]:
        flags = {"owner": "sglang", "seats": 2, "token_time": 0.5}
        nodes.bridge(nodes.engine(window=it, on_request=seated(), **flags))
    nodes.ready()
    with ThreadPoolExecutor(60) as pool:
        asked = []
        for number in range(60):
            chat = [{"role": "user", "content": f"{number}?"}]
            asked.append(pool.submit(ask, router, stream=True, messages=chat))
            time.sleep(1 / 4)
    assert {it.result().status for it in asked} == {200}
    assert len({it.result().worker for it in asked}) > 1


def test_a_salted_chat_goes_to_the_engine_that_honours_salts_or_waits_for_it(nodes):
    router, good = nodes.router(), nodes.bridge(nodes.engine(window=8192))
    llama = nodes.engine(owner="llamacpp", honours_salts=False, window=32_768)
    nodes.bridge(llama, "--engine-owner=default")
    nodes.ready()
    answer = ask(router, messages=CHAT, cache_salt="s")
    assert (answer.status, answer.worker) == (200, good.name)
    good.stop()
    gone(router, good)
    assert ask(router, PROMPT, cache_salt="s").status == 503


def test_a_later_model_does_not_take_an_engines_other_name(nodes):
    router = nodes.router("--expect-model=prod=light")
    bridge = nodes.bridge(listing(nodes, MODEL, "prod"))
    nodes.ready()
    assert ask(router, PROMPT, model="prod").worker == bridge.name
    odd = nodes.worker("--model", "prod")
    nodes.ready()
    assert ask(router, PROMPT, model="prod").worker == bridge.name
    eventually(lambda: odd.name in router.call("/status").json()["misconfigured"], "its name")


def test_a_name_passes_on_though_its_dead_engines_bridge_runs(nodes):
    router, engine = nodes.router(), nodes.engine()
    old = nodes.bridge(engine)
    nodes.ready()
    new = nodes.bridge(listing(nodes, "successor", MODEL))
    nodes.ready()
    assert ask(router, PROMPT, model=MODEL).worker == old.name
    engine.stop()
    eventually(lambda: ask(router, PROMPT, model=MODEL).worker == new.name, "it to pass", 100)


def test_an_adapter_that_its_first_engine_has_dropped_waits_for_its_second(nodes):
    router, first = nodes.router(), nodes.engine(adapters=["sql"])
    early = nodes.bridge(first)
    nodes.ready()
    late = nodes.bridge(nodes.engine(adapters=["sql"]))
    nodes.ready()
    assert ask(router, PROMPT, model="sql").status == 200
    early.stop()
    first.adapters = []
    early.start()
    nodes.ready()
    router.stop()
    with late.paused():
        router.start().answers("/ready")
        eventually(lambda: early.name in live_at(router), "the first bridge")
        assert ask(router, PROMPT, model="sql").status == 503


def test_a_distant_version_keeps_its_sessions_when_the_router_restarts(nodes):
    inner = nodes.address()
    proxy = nodes.proxy(inner, 0.15)
    router = nodes.router("--advertise", proxy.address, listen=inner)
    nodes.bridge(nodes.engine(), "--weights-version", "old", "--routers", inner)
    new = nodes.bridge(nodes.engine(), *CANARY, "--routers", proxy.address)
    nodes.ready()
    eventually(lambda: ask(router, PROMPT).worker == new.name, "the new version")
    router.restart().answers("/ready")
    with ThreadPoolExecutor(30) as pool:
        asked = [time.sleep(0.08) or pool.submit(ask, router, PROMPT) for _ in range(30)]
    assert {it.result().worker for it in asked if it.result().status == 200} == {new.name}


def test_a_canary_keeps_its_sessions_when_another_is_rolled_back(nodes):
    def sessions_of(bridge):
        answers = {it: ask(router, [1000 + it] * 40, max_tokens=1) for it in range(60)}
        return {number for number, it in answers.items() if it.worker == bridge.name}

    router, _ = nodes.router(), nodes.bridge(nodes.engine(), "--weights-version", "v1")
    canaries = []
    for name in ["v2", "v3"]:
        flags = ["--weights-version", name, "--session-percent", 20]
        canaries.append(nodes.bridge(nodes.engine(), *flags))
        nodes.ready()
    ended, staying = canaries
    before = sessions_of(staying)
    ended.stop()
    ended.argv[-4:] = ["--weights-version", "v1"]
    ended.start()
    nodes.ready()
    assert before and sessions_of(staying) == before


def test_a_stream_of_a_former_definition_outlasts_a_reset_link(nodes):
    inner = nodes.address()
    proxy = nodes.proxy(inner)
    router = nodes.router("--advertise", proxy.address, listen=inner)
    nodes.worker("--routers", proxy.address, "--decode-tokens-per-s", 20)
    nodes.ready()
    new = nodes.worker("--routers", proxy.address, "--profile", "full")
    eventually(lambda: router.call("/status").json()["misconfigured"], "the new worker to dial")
    begun = []
    with ThreadPoolExecutor() as pool:
        stream = pool.submit(ask, router, PROMPT, max_tokens=99, stream=True, on_event=begun.append)
        eventually(lambda: begun, "the stream to begin")
        assert router.call("/redefine", {"like": new.name}).status == 200
        eventually(lambda: ask(router, PROMPT).worker == new.name, "the new worker to answer")
        proxy.reset()
    assert stream.result().text == expected(PROMPT, 99, tenant="default")


def test_one_slow_step_does_not_give_a_versions_sessions_other_weights(nodes):
    def answer(handler, body):
        return handler.answer(body, 6 * (body["prompt"][0] == 5))

    router, _ = nodes.router(), nodes.bridge(nodes.engine(pace=5000), "--weights-version", "old")
    new = nodes.bridge(nodes.engine(on_request=answer), *CANARY)
    nodes.ready()
    assert ask(router, PROMPT).worker == new.name
    with ThreadPoolExecutor(16) as pool:
        asked = [pool.submit(ask, router, [5] * 300, max_tokens=1)]
        asked += [time.sleep(0.5) or pool.submit(ask, router, PROMPT) for _ in range(12)]
    promise({it.result().worker for it in asked if it.result().status == 200} == {new.name})


def test_sglangs_base_model_does_not_answer_for_an_adapter_that_is_yet_to_be_loaded(nodes):
    router, engine = nodes.router().answers("/live"), nodes.engine(owner="sglang")
    bridge = nodes.bridge(engine, "--model", "sql")
    eventually(lambda: bridge.name in live_at(router), "the bridge to link")
    nodes.ready()
    answer = ask(router, PROMPT, model="sql")
    promise(answer.status != 200 or engine.seen[-1]["model"] == f"{MODEL}:sql")


def test_sglang_that_hides_its_settings_is_renamed_only_while_it_takes_no_adapters(nodes):
    refusal = {"message": "LoRA adapter 'sql' was requested, but LoRA is not enabled."}

    def hide(handler):
        return handler.path == "/server_info" and handler.reply({}, 404)

    def refuse(handler, body):
        return ":" in body["model"] and handler.reply(refusal, 400)

    engine = nodes.engine(owner="sglang", on_get=hide, on_request=refuse, on_probe=refuse)
    router, bridge = nodes.router(), nodes.bridge(engine, "--model=sql", "--engine-owner=default")
    nodes.ready()
    assert ask(router, PROMPT, model="sql").status == 200
    engine.stop()
    eventually(lambda: "takes no requests" in bridge.log(), "its absence to be seen")
    engine.on_probe = engine.on_request = lambda *_: None
    engine.start()
    eventually(lambda: ask(router, PROMPT, model="sql").status == 200, "it to serve again")
    assert engine.seen[-1]["model"] == f"{MODEL}:sql"
