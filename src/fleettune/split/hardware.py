"""Which engine a split server runs, and how much it may hold."""

import logging
from dataclasses import replace
from typing import cast

from fleettune.model.engine import Engine
from fleettune.model.gpu.claim import claim_gpu
from fleettune.split.settings import Settings
from fleettune.store.context import Context
from fleettune.wire.tensors import max_positions

log = logging.getLogger(__name__)


def choose_engine(context: Context, settings: Settings) -> tuple[Engine, Settings]:
    """A GPU if one is free. The settings that come back give its seats, and its free memory as the budget."""
    if settings.gpu_seats and (number := claim_gpu()) is not None:
        import torch

        from fleettune.model.gpu.engine import GpuEngine, suits

        if torch.cuda.is_available() and suits(context.base.config):
            limit, recipe = context.token_limit, context.recipe
            engine = GpuEngine(context.base, limit, f"cuda:{number}")
            free_mb = max(1, engine.warm_up(recipe, max_positions(recipe.batch, limit), limit) >> 20)
            budget_mb = min(settings.budget_mb or free_mb, free_mb)
            log.info("serving on a GPU", extra={"gpu": number, "budget_mb": budget_mb, "width": engine.width})
            return cast(Engine, engine), replace(settings, seats=settings.gpu_seats, budget_mb=budget_mb)
        log.warning("the GPU is not used: PyTorch has no CUDA, or the model's widths are not multiples of 8")
    return Engine(context.base), settings
