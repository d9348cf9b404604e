"""Records what an engine's own code makes of each request, with every template that `trl` ships.

Usage: engines.py vllm|sglang|old-sglang MODEL_FOLDER TEMPLATES_FOLDER OUTPUT_FOLDER

Run it with the Python in which that engine is installed. No weights are loaded. It writes model
folders with an `expected.json`, as prepare.py does, and leaves out what the engine refuses.
"""

import asyncio
import copy
import json
import multiprocessing
import shutil
import sys
from collections.abc import Callable
from importlib import import_module
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from requests_to_try import CHATS, Json

Render = Callable[[Json], list[int]]


def vllm(folder: Path) -> Render:
    from vllm.config import DeviceConfig, ModelConfig, VllmConfig
    from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
    from vllm.platforms import current_platform
    from vllm.renderers.online_renderer import OnlineRenderer
    from vllm.renderers.registry import renderer_from_config

    # It checks for kernels, which rendering does not use.
    current_platform.check_and_update_config = lambda _config: None
    model = ModelConfig(model=str(folder))
    renderer = OnlineRenderer(
        model,
        renderer_from_config(VllmConfig(model_config=model, device_config=DeviceConfig("cpu"))),
        request_logger=None,
        enable_auto_tools=True,
        tool_parser="pythonic",
    )

    async def render(body: Json) -> Any:
        return (await renderer.render_chat(ChatCompletionRequest(**body)))[1][0]

    loop = asyncio.new_event_loop()
    return lambda body: loop.run_until_complete(render(body))["prompt_token_ids"]


def sglang(folder: Path, package: str = "sglang.srt") -> Render:
    from sglang.srt.configs.model_config import ModelConfig
    from sglang.srt.entrypoints.openai.protocol import ChatCompletionRequest
    from sglang.srt.entrypoints.openai.serving_chat import OpenAIServingChat
    from sglang.srt.parser.template_manager import TemplateManager
    from sglang.srt.runtime_context import publish
    from sglang.srt.server_args import ServerArgs

    settings = ServerArgs(model_path=str(folder), device="cpu")
    publish(settings, role="tokenizer")
    manager = SimpleNamespace(
        server_args=settings,
        model_config=ModelConfig(str(folder)),
        tokenizer=import_module(f"{package}.hf_transformers.tokenizer").get_tokenizer(str(folder)),
        processor=None,
        mm_processor=None,
        served_model_name="m",
        config_value=lambda name: getattr(settings, name),
    )
    templates = TemplateManager()
    templates.load_chat_template(manager, None, str(folder))
    serving = OpenAIServingChat(manager, templates)

    def render(body: Json) -> Any:
        return serving._process_messages(ChatCompletionRequest(**body), False).prompt_ids

    return render


def old_sglang(folder: Path) -> Render:
    return sglang(folder, "sglang.srt.utils")


def record(engine: str, model: Path, template: Path, folder: Path) -> int:
    folder.mkdir(parents=True)
    for name in ("config.json", "tokenizer.json"):
        (folder / name).symlink_to((model / name).resolve())
    # Under a model's own class, transformers rebuilds parts of tokenizer.json by its own rules.
    config = json.loads((model / "tokenizer_config.json").read_text())
    config["tokenizer_class"] = "PreTrainedTokenizerFast"
    (folder / "tokenizer_config.json").write_text(json.dumps(config))
    shutil.copy(template, folder / "chat_template.jinja")
    render = {"vllm": vllm, "sglang": sglang, "old-sglang": old_sglang}[engine](folder)
    cases = []
    for request in CHATS:
        # SGLang tokenises the text to continue by itself, which can change the last tokens.
        if engine != "vllm" and request.get("continue_final_message"):
            continue
        try:
            tokens = render(copy.deepcopy(request))
        except Exception as refusal:
            print(f"{folder.name}: {refusal!r:.200}", file=sys.stderr)
            continue
        cases.append({"engine": engine, "request": request, "tokens": tokens})
    (folder / "expected.json").write_text(json.dumps(cases))
    return len(cases)


if __name__ == "__main__":
    engine, (model, templates, output) = sys.argv[1], map(Path, sys.argv[2:])
    jobs = [(engine, model, it, output / f"{engine}+{it.stem}") for it in templates.glob("*.jinja")]
    # vLLM never frees a renderer, so each process makes only a few.
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=10) as pool:
        counts = pool.starmap(record, jobs, chunksize=1)
    print(f"{engine} rendered {sum(counts)} requests with {len(counts)} templates")
