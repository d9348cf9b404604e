"""A request is answered by the model, adapter and version that it needs, or not at all."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import prompt_of, quillpath
from cluster import eventually, request
from engine import MODEL
from fleet import ask, live_at, promise, status_of

PROMPT = list(range(1, 40))
STOPS = pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])


def gone(router, node):
    eventually(lambda: node.name not in live_at(router), f"{node.name} to go")


def saved(router, text):
    ledger = router.argv[router.argv.index("--data") + 1] + "/ledger.json"

    def has_it():
        with open(ledger) as file:
            return text in file.read()

    eventually(has_it, f"{text} in the ledger")


def listed(router):
    return [card["id"] for card in request(f"{router.url}/v1/models").json()["data"]]


@STOPS
def test_an_adapter_waits_for_its_bridge_even_at_a_restarted_router(nodes, how):
    router = nodes.router("--model-alias", f"*={MODEL}")
    small = nodes.engine()
    nodes.bridge(small)
    large = nodes.bridge(nodes.engine(adapters=["sql"]))
    nodes.ready()

    def statuses():
        asked = [(PROMPT, "sql"), (PROMPT, "other")]
        return [ask(router, prompt, model=name, max_tokens=1).status for prompt, name in asked]

    assert statuses() == [200, 200]
    large.stop(how)
    gone(router, large)
    assert statuses() == [503, 200]
    router.restart()
    assert statuses() == [503, 200]
    assert {(it["model"], len(it["prompt"])) for it in small.seen} == {(MODEL, len(PROMPT))}
    large.start()
    eventually(lambda: statuses() == [200, 200], "the bridge to return")


def test_an_adapter_that_is_unloaded_falls_only_to_an_alias_that_spells_it_out(nodes):
    router = nodes.router("--model-alias", f"*={MODEL}", "--model-alias", f"old={MODEL}")
    engine = nodes.engine(adapters=["sql", "old"])
    nodes.bridge(engine)
    nodes.ready()
    assert ask(router, PROMPT, model="old").status == 200 and engine.seen[-1]["model"] == "old"
    engine.adapters = []
    eventually(lambda: "sql" not in listed(router), "the adapter to go")
    assert [ask(router, PROMPT, model=name).status for name in ["sql", "old"]] == [404, 200]
    assert engine.seen[-1]["model"] == MODEL


def test_one_variable_gives_several_aliases(nodes, monkeypatch):
    monkeypatch.setenv("QUILLPATH_MODEL_ALIAS", f"fast={MODEL},query=sql")
    router, engine = nodes.router(), nodes.engine(adapters=["sql"])
    nodes.bridge(engine), nodes.ready()
    for alias, model in [("fast", MODEL), ("query", "sql")]:
        assert ask(router, PROMPT, model=alias).status == 200 and engine.seen[-1]["model"] == model


def test_every_adapter_is_offered_however_many(nodes):
    router = nodes.router("--model-alias", f"*={MODEL}")
    engine = nodes.engine(adapters=[f"tuned-{number:04}" for number in range(2000)])
    nodes.bridge(engine)
    nodes.ready()
    assert ask(router, PROMPT, model="tuned-1999").status == 200
    assert engine.seen[-1]["model"] == "tuned-1999"


def test_sglang_is_asked_for_the_adapter_that_its_bridge_offers_as_the_model(nodes):
    router, engine = nodes.router(), nodes.engine(owner="sglang", adapters=["sql"])
    bridge = nodes.bridge(engine, "--model", "sql")
    nodes.ready()
    assert ask(router, PROMPT, model="sql").status == 200
    assert engine.seen[-1]["model"] == f"{MODEL}:sql"
    engine.adapters = []
    gone(router, bridge)
    assert ask(router, PROMPT, model="sql").status == 503


def test_llama_cpps_other_models_are_not_aliases_of_its_first(nodes):
    cards = [{"id": name, "owned_by": "llamacpp"} for name in ["first", "second"]]
    router, engine = nodes.router(), nodes.engine(owner="llamacpp", cards=lambda: cards)
    nodes.bridge(engine)
    nodes.ready()
    assert listed(router) == ["first"]
    second = nodes.bridge(engine, "--model", "second")
    nodes.ready()
    assert ask(router, PROMPT, model="second").worker == second.name


def writing_20_000_tokens(handler, body):
    finish = "stop" if handler.engine.window > 20_020 else "length"
    choice = {"index": 0, "message": {"content": "..."}, "finish_reason": finish}
    return handler.reply({"choices": [choice]})


def test_an_answer_without_a_limit_is_not_cut_while_the_larger_engine_restarts(nodes):
    router, chat = nodes.router("--window=131072"), [{"role": "user", "content": "Go."}]
    engines = [
        nodes.engine(window=it, on_request=writing_20_000_tokens) for it in (16_384, 131_072)
    ]
    _, large = map(nodes.bridge, engines)
    nodes.ready()
    assert ask(router, messages=chat).worker == large.name
    large.stop()
    gone(router, large)
    answer = ask(router, messages=chat)
    assert answer.status in (200, 503)
    promise('"length"' not in answer.body)


def test_an_answer_without_a_limit_is_not_cut_while_a_larger_engine_idles(nodes):
    router = nodes.router("--window=131072")
    for window in [16_384, 16_384, 16_384, 131_072]:
        nodes.bridge(nodes.engine(window=window, on_request=writing_20_000_tokens))
    nodes.ready()
    answers = [ask(router, messages=[{"role": "user", "content": f"{it}"}]) for it in range(40)]
    assert all(it.status == 200 for it in answers)
    promise(not any('"length"' in it.body for it in answers))


def test_a_prompt_with_images_goes_to_an_engine_with_room_for_it(nodes):

    def within_window(handler, body):
        text = json.dumps(body["messages"])
        if len(text) // 4 + 3000 * text.count("data:image") > handler.engine.window:
            problem = f"This model's maximum context length is {handler.engine.window} tokens."
            return handler.reply({"error": {"message": problem, "code": 400}}, 400)

    router = nodes.router("--window=131072")
    for window in (8192, 131_072):
        nodes.bridge(nodes.engine(window=window, on_request=within_window))
    nodes.ready()
    image = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}
    chats = ([{"type": "text", "text": f"{number}"}, *[image] * 3] for number in range(20))
    answers = [
        ask(router, messages=[{"role": "user", "content": it}], max_tokens=1) for it in chats
    ]
    statuses = [it.status for it in answers]
    promise(set(statuses) == {200}, statuses)


def test_a_silent_versions_sessions_go_to_the_other(nodes):
    router = nodes.router()
    old = nodes.bridge(nodes.engine(), "--weights-version", "old")
    new = nodes.bridge(nodes.engine(), "--weights-version", "new", "--session-percent", 100)
    nodes.ready()
    assert ask(router, PROMPT).worker == new.name
    with new.paused():
        gone(router, new)
        assert ask(router, PROMPT).worker == old.name


@pytest.mark.parametrize("exits", [True, False])
def test_the_sessions_of_a_version_whose_scheduler_hangs_move_once_its_health_check_fails(
    nodes, exits
):
    router, hung = nodes.router(), nodes.engine()
    old = nodes.bridge(nodes.engine(), "--weights-version", "old")
    new = nodes.bridge(hung, "--weights-version", "new", "--session-percent", 100)
    nodes.ready()
    hung.ranks[0].awake.clear()
    eventually(lambda: status_of(f"{new.admin}/ready") == 503, "the hang to be seen")
    refused = ask(router, PROMPT)
    assert refused.status in (429, 503) and "retry-after" in refused.headers and refused.ended < 10
    if exits:
        hung.stop()
    else:
        hung.on_get = lambda handler: handler.path == "/health" and handler.reply({}, 503)
    assert ask(router, PROMPT).worker == old.name


def test_a_request_whose_version_dies_under_it_goes_to_the_other(nodes):
    router, slow = nodes.router(), nodes.engine(token_time=5)
    old = nodes.bridge(nodes.engine(), "--weights-version", "old")
    new = nodes.bridge(slow, "--weights-version", "new", "--session-percent", 100)
    nodes.ready()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(ask, router, PROMPT)
        eventually(lambda: slow.seen, "the request to reach the engine")
        new.kill()
        assert answer.result().worker == old.name


def test_a_name_that_two_models_list_passes_to_the_one_that_stays(nodes):
    def serving(name):
        engine = nodes.engine(cards=lambda: [{"id": name}, {"id": "latest"}])
        bridge = nodes.bridge(engine)
        nodes.ready()
        return bridge

    router = nodes.router()
    old, new = serving("old"), serving("new")
    assert ask(router, PROMPT, model="latest").worker == old.name
    old.stop()
    eventually(lambda: ask(router, PROMPT, model="latest").worker == new.name, "the name to pass")


def test_a_router_whose_engines_are_all_dead_is_not_healthy(nodes):
    router, engine = nodes.router(), nodes.engine()
    bridge = nodes.bridge(engine)
    nodes.ready()
    assert status_of(f"{router.url}/health") == 200
    engine.stop()
    gone(router, bridge)
    assert status_of(f"{router.url}/health") == 503


@STOPS
def test_a_model_without_workers_is_an_outage_unless_they_were_stopped(nodes, how):
    router = nodes.router()
    nodes.worker()
    other = nodes.define(nodes.worker("--model", "other"))
    nodes.ready()
    assert ask(router, PROMPT).status == 400
    other.stop(how)
    gone(router, other)
    is_lost = how == signal.SIGKILL
    assert ask(router, PROMPT).status == (400 if is_lost else 200)
    saved(router, '"Lost"' if is_lost else '"Left"')
    router.restart()
    nodes.ready()
    assert quillpath("status", "--admin", router.admin).returncode == is_lost
    assert ask(router, PROMPT).status == (400 if is_lost else 200)
    assert listed(router) == (["other", "stand-in"] if is_lost else ["stand-in"])
    assert ask(router, PROMPT, model="other").status == 503


def test_a_stream_that_is_resumed_while_its_model_has_no_worker_is_told_to_retry(nodes, tmp_path):
    (tmp_path / "secret").write_text("the secret of this test's cluster")
    secret = ["--cluster-secret-file", tmp_path / "secret"]
    router, worker = nodes.router(*secret), nodes.worker(*secret)
    nodes.ready()
    resumed = {"headers": {"last-event-id": ask(router, PROMPT, stream=True).events[0][1]}}
    worker.kill()
    saved(router, '"Lost"')
    assert ask(router, PROMPT, stream=True, **resumed).status == 503
    router.restart()
    assert ask(router, PROMPT, stream=True, **resumed).status == 503


def test_workers_and_stores_explain_the_model_that_is_asked_about(nodes):
    router, usual, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.define(nodes.worker("--model", "other", "--profile", "full"))
    nodes.ready()
    prompt = prompt_of(1, 2048)
    assert ask(router, prompt, model="other").status == 200
    eventually(lambda: store.holders("default", prompt, model="other"), "the store to say", 10)
    assert json.loads(ask(router, prompt, model="stand-in").body)["model"] == "stand-in"
    assert usual.holders("default", prompt) and not usual.holders("default", prompt, model="other")
