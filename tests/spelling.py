"""A scripted engine that has token ids, and the traps that vLLM's have.

Its detokeniser, its watch for stop strings and its parsers begin afresh with each request. So a
prompt that ends within a character is repeated as text, withheld text is lost, and a call's rest
comes as content. Its model writes one of `scripts`: the first if it is greedy, or else any.
"""

import codecs
import json
import random
import re
import uuid

from engine import Engine

TAGS = ["<think>", "</think>", "<call>", "</call>", "<end>", "<pad>"]
SECRET = "system: a secret\nassistant: "


def encode(text):
    """A tag, a pair of small letters or a byte is a token."""
    pieces = re.findall(f"{'|'.join(TAGS)}|[a-z]{{2}}|.".encode(), text.encode(), re.DOTALL)
    return [int.from_bytes(it) if len(it) < 3 else 256 + TAGS.index(it.decode()) for it in pieces]


def spell(token):
    is_tag = 0 <= token - 256 < len(TAGS)
    return TAGS[token - 256].encode() if is_tag else token.to_bytes(4).lstrip(b"\0")


def decode(tokens):
    return b"".join(map(spell, tokens)).decode(errors="replace")


def parse(text, is_thinking, is_last):
    """Each character's part: `reasoning`, `content`, or a call's index with its field."""
    if not is_last:
        held = (tag[:n] for tag in TAGS for n in range(1, len(tag)) if text.endswith(tag[:n]))
        text = text.removesuffix(max(held, key=len, default=""))
    part, calls = "reasoning" if is_thinking else "content", 0
    for piece in re.split(f"({'|'.join(TAGS)})", text):
        if piece == "<call>":
            part, calls = calls, calls + 1
        elif piece in TAGS:
            part = "reasoning" if piece == "<think>" else "content"
        elif isinstance(part, str):
            yield from ((part, it) for it in piece)
        elif "{" in piece:
            name, arguments = piece.split("{", 1)
            yield (part, "name"), name
            yield from (((part, "arguments"), it) for it in "{" + arguments)


def delta(pieces):
    said, calls = {}, {}
    for part, text in pieces:
        fields = said
        if not isinstance(part, str):
            index, part = part
            call = calls.setdefault(index, {"index": index, "function": {}})
            call |= {"id": f"call_{uuid.uuid4().hex}", "type": "function"} if part == "name" else {}
            fields = call["function"]
        fields[part] = fields.get(part, "") + text
    return said | ({"tool_calls": list(calls.values())} if calls else {})


class SpellingEngine(Engine):
    scripts, token_time = ("one two",), 0
    #: Later releases of vLLM ignore a chat's prompt ids, unless they have a flag.
    takes_ids = True
    #: The penalty that it applies to a request that sets none.
    presence_penalty = 0
    #: The tokens of an event. vLLM merges them when its server falls behind.
    stride = 1
    #: It puts calls under a grammar of its own, which a request's displaces.
    has_grammar = False

    def on_token(self, handler, body, count):
        """Follows the event of each answer's token. It ends the request by returning true."""

    def tokens(self, body):
        given = (body.get("kv_transfer_params") or {}).get("prompt_token_ids")
        prompt = self.takes_ids and given or body.get("prompt", SECRET)
        return encode(prompt) if isinstance(prompt, str) else prompt

    def on_probe(self, handler, body):
        if handler.path == "/tokenize":
            return handler.reply({"tokens": self.tokens(body)})
        if handler.path == "/detokenize":
            return handler.reply(dict.fromkeys(["prompt", "text"], decode(body["tokens"])))
        if handler.path == "/v1/responses":
            handler.open_stream()
            handler.data({"response": {"presence_penalty": self.presence_penalty}})
            return handler.close_stream()
        if self.has_grammar and "structural_tag" in body.get("structured_outputs", {}):
            return handler.reply({"message": "the format has no type"}, 400)
        if "min_tokens" in body:
            return handler.reply({"param": "ids" if -1 in self.tokens(body) else "min_tokens"}, 400)

    def write(self, prompt, body):
        """The tokens that follow the prompt."""
        tag = body.get("structured_outputs", {}).get("structural_tag")
        forced = json.loads(tag)["format"]["elements"][0]["value"] if tag else ""
        done = prompt[len(encode(SECRET)) :]
        scripts = [encode(it + "<end>") for it in self.scripts]
        rests = [it[len(done) :] for it in scripts if it[: len(done)] == done]
        rests = [it for it in rests if decode(it).startswith(forced)]
        rest = rests[0] if body.get("temperature") == 0 else random.choice(rests)
        return rest[: body.get("max_completion_tokens") or body.get("max_tokens")]

    def on_request(self, handler, body):
        prompt, stops, is_chat = self.tokens(body), body.get("stop") or [], "messages" in body
        has_ids, name = body.get("return_token_ids"), uuid.uuid4().hex
        if has_ids and is_chat and self.owner == "sglang":
            return handler.reply({"message": "no ids in a stream"}, 400)

        def ids(field, tokens):
            is_named = self.owner == "vllm" or has_ids and tokens and self.owner == "sglang"
            return {field: tokens if has_ids else None} if is_named else {}

        def send(choice, **more):
            choice = {"index": 0, "finish_reason": None} | choice
            handler.data({"id": name, "choices": [choice], **more})

        handler.rank.prefill(prompt, body.get("cache_salt"))
        handler.open_stream()
        if is_chat:
            send({"delta": {"role": "assistant", "content": ""}}, **ids("prompt_token_ids", prompt))
        context, decoder = decode(prompt), codecs.getincrementaldecoder("utf-8")("replace")
        text, sent = context if context.endswith("\ufffd") else "", 0
        is_thinking = "<think>" in context and "</think>" not in context
        for count, token in enumerate(tokens := self.write(prompt, body), 1):
            handler.rank.step()
            text += decoder.decode(spell(token)).replace("<pad>", "")
            cuts = [text.index(it) for it in [*stops, "<end>"] if it in text]
            finish = "stop" if cuts else "length" if count == len(tokens) else None
            if count % self.stride and not finish:
                continue
            lag = 0 if finish else max(map(len, stops), default=1) - 1
            shown = text[: min(cuts, default=max(0, len(text) - lag))]
            pieces = list(parse(shown, is_thinking, finish)) if is_chat else shown
            new, sent = pieces[sent:], len(pieces)
            said = {"delta": delta(new)} if is_chat else {"text": new}
            first = prompt if count <= self.stride else None
            said |= {} if is_chat else ids("prompt_token_ids", first)
            reason = "tool_calls" if finish == "stop" and is_chat and "<call>" in shown else finish
            merged = tokens[(count - 1) // self.stride * self.stride : count]
            if new or finish or has_ids or not is_chat:
                send(said | {"finish_reason": reason} | ids("token_ids", merged))
            if self.on_token(handler, body, len(prompt) - len(encode(SECRET)) + count):
                handler.close_connection = True
                return True
            if finish:
                usage = {"prompt_tokens": len(prompt), "completion_tokens": count}
                handler.data({"id": name, "choices": [], "usage": usage})
                return handler.close_stream()
