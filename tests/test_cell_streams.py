"""An engine's stream that loses its cell is finished in another, or else ends in an error."""

import json
import re
import threading

import pytest
from cluster import eventually
from fleet import ask, metric
from spelling import SpellingEngine, encode
from test_moved_streams import CALLS, CHAT, TEXT, THOUGHT, USAGE, is_cut, told
from world import cell_of, sees

SCRIPT = THOUGHT + TEXT + CALLS
#: Within the second call's arguments.
BREAK = len(encode(SCRIPT[: SCRIPT.index('"n": 0')]))
BODIES = {
    "/v1/chat/completions": CHAT | USAGE,
    "/v1/messages": CHAT | {"max_tokens": 500},
    "/v1/responses": {"model": "coder", "input": "hi", "stream": True},
}


class Rig:
    """Clients use the drained cell a. Streams begin in b, whose engine holds them at BREAK."""

    def __init__(self, world, pool, flags=(), script=SCRIPT, owner="vllm"):
        """The `flags` and the `script` are those of c."""
        self.pool, self.gate = pool, threading.Event()
        world.start("abc", worker=None, regions={"a": "east", "b": "east", "c": "west"})
        world.callback(self.gate.set)
        settings = {
            "a": {"scripts": ["no"]},
            "b": {"on_token": self.hold},
            "c": {"scripts": [script]},
        }
        self.engines = {}
        for name, fleet in world.cells.items():
            engine = fleet.engine(
                SpellingEngine, owner=owner, **{"scripts": [SCRIPT]} | settings[name]
            )
            fleet.bridge(engine, *{"a": ["--weights-version=odd"], "b": [], "c": flags}[name])
            self.engines[name] = engine
        world.ready()
        self.router = world["a"]
        self.router.call("/cell/drain", {"seconds": 0})
        sees(self.router, a="drained")

    def hold(self, _handler, _body, tokens):
        if tokens == BREAK:
            self.gate.wait()

    def begin(self, path="/v1/chat/completions", **more):
        seen = []
        body = {"path": path, "on_event": seen.append, **BODIES[path], **more}
        stream = self.pool.submit(ask, self.router, tenant="acme", **body)
        eventually(lambda: seen and "find" in str(seen[0].events), "the first call")
        return stream


def essence(answer):
    """A translated stream's text and its other events, with each id's place for the id."""
    ids, text, events = {}, "", []
    for _, _, data in answer.events:
        if delta := data["type"].endswith((".delta", "block_delta")) and data["delta"]:
            text += delta if isinstance(delta, str) else list(delta.values())[1]
        elif data["type"] != "ping":
            events.append(data)
    whole = re.sub(
        r'"(sequence_number|created_at|\w*(input|cached)_tokens)": \d+', "", json.dumps(events)
    )
    return re.sub(r"[0-9a-f]{8,}", lambda it: str(ids.setdefault(it[0], len(ids))), text + whole)


@pytest.mark.parametrize("loss", ["death", "silence"])
def test_streams_in_every_api_are_finished_in_the_next_cell(world, pool, loss):
    rig = Rig(world, pool)
    streams = list(pool.map(rig.begin, BODIES))
    if loss == "death":
        world.kill("b")
    else:
        world.enter_context(world.isolated("b"))
    chat, *others = (it.result() for it in streams)
    assert {cell_of(it) for it in (chat, *others)} == {"b"}
    unbroken, *unbroken_others = (rig.begin(path).result() for path in BODIES)
    assert told(chat) == told(unbroken)
    assert list(map(essence, others)) == list(map(essence, unbroken_others))
    events = [data for *_, data in others[-1].events]
    assert [it["sequence_number"] for it in events] == list(range(len(events)))
    assert events[0]["response"]["created_at"] == events[-1]["response"]["created_at"]


def test_a_stream_that_the_next_cell_cannot_finish_outlasts_a_cut(world, pool):
    rig = Rig(world, pool, flags=["--weights-version=other"])
    stream = rig.begin()
    with world.isolated("b"):
        eventually(lambda: metric(rig.router, "cell_moved_streams"), "a try to move")
        rig.gate.set()
    assert told(stream.result()) == told(rig.begin().result())


def test_a_stream_ends_in_an_error_if_the_next_cell_would_answer_otherwise(world, pool):
    rig = Rig(world, pool, script=SCRIPT.replace("see", "saw"), owner="llamacpp")
    stream = rig.begin(temperature=0)
    world.kill("b")
    assert is_cut(stream.result()) and stream.result().text == TEXT and rig.engines["c"].seen
