"""What a leg costs in memory and arithmetic, from the model's shape alone. Tests hold these to measurements."""

import math

from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.weights import TILE, is_kept

_FLOAT = 4


def device_bytes(config: ModelConfig, cut: int, rank: int, version_rank: int, positions: int) -> int:
    """A device's peak above the runtime's fixed cost."""
    tables = [(config.vocab, config.width)] * (1 if config.tied_head else 2)
    matrices = [config.shape(projection) for projection in PROJECTIONS]
    weights = sum(math.prod(shape) for shape in tables + matrices * cut if is_kept(shape))
    tiles = 0 if all(map(is_kept, matrices)) else 5 * TILE // 2
    factors = cut * _direction(config) * (version_rank + 3 * rank)
    backward = positions * (cut * _graph(config) + 4 * config.mlp_width + 3 * config.width) + tiles
    return _FLOAT * (weights + factors + max(backward, 3 * cut * rank * _direction(config)))


def seat_bytes(config: ModelConfig, cut: int, rank: int, positions: int) -> int:
    """What a split server holds for a leg between calls, without the graph."""
    return _FLOAT * (2 * (config.layers - cut) * rank * _direction(config) + 2 * positions * config.width)


def graph_bytes(config: ModelConfig, cut: int, positions: int) -> int:
    """What it holds besides, between a step's two trips, if it keeps the graph."""
    return _FLOAT * positions * ((config.layers - cut) * _graph(config) - config.width)


def start_bytes(config: ModelConfig, version_rank: int) -> int:
    """What it holds for each version that legs start from."""
    return _FLOAT * config.layers * version_rank * _direction(config)


def device_flops(config: ModelConfig, cut: int, rank: int) -> float:
    """For each position, forward and backward. Attention's own products, a few percent, are left out."""
    return cut * _layer_flops(config, rank)


def server_flops(config: ModelConfig, cut: int, rank: int, answer_share: float) -> float:
    """The same for the server half, whose head runs only at the answer positions."""
    return (config.layers - cut) * _layer_flops(config, rank) + answer_share * 4 * config.vocab * config.width


def _layer_flops(config: ModelConfig, rank: int) -> float:
    return 4 * sum(math.prod(config.shape(projection)) for projection in PROJECTIONS) + 6 * rank * _direction(config)


def _direction(config: ModelConfig) -> int:
    """The values in one direction of one layer's factors."""
    return sum(sum(config.shape(projection)) for projection in PROJECTIONS)


def _graph(config: ModelConfig) -> int:
    """The values in one position of one layer's graph."""
    return 2 * (config.width + config.mlp_width + (config.heads + config.kv_heads) * config.head_dim)
