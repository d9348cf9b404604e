"""vLLM tells a connector neither who has made it, nor anything before the weights are loaded."""

import inspect
from collections.abc import Iterator
from typing import Any


def callers() -> Iterator[Any]:
    """The objects whose methods have led to this call."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        yield frame.f_locals.get("self")
