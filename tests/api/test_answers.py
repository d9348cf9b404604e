"""A live cluster's answers, against the reference model and through the official SDK."""

import json
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from clients import KEYS, complete, expected, prompt_of, sources, text_of, tokenize

MESSAGES = [
    {"role": "system", "content": "You review Rust. " * 200},
    {"role": "user", "content": [{"type": "text", "text": "Is `naïve()` 🦀 sound?\r\n"}]},
]
TOOLS = [{"type": "function", "function": {"name": "grep", "parameters": {"type": "object"}}}]


@pytest.fixture
def sdk(router):
    with openai.OpenAI(base_url=f"{router.url}/v1", api_key=KEYS["acme"], max_retries=0) as sdk:
        yield sdk


@pytest.mark.parametrize("tokens", [1, 15, 16, 17, 1023, 1024, 1025, 2048, 5000])
def test_an_answer_equals_a_full_recompute_cold_or_warm_at_any_router(cluster, tokens):
    prompt = prompt_of(f"length {tokens}", tokens)
    for router in cluster.routers * 2:
        response = complete(router, prompt)
        assert text_of(response) == expected(prompt)
        got, usage = sources(response), response.json()["usage"]
        assert sum(got.values()) == usage["prompt_tokens"] == tokens
        assert usage["prompt_tokens_details"]["cached_tokens"] == tokens - got["computed"]
        assert cluster[response.headers["x-quillpath-worker"]].role == "worker"


def test_concurrent_prompts_that_branch_anywhere_are_each_answered_rightly(cluster):
    trunk = prompt_of("trunk", 6000)
    prompts = [trunk[: 97 * n] + prompt_of(f"branch {n}", 7 * n) for n in range(1, 61)]
    with ThreadPoolExecutor(20) as pool:
        responses = pool.map(complete, cluster.routers * 30, prompts)
    assert [text_of(response) for response in responses] == [expected(p) for p in prompts]


def test_another_router_resumes_a_stream(cluster):
    prompt = prompt_of("resume", 500)
    fields = {"stream": True, "max_tokens": 40, "stream_options": {"include_usage": True}}
    first = complete(cluster.routers[0], prompt, **fields).text.split("\n\n")
    for sent in [1, 17, 40]:
        last_id = first[sent - 1].splitlines()[0].removeprefix("id: ")
        rest = complete(cluster.routers[1], prompt, headers={"last-event-id": last_id}, **fields)
        *events, done, _ = first[:sent] + rest.text.split("\n\n")
        *chunks, usage = (json.loads(event.split("data: ")[1]) for event in events)
        assert "".join(chunk["choices"][0]["text"] for chunk in chunks) == expected(prompt, 40)
        assert (usage["usage"]["completion_tokens"], done) == (40, "data: [DONE]")


def test_the_sdk_completes_text(sdk, router):
    answer = expected(tokenize(router, prompt="fn main() {"), 30)
    call = {"model": "stand-in", "prompt": "fn main() {", "max_tokens": 30}
    choice = sdk.completions.create(**call).choices[0]
    assert (choice.text, choice.finish_reason) == (answer, "length")
    chunks = [chunk.choices[0] for chunk in sdk.completions.create(**call, stream=True)]
    assert ("".join(c.text for c in chunks), chunks[-1].finish_reason) == (answer, "length")


def test_the_sdk_chats(sdk, router):
    prompt = tokenize(router, messages=MESSAGES, tools=TOOLS)
    answer = expected(prompt, 30, cache_salt="pepper")
    call = {"model": "stand-in", "messages": MESSAGES, "tools": TOOLS, "max_completion_tokens": 30}
    call["extra_body"] = {"cache_salt": "pepper"}
    assert sdk.chat.completions.create(**call).choices[0].message.content == answer
    *chunks, last = sdk.chat.completions.create(
        **call, stream=True, stream_options={"include_usage": True}
    )
    assert "".join(chunk.choices[0].delta.content or "" for chunk in chunks) == answer
    assert (last.usage.prompt_tokens, last.usage.completion_tokens) == (len(prompt), 30)


def test_the_sdks_stream_helper_assembles_an_answer_cut_by_a_stop_string(sdk, router):
    answer = expected(tokenize(router, messages=MESSAGES))
    call = {"model": "stand-in", "messages": MESSAGES, "stop": answer[40:60]}
    with sdk.chat.completions.stream(**call) as stream:
        choice = stream.get_final_completion().choices[0]
    assert (choice.message.role, choice.message.content) == ("assistant", answer[:40])
    assert choice.finish_reason == "stop"


def test_the_sdk_lists_models_and_raises_typed_errors(sdk):
    assert [model.id for model in sdk.models.list()] == ["stand-in"]
    with pytest.raises(openai.NotFoundError, match="`gpt` does not exist"):
        sdk.completions.create(model="gpt", prompt="a")
    with pytest.raises(openai.AuthenticationError, match="API key"):
        sdk.with_options(api_key="wrong").completions.create(model="stand-in", prompt="a" * 9**7)
    with pytest.raises(openai.BadRequestError, match="262144 tokens"):
        sdk.completions.create(model="stand-in", prompt="a b " * 200_000)
    with pytest.raises(openai.APIStatusError, match="413.*16 MiB"):
        sdk.completions.create(model="stand-in", prompt="a" * 2**24)
