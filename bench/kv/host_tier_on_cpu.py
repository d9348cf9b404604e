"""The `vllm` command, with a host tier on a CPU, where vLLM has none.

vLLM still lays out the rows and works out every address. Only the device's part is replaced: its
batched copy by `memmove`, and its streams and events by ones that have always finished.
"""

import contextlib
import ctypes
import sys
from types import SimpleNamespace as Fields
from typing import Any

import torch
import vllm
from vllm.entrypoints.cli.main import main


def copy(sources: Any, targets: Any, sizes: Any, **_: Any) -> None:
    for source, target, size in zip(
        *(it.tolist() for it in (sources, targets, sizes)), strict=True
    ):
        ctypes.memmove(target, source, size)


class Finished:
    """A stream or an event."""

    def __init__(self, **_: Any) -> None:
        self.record = self.synchronize = self.wait_event = self.wait_stream = lambda *_: None
        self.query, self.elapsed_time = lambda: True, lambda _: 1.0


class Torch:
    Event, accelerator = Finished, Fields(current_stream=Finished, synchronize=Finished)

    def __getattr__(self, name: str) -> Any:
        return getattr(torch, name)


DEVICE = Fields(Stream=Finished, current_stream=Finished, stream=contextlib.nullcontext)

if vllm.__version__.startswith("0.32."):
    from vllm.v1.kv_offload.cpu import gpu_worker, spec

    class OnGpu(torch.Tensor):  # type: ignore[misc]
        is_cuda = True

    def handler(gpu_tensors: list[Any], **named: Any) -> Any:
        return make_handler([it.as_subclass(OnGpu) for it in gpu_tensors], **named)

    make_handler = gpu_worker.SingleDirectionOffloadingHandler
    gpu_worker.SingleDirectionOffloadingHandler = handler
    gpu_worker._select_swap_blocks_fn = lambda *_: copy
    gpu_worker.torch, gpu_worker.current_platform = Torch(), DEVICE
    spec.current_platform = DEVICE
    DEVICE.is_cuda_alike, DEVICE.is_xpu = lambda: True, lambda: False
else:
    from vllm.platforms import PlatformEnum
    from vllm.v1.kv_offload.cpu.engines import torch as engine
    from vllm.v1.kv_offload.cpu.platforms import base, factory

    class Runtime(base.DeviceRuntime):  # type: ignore[misc]
        capabilities = base.RuntimeCapabilities(cpu_offload=True, shared_region=True)

        def create_copy_engine(self, *, device_to_cpu: bool, **_: Any) -> Any:
            config = engine.TorchEngineConfig(DEVICE, copy)
            return engine.TorchCopyEngine(config, device_to_cpu=device_to_cpu)

    engine.torch = Torch()
    factory.DeviceRuntimeFactory.register(PlatformEnum.CPU, __name__, "Runtime")

if "--async-scheduling" in sys.argv:
    import as_on_gpu  # noqa: F401

if __name__ == "__main__":
    main()
