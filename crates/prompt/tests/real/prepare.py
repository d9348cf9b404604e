"""Makes model folders of real tokenisers and templates, and records what transformers does.

Each folder gets `expected.json`: requests, and their token ids (null if the template refuses).
The tokenisers come from Hugging Face, and further templates from its `trl` package.
"""

import json
import shutil
import sys
from importlib.metadata import distribution
from pathlib import Path
from typing import Any

import jinja2
from huggingface_hub import snapshot_download
from jinja2 import nodes
from transformers import PreTrainedTokenizerFast

Json = dict[str, Any]

# Each tokeniser, with the templates to try on it. None stands for its own.
MODELS: dict[str, list[str | None]] = {
    "HuggingFaceTB/SmolLM2-135M-Instruct": [None],
    "FacebookAI/roberta-base": ["llama3_1"],
    "google-t5/t5-small": ["mistral_nemo"],
    "openai-community/gpt2": ["qwen3", "qwen3_coder", "deepseekv3", "glm4moe", "gemma3", "gptoss"],
}
TEXTS = [
    Path(__file__).read_text(),
    "  café e\u0301 日本語 🦀\r\n\t\tit's 12345 <|im_end|> <mask> </s>\u00a0 \n\n  ",
]
TOOL = {
    "type": "function",
    "function": {
        "name": "read",
        "description": "Reads a <file> & says “ok”",
        "parameters": {
            "type": "object",
            "properties": {
                "path": {"type": "string", "description": "Where", "enum": ["a", "b"]},
                "share": {"type": "number", "description": "How much", "default": 1e-05},
            },
            "required": ["path"],
        },
    },
}
ARGUMENTS = json.dumps({"path": "é.rs", "share": 0.5, "all": True, "lines": [1, None, "x"]})
CALL: Json = {
    "id": "call00001",
    "type": "function",
    "function": {"name": "read", "arguments": ARGUMENTS},
}
SYSTEM = {"role": "system", "content": " Be brief. "}
USER = {"role": "user", "content": TEXTS[1]}
ANSWER = {"role": "assistant", "content": "<think>\nhm\n</think>\n\nYes "}
PARTS = {"role": "user", "content": [{"type": "text", "text": text} for text in TEXTS]}
CALLING = {"role": "assistant", "content": None, "tool_calls": [CALL]}
RESULT = {"role": "tool", "content": "fn main() {}", "tool_call_id": "call00001"}
CHATS: list[Json] = [
    {"messages": [USER]},
    {"messages": [SYSTEM, PARTS, ANSWER, USER]},
    {"messages": [USER, ANSWER], "add_generation_prompt": False},
    {"messages": [USER], "chat_template_kwargs": {"enable_thinking": False}},
    {"messages": [SYSTEM, USER, CALLING, RESULT], "tools": [TOOL]},
]


def wants_parts(template: str) -> bool:
    """Whether the template loops over a message's content, which is vLLM's test."""
    source = template.replace("endgeneration", "endwith").replace(" generation ", " with ")
    tree = jinja2.Environment(extensions=["jinja2.ext.loopcontrols"]).parse(source)
    for loop in tree.find_all(nodes.For):
        items = loop.iter
        while isinstance(items, nodes.Filter):
            items = items.node
        match items:
            case (
                nodes.Name(name="content")
                | nodes.Getattr(attr="content")
                | nodes.Getitem(arg=nodes.Const(value="content"))
            ):
                return True
    return False


def as_vllm_passes(message: Json, parts: bool) -> Json:
    content = message["content"] or []
    texts = [content] if isinstance(content, str) else [part["text"] for part in content]
    content = [{"type": "text", "text": text} for text in texts] if parts else "\n".join(texts)
    message = {**message, "content": content}
    if "tool_calls" in message:
        function = {**CALL["function"], "arguments": json.loads(ARGUMENTS)}
        message["tool_calls"] = [{**CALL, "function": function}]
    return message


def chat_tokens(tokenizer: Any, request: Json) -> Any:
    parts = wants_parts(tokenizer.chat_template)
    try:
        return tokenizer.apply_chat_template(
            [as_vllm_passes(message, parts) for message in request["messages"]],
            tools=request.get("tools"),
            add_generation_prompt=request.get("add_generation_prompt", True),
            return_dict=False,
            **request.get("chat_template_kwargs", {}),
        )
    except (jinja2.TemplateError, TypeError):
        return None


def prepare(model: str, template: str | None, root: Path) -> None:
    source = snapshot_download(model, allow_patterns=["tokenizer.json", "tokenizer_config.json"])
    folder = root / f"{model.split('/')[1]}+{template or 'own'}"
    shutil.copytree(source, folder, dirs_exist_ok=True)
    if template:
        path = distribution("trl").locate_file(f"trl/chat_templates/{template}.jinja")
        shutil.copy(str(path), folder / "chat_template.jinja")
        end = "<|endoftext|>" if "gpt2" in model else "</s>"
        config = {"bos_token": end, "eos_token": end}
        (folder / "tokenizer_config.json").write_text(json.dumps(config))
    tokenizer = PreTrainedTokenizerFast.from_pretrained(folder)
    cases: list[tuple[Json, Any]] = [({"prompt": text}, tokenizer.encode(text)) for text in TEXTS]
    cases += [(request, chat_tokens(tokenizer, request)) for request in CHATS]
    (folder / "expected.json").write_text(json.dumps(cases))


if __name__ == "__main__":
    for model, templates in MODELS.items():
        for template in templates:
            prepare(model, template, Path(sys.argv[1]))
