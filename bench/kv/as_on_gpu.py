"""The `vllm` command, with two of a GPU's defaults that it would turn off on a CPU."""

from typing import Any

from vllm.entrypoints.cli.main import main
from vllm.platforms.cpu import CpuPlatform

adapt_to_cpu = CpuPlatform.check_and_update_config


def adapt(config: Any) -> None:
    adapt_to_cpu(config)
    config.scheduler_config.async_scheduling = True
    # Without AMX, it is off for latent attention.
    config.cache_config.enable_prefix_caching = True


CpuPlatform.check_and_update_config = staticmethod(adapt)

if __name__ == "__main__":
    main()
