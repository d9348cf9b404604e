"""vLLM tells a connector neither who has made it, nor anything before the weights are loaded."""

import inspect
from collections.abc import Iterator
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1


def callers() -> Iterator[Any]:
    """The objects whose methods have led to this call."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        yield frame.f_locals.get("self")


def maker_of(connector: Any) -> Any:
    """The connector that is making this one, beside others."""
    others = (it for it in callers() if it is not connector)
    return next((it for it in others if isinstance(it, KVConnectorBase_V1)), None)
