"""Each version of the weights gets its share on every endpoint, and no more."""

import json
import threading
from collections import Counter

from clients import quillpath
from cluster import eventually
from fleet import ask
from test_canaries import HEADER, canary, sessions_of_v2, share
from test_counts import tokens
from test_tasks import Serving

CHAT = "/v1/chat/completions"


def question(text):
    return {"path": CHAT, "messages": [{"role": "user", "content": text}], "max_tokens": 1}


#: Each makes a request from a text, which differs between callers.
REQUESTS = {
    "embeddings": lambda it: {"path": "/v1/embeddings", "input": it},
    "embeddings in a session": lambda it: {
        "path": "/v1/embeddings",
        "input": "a",
        "headers": {"session-id": it},
    },
    "rankings": lambda it: {"path": "/v1/rerank", "query": it, "documents": ["b"]},
    "infills": lambda it: {"path": "/infill", "input_prefix": it, "input_extra": []},
    "short prompts": lambda it: {"prompt": list(it.encode()), "max_tokens": 1},
    "an empty header": lambda it: question(it) | {"headers": {"session-id": ""}},
    "an empty key": lambda it: question(it) | {"prompt_cache_key": ""},
    "one question from many keys": lambda it: question("Hello") | {"tenant": it},
}


def test_every_kind_of_request_is_divided_by_the_shares(nodes):
    router = nodes.router()
    for flags in (["v1"], ["v2", "--session-percent", 30]):
        nodes.bridge(
            nodes.engine(Serving, paths=(CHAT, *Serving.paths)), "--weights-version", *flags
        )
    nodes.ready()
    uneven = {}
    for kind, request in REQUESTS.items():
        answers = [ask(router, **request(f"n{number}")) for number in range(150)]
        assert {it.status for it in answers} == {200}, (kind, answers[0].body)
        # That is 45, within six deviations.
        if not 12 <= (count := Counter(it.headers[HEADER] for it in answers)["v2"]) <= 79:
            uneven[kind] = count
    assert not uneven


def test_tokens_are_those_of_the_version_that_was_asked_for(nodes):
    router = nodes.router()
    for number, flags in ((1, []), (2, ["--session-percent", 0])):

        def tokenise(handler, _, number=number):
            return handler.path == "/tokenize" and handler.reply({"tokens": [number]})

        engine = nodes.engine(on_probe=tokenise, tokens=tokens)
        nodes.bridge(engine, "--weights-version", f"v{number}", *flags)
    nodes.ready()
    *known, unknown = (
        ask(router, "a", path="/tokenize", headers={HEADER: it}) for it in ("v1", "v2", "v3")
    )
    assert [json.loads(it.body)["tokens"] for it in known] == [[1], [2]] and unknown.status == 400


def test_a_rollback_that_leaves_no_version_any_sessions_is_refused(nodes):
    router = nodes.router()
    canary(nodes)
    assert share(router, "v1=0", "v2=100").returncode == 0
    refused = share(router, "v2=0")
    assert refused.returncode == 1 and "every running version" in refused.stderr
    assert share(router, "v1=100", "v2=0").returncode == 0
    assert sessions_of_v2(router) == set()


def test_a_version_keeps_its_sessions_during_its_new_bridges_trial(nodes):
    def hold(*_):
        may_answer.wait()

    def is_listed_as_down():
        listed = router.call("/status").json()["nodes"]
        return (bridge.name, "down") in ((it["name"], it["state"]) for it in listed)

    nodes.callback((may_answer := threading.Event()).set)
    router, engine = nodes.router(), nodes.engine()
    bridge = nodes.bridge(engine, "--weights-version", "v1")
    nodes.bridge(nodes.engine(), "--weights-version", "v2", "--session-percent", 0)
    nodes.ready()
    bridge.stop()
    engine.on_probe = hold
    bridge.start()
    eventually(is_listed_as_down, "the new bridge's link")
    answer = ask(router, [1], "acme")
    assert answer.status in (429, 503), answer.headers
    may_answer.set()
    nodes.ready()
    assert ask(router, [1], "acme").headers[HEADER] == "v1"


def test_status_shows_a_canary_that_rejects_every_request(nodes):
    router = nodes.router()
    canary(nodes, on_request=lambda handler, _: handler.reply({"error": {"message": "no"}}, 400))
    assert ask(router, [1], headers={HEADER: "v2"}).status == 400

    def is_shown():
        lines = quillpath("status", "--admin", router.admin).stdout.splitlines()
        return any(it.split()[:5] == ["v2", "0%", "1", "0.0%", "100.0%"] for it in lines)

    eventually(is_shown, "its share of rejections")
