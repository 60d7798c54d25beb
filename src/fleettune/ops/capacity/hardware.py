"""The servers to plan for, and what their memory allows."""

import math
from dataclasses import dataclass

from fleettune.coordinator.admission.planning import LegForecast, Planner
from fleettune.errors import UserError
from fleettune.model import footprint
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.split.pool import SlotPool
from fleettune.split.settings import Settings
from fleettune.wire.tensors import max_positions

LLAMA_1B = ModelConfig(
    layers=16, width=2048, mlp_width=8192, heads=32, kv_heads=8, head_dim=64, vocab=128_256, eos_id=128_001
)


@dataclass(frozen=True)
class Site:
    window_s: float
    server_flops_per_s: float
    split: Settings
    store_mb_s: float
    bytes_per_mb: float
    """What a device gives to training, for each MB that it has."""
    servers: int | None = None
    shares_cores: bool = False
    """The devices run on the servers' cores, as in an emulation."""


def on_gpu(config: ModelConfig, gpu_gb: float) -> Settings:
    """A GPU server's settings. Its budget is all the memory that the model's 16-bit weights leave."""
    weights = config.vocab * config.width + config.layers * sum(math.prod(config.shape(name)) for name in PROJECTIONS)
    return Settings(slots=1 << 16, budget_mb=max(1, int(gpu_gb * 1e9 - 2 * weights) >> 20))


def slots_of(planner: Planner, site: Site) -> int:
    if (slots := _pool(planner, site).capacity) < 1:
        raise UserError("A server lacks the memory for this model and one device: raise --gpu-gb, or lower --tokens.")
    return slots


def recomputing(planner: Planner, site: Site, forecast: LegForecast, positions: float) -> float:
    """How much longer a server's passes take, because those whose graphs do not fit run forward twice.

    A step takes forward passes, each half of a device's arithmetic, until the first gradient has come back.
    """
    pool = _pool(planner, site)
    in_a_step = min(pool.capacity, max(1.0, 2 * forecast.turnaround_s / forecast.server_s))
    spare = (
        pool.budget_bytes - pool.used_bytes - 2 * footprint.replica_bytes(planner.config, planner.recipe.version_rank)
    )
    kept = max(0, spare) / footprint.graph_bytes(planner.config, forecast.plan.cut, math.ceil(positions))
    return 1 + 0.5 * max(0.0, 1 - kept / in_a_step)


def _pool(planner: Planner, site: Site) -> SlotPool:
    positions = max_positions(planner.recipe.batch, planner.token_limit)
    return SlotPool(planner.config, planner.recipe, site.split, positions, on_release=lambda slot: None)
