"""A bridge has SGLang count a prompt, to fit its limit to the window.

SGLang counts on the loop that also writes its streams, which stop meanwhile. These tests look at
what it is asked to count, so that none depends on time.
"""

import json

from fleet import ask, known_bug, promise
from test_open_finds import Rendering, serving

LINE = "A request was served from the cache of a worker. "


class Counting(Rendering):
    """A token is four bytes. It keeps the size of each body that it is asked to count."""

    owner, window = "sglang", 4096

    def start(self):
        self.counts = []
        return super().start()

    def tokenise(self, handler, body):
        self.counts.append(len(handler.raw))
        return handler.reply({"tokens": [1] * (len(handler.raw) // 4)})

    def on_request(self, handler, body):
        text = body.get("prompt", "") + body.get("suffix", "") or json.dumps(body["messages"])
        if len(text) // 4 + body["max_tokens"] > self.window:
            return self.refuse(handler, "The input is longer than the model's context length.")


def chat(router, size):
    messages = [{"role": "user", "content": LINE * (size // len(LINE))}]
    return ask(router, messages=messages, max_tokens=4)


@known_bug("long_prompts_count_freezes_sglang")
def test_a_prompt_that_is_far_too_long_is_not_counted(nodes):
    router = serving(nodes, Counting)
    assert chat(router, 1 << 20).status == 400
    promise(max(router.engine.counts, default=0) < 1 << 19, router.engine.counts)


@known_bug("fitting_prompt_tours_while_counted")
def test_a_long_prompt_that_fits_is_not_counted_before_it_is_sent(nodes):
    class Wide(Counting):
        window = 1 << 18

        def on_request(self, handler, body):
            self.counted_before = max(self.counts, default=0)

    router = serving(nodes, Wide)
    assert chat(router, 1 << 19).status == 200
    promise(router.engine.counted_before < 1 << 18, router.engine.counts)


@known_bug("huge_prompt_is_called_overload")
def test_a_prompt_whose_ids_are_too_many_to_read_is_called_too_long(nodes):
    class Endless(Counting):
        def tokenise(self, handler, body):
            if len(handler.raw) < 1 << 15:
                return super().tokenise(handler, body)
            # Padding stands for the ids of 12 MB of text. A second try gets the usual count, which
            # spares the test the router's whole wait.
            self.tries += 1
            padding = b" " * (17 << 20) * (self.tries == 1)
            return handler.reply(b'{"tokens":[' + b"1," * 8192 + b"1]" + padding + b"}")

        tries = 0

    router = serving(nodes, Endless)
    answer = chat(router, 1 << 16)
    promise(answer.status == 400 and router.engine.tries <= 1, (answer.body, router.engine.tries))


@known_bug("embedding_batch_is_counted_past_deadline")
def test_a_batch_to_embed_is_not_counted_a_text_at_a_time(nodes):
    class Embedding(Counting):
        window = 512

        def server_info(self):
            return super().server_info() | {"disable_radix_cache": True}

        def on_get(self, handler):
            if handler.path == "/model_info":
                return handler.reply({"is_generation": False})
            return super().on_get(handler)

        def on_probe(self, handler, body):
            return super().on_probe(handler, body) or self.on_request(handler, body)

        def on_request(self, handler, body):
            if handler.path != "/v1/embeddings":
                return self.refuse(handler, "This model does not generate")
            texts = body["input"] if isinstance(body["input"][0], str) else [body["input"]]
            data = [{"embedding": [0.1], "index": at} for at in range(len(texts))]
            return handler.reply({"data": data, "usage": {"prompt_tokens": len(texts[0])}})

    router = serving(nodes, Embedding)
    router.engine.counts.clear()
    answer = ask(router, path="/v1/embeddings", input=[f"{at} {LINE * 15}" for at in range(16)])
    assert len(json.loads(answer.body)["data"]) == 16
    promise(len(router.engine.counts) < 16, router.engine.counts)


@known_bug("suffix_defeats_fitted_limit")
def test_a_limit_is_lowered_to_the_room_that_a_suffix_leaves(nodes):
    router = serving(nodes, Counting)
    assert ask(router, "a " * 8100, max_tokens=1024).status == 200
    answer = ask(router, "a " * 4000, suffix="a " * 4100, max_tokens=1024)
    promise(answer.status == 200, answer.body)
