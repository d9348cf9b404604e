"""Every role of a mixed fleet is stopped, killed and paused under load. Who answered each request?

The fleet has two models, an alias's pattern that matches every name, an adapter, two versions and
an engine whose window is too small. Each engine signs its answers, and the stand-in's text is
checked in full.
"""

import collections
import contextlib
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest
from clients import expected
from cluster import eventually
from engine import MODEL
from fleet import ask, live_at

SMALL, LARGE = 2048, 32_768
SHORT, LONG = list(range(1, 40)), list(range(1, 3000))
#: Each engine's version, window and adapters.
ENGINES = [
    ("old", LARGE, []),
    ("old", LARGE, ["sql"]),
    ("new", SMALL, []),
    ("new", LARGE, []),
    ("new", LARGE, []),
]
SHARES = {"old": [], "new": ["--session-percent", 30]}
#: Longer than a lease, and than a router waits before it moves a session to another version.
#: In the long one a router loses all its links, and stays ready.
PAUSES = {"pause": 3.5, "long pause": 13}
FAULTS = [
    *itertools.product(["router", "bridge", "worker"], ["stop", "kill", "pause"]),
    ("router", "long pause"),
]


@dataclass(frozen=True)
class Kind:
    """A kind of request, and the texts that are right for it."""

    name: str
    model: str
    right: frozenset
    prompt: tuple = tuple(SHORT)
    max_tokens: int = 4
    session: str = "any"


def signing(version, window):
    def on_request(handler, body):
        room = window - len(body["prompt"])
        if room < 1:
            return handler.reply({"error": {"message": "over the context length"}}, 400)
        text = f"{body['model']} {version}" + (" cut short" if room < body["max_tokens"] else "")
        return handler.reply({"choices": [{"index": 0, "text": text, "finish_reason": "stop"}]})

    return on_request


def send(router, kind):
    fields = {"model": kind.model, "max_tokens": kind.max_tokens, "timeout": 30}
    return ask(router, list(kind.prompt), headers={"session-id": kind.session}, **fields)


def kinds_at(router):
    def version_of(session):
        return send(router, Kind("probe", MODEL, frozenset(), session=session)).text

    sessions = {version_of(name): name for name in map(str, range(40))}
    assert set(sessions) == {f"{MODEL} old", f"{MODEL} new"}
    other = expected(SHORT, 4, tenant="default", model="gpt-oss")
    kinds = [Kind("second model", "gpt-oss", frozenset([other]))]
    for text, session in sessions.items():
        own = {"right": frozenset([text]), "session": session}
        kinds += [
            Kind(f"{text}, short", MODEL, **own),
            Kind(f"{text}, by alias", "gpt-5", **own),
            Kind(f"{text}, long prompt", MODEL, prompt=tuple(LONG), **own),
            Kind(f"{text}, long answer", MODEL, max_tokens=4000, **own),
            Kind(f"{text}, adapter", "sql", frozenset(["sql old"]), session=session),
        ]
    return kinds


@contextlib.contextmanager
def load(routers, kinds):
    """Gives the record, which grows meanwhile: each request's router, kind and outcome."""
    record, is_over = [], threading.Event()

    def keep_asking(router, kind):
        while not is_over.wait(0.08):
            answer = send(router, kind)
            record.append((router.name, kind, answer.text if answer.is_whole else answer.status))

    with ThreadPoolExecutor(len(routers) * len(kinds)) as pool:
        clients = [pool.submit(keep_asking, *it) for it in itertools.product(routers, kinds)]
        try:
            yield record
        finally:
            is_over.set()
        for client in clients:
            client.result()


@pytest.mark.parametrize(("role", "fault"), FAULTS)
def test_each_request_is_answered_by_what_it_asked_for_or_told_to_retry(nodes, role, fault):
    routers = [nodes.router("--model-alias", f"*={MODEL}", "--window", LARGE) for _ in range(2)]
    nodes.define(nodes.worker("--model", "gpt-oss"))
    nodes.store()
    for version, window, adapters in ENGINES:
        engine = nodes.engine(window=window, adapters=adapters, on_request=signing(version, window))
        nodes.bridge(engine, "--weights-version", version, *SHARES[version])
    nodes.ready()
    kinds = kinds_at(routers[0])

    def all_are_answered():
        since = len(record)
        wanted = set(itertools.product([it.name for it in routers], kinds))
        eventually(
            lambda: wanted <= {(at, kind) for at, kind, got in record[since:] if got in kind.right},
            "every kind of request to be answered at every router",
        )

    with load(routers, kinds) as record:
        all_are_answered()
        for node in nodes.of(role) + nodes.of("store") * (role == "worker"):
            if fault in PAUSES:
                with node.paused():
                    time.sleep(PAUSES[fault])
            else:
                node.stop(signal.SIGTERM if fault == "stop" else signal.SIGKILL)
                for router in (it for it in routers if it is not node):
                    eventually(lambda at=router, it=node: it.name not in live_at(at), "it to go")
                time.sleep(1.5)
                node.start()
            nodes.ready()
            all_are_answered()

    # Only a router's own end may break a connection.
    retries = {429, 503} | ({None} if role == "router" and fault not in PAUSES else set())
    wrong = [(at, kind.name, got) for at, kind, got in record if got not in kind.right | retries]
    assert not wrong, collections.Counter(wrong)
