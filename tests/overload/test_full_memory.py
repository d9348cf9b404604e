"""Streams that lose their worker when the others have no memory for them."""

from concurrent.futures import as_completed

import pytest
from clients import expected, prompt_of
from cluster import eventually
from fleet import ask, known_bug, live_at, metric, promise


def test_streams_outlast_their_worker_when_the_only_other_is_full(nodes, pool):
    """Each prompt takes over half of a worker's memory, and the other's stream lasts for 15 s."""
    router, seen = nodes.router(), {}

    def worker(blocks):
        return nodes.worker(
            "--blocks-per-worker", blocks, "--speed", 10, "--decode-tokens-per-s", 2
        )

    def begin(name, tokens):
        note = {"stream": True, "on_event": lambda it: seen.update({name: it.worker})}
        stream = pool.submit(ask, router, prompt_of(name, 25_600), max_tokens=tokens, **note)
        eventually(lambda: name in seen, "a token")
        return stream

    doomed = worker(4_000)
    nodes.ready()
    streams = [begin(name, 400) for name in ("first", "second")]
    other = worker(3_000)
    nodes.ready()
    begin("other", 300)
    assert seen == {"first": doomed.name, "second": doomed.name, "other": other.name}
    doomed.kill()
    answers = [it.result() for it in streams]
    assert any(it.is_whole for it in answers)
    for name, answer in zip(("first", "second"), answers, strict=True):
        prompt, text = prompt_of(name, 25_600), answer.text
        if not answer.is_whole:
            assert "event: error" in answer.body
            other.call("/test/speed", {"speed": 100})
            last = {"last-event-id": [it for _, it, _ in answer.events if it][-1]}
            text += ask(router, prompt, max_tokens=400, stream=True, headers=last).text
        assert text == expected(prompt, 400, "default")
    promise(all(it.is_whole for it in answers), "a client had to resume its stream")


@pytest.mark.parametrize("stream", [True, False])
def test_an_answer_beside_moved_streams_ends_whole_and_pays_once(nodes, pool, stream):
    """Its worker has room for only one of the two beside it, and it lasts for 14 s."""
    nodes.list_tenants(quiet="", moved="")
    router, seen = nodes.router(), set()
    doomed = nodes.worker("--speed", 100, "--decode-tokens-per-s", 0.05)
    nodes.ready()
    for seed in range(2):
        note = {"stream": True, "on_event": lambda _, seed=seed: seen.add(seed)}
        pool.submit(ask, router, prompt_of(seed, 25_600), "moved", max_tokens=1000, **note)
    eventually(lambda: len(seen) == 2, "their first tokens")
    other = nodes.worker("--blocks-per-worker", 3_000, "--speed", 10, "--decode-tokens-per-s", 2)
    nodes.ready()
    doomed.process.terminate()
    eventually(lambda: doomed.name not in live_at(router), "a drain")
    prompt = prompt_of("quiet", 25_600)
    answer = pool.submit(ask, router, prompt, "quiet", max_tokens=280, stream=stream, timeout=90)
    eventually(
        lambda: metric(other, 'worker_tokens_total{source="computed"}') >= 25_000, "its prompt"
    )
    doomed.kill()
    assert answer.result().status == 200
    assert answer.result().text == expected(prompt, 280, "quiet")

    def lines():
        return [it for it in nodes.logged(router) if it["tenant"] == "quiet"]

    eventually(lines, "its line")
    router.kill()
    assert [it["prompt_tokens"]["computed"] for it in lines()] == [25_600]


@known_bug("moved_stream_finds_no_memory")
def test_streams_outlast_their_worker_when_the_other_has_no_time_to_give_each_a_turn(nodes, pool):
    """The other holds two of the twelve, and needs 1.7 s to bring each back."""
    router, seen, slow = nodes.router(), set(), ("--decode-tokens-per-s", 0.05)
    doomed = nodes.worker("--speed", 100, *slow)
    nodes.ready()

    def stream(seed):
        note = {"stream": True, "on_event": lambda _: seen.add(seed)}
        return ask(router, prompt_of(seed, 25_600), max_tokens=1000, **note)

    streams = [pool.submit(stream, seed) for seed in range(12)]
    eventually(lambda: len(seen) == len(streams), "their first tokens")
    nodes.worker("--blocks-per-worker", 3_000, "--decode-tokens-per-s", 200)
    nodes.ready()
    doomed.kill()
    cut = next((it.result() for it in as_completed(streams) if not it.result().is_whole), None)
    router.kill()
    assert cut is None or "event: error" in cut.body
    promise(cut is None, "a stream was cut")
