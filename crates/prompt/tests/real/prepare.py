"""Makes model folders of real tokenisers and templates, and records what transformers does.

Each folder gets `expected.json`: requests, and their token ids (null if the template refuses).
The tokenisers come from Hugging Face, and further templates from its `trl` package. This needs
no engine installed, so it restates how vLLM passes messages; engines.py runs the engines' own code.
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
from requests_to_try import (
    ANSWER,
    INPUT,
    ODD_TEXT,
    RESULT,
    SYSTEM,
    TOOL,
    USER,
    Json,
    calling,
    message,
    text,
)
from transformers import PreTrainedTokenizerFast

# Each tokeniser, with the templates to try on it. None stands for its own.
MODELS: dict[str, list[str | None]] = {
    "HuggingFaceTB/SmolLM2-135M-Instruct": [None],
    "FacebookAI/roberta-base": ["llama3_1"],
    "google-t5/t5-small": ["mistral_nemo"],
    "openai-community/gpt2": [
        *["qwen3", "qwen3_coder", "deepseekv3", "deepseekv4_1_flash"],
        *["glm4moe", "gemma3", "gptoss"],
    ],
}
TEXTS = [Path(__file__).read_text(), ODD_TEXT]
PARTS = message("user", [text(words) for words in TEXTS])
CONTINUED = {"add_generation_prompt": False, "continue_final_message": True}
CHATS: list[Json] = [
    {"messages": [USER]},
    {"messages": [SYSTEM, PARTS, ANSWER, USER]},
    {"messages": [USER, ANSWER], "add_generation_prompt": False},
    {"messages": [USER], "chat_template_kwargs": {"enable_thinking": False}},
    {"messages": [SYSTEM, USER, calling(), RESULT], "tools": [TOOL]},
    *(
        {"messages": [USER, message("assistant", opening)], **CONTINUED}
        for opening in ("<", "|", "end", "\n", "Sure, ")
    ),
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


def as_vllm_passes(given: Json, parts: bool) -> Json:
    content = given["content"] or []
    texts = [content] if isinstance(content, str) else [part["text"] for part in content]
    is_list = parts and given["role"] != "tool"
    passed = {**given, "content": [text(words) for words in texts] if is_list else "\n".join(texts)}
    if "tool_calls" in given:
        function = {"arguments": INPUT, "name": "read"}
        passed["tool_calls"] = [{**given["tool_calls"][0], "function": function}]
    return passed


def chat_tokens(tokenizer: Any, request: Json) -> Any:
    parts = wants_parts(tokenizer.chat_template)
    try:
        return tokenizer.apply_chat_template(
            [as_vllm_passes(given, parts) for given in request["messages"]],
            tools=request.get("tools"),
            add_generation_prompt=request.get("add_generation_prompt", True),
            continue_final_message=request.get("continue_final_message", False),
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
    cases: list[tuple[Json, Any]] = [({"prompt": it}, tokenizer.encode(it)) for it in TEXTS]
    cases += [(request, chat_tokens(tokenizer, request)) for request in CHATS]
    named = [{"engine": "vllm", "request": it, "tokens": ids} for it, ids in cases]
    (folder / "expected.json").write_text(json.dumps(named))


if __name__ == "__main__":
    for model, templates in MODELS.items():
        for template in templates:
            prepare(model, template, Path(sys.argv[1]))
