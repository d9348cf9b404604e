"""Large requests, large responses and pauses cost nobody a stream."""

import contextlib
import http.client
import json
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from cluster import eventually
from fleet import Proxy, ask, in_background, metric, promise, shut

QUESTION = {"role": "user", "content": "Go on."}
MIB = 1 << 20


def bridged(nodes, *flags, **settings):
    """A router and an engine, joined by a link that carries about 100 MB a second."""
    router, engine = nodes.router(*flags), nodes.engine(**settings)
    nodes.bridge(engine, "--routers", nodes.proxy(router.listen, delay=0.15).address)
    nodes.ready()
    return router, engine


@contextlib.contextmanager
def open_stream(router, engine, otherwise):
    """A stream that lasts as long as the block, and must be whole. Others go to `otherwise`."""
    is_over, has_begun = threading.Event(), threading.Event()

    def on_request(handler, body):
        if body.get("prompt") != "Hi":
            return otherwise(handler, body)
        handler.open_stream()
        while not is_over.wait(0.05):
            handler.say("word ")
        handler.say("", "stop")
        return handler.close_stream()

    engine.on_request = on_request
    with ThreadPoolExecutor(1) as pool:
        stream = pool.submit(ask, router, "Hi", stream=True, on_event=lambda _: has_begun.set())
        try:
            assert has_begun.wait(20)
            yield
        finally:
            is_over.set()
    assert stream.result().is_whole, stream.result().body[-200:]
    assert metric(router, 'setbacks_total{cause="link_lost"}') == 0


def at_once(count, send):
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(send, range(count)))


def test_a_request_that_outgrows_a_message_is_refused_by_itself(nodes):
    router, engine = bridged(nodes, "--request-mib", 4096)
    call = {"type": "tool_use", "id": "a", "name": "f", "input": {"x": ("\\" * 500 + " ") * 145000}}
    result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "a"}]}
    image = {"type": "image", "source": {"type": "url", "url": "http://localhost/a.png"}}
    messages = [
        {"role": "user", "content": [image]},
        {"role": "assistant", "content": [call]},
        result,
    ]
    with open_stream(router, engine, lambda *_: False):
        answer = ask(router, path="/v1/messages", messages=messages, max_tokens=1)
    assert answer.status == 413
    assert "271 MiB" in answer.body


@pytest.mark.alone
def test_a_burst_of_pictures_waits_for_the_link(nodes):
    router, engine = bridged(nodes, "--request-mib", 16384)
    picture = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A" * 10 * MIB}}
    messages = [{"role": "user", "content": [picture]}]
    with open_stream(router, engine, lambda *_: False):
        answers = at_once(20, lambda _: ask(router, messages=messages, max_tokens=1))
    assert [it.status for it in answers] == [200] * 20


@pytest.mark.alone
def test_a_burst_of_large_responses_waits_for_the_link(nodes):
    router, engine = bridged(nodes, "--request-mib", 16384)
    response = json.dumps({"choices": [{"text": "x" * 12 * MIB, "finish_reason": "stop"}]}).encode()
    together = threading.Barrier(16)

    def respond(handler, _):
        with contextlib.suppress(threading.BrokenBarrierError):
            together.wait(2)
        return handler.reply(response)

    with open_stream(router, engine, respond):
        answers = at_once(16, lambda number: ask(router, f"Task {number}"))
    assert [(it.status, len(it.body)) for it in answers] == [(200, len(response))] * 16


@pytest.mark.alone
@pytest.mark.parametrize("tenant", ["busy", "quiet"])
def test_a_large_event_is_not_held_back_by_lighter_responses_that_keep_coming(nodes, tenant):
    def on_request(handler, body):
        if body["prompt"] == "Light":
            return handler.reply({"choices": [{"text": "x" * 600_000, "finish_reason": "stop"}]})
        handler.open_stream()
        handler.say("x" * 2 * MIB, "stop")
        return handler.close_stream()

    nodes.list_tenants("busy", "quiet")
    router, is_over, statuses = nodes.router("--request-mib", 8192), threading.Event(), []
    link = nodes.proxy(router.listen, delay=0.5)
    nodes.bridge(nodes.engine(on_request=on_request), "--routers", link.address)
    nodes.ready()

    def keep_busy():
        while not is_over.is_set():
            statuses.append(ask(router, "Light", "busy").status)

    threads = [in_background(keep_busy) for _ in range(100)]
    try:
        eventually(lambda: len(statuses) > 100, "the link to be full", 30)
        answer = ask(router, "Hi", tenant, stream=True, timeout=20)
    finally:
        is_over.set()
    for thread in threads:
        thread.join()
    assert answer.is_whole, answer.body[-200:]
    assert set(statuses) == {200}


def test_a_request_that_a_slow_link_cannot_carry_in_time_goes_to_another_engine(nodes):
    router, arrived = nodes.router("--request-mib", 8192), threading.Event()

    class Slow(Proxy):
        def carry(self, source, sink):
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    if len(data) > 10_000:
                        arrived.set()
                    time.sleep(len(data) / MIB)
                    sink.sendall(data)
            shut(sink)

    link = nodes.enter_context(contextlib.closing(Slow(nodes.address(), router.listen)))
    nodes.bridge(nodes.engine(), "--routers", link.address)
    nodes.ready()
    picture = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A" * 15 * MIB}}
    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(ask, router, messages=[{"role": "user", "content": [picture]}])
        assert arrived.wait(20)
        nodes.bridge(nodes.engine())
        nodes.ready()
    assert asking.result().status == 200, asking.result().body


def begin_stream(router, **body):
    """The response to a streamed completion, unread."""
    link = http.client.HTTPConnection(urlsplit(router.url).netloc, timeout=30)
    link.request("POST", "/v1/completions", json.dumps({"prompt": "Hi", "stream": True, **body}))
    return contextlib.closing(link.getresponse())


@pytest.mark.parametrize(("memory_mib", "is_kept"), [(1024, True), (32, False)])
def test_an_engines_unread_events_are_kept_while_there_is_memory(nodes, memory_mib, is_kept):
    count, has_ended = 50_000, threading.Event()

    def on_request(handler, _):
        try:
            handler.open_stream()
            for _ in range(count):
                handler.say("x" * 1000)
            handler.say("", "stop")
            return handler.close_stream()
        finally:
            has_ended.set()

    router = nodes.router("--request-mib", memory_mib)
    nodes.bridge(nodes.engine(on_request=on_request))
    nodes.ready()
    with begin_stream(router) as response:
        assert has_ended.wait(25)
        *events, last, _ = response.read().split(b"\n\n")
    if is_kept:
        assert (len(events), last) == (count + 1, b"data: [DONE]")
    else:
        assert last.startswith(b"event: error")
        assert b"memory" in last


def test_a_job_is_cancelled_as_soon_as_too_much_is_unread(nodes):
    router = nodes.router("--token-batch-ms", 0)
    worker = nodes.worker("--decode-tokens-per-s", 1000)
    nodes.ready()
    with begin_stream(router, max_tokens=131_072) as response:

        def has_ended():
            # A client that reads nothing at all would lose its connection, and so its job.
            response.read(1024)
            return metric(worker, "worker_open_jobs") == 0

        eventually(has_ended, "the job to end", 90)


def test_a_stopped_bridge_waits_until_its_router_has_the_last_answer(nodes):
    has_come, may_end = threading.Event(), threading.Event()

    def on_request(*_):
        has_come.set()
        may_end.wait(20)

    router, engine = nodes.router(), nodes.engine(on_request=on_request)
    proxy = nodes.proxy(router.listen)
    bridge = nodes.bridge(engine, "--routers", proxy.address)
    nodes.ready()
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(ask, router, "Hi", max_tokens=1)
        assert has_come.wait(20)
        bridge.process.terminate()
        with proxy.cut():
            may_end.set()
            with pytest.raises(subprocess.TimeoutExpired):
                bridge.process.wait(1)
        assert answer.result().is_whole
    assert bridge.process.wait(5) == 0


def test_a_small_router_serves_a_body_that_it_has_room_for(nodes):
    router = nodes.router("--request-mib", 64)
    nodes.bridge(nodes.engine())
    nodes.ready()
    answer = ask(router, "Some plain words. " * 70_000, max_tokens=1)
    assert answer.status in (200, 413), answer.body
    promise(answer.status == 200, answer.body)


def test_a_small_router_counts_only_the_part_of_a_text_that_it_cannot_cut(nodes):
    router = nodes.router("--request-mib", 64)
    nodes.bridge(nodes.engine())
    nodes.ready()
    words = "Some plain words. " * 70_000
    assert ask(router, "q" * 50_000 + words, max_tokens=1).status == 200
    assert ask(router, "q" * 900_000 + words, max_tokens=1).status == 413


def test_a_small_router_counts_the_tokens_of_a_body_that_it_has_room_for(nodes):
    router = nodes.router("--request-mib", 64)
    nodes.worker()
    nodes.ready()
    messages = [{"role": "user", "content": "Some plain words. " * 50_000}]
    answer = ask(router, path="/v1/messages/count_tokens", model="stand-in", messages=messages)
    assert answer.status == 200 and json.loads(answer.body)["input_tokens"] > 200_000, answer.body
