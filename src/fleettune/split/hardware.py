"""Readies what a split server computes on: its core, or a GPU of its own."""

import gc
import logging
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import psutil

from fleettune.errors import UserError
from fleettune.model.adapter import Adapter, initial_adapter
from fleettune.model.gpu.claim import claim_gpu, count_gpus
from fleettune.model.server_half import ServerHalf, longest_row, warm_up
from fleettune.split.settings import Settings
from fleettune.store.context import Context

log = logging.getLogger(__name__)

NewHalf = Callable[[Adapter, int, bool], ServerHalf]
"""Makes a server half from a version's adapter, a cut, and a flag for exact arithmetic."""


class Hardware(NamedTuple):
    """The core or GPU that this server computes on, as a way to make server halves there."""

    new_half: NewHalf
    longest_head_row: float


def prepare(context: Context, settings: Settings) -> tuple[Hardware, Settings]:
    """Readies the core or GPU. With a GPU, the settings that come back have the budget."""
    new_half: NewHalf = partial(ServerHalf, context.base)
    if settings.gpu:
        number = claim_gpu()
        try:
            from fleettune.model.gpu.engine import Gpu
            from fleettune.model.gpu.half import GpuHalf

            gpu = Gpu(context.base, f"cuda:{number}")
        except (AssertionError, RuntimeError) as error:  # the first is what a build without CUDA raises
            raise UserError(f"PyTorch cannot use GPU {number} ({error}): mend that, or unset split.gpu.") from error
        gc.freeze()  # or each full collection would walk all of PyTorch, while every call waits
        new_half = partial(GpuHalf, gpu)
        host_bytes = psutil.virtual_memory().total // count_gpus()  # slots are in the host's memory
        settings = replace(settings, budget_mb=settings.budget_mb or min(gpu.spare_bytes(), host_bytes) >> 20)
        log.info("serving on a GPU", extra={"gpu": number, "budget_mb": settings.budget_mb})
    warm_up(new_half(initial_adapter(context.base.config, context.recipe.version_rank), context.recipe.cut, False))
    return Hardware(new_half, longest_row(context.base.head)), settings
