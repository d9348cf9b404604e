"""Known bugs of engines' windows, and of what a bridge makes of their responses."""

import threading

from clients import sources
from engine import Engine
from fleet import ask, known_bug, promise
from test_open_drains import begin
from test_windows import Bounded, chat, text_of

WINDOW = 8192
FULL = {"error": {"code": 500, "message": "Context size has been exceeded."}}
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}


def serve(nodes, kind=Bounded, **settings):
    router, engine = nodes.router(), nodes.engine(kind, window=WINDOW, **settings)
    nodes.bridge(engine), nodes.tried()
    return router, engine


class Unified(Bounded):
    """llama.cpp without --parallel. Each slot tells the whole context as its window, but they
    share it, and every running request fails once it is full."""

    owner, seats, token_time = "llamacpp", 4, 0.05

    def start(self):
        #: The tokens of each running request.
        self.held, self.lock = {}, threading.Lock()
        return super().start()

    def hold(self, handler, tokens):
        """Says whether the request may go on."""
        with self.lock:
            if handler in self.held:
                self.held[handler] += tokens
            if sum(self.held.values()) > self.window:
                self.held.clear()
            return handler in self.held

    def on_request(self, handler, body):
        length, limit = len(self.tokens(body)), body["max_tokens"]
        with self.lock:
            self.held[handler] = 0
        try:
            handler.rank.prefill([1] * length, None)
            if not self.hold(handler, length):
                return handler.reply(FULL, 500)
            handler.open_stream()
            for left in reversed(range(limit)):
                handler.rank.step()
                if not self.hold(handler, 1):
                    handler.data(FULL), handler.write("")
                    return True
                handler.say("word ", None if left else "length")
            return handler.close_stream({"prompt_tokens": length, "completion_tokens": limit})
        finally:
            with self.lock:
                self.held.pop(handler, None)


@known_bug("llama_slots_share_one_window")
def test_long_prompts_end_no_stream_on_a_llama_whose_slots_share_their_window(nodes, pool):
    def fields(tenant, tokens):
        messages = [{"role": "user", "content": text_of(tokens)}]
        return {"tenant": tenant, "messages": messages, "max_tokens": 1000, "stream": True}

    nodes.list_tenants("quiet", "busy")
    router, engine = serve(nodes, Unified)
    streams = [begin(pool, router, **it)[0] for it in (fields("quiet", 8), fields("busy", 5000))]
    for _ in range(3):
        if (late := ask(router, on_event=bool, **fields("busy", 5000))).status not in (429, 503):
            break
    engine.token_time = 0
    for answer in (it.result() for it in streams):
        promise(answer.is_whole, answer.body[-400:])
    promise(late.status in (200, 429, 503), late)


def promise_answer(answer):
    promise(answer.status == 200, answer)


@known_bug("images_defeat_fitted_limit")
def test_sglang_answers_a_chat_whose_limit_fits_beside_its_text_but_not_its_images(nodes):
    router, _ = serve(nodes, owner="sglang", image_tokens=1500)
    content = [{"type": "text", "text": text_of(4000)}, IMAGE, IMAGE]
    promise_answer(ask(router, messages=[{"role": "user", "content": content}], max_tokens=2000))


@known_bug("batch_limit_is_not_fitted")
def test_sglang_answers_a_batch_of_two_lengths_whose_limit_does_not_fit(nodes):
    router, _ = serve(nodes, owner="sglang")
    promise_answer(ask(router, [[7] * 8000, [7] * 7990], max_tokens=2000))


class Adaptive(Bounded):
    """SGLang with --speculative-adaptive reserves the most drafts that it may come to."""

    owner, drafts = "sglang", 8

    def server_info(self):
        sizes = {"max_req_len": self.window, "max_req_input_len": self.window - self.drafts - 6}
        drafts = {"speculative_algorithm": "EAGLE", "speculative_adaptive": True}
        return super().server_info() | sizes | drafts | {"speculative_num_draft_tokens": 4}


@known_bug("adaptive_drafts_defeat_fitted_limit")
def test_a_lowered_limit_leaves_room_for_sglangs_adaptive_drafts(nodes):
    router, _ = serve(nodes, Adaptive)
    promise_answer(chat(router, 8000, max_tokens=2000))


class Released(Bounded):
    """vLLM lowers a limit that does not fit only from 0.32 on."""

    release = "0.31.0"

    def on_get(self, handler):
        return handler.path == "/version" and handler.reply({"version": self.release})

    def on_request(self, handler, body):
        limit = body.get("max_completion_tokens") or body.get("max_tokens") or 0
        if self.release < "0.32" and len(self.tokens(body)) + limit > self.window:
            return self.refuse(handler)
        return super().on_request(handler, body)


@known_bug("older_vllm_limit_is_not_fitted")
def test_a_limit_is_lowered_for_a_vllm_that_does_not_lower_it(nodes):
    router, _ = serve(nodes, Released)
    promise_answer(chat(router, 8000, max_tokens=2000))


def cut_call(handler, body):
    """llama.cpp 8224 ends a stream in an error if its limit cuts a call, but answers it whole."""
    handler.rank.prefill(list(range(20)), None)
    pieces = ["{", '"path": "', "src/", "main.py", '"}'][: body["max_tokens"]]
    usage = {"prompt_tokens": 20, "completion_tokens": len(pieces)}
    if not body.get("stream"):
        said = {"role": "assistant", "content": "<tool_call>" + "".join(pieces)}
        choice = {"index": 0, "message": said, "finish_reason": "length"}
        return handler.reply({"choices": [choice], "usage": usage})
    handler.open_stream()
    opening = {"index": 0, "id": "c1", "type": "function", "function": {"name": "read"}}
    for call in opening, *({"index": 0, "function": {"arguments": it}} for it in pieces):
        choice = {"index": 0, "delta": {"tool_calls": [call]}, "finish_reason": None}
        handler.data({"choices": [choice]})
    handler.data({"error": {"code": 500, "message": "Invalid diff"}}), handler.write("")
    return True


@known_bug("stream_error_fails_whole_chat")
def test_an_unstreamed_chat_gets_no_error_that_only_its_engines_stream_has(nodes):
    router, _ = serve(nodes, Engine, owner="llamacpp", on_request=cut_call)
    tools = [{"type": "function", "function": {"name": "read", "parameters": {"type": "object"}}}]
    promise_answer(chat(router, 4, tools=tools, max_tokens=3))


@known_bug("stream_header_miscounts_hits")
def test_a_streams_header_has_the_hits_of_its_usage_on_an_engine_with_large_blocks(nodes):
    router, _ = serve(nodes, Engine, block=128, has_events=False)
    fields = {"max_tokens": 4, "stream": True, "stream_options": {"include_usage": True}}
    for size in (100, 200, 380):
        _, answer = (ask(router, list(range(10 * size, 11 * size)), **fields) for _ in range(2))
        promise(answer.is_whole, answer)
        usage = answer.events[-2][2]["usage"]
        hits = size - sources(answer)["computed"]
        promise(hits == usage["prompt_tokens_details"]["cached_tokens"], (hits, usage))
