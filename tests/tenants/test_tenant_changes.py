"""An engine that names no process is tried at each change of tenant, which must harm no request."""

import re
import threading

from cluster import eventually
from engine import Engine
from fleet import ask
from test_isolation import serve, statuses, tokens

# Two blocks and a token.
BRIEF = 33


class Reticent(Engine):
    """Only its events show the size of its blocks."""

    is_dated = False

    def metrics(self):
        return re.sub(rb"vllm:cache_config_info.*\n", b"", super().metrics())


def test_a_change_of_tenant_costs_only_blocks_of_the_size_that_events_show(nodes):
    def are_tried_briefly():
        lengths.clear()
        assert statuses(router) == [200, 200]
        return lengths - {1} == {BRIEF}

    engine, lengths = nodes.engine(Reticent), set()
    router, _ = serve(nodes, engine)
    engine.on_probe = lambda _, body: lengths.add(len(body["prompt"]))
    # The first events may be yet to come, and a routine trial has longer prompts.
    eventually(are_tried_briefly, "brief trials")


def test_an_unstreamed_request_has_not_begun_while_its_engine_is_tried(nodes, pool):
    def hold_trial(_, body):
        if len(body["prompt"]) == BRIEF:
            over.wait(60)

    def note(_):
        flows.set()
        return over.is_set()

    router, _ = serve(nodes, engine := nodes.engine(is_dated=False))
    flows, over = threading.Event(), threading.Event()
    # This stream's steps must not pass for the other request's.
    pool.submit(ask, router, tokens(40), "acme", max_tokens=5000, stream=True, on_event=note)
    try:
        assert flows.wait(30)
        engine.on_probe = hold_trial
        assert ask(router, tokens(20), "globex", timeout=30).status == 429
    finally:
        over.set()
