"""Every field and block type that the official SDKs define is carried over, refused or harmless.

The test walks the installed SDKs' types. For each thing that a request can hold, it sends two
requests that differ only in that thing, and compares what the engine gets.
"""

import functools
import json
import types
import typing
from collections.abc import Iterable, Mapping

import anthropic.types.beta.message_count_tokens_params as beta_count
import anthropic.types.beta.message_create_params as beta_message
import anthropic.types.message_count_tokens_params as count
import anthropic.types.message_create_params as message
import openai.types.beta.response_create_params as beta_response
import openai.types.responses.response_create_params as response
import pytest
import typing_extensions
from clients import bearer
from cluster import request
from scripted import Front, behind_bridge

# Each name is a run of steps in a path, and covers all that lies below it.
HARMLESS = {
    "It labels the request, or concerns a provider's accounts, placement or speed": """
        metadata user safety_identifier betas billing_policy user_profile_id workspace_id
        access_programs inference_geo service_tier speed server_timeout_minutes diagnostics""",
    "Every prefix is cached": """
        cache_control prompt_cache_key prompt_cache_options prompt_cache_retention
        prompt_cache_breakpoint""",
    "Nothing is stored, so nothing can be looked up or resumed": """
        store storage_routing resumption.disabled id""",
    "Only Anthropic's classifiers cause a fallback": "fallbacks fallback_credit_token fallback",
    "It says how an answer is delivered": """
        stream_options eager_input_streaming include display generate_summary summary.auto
        summary.concise summary.detailed""",
    "Only the provider's own models can read or check it": """
        redacted_thinking signature block_binding reasoning.encrypted_content""",
    "It describes an earlier item, whose content is carried over": """
        text.citations annotations output_text.logprobs phase caller.direct execution
        status.completed status.in_progress status.incomplete
        function_call_output.name function_call_output.namespace created_by parsed_output""",
    "A prompt that is too long is refused, and none is cut": "truncation",
    "It counts only calls of the provider's own tools": "max_tool_calls",
    "It asks for what happens anyway": """
        clear_at.never keep.all downsize allowed_callers.direct mode.standard context.auto
        context.all_turns verbosity.medium custom.format.text json_schema.strict""",
    "Every deferred tool is shown at once, so there is nothing to search for": """
        tool_search tool_search_tool_bm25_20251119 tool_search_tool_regex_20251119""",
}
HARMLESS_NAMES = [name for names in HARMLESS.values() for name in names.split()]

USER = {"role": "user", "content": "Hello"}
THOUGHT = {"type": "reasoning", "summary": [{"type": "summary_text", "text": "Hm."}]}
# Values for the fields that take more than any string.
VALUES = {
    "arguments": ['{"one": 1}', '{"two": 2}'],
    "allowed_tools.tools": [[{"type": "function", "name": name}] for name in ("one", "two")],
    "max_tokens": [1024, 2048],
    "summary.text": ["three"],
    "configuration_update": [{"type": "configuration_update", "reasoning": {"effort": "low"}}],
}
PLAIN = {str: ["one", "two"], int: [4, 8], float: [0.25, 0.5], bool: [True]}
# The SDKs call these optional, but a part that lacks them says nothing.
NEEDED = ("type", "call_id", "image_url")
ABSENT = object()


def members(kind):
    """The alternatives of a type, without wrappers, None and files."""
    origin, arguments = typing.get_origin(kind), typing.get_args(kind)
    if hasattr(kind, "__value__"):
        return members(kind.__value__)
    if origin in (typing.Annotated, typing.Required):
        return members(arguments[0])
    if origin in (typing.Union, types.UnionType):
        return [member for argument in arguments for member in members(argument)]
    is_file = (origin or kind).__name__ in ("IO", "PathLike")
    return [] if kind is types.NoneType or is_file else [kind]


@functools.cache
def fields(kind):
    """Each field's type and whether it is required, or None if the type is no record."""
    if typing_extensions.is_typeddict(kind):
        hints = typing.get_type_hints(kind, include_extras=True).items()
        return {name: (it, typing.get_origin(it) is typing.Required) for name, it in hints}
    if hasattr(kind, "model_fields"):
        kind.model_rebuild()
        known = kind.model_fields.items()
        return {it.alias or name: (it.annotation, it.is_required()) for name, it in known}
    return None


def is_list(kind):
    origin = typing.get_origin(kind)
    is_sequence = origin and origin.__name__ == "SequenceNotStr"
    is_iterable = isinstance(origin, type) and issubclass(origin, Iterable)
    return is_sequence or (is_iterable and not issubclass(origin, Mapping))


def values(kind, path):
    """Some values of a type that is no union. The first holds only what is required."""
    for name, given in VALUES.items():
        if f".{path}".endswith(f".{name}"):
            return given
    if (known := fields(kind)) is not None:
        wanted = {name: it for name, (it, needed) in known.items() if needed or name in NEEDED}
        return [{name: sample(it, f"{path}.{name}") for name, it in wanted.items()}]
    if is_list(kind):
        return [[sample(typing.get_args(kind)[0], path)]]
    if typing.get_origin(kind) is typing.Literal:
        return list(typing.get_args(kind))
    return PLAIN.get(kind, [{"one": 1}, {"two": 2}])


def sample(kind, path):
    return values(members(kind)[0], path)[0]


def changes(kind, path, base):
    """Yields a path, and a value without and with the thing there. `base` is the value so far."""
    for member in members(kind):
        if fields(member) is not None:
            yield from changes_to_record(member, path, base)
        elif is_list(member) and not any(path.endswith(name) for name in VALUES):
            for at, *pair in changes(typing.get_args(member)[0], path, ABSENT):
                yield at, *([] if it is ABSENT else [it] for it in pair)
        else:
            is_word = typing.get_origin(member) is typing.Literal
            for value in values(member, path):
                if value != base:
                    yield f"{path}.{value}" if is_word else path, base, value


def changes_to_record(kind, path, base):
    least = values(kind, path)[0]
    tag = least.get("type") or least.get("role")
    path = f"{path}.{tag}" if tag else path
    least = values(kind, path)[0]
    # A record with no content of its own can only be judged by its fields.
    if least != base and least:
        yield path, base, least
    for name, (field, _) in fields(kind).items():
        if f"{path}.{name}" not in (".model", ".stream"):
            for at, *pair in changes(field, f"{path}.{name}", least.get(name, ABSENT)):
                yield at, *(least if it is ABSENT else least | {name: it} for it in pair)


def in_context(body):
    """Gives a request the tools that it may name, and turns before and after its own."""
    is_message = "messages" in body
    shape = {"input_schema": {}} if is_message else {"type": "function"}
    tools = [shape | {"name": it, "description": it, "defer_loading": True} for it in PLAIN[str]]
    # Two tools of one name are refused.
    tools = [
        it for it in tools if all(it["name"] != own.get("name") for own in body.get("tools", []))
    ]
    turns = "messages" if is_message else "input"
    given = body.get(turns, [])
    body = body | {"model": "coder", "tools": tools + body.get("tools", [])}
    earlier = [USER] if is_message else [USER, THOUGHT]
    body[turns] = [*earlier, *given, USER] if isinstance(given, list) else given
    return {"max_tokens": 1024} | body if is_message else body


class Echo(Front):
    """Answers a chat with the request that the engine got."""

    def do_GET(self):
        """An earlier vLLM would be sent no thinking budget."""
        if self.path == "/version":
            return self.reply('{"version": "0.34.0"}')
        self.pass_on(None)

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if "messages" not in body:
            return self.pass_on(body)
        if self.path == "/tokenize":
            return self.reply('{"tokens": [1]}')
        said = {"content": json.dumps(body)}
        if any(it["function"]["name"] == "final_answer" for it in body.get("tools", [])):
            function = {"name": "final_answer", "arguments": json.dumps({"answer": body})}
            said = {"tool_calls": [{"function": function}]}
        choice = {"message": said, "finish_reason": "stop"}
        self.reply(json.dumps({"choices": [choice]}))


@pytest.fixture(scope="module")
def post(tmp_path_factory):
    """Gives the status, and the error's message or what the engine got."""
    with behind_bridge(Echo, tmp_path_factory.mktemp("engine")) as router:

        @functools.cache
        def outcome(endpoint, body):
            got = request(f"{router.url}/v1/{endpoint}", json.loads(body), bearer())
            reply = got.json()
            if got.status != 200:
                return got.status, reply["error"]["message"]
            return 200, reply.get("output", [reply])[0].get("content", [{}])[0].get("text")

        yield lambda endpoint, body: outcome(endpoint, json.dumps(in_context(body), sort_keys=True))


def is_refused_by_name(path, without, given):
    """A refusal must name the thing, or be that of what encloses it."""
    return given == without or any(step in given[1] for step in path.split(".")[-2:] if step)


@pytest.mark.parametrize(
    ("endpoint", "kind"),
    [
        ("messages", message.MessageCreateParamsNonStreaming),
        ("messages", beta_message.MessageCreateParamsNonStreaming),
        ("messages/count_tokens", count.MessageCountTokensParams),
        ("messages/count_tokens", beta_count.MessageCountTokensParams),
        ("responses", response.ResponseCreateParamsNonStreaming),
        ("responses", beta_response.ResponseCreateParamsNonStreaming),
    ],
    ids=lambda it: getattr(it, "__module__", it),
)
def test_nothing_that_an_sdk_can_send_is_lost(post, endpoint, kind):
    verdicts = {"carried": set(), "refused": set(), "harmless": set(), "lost": set()}
    answering, refused_types = endpoint.removesuffix("/count_tokens"), ()
    for path, *bodies in changes(kind, "", values(kind, "")[0]):
        if path.startswith(refused_types):
            continue
        without, given = (post(answering, body) for body in bodies)
        has_uncounted_image = endpoint != answering and '"image_url"' in given[1]
        assert post(endpoint, bodies[1])[0] == (400 if has_uncounted_image else given[0]), path
        if given[0] != 200:
            assert given[0] == 400 and is_refused_by_name(path, without, given), (path, given)
            verdicts["refused"].add(path)
            if f"of type `{path.split('.')[-1]}` is not supported" in given[1]:
                refused_types += (f"{path}.",)
        elif given != without:
            verdicts["carried"].add(path)
        else:
            is_harmless = any(f".{name}." in f"{path}." for name in HARMLESS_NAMES)
            verdicts["harmless" if is_harmless else "lost"].add(path)
    assert not (lost := verdicts.pop("lost")), sorted(lost)
    # A walk that found little would prove little.
    assert all(len(paths) > 50 for paths in verdicts.values())
