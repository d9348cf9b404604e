"""Under load, every node is replaced in turn by the next release, and then by this one again."""

import collections
import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import next_release
import pytest
from clients import expected, prompt_of, quillpath
from cluster import binary, eventually
from engine import MODEL
from fleet import ask, metric

SAVED_TOKENS = 4096
ANSWER_TOKENS = 40


class Clients:
    """They keep streaming conversations through the routers in `rotation`, and never try again."""

    def __init__(self, routers, engines_text):
        self.rotation, self.engines_text = list(routers), engines_text
        self.faults, self.answered = [], collections.Counter()
        self.sent_to, self.is_over = {}, threading.Event()

    def converse(self, client):
        for turn in itertools.count():
            if self.is_over.is_set():
                return
            rotation = self.sent_to[client] = self.rotation
            router, tenant = rotation[turn % len(rotation)], ["acme", "globex"][client % 2]
            prompt = prompt_of(f"{client} {turn // 4}", 400 * (1 + turn % 4))
            model = "stand-in" if client < 6 else MODEL
            answer = stream(router, prompt, tenant, model, lambda _: self.has_begun(client))
            self.has_begun(client)
            is_engines = model == MODEL
            right = self.engines_text if is_engines else expected(prompt, ANSWER_TOKENS, tenant)
            if answer.is_whole and answer.text == right:
                self.answered[model] += 1
            else:
                self.faults.append((router.name, model, answer.status, answer.body[-300:]))

    def has_begun(self, client):
        self.sent_to[client] = []

    @contextlib.contextmanager
    def running(self):
        with ThreadPoolExecutor(10) as pool:
            clients = [pool.submit(self.converse, it) for it in range(10)]
            try:
                yield self
            finally:
                self.is_over.set()
        for client in clients:
            client.result()

    @contextlib.contextmanager
    def avoiding(self, node):
        """As a load balancer does. Streams that have begun stay open."""
        everyone, self.rotation = self.rotation, [it for it in self.rotation if it is not node]
        if node in everyone:
            eventually(lambda: all(node not in it for it in [*self.sent_to.values()]), "a lull")
        yield
        self.rotation = everyone

    def get_answers(self):
        before = self.answered.copy()
        eventually(
            lambda: (
                self.faults or all(self.answered[it] > before[it] + 5 for it in ("stand-in", MODEL))
            ),
            "answers",
        )
        assert not self.faults


def stream(router, prompt, tenant, model, on_event=None):
    fields = {"model": model, "max_tokens": ANSWER_TOKENS, "stream": True}
    return ask(router, prompt, tenant, on_event=on_event, **fields)


def stored_blocks(nodes, prompt):
    held = (it for store in nodes.of("store") for it in store.holders("acme", prompt))
    return len({block for it in held for block in range(it["from_block"], it["to_block"])})


def save(nodes, seed):
    prompt = prompt_of(seed, SAVED_TOKENS)
    answer = stream(nodes["router-0"], prompt, "acme", "stand-in")
    assert answer.text == expected(prompt, ANSWER_TOKENS)
    eventually(lambda: stored_blocks(nodes, prompt) == SAVED_TOKENS // 16, "the blocks' saving")
    return prompt


def versions(router):
    status = router.call("/status").json()
    return {
        it["name"]: it["version"].split("+")[0]
        for it in status["nodes"] + status["cluster"]["routers"]
    }


@pytest.mark.long
def test_every_node_is_replaced_by_the_next_release_and_back_with_nothing_failed_or_lost(nodes):
    later = next_release.build()
    nodes.list_tenants("acme", globex="computed_tokens_per_minute = 100_000_000")
    head = nodes.router()
    for _ in range(2):
        nodes.router("--join", head.listen)
    for _ in range(3):
        nodes.worker("--decode-tokens-per-s", 100)
        nodes.store()
    for _ in range(2):
        nodes.bridge(nodes.engine(token_time=0.01), "--trust-engine-cache")
    nodes.ready()
    running = {it.name: next_release.THIS for it in nodes.nodes}
    saved = [save(nodes, seed) for seed in range(4)]
    # The roles are mixed, so that each meets every other in both releases.
    order = sorted(nodes.nodes, key=lambda it: it.name.split("-")[::-1])

    with Clients(nodes.of("router"), stream(head, saved[0], "acme", MODEL).text).running() as load:
        for program, version in (later, next_release.NEXT), (binary(), next_release.THIS):
            for node in order:
                with load.avoiding(node):
                    assert node.stop() == 0
                    node.argv[0], running[node.name] = program, version
                    node.start().answers("/ready")
                load.get_answers()
                saved.append(save(nodes, f"{version} {node.name}"))
                eventually(lambda: versions(head) == running, "status to show the versions")
            assert f"{version}" in quillpath("status", "--admin", head.admin).stdout
            purged = head.call("/purge", {"tenant": f"gone before {version}"})
            assert purged.status == 200 and not purged.json()["pending"], purged
            if program == later:
                assert '"later":' in (nodes.folder / "router-0/ledger.json").read_text()
    assert not load.faults
    assert all(next_release.HEARD in router.log() for router in nodes.of("router"))
    assert not [it.name for it in nodes.nodes if "closing a link" in it.log()]

    assert {stored_blocks(nodes, it) for it in saved} == {SAVED_TOKENS // 16}
    for prompt in saved:
        for worker in nodes.of("worker"):
            worker.call("/reset_prefix_cache", {})
        answer = stream(head, prompt, "acme", "stand-in")
        assert answer.text == expected(prompt, ANSWER_TOKENS)
        assert "fast=0,peer=0,store=0" not in answer.headers["x-quillpath-tokens"]
    assert not any(metric(it, "worker_failed_checks") for it in nodes.of("worker"))
