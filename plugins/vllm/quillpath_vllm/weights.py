"""Digests of the files that a model and its adapters were loaded from.

A name says nothing: new weights are often put at the old path.
"""

import hashlib
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

SUFFIXES = (".safetensors", ".bin", ".pt", ".gguf", "adapter_config.json")
# Other loaders make weights up, or get them from somewhere else.
FILE_LOADERS = ("auto", "hf", "safetensors", "fastsafetensors", "pt", "mistral")


class Weights:
    """Reads in the background, since a large model takes minutes."""

    def __init__(self, config: Any) -> None:
        self.reader = ThreadPoolExecutor(1, "quillpath-weights")
        self.adapters: dict[str, tuple[list[Any], Future[str | None]]] = {}
        self.model = self.reader.submit(lambda: _digest(_model_files(config)))

    def adapter(self, path: str) -> str | None:
        """None until it is known, and for good once its files have changed, since the engine may
        then hold blocks of either version."""
        try:
            files = _files(Path(path))
            state = [(file, file.stat().st_ctime_ns) for file in files]
        except OSError:
            return None
        if path not in self.adapters:
            self.adapters[path] = state, self.reader.submit(_digest, files)
        first, digest = self.adapters[path]
        return digest.result() if state == first and digest.done() else None


def _model_files(config: Any) -> list[Path]:
    model, load = config.model_config, config.load_config
    if load.load_format not in FILE_LOADERS or model.model_weights:
        return []
    if Path(model.model).is_dir():
        return _files(Path(model.model))
    from huggingface_hub import try_to_load_from_cache

    found = try_to_load_from_cache(model.model, "config.json", load.download_dir, model.revision)
    return _files(Path(found).parent) if isinstance(found, str) else []


def _files(folder: Path) -> list[Path]:
    return sorted(file for file in folder.iterdir() if file.name.endswith(SUFFIXES))


def _digest(files: list[Path]) -> str | None:
    try:
        with ThreadPoolExecutor(4) as pool:
            digests = b"".join(pool.map(_file_digest, files))
    except OSError:
        return None
    return hashlib.sha256(digests).hexdigest() if files else None


def _file_digest(path: Path) -> bytes:
    digest = hashlib.sha256(path.name.encode())
    with path.open("rb") as file:
        while part := file.read(1 << 22):
            digest.update(part)
    return digest.digest()
