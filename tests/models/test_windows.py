"""A model's name has one window, and a request gets the same from whichever engine it reaches."""

import json

import pytest
from cluster import eventually, request
from engine import MODEL, Engine
from fleet import ask, key, known_bug, promise
from pairs import Exchange, Paired
from spelling import SECRET, SpellingEngine, encode
from test_tasks import Serving

OWNERS = ["vllm", "sglang", "llamacpp"]


class Bounded(Engine):
    """Writes until a limit or its window, as its owner does. A word is four tokens, which is far
    more than a router guesses."""

    token_time, pace, can_count = 0, 1e7, True
    #: The limit of a chat that sets none, the tokens of an image, and SGLang's drafts.
    usual_limit, image_tokens, drafts = None, 100, 0

    def tokens(self, body, image_tokens=None):
        prompt = body.get("prompt", body.get("content"))
        if isinstance(prompt, list):
            return prompt
        text = prompt or json.dumps([it["content"] for it in body["messages"]])
        images = text.count("data:image") * (self.image_tokens if image_tokens is None else 0)
        return [7] * (4 * text.count(" word") + text.count("!") + images or 1)

    def server_info(self):
        return super().server_info() | {"speculative_num_draft_tokens": self.drafts}

    def on_probe(self, handler, body):
        if handler.path == "/apply-template":
            return handler.reply({"prompt": json.dumps(body["messages"])})
        if handler.path == "/tokenize":
            if self.owner == "sglang" and (body.get("max_tokens") or 0) > self.window:
                return self.refuse(handler, "max_completion_tokens is too large")
            self.counts += "word" in json.dumps(body)
            tokens = self.tokens(body, image_tokens=0)
            return handler.reply({"tokens": tokens}, 200 if self.can_count else 404)
        if body.get("min_tokens", 0) > 1 << 30:
            most = self.usual_limit or self.window - 1
            return self.refuse(handler, f"min_tokens must be at most max_tokens={most}, got more")

    counts = 0

    def refuse(self, handler, message=None):
        message = message or f"This model's maximum context length is {self.window} tokens."
        return handler.reply({"error": {"message": message, "code": 400}}, 400)

    def on_request(self, handler, body):
        prompts = body.get("prompt")
        if isinstance(prompts, list) and isinstance(prompts[0], list):
            body = body | {"prompt": max(prompts, key=len)}
        names = ["n_predict"] * (self.owner == "llamacpp") + ["max_completion_tokens", "max_tokens"]
        limit = next((body[it] for it in names if body.get(it) is not None), None)
        if limit is None and "prompt" in body and self.owner != "llamacpp":
            limit = 16
        room = self.window - len(self.tokens(body)) - self.drafts
        if self.owner == "sglang" and (room < 6 or (limit or 0) > room) or room < 0:
            return self.refuse(handler)
        if self.owner == "vllm" and (limit or 0) > self.window:
            return self.refuse(handler, f"max_tokens={limit} cannot be greater than max_model_len")
        if self.owner == "vllm" and 0 in (room, limit):
            return self.refuse(handler, "max_tokens must be at least 1, got 0.")
        if room == 0:
            return self.refuse(handler)
        limit = self.usual_limit or room if limit in (None, -1) else limit
        return handler.answer(body | {"max_tokens": min(limit, room)})


def fleet(nodes, windows, *flags, **settings):
    """Each engine has a version of its own, by which it can be asked."""
    router = nodes.router(*flags)
    for window in windows:
        engine = nodes.engine(Bounded, window=window, **settings)
        nodes.bridge(engine, "--weights-version", window, "--trust-engine-cache")
    nodes.ready()
    return router


def text_of(tokens):
    return " word" * (tokens // 4) + "!" * (tokens % 4)


def chat(router, tokens, **fields):
    return ask(router, messages=[{"role": "user", "content": text_of(tokens)}], **fields)


def outcome(answer):
    """An answer's length, or else the window that its refusal names."""
    if answer.status == 200:
        assert answer.is_whole
        return len(answer.text.split())
    assert answer.status == 400, answer
    return answer.body.split("maximum context length is ")[1].split()[0] + " is too small"


def at(window):
    return {"x-quillpath-version": str(window)}


def objections(router):
    return router.call("/status").json()["misconfigured"]


def listed_window(router):
    [card] = request(router.url + "/v1/models", headers=key("acme")).json()["data"]
    return card["max_model_len"]


@pytest.mark.parametrize("owner", OWNERS)
def test_every_engine_gives_the_answer_or_refusal_of_the_names_window(nodes, owner):
    router, refused = (
        fleet(nodes, [1000, 1024, 4096], "--window=1000", owner=owner),
        "1000 is too small",
    )
    longest = 994 if owner == "sglang" else 999
    cases = [
        (900, {"max_tokens": 20}, 20),
        (900, {"max_tokens": 100}, 100),
        (900, {"max_tokens": 101}, 100),
        (990, {"max_completion_tokens": 20}, 10),
        (900, {"max_tokens": 32_000}, 100),
        (900, {}, 100),
        (8, {}, 992),
        (longest, {"max_tokens": 20}, 1000 - longest),
        *((size, {"max_tokens": 20}, refused) for size in (longest + 1, 1000, 1001, 1100, 5000)),
        (1100, {}, refused),
        (1100, {"max_tokens": 20, "n": 1 if owner == "llamacpp" else 2}, refused),
    ]
    for window in 1000, 1024, 4096:
        for stream in False, True:
            for size, fields, expected in cases:
                answer = chat(router, size, headers=at(window), stream=stream, **fields)
                assert outcome(answer) == expected, (window, stream, size, fields)


@pytest.mark.parametrize(
    ("owner", "limit", "length"),
    [
        ("llamacpp", {}, 10),
        ("llamacpp", {"max_tokens": -1}, 10),
        ("llamacpp", {"max_tokens": 5, "n_predict": 300}, 10),
        ("llamacpp", {"max_tokens": 300, "n_predict": 5}, 5),
        ("vllm", {"max_tokens": None}, 10),
        ("sglang", {}, 10),
    ],
)
def test_a_completion_is_fitted_by_the_limit_that_its_engine_heeds(nodes, owner, limit, length):
    router = fleet(nodes, [1000, 2048], "--window=1000", owner=owner)
    for window in 1000, 2048:
        for prompt in [5] * 990, text_of(990):
            assert outcome(ask(router, prompt, headers=at(window), **limit)) == length


def test_each_prompt_of_a_batch_has_the_whole_window(nodes):
    router = fleet(nodes, [1024, 2048], "--window=1024")
    for window in 1024, 2048:
        assert outcome(ask(router, [[1] * 300] * 4, headers=at(window), max_tokens=5)) == 5
        answer = ask(router, [[1] * 300, [2] * 1100], headers=at(window), max_tokens=5)
        assert outcome(answer) == "1024 is too small"


def test_a_larger_engine_keeps_the_models_own_limit(nodes):
    assert outcome(chat(fleet(nodes, [2048], "--window=1000", usual_limit=50), 8)) == 50


def test_a_larger_engine_embeds_no_text_that_the_names_window_lacks_room_for(nodes):
    class Embedding(Serving):
        def on_probe(self, handler, body):
            if handler.path == "/tokenize":
                counted.append(body.get("prompt", ""))
                return handler.reply({"tokens": Bounded.tokens(self, body, 0)})
            return super().on_probe(handler, body)

    router, counted = nodes.router("--window=1000"), []
    nodes.bridge(nodes.engine(Embedding, window=2048))
    nodes.tried()
    fitting, longer = (
        ask(router, path="/v1/embeddings", input=["short", text_of(it)]) for it in (1000, 1001)
    )
    assert fitting.status == 200 and outcome(longer) == "1000 is too small"
    assert "short" not in counted


@pytest.mark.parametrize("windows", [(1000, 2048), (2048, 1000)], ids=str)
def test_a_stream_that_moves_between_windows_ends_at_the_names(nodes, windows):
    class Endless(SpellingEngine):
        def write(self, prompt, body):
            places = range(len(prompt), self.window)[: body.get("max_tokens")]
            return [ord(str(at % 10)) for at in places]

    def hand_over(handler, _, count):
        if count == 300:
            nodes.bridge(heir)
            nodes.ready()
            first.kill()
        return count == 300

    router = nodes.router("--window=1000")
    first = nodes.bridge(nodes.engine(Endless, window=windows[0], on_token=hand_over))
    heir = nodes.engine(Endless, window=windows[1])
    nodes.ready()
    answer = chat(router, 8, stream=True)
    assert answer.is_whole and heir.seen
    assert answer.text == "".join(str(at % 10) for at in range(len(encode(SECRET)), 1000))


@known_bug("uncounted_prompt_passes_window")
def test_a_larger_engine_that_cannot_count_keeps_to_the_names_window(nodes):
    length = outcome(chat(fleet(nodes, [2048], "--window=1000", can_count=False), 900))
    assert length >= 100
    promise(length == 100)


@pytest.mark.parametrize(("owner", "window"), [("vllm", 8192), ("sglang", 8192), ("vllm", 9000)])
def test_a_request_that_is_far_from_the_windows_end_is_not_counted(nodes, owner, window):
    router = nodes.router("--window=8192")
    nodes.bridge(engine := nodes.engine(Bounded, window=window, owner=owner))
    nodes.ready()
    assert outcome(chat(router, 400, max_tokens=20)) == 20 and engine.counts == 0


@pytest.mark.parametrize(
    ("drafts", "images", "length"), [(0, 0, 560), (4, 0, 556), (0, 2, 360)], ids=str
)
def test_claude_codes_limit_is_fitted_to_the_room_that_sglang_has(nodes, drafts, images, length):
    router = fleet(nodes, [40_960], owner="sglang", drafts=drafts)
    source = {"type": "base64", "media_type": "image/png", "data": "AAAA"}
    content = [
        {"type": "text", "text": text_of(40_400)},
        *[{"type": "image", "source": source}] * images,
    ]
    messages = [{"role": "user", "content": content}]
    answer = ask(router, path="/v1/messages", model=MODEL, messages=messages, max_tokens=32_000)
    assert answer.status == 200, answer.body
    assert json.loads(answer.body)["usage"]["output_tokens"] == length


def test_a_prompt_that_just_fills_the_window_is_called_too_long(nodes):
    router = fleet(nodes, [1024])
    answer = ask(router, path="/v1/responses", input=text_of(1024), max_output_tokens=5)
    assert json.loads(answer.body)["error"]["code"] == "context_length_exceeded"
    assert "at least 1" in chat(router, 8, max_tokens=0).body


def test_the_first_engines_fix_the_least_of_their_windows(nodes):
    engines = [nodes.engine(Bounded, window=it) for it in (2048, 1000)]
    router, _ = nodes.router(), list(map(nodes.bridge, engines))
    nodes.ready()
    answers = [chat(router, 900, cache_salt=f"{it}") for it in range(30)]
    assert set(map(outcome, answers)) == {100} and len({it.worker for it in answers}) == 2
    assert listed_window(router) == 1000


@pytest.mark.parametrize(("window", "declared"), [(1000, 1000), (None, 1024)])
def test_a_newcomer_that_may_be_smaller_is_turned_away_until_status_is_obeyed(
    nodes, window, declared
):
    router, other = fleet(nodes, [1024]), nodes.router()
    [first], newcomer = nodes.of("bridge"), nodes.bridge(engine := nodes.engine(window=window))
    nodes.ready()
    first.stop()
    router.restart()
    eventually(lambda: newcomer.name in objections(router), "the objection")
    problem = objections(router)[newcomer.name]
    assert [chat(it, 8).status for it in (router, other)] == [503, 503] and not engine.seen

    router.restart(*problem.split()[-2:])
    eventually(lambda: chat(other, 8).status == 200, "the other router to admit it")
    assert listed_window(other) == declared and not objections(other)


def test_an_engine_that_returns_smaller_cuts_no_answer(nodes):
    router, engines = nodes.router(), [nodes.engine(Bounded, window=1024) for _ in range(2)]
    _, bridge = map(nodes.bridge, engines)
    nodes.ready()
    engines[1].stop()
    engines[1].window = 1000
    engines[1].start()
    eventually(lambda: bridge.name in objections(router), "the objection")
    assert {outcome(chat(router, 900, cache_salt=f"{it}")) for it in range(20)} == {124}


def test_a_models_own_flag_goes_before_that_for_all(nodes):
    router = nodes.router("--window=other=500", "--window=800")
    for model in MODEL, "other":
        nodes.bridge(nodes.engine(Bounded, model=model, window=1024))
    nodes.ready()
    assert [outcome(chat(router, 400, model=it)) for it in (MODEL, "other")] == [400, 100]


def test_a_split_sglang_whose_windows_differ_answers_a_chat_without_a_limit(nodes):
    router, side = nodes.router("--window=4096"), {"exchange": Exchange(), "owner": "sglang"}
    for role, window in ("prefill", 8192), ("decode", 4096):
        nodes.bridge(nodes.engine(Paired, role=role, window=window, **side))
    nodes.tried()
    eventually(lambda: chat(router, 8, max_tokens=4).status == 200, "the pair to serve")
    assert chat(router, 1200).status == 200


def test_a_split_sglangs_smaller_prefiller_gets_no_prompt(nodes):
    router, side = nodes.router("--window=2048"), {"exchange": Exchange(), "owner": "sglang"}
    for role in "prefill", "decode":
        nodes.bridge(nodes.engine(Paired, role=role, window=2048, **side))
    nodes.bridge(small := nodes.engine(Paired, role="prefill", window=1024, **side))
    nodes.tried()
    eventually(lambda: chat(router, 8, max_tokens=4).status == 200, "the pair to serve")
    statuses = {chat(router, 1100, max_tokens=4, cache_salt=f"{it}").status for it in range(30)}
    assert statuses == {200} and not small.seen


@pytest.mark.parametrize("later", [396, 800])
def test_every_cell_has_the_window_of_the_first(world, later):
    def outcomes(size):
        salts = [{"tenant": "acme", "cache_salt": f"{it}"} for it in range(12)]
        return {outcome(chat(world[cell], size, **it)) for cell in "ab" for it in salts}

    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.bridge(a.engine(Bounded, window=400))
    a.ready()
    b.bridge(engine := b.engine(Bounded, window=later))
    b.ready()
    eventually(lambda: listed_window(world["b"]) == 400, "the first cell's window")
    eventually(lambda: chat(world["b"], 8, tenant="acme").status == 200, "an answer")
    assert outcomes(20) == {380} and outcomes(3000) == {"400 is too small"}
    assert bool(objections(world["b"])) == (later < 400)
    assert later > 400 or not engine.seen
