"""What a leg costs in memory and arithmetic, from the model's shape alone. Tests hold these to measurements.

The bytes are for float32. In int8 a graph takes half, but no planner knows who has those kernels.
"""

import math

from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import PROJECTIONS, ModelConfig
from fleettune.model.weights import TILE, is_kept

_FLOAT = 4
_SLOWEST_FLOPS, _SLOWEST_VALUES_PER_S = 1e10, 1e7
_USUAL_RANK = 32  # a graph also keeps each product with a first factor


def device_bytes(config: ModelConfig, cut: int, rank: int, version_rank: int, positions: int) -> int:
    """A device's peak above the runtime's fixed cost, in float32."""
    tables = [(config.vocab, config.width)] * (1 if config.tied_head else 2)
    matrices = [config.shape(projection) for projection in PROJECTIONS]
    weights = sum(math.prod(shape) for shape in tables + matrices * cut if is_kept(shape))
    tile = 0 if all(map(is_kept, matrices)) else TILE
    leg = cut * (version_rank + 3 * rank) * _direction(config)
    if config.is_small and rank < version_rank:  # the trained and the frozen directions stay joined, for each way
        leg += 2 * cut * version_rank * _direction(config)
    # The widest gradient, and a part of a product or else the next tile as it is read.
    in_flight = positions * config.mlp_width + tile + max(min(positions, 256) * config.mlp_width, 3 * tile // 2)
    backward = positions * (cut * _graph(config) + 2 * config.width) + in_flight
    return _FLOAT * (weights + leg + max(backward, 3 * cut * rank * _direction(config)))


def slot_bytes(config: ModelConfig, positions: int, codec: Codec) -> int:
    """What a split server holds for a leg between steps: its last request and reply, and the next request."""
    return 3 * encoded_size((positions, config.width), codec)


def pass_bytes(config: ModelConfig, positions: int) -> int:
    """What it holds besides between a step's two trips, without the graph."""
    return _FLOAT * 2 * positions * config.width


def graph_bytes(config: ModelConfig, cut: int, positions: int) -> int:
    """What a kept graph adds to that, if every position is an answer."""
    return _FLOAT * positions * ((config.layers - cut) * _graph(config) - config.width)


def replica_bytes(config: ModelConfig, rank: int) -> int:
    """What a worker holds of a replica: the version, the weights plain and packed, the sum, and a pass's gradient."""
    return _FLOAT * (config.layers - 1) * 5 * rank * _direction(config)


def version_bytes(config: ModelConfig, rank: int) -> int:
    return packed_size(config, range(config.layers), rank, VERSION_CODEC)


def stored_bytes(config: ModelConfig, rank: int) -> int:
    """What the store is given with each version: the weights, their lower layers again, and the upper ones' lead."""
    return 2 * version_bytes(config, rank)


def device_flops(config: ModelConfig, cut: int, rank: int, skips: float = 0) -> float:
    """Operations for each position, where `skips` steps go only forward for each that goes backward too.

    Attention's own products, a few percent, are left out.
    """
    forward = cut * _flops(config, 0, PROJECTIONS) / 2
    both = cut * _flops(config, rank, PROJECTIONS) - _flops(config, 0, ("q", "k", "v")) / 2
    return (both + skips * forward) / (1 + skips)


def server_flops(config: ModelConfig, cut: int, rank: int, answer_share: float) -> float:
    """The same for the server half, where the head and most of the last layer run only at the answer positions."""
    everywhere = (config.layers - cut - 1) * _flops(config, rank, PROJECTIONS) + _flops(config, rank, ("k", "v"))
    at_answers = _flops(config, rank, ("q", "o", "gate", "up", "down")) + 4 * config.vocab * config.width
    return everywhere + answer_share * at_answers


def longest_piece_s(config: ModelConfig, rank: int, positions: int, token_limit: int) -> float:
    """The most that a slow core takes between two notes of progress.

    That is a layer's attention, its widest product, or some sweeps over a whole adapter.
    """
    flops = positions * max(5 * token_limit * config.heads * config.head_dim, 2 * config.width * config.mlp_width)
    return max(flops / _SLOWEST_FLOPS, config.layers * rank * _direction(config) / _SLOWEST_VALUES_PER_S)


def _flops(config: ModelConfig, rank: int, projections: tuple[str, ...]) -> int:
    return sum(4 * math.prod(config.shape(name)) + 6 * rank * sum(config.shape(name)) for name in projections)


def _direction(config: ModelConfig) -> int:
    """The values in one direction of one layer's factors."""
    return sum(sum(config.shape(projection)) for projection in PROJECTIONS)


def _graph(config: ModelConfig) -> int:
    """The values in one position of one layer's graph."""
    heads = (2 + config.head_norms) * (config.heads + config.kv_heads) * config.head_dim
    return (4 + 2 * config.output_norms) * config.width + 3 * config.mlp_width + heads + len(PROJECTIONS) * _USUAL_RANK
