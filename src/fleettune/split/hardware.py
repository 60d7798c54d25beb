"""Readies what a split server computes on: a GPU if it may take one and one is free, or else its core."""

import logging
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from fleettune.model.adapter import Adapter
from fleettune.model.gpu.claim import claim_gpu
from fleettune.model.server_half import ServerHalf, longest_row, warm_up
from fleettune.split.settings import Settings
from fleettune.store.context import Context

log = logging.getLogger(__name__)

NewHalf = Callable[[Adapter, int, bool], ServerHalf]
"""Makes a server half from a version's adapter, a cut, and a flag for exact arithmetic."""


class Hardware(NamedTuple):
    """The core or GPU that this server computes on: how to make a server half there."""

    new_half: NewHalf
    longest_head_row: float


def prepare(context: Context, settings: Settings) -> tuple[Hardware, Settings]:
    """With a GPU, the settings that come back give its free memory as the budget."""
    gpu, number = None, claim_gpu() if settings.gpu else None
    if number is not None:
        from fleettune.model.gpu.engine import Gpu

        gpu = Gpu(context.base, f"cuda:{number}")
        settings = replace(settings, budget_mb=settings.budget_mb or gpu.spare_bytes() >> 20)
        log.info("serving on a GPU", extra={"gpu": number, "budget_mb": settings.budget_mb})
    elif settings.gpu:
        log.info("serving on a core: PyTorch is not installed, or no GPU with bfloat16 is free")
    warm_up(context.base, context.recipe.version_rank, gpu, context.recipe.cut)
    return Hardware(partial(ServerHalf, context.base, gpu=gpu), longest_row(context.base.head)), settings
