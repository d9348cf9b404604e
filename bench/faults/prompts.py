"""Prompts, which come to the same tokens whether they are sent as ids, as text or as a chat.

A prompt is a list of segments `[id, tokens]`. One id always stands for the same tokens, in any
tenant. They are random words, except that the id `head<name>tail` begins and ends with those frames
of the chat template. All but the last segment are whole blocks.
"""

import hashlib
import json
from collections.abc import Callable, Mapping, Sequence

import web
from record import Row

BLOCK = 16
Segment = tuple[str, int]

WORDS = """the of to and in is for that if it with as be this not on or by an are from at we can
will you all self return let use else true false type class import new value name data key error
result list index size file path line text read write open close start end next time"""
# What the default template puts around messages, and the JSON that makes it do so.
FRAMES = {
    "open": ("<|start|>system\n", '{"role":"system","content":"'),
    "turn": ("<|end|>\n<|start|>user\n", '"},{"role":"user","content":"'),
    "close": ("<|end|>\n<|start|>assistant\n", '"}'),
}
FRAMED_TOKENS = 32
"""The shortest segment that may have frames. Its first block must still be its own."""


def length(segments: Sequence[Segment]) -> int:
    return sum(tokens for _, tokens in segments)


class Spelling:
    """Writes segments in one form, given each of 256 words and each frame in that form."""

    def __init__(self, words: Sequence[bytes], frames: Mapping[str, bytes], setup: Row) -> None:
        # Joining a prompt word by word is too slow for a flood. So all words are padded to one
        # width, and each column of their letters is a table for `bytes.translate`.
        self.filler = bytes([min(set(range(256)).difference(*words))])
        padded = [word.ljust(max(map(len, words)), self.filler) for word in words]
        self.columns = [bytes(column) for column in zip(*padded, strict=True)]
        self.frames = frames
        self.sizes = {name: len(ids) for name, ids in setup["frames"].items()}

    @classmethod
    def of_ids(cls, setup: Row, write: Callable[[int], bytes]) -> "Spelling":
        frames = {name: b"".join(map(write, ids)) for name, ids in setup["frames"].items()}
        return cls(list(map(write, setup["alphabet"])), frames, setup)

    @classmethod
    def of_words(cls, setup: Row, is_chat: bool) -> "Spelling":
        frames = {
            name: (chat if is_chat else json.dumps(text)[1:-1]).encode()
            for name, (text, chat) in FRAMES.items()
            if name in setup["frames"]
        }
        return cls([word.encode() for word in setup["words"]], frames, setup)

    def __call__(self, segment: Segment) -> bytes:
        head, _, rest = segment[0].rpartition("<")
        name, _, tail = rest.partition(">")
        count = segment[1] - self.sizes.get(head, 0) - self.sizes.get(tail, 0)
        choices, width = hashlib.shake_128(name.encode()).digest(count), len(self.columns)
        padded = bytearray(count * width)
        for place, column in enumerate(self.columns):
            padded[place::width] = choices.translate(column)
        words = padded.translate(None, self.filler)
        return self.frames.get(head, b"") + words + self.frames.get(tail, b"")


async def vocabulary(url: str, key: str) -> Row:
    """256 words of one token each, and the frames' tokens. There are no frames, and so no chats,
    if the router has another template."""

    async def tokenize(**body: object) -> list[int]:
        body["add_special_tokens"] = False
        return list(json.loads(await web.call(url + "/tokenize", key, body))["tokens"])

    found = {f" {word}": await tokenize(prompt=f" {word}") for word in WORDS.split()}
    words = ([word for word, tokens in found.items() if len(tokens) == 1] * 256)[:256]
    plain = {"words": words, "alphabet": [found[word][0] for word in words], "frames": {}}

    frames = {name: await tokenize(prompt=text) for name, (text, _) in FRAMES.items()}
    # Tools go in front of the messages. Their description grows until they fill whole blocks.
    for size in range(1, BLOCK + 1):
        function = {"name": "f", "description": "".join(words[:size]), "parameters": {}}
        text = f"<|start|>tools\n{json.dumps(function)}\n<|end|>\n"
        frames["tools"] = await tokenize(prompt=text)
        if len(frames["tools"]) % BLOCK == 0:
            break
    tools, word = [{"type": "function", "function": function}], found[words[0]]
    messages = [{"role": role, "content": words[0]} for role in ("system", "user")]
    ours = frames["tools"] + frames["open"] + word + frames["turn"] + word + frames["close"]
    try:
        agrees = await tokenize(messages=messages, tools=tools) == ours
    except ConnectionError:
        agrees = False
    return plain | {"frames": frames, "tools": tools} if agrees else plain
