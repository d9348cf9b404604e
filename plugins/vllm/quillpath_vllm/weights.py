"""Digests of the files that a model and its adapters were loaded from.

A name says nothing: new weights are often put at the old path. Nor do files that have changed since
the engine started, because it may have loaded either version.
"""

import hashlib
import os
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

SUFFIXES = (".safetensors", ".bin", ".pt", ".gguf", "adapter_config.json")
# Other loaders make weights up, or get them from somewhere else.
FILE_LOADERS = ("auto", "hf", "safetensors", "fastsafetensors", "pt", "mistral")
# The kernel gives a process's start in ticks. No engine has read any weights this soon after it.
START_SLACK_S = 0.05


class Weights:
    """Reads in the background, since a large model takes minutes."""

    def __init__(self, config: Any) -> None:
        self.started = _process_start() + START_SLACK_S
        self.reader = ThreadPoolExecutor(1, "quillpath-weights")
        self.adapters: dict[str, Future[str | None]] = {}
        self.model = self.reader.submit(self._model_digest, config)

    def adapter(self, path: str) -> str | None:
        """None until it is known, and for good once its files have changed."""
        if not self._is_unchanged(Path(path)):
            return None
        if path not in self.adapters:
            self.adapters[path] = self.reader.submit(_digest, Path(path))
        return self.adapters[path].result() if self.adapters[path].done() else None

    def _model_digest(self, config: Any) -> str | None:
        model, load = config.model_config, config.load_config
        if load.load_format not in FILE_LOADERS or model.model_weights:
            return None
        if (folder := Path(model.model)).is_dir():
            digest = _digest(folder)
            return digest if self._is_unchanged(folder) else None
        from huggingface_hub import try_to_load_from_cache

        # A commit's files never change, but a branch may have moved on since the engine loaded it.
        commit = getattr(model.revision, "resolved", None)
        config_file = commit and try_to_load_from_cache(
            model.model, "config.json", load.download_dir, commit
        )
        return _digest(Path(config_file).parent) if isinstance(config_file, str) else None

    def _is_unchanged(self, folder: Path) -> bool:
        """Weights are also replaced by renaming their folder, or by pointing a link elsewhere."""
        try:
            own = [folder, *_files(folder)]
            links = filter(Path.is_symlink, [*folder.parents, *own])
            states = [*map(Path.stat, own), *map(Path.lstat, links)]
            return all(state.st_ctime < self.started for state in states)
        except OSError:
            return False


def _process_start() -> float:
    ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return time.time() - age


def _files(folder: Path) -> list[Path]:
    return sorted(file for file in folder.iterdir() if file.name.endswith(SUFFIXES))


def _digest(folder: Path) -> str | None:
    try:
        with ThreadPoolExecutor(4) as pool:
            digests = b"".join(pool.map(_file_digest, _files(folder)))
    except OSError:
        return None
    return hashlib.sha256(digests).hexdigest() if digests else None


def _file_digest(path: Path) -> bytes:
    digest = hashlib.sha256(path.name.encode())
    with path.open("rb") as file:
        while part := file.read(1 << 22):
            digest.update(part)
    return digest.digest()
