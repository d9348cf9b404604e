"""A digest of the files that a model was loaded from.

A name says nothing: new weights are often put at the old path. Nor do files that have changed since
the engine started, because it may have loaded either version.
"""

import contextlib
import hashlib
import os
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from . import paths
from .callers import callers
from .untested import Untested

# The weights, and the files that say which of them are loaded and how.
SUFFIXES = (".safetensors", ".bin", ".pt", ".gguf", "index.json", "config.json", "params.json")
# The kernel gives a process's start in ticks. No engine has read any weights this soon after it.
START_SLACK_S = 0.05
MARKS = "quillpath_path_marks"


def mark_path() -> None:
    """vLLM first imports a connector while it checks its configuration, which then travels to the
    process that loads the weights."""
    for config in callers():
        if type(config).__name__ == "VllmConfig":
            with contextlib.suppress(OSError, AttributeError):
                marks = [paths.mark(*step) for step in paths.steps(config.model_config.model)]
                config.kv_transfer_config.kv_connector_extra_config[MARKS] = marks


def read_weights(config: Any) -> Future[str]:
    """Reads in the background, since a large model takes minutes. It may end in `Untested`."""
    started = _process_start() + START_SLACK_S
    return ThreadPoolExecutor(1, "quillpath-weights").submit(_all_digests, config, started)


def _all_digests(config: Any, started: float) -> str:
    """A drafter's pages lie in the same blocks as its model's."""
    models = {config.model_config.model: config.model_config}
    if drafter := getattr(config.speculative_config, "draft_model_config", None):
        models.setdefault(drafter.model, drafter)
    return " ".join(_model_digest(config, it, started) for it in models.values())


def _model_digest(config: Any, model: Any, started: float) -> str:
    if not (folder := Path(model.model)).is_dir():
        return _digest(_files(_snapshot(model, config.load_config)))
    marks = config.kv_transfer_config.kv_connector_extra_config.get(MARKS, [])
    files = _files(folder)
    digest = _digest(files)
    if not all(paths.is_unchanged(it, started, marks) for it in [*files, folder]):
        raise Untested("weights whose files or path have changed since the engine started")
    return digest


def _snapshot(model: Any, load: Any) -> Path:
    from huggingface_hub import try_to_load_from_cache

    # A commit's files never change, but a branch may have moved on since the engine loaded it.
    commit = getattr(model.revision, "resolved", None)
    config_file = commit and try_to_load_from_cache(
        model.model, "config.json", load.download_dir, commit
    )
    if not isinstance(config_file, str):
        raise Untested("weights that are neither in a folder nor from the Hugging Face Hub")
    return Path(config_file).parent


def _process_start() -> float:
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return time.time() - age


def _files(folder: Path) -> list[Path]:
    files = sorted(file for file in folder.iterdir() if file.name.endswith(SUFFIXES))
    if all(file.suffix == ".json" for file in files):
        raise Untested("a folder without files of weights")
    return files


def _digest(files: list[Path]) -> str:
    with ThreadPoolExecutor(4) as pool:
        return hashlib.sha256(b"".join(pool.map(_file_digest, files))).hexdigest()


def _file_digest(path: Path) -> bytes:
    digest = hashlib.sha256(path.name.encode() + b"\0")
    with path.open("rb") as file:
        while part := file.read(1 << 22):
            digest.update(part)
    return digest.digest()
