"""Batches of embeddings and rankings, and infills with several answers."""

import json
import threading
import time

import pytest
from cluster import eventually
from engine import is_readable
from fleet import ask, status_of
from test_tasks import REPLIES, Serving, send, serve

EMBED, RANK = "/v1/embeddings", "/v1/rerank"


def text(tokens):
    return "ant " * tokens


class Pooling(Serving):
    """A word is a token. Each input takes a step, which generates nothing, and the others wait."""

    paths, caches, has_events, pace = (EMBED, RANK), False, False, 10_000
    steps = prompted = 0

    def on_request(self, handler, body):
        rank, texts = handler.rank, body.get("input") if handler.is_clients else None
        if "documents" in body:
            texts = [f"{body['query']} {it}" for it in body["documents"]]
        lengths = [len(it.split()) for it in texts or [""]]
        if max(lengths) > self.window:
            return handler.reply({"error": {"message": "over the maximum context length"}}, 400)
        if handler.path in self.paths:
            with rank.computing:
                while lengths and not is_readable(handler.connection):
                    length, rank.waiting = lengths.pop(), set(range(len(lengths)))
                    time.sleep(length / self.pace)
                    self.stepped(length)
                rank.waiting = set()
        return super().on_request(handler, body)

    on_probe = on_request

    def stepped(self, tokens):
        self.steps, self.prompted = self.steps + 1, self.prompted + tokens

    def metrics(self):
        counts = {"prompt_tokens_total": self.prompted, "iteration_tokens_total_count": self.steps}
        lines = (f'vllm:{name}{{engine="0"}} {count}\n' for name, count in counts.items())
        return super().metrics() + "".join(lines).encode()


class Ticking(Pooling):
    """Its steps show as a language model's do."""

    def stepped(self, tokens):
        super().stepped(tokens)
        self.ranks[0].generated += 1


def test_an_embedder_that_is_busy_as_its_bridge_starts_serves_once_it_is_idle(nodes):
    def refuse_once_seated(handler, body):
        """llama.cpp finds that a model has no logits only once the request has a slot."""
        if "completions" not in handler.path:
            return Serving.on_request(engine, handler, body)
        if not asked.is_set():
            is_readable(handler.connection, 5)
            asked.set()
        return handler.reply({"error": {"code": 500, "message": "no logits"}}, 500)

    router, asked = nodes.router(), threading.Event()
    engine = nodes.engine(Serving, owner="llamacpp", paths=[EMBED], on_probe=refuse_once_seated)
    nodes.bridge(engine)
    eventually(asked.is_set, "a completion")
    eventually(lambda: send(router, EMBED).status == 200, "an embedding")


def test_an_embedder_that_steps_through_a_batch_stays_ready(nodes, pool):
    router = serve(nodes, nodes.engine(Pooling))
    batch = pool.submit(send, router, EMBED, input=[text(1000)] * 120)
    while not batch.done():
        assert status_of(f"{nodes['bridge-0'].admin}/ready") == 200
        time.sleep(0.1)
    assert batch.result().status == 200, batch.result()


def test_an_idle_engine_ranks_many_documents_for_a_long_query(nodes):
    router = serve(nodes, nodes.engine(Ticking))
    answer = send(router, RANK, query=text(980), documents=[text(20)] * 150)
    assert answer.status == 200, answer.body


def test_a_batch_that_far_outlasts_its_prediction_is_kept_and_one_behind_it_is_not(nodes, pool):
    router = serve(nodes, engine := nodes.engine(Pooling))
    engine.pace = 5
    batch = pool.submit(send, router, EMBED, input=[text(1)] * 500)
    eventually(lambda: engine.seen, "the batch to be sent")
    assert send(router, EMBED).status == 429
    engine.pace = 10_000
    assert batch.result().status == 200, batch.result()


def test_an_infill_with_two_answers_is_charged_for_both(nodes):
    def answer_twice(handler, _):
        return handler.reply([REPLIES["/infill"] | {"index": it} for it in range(2)])

    router = serve(nodes, nodes.engine(Serving, owner="llamacpp", on_request=answer_twice))
    answer = send(router, "/infill", n_cmpl=2)
    assert answer.status == 200, answer
    [line] = eventually(lambda: nodes.logged(router), "its line")
    assert (line["prompt_tokens"]["computed"], line["output_tokens"]) == (20, 14)


@pytest.mark.parametrize("name", ["n", "n_cmpl"])
def test_an_infills_stream_ends_with_its_last_answer(nodes, name):
    def stream_twice(handler, _):
        handler.open_stream()
        for index in range(2):
            handler.data(REPLIES["/infill"] | {"index": index})
        handler.write("")
        return True

    router = serve(nodes, nodes.engine(Serving, owner="llamacpp", on_request=stream_twice))
    answer = send(router, "/infill", stream=True, **{name: 2})
    assert [data["index"] for _, _, data in answer.events] == [0, 1]
    [line] = eventually(lambda: nodes.logged(router), "its line")
    assert line["output_tokens"] == 14


@pytest.mark.parametrize("top_n", [None, 3])
def test_a_ranking_is_charged_by_sglangs_own_counts(nodes, top_n):
    def rank(handler, body):
        counted = {"score": 0.5, "meta_info": {"prompt_tokens": 1001}}
        return handler.reply([counted | {"index": it} for it in range(30)][: body.get("top_n")])

    nodes.list_tenants(acme="id = 'a'")
    router, engine = nodes.router(), nodes.engine(Serving, owner="sglang", on_request=rank)
    nodes.bridge(engine, "--tenant=acme", "--tenant-id=a")
    nodes.ready()
    answer = send(router, RANK, query=text(1000), documents=[text(1)] * 30, top_n=top_n)
    assert [it["index"] for it in json.loads(answer.body)] == list(range(top_n or 30))
    [line] = eventually(lambda: nodes.logged(router), "its line")
    assert line["prompt_tokens"]["computed"] == 30 * 1001, line


def test_a_long_text_is_embedded_by_the_engine_whose_window_holds_it(nodes, pool):
    router = serve(nodes, nodes.engine(Ticking, window=8192))
    nodes.bridge(nodes.engine(Ticking, window=512))
    nodes.tried()
    answers = pool.map(lambda it: send(router, EMBED, input=[text(1000 + it)]), range(40))
    statuses = {it.status for it in answers}
    assert statuses == {200}


def test_an_engine_that_only_embeds_tokenizes(nodes):
    def tokenize(handler, body):
        if handler.path != "/tokenize":
            return Serving.on_request(handler.engine, handler, body)
        return handler.reply({"tokens": [1, 2, 3], "count": 3, "max_model_len": 8192})

    router = serve(nodes, nodes.engine(Serving, paths=[EMBED], on_probe=tokenize))
    answer = ask(router, "a b c", path="/tokenize")
    assert answer.status == 200, answer.body


def test_a_batch_that_is_cancelled_as_it_waits_behind_another_costs_nothing(nodes, pool):
    """Its client leaves. A router cancels it in the same way at its deadline."""
    router = serve(nodes, engine := nodes.engine(Pooling))
    engine.pace, batch = 30, [text(1)] * 900
    first = pool.submit(send, router, EMBED, input=batch)
    eventually(lambda: engine.ranks[0].waiting, "the first to be scored")
    send(router, EMBED, input=batch, timeout=4)
    eventually(lambda: nodes.logged(router), "the second's line")
    engine.pace = 100_000
    assert first.result().status == 200
    eventually(lambda: len(nodes.logged(router)) == 2, "the first's line")
    assert [it["prompt_tokens"]["computed"] > 0 for it in nodes.logged(router)] == [False, True]
