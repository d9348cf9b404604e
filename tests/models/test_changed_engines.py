"""What a restarted router believes of engines that were changed while it was down."""

import time

from cluster import eventually
from fleet import ask, promise


def restart_all(nodes, change):
    """Stops routers first, as `up` does."""
    router, bridges = nodes["router-0"], nodes.of("bridge")
    router.stop()
    for bridge in bridges:
        bridge.stop()
    change()
    for node in [router, *bridges]:
        node.start()
    nodes.ready()


def holds_within(seconds, condition):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.5)
    return result


def test_a_canary_that_is_rolled_back_in_a_restart_takes_no_sessions(nodes):
    router = nodes.router()
    nodes.bridge(nodes.engine(), "--weights-version", "old")
    flags = ["--weights-version", "new", "--session-percent", 50]
    canaries = [nodes.bridge(nodes.engine(), *flags) for _ in range(2)]
    nodes.ready()

    def taken():
        answers = [ask(router, [1000 + it] * 40, max_tokens=1) for it in range(40)]
        return sum(it.worker in {bridge.name for bridge in canaries} for it in answers)

    def roll_back():
        for bridge in canaries:
            bridge.argv[-1] = "0"

    assert holds_within(10, lambda: taken() > 10)
    restart_all(nodes, roll_back)
    promise(holds_within(15, lambda: not taken()), f"{taken()} of 40 sessions")


def test_engines_that_return_with_a_smaller_window_serve_once_that_is_declared(nodes):
    router = nodes.router()
    engines = [nodes.engine(window=32_768, words=lambda _: ["done"]) for _ in range(2)]
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()

    def answer():
        return ask(router, [1] * 40, max_tokens=16_000)

    def shrink():
        for engine in engines:
            engine.window = 8192

    assert answer().status == 200
    restart_all(nodes, shrink)
    eventually(lambda: len(router.call("/status").json()["misconfigured"]) == 2, "the objections")
    assert answer().status == 503
    router.restart("--window=8192")
    promise(holds_within(15, lambda: answer().status == 200), answer())


def test_an_adapter_that_an_engine_returns_without_is_withdrawn(nodes):
    router, engine = nodes.router(), nodes.engine(rank_count=2, adapters=["sql"])
    nodes.bridge(engine)
    nodes.ready()
    assert holds_within(10, lambda: ask(router, [1], model="sql").status == 200)
    restart_all(nodes, engine.adapters.clear)
    promise(holds_within(15, lambda: ask(router, [1], model="sql").status == 404))
