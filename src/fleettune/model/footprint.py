"""What a leg costs in memory and arithmetic, from the model's shape alone. Tests hold these to measurements.

The bytes are for float32. In int8 a graph takes half, but no planner knows who has those kernels.
"""

import math
from collections.abc import Sequence

from fleettune.model.adapter import VERSION_CODEC, factor_widths, keys_of, packed_size
from fleettune.model.config import MIXER_PROJECTIONS, ModelConfig
from fleettune.model.weights import TILE, is_kept

_FLOAT = 4
_SLOWEST_FLOPS, _SLOWEST_VALUES_PER_S = 1e10, 1e7
_USUAL_RANK = 32  # a graph also keeps each product with a first factor
_FLOPS_A_STATE_VALUE = 700
"""The delta rule, forward and backward, takes as long as so many of the products' operations (journal/mixers.md)."""


def device_bytes(config: ModelConfig, cut: int, rank: int, version_rank: int, positions: int) -> int:
    """A device's peak above the runtime's fixed cost, in float32."""
    tables = [(config.vocab, config.width)] * (1 if config.tied_head else 2)
    matrices = [config.shape(name) for _, name in keys_of(config, range(cut))]
    weights = sum(math.prod(shape) for shape in tables + matrices if is_kept(shape))
    tile = 0 if all(map(is_kept, matrices)) else TILE
    direction = _direction(config, range(cut))
    leg = (version_rank + 3 * rank) * direction
    if config.is_small and rank < version_rank:  # the trained and the frozen directions stay joined, for each way
        leg += 2 * version_rank * direction
    # The widest gradient, and a part of a product or else the next tile as it is read.
    in_flight = positions * config.mlp_width + tile + max(min(positions, 256) * config.mlp_width, 3 * tile // 2)
    backward = positions * (_graph(config, range(cut)) + 2 * config.width) + in_flight
    return _FLOAT * (weights + leg + max(backward, 3 * rank * direction))


def pass_bytes(config: ModelConfig, positions: int) -> int:
    """What a split server holds for a pass between a step's two trips, without the graph."""
    return _FLOAT * 2 * positions * config.width


def graph_bytes(config: ModelConfig, cut: int, positions: int) -> int:
    """What a kept graph adds to that, if every position is an answer."""
    return _FLOAT * positions * (_graph(config, range(cut, config.layers)) - config.width)


def replica_bytes(config: ModelConfig, rank: int) -> int:
    """What a worker holds of a replica: the version, the weights plain and packed, the sum, and a pass's gradient."""
    return _FLOAT * 5 * rank * _direction(config, range(1, config.layers))


def version_bytes(config: ModelConfig, rank: int) -> int:
    return packed_size(config, range(config.layers), rank, VERSION_CODEC)


def stored_bytes(config: ModelConfig, rank: int) -> int:
    """What the store is given with each version: the weights, their lower layers again, and the upper ones' lead."""
    return 2 * version_bytes(config, rank)


def device_flops(config: ModelConfig, cut: int, rank: int, skips: float = 0) -> float:
    """Operations for each position, where `skips` steps go only forward for each that goes backward too.

    Attention's own products, a few percent, are left out.
    """
    projections = [name for _, name in keys_of(config, range(cut))]
    forward = _flops(config, 0, projections) / 2
    both = _flops(config, rank, projections) - _flops(config, 0, MIXER_PROJECTIONS[config.mixer_at(0)][:-1]) / 2
    recurrence = _recurrence_flops(config, range(cut))  # of which a third goes forward
    return (both + recurrence + skips * (forward + recurrence / 3)) / (1 + skips)


def server_flops(config: ModelConfig, cut: int, rank: int, answer_share: float) -> float:
    """The same for the server half, where the head and most of the last layer run only at the answer positions."""
    last = config.layers - 1
    reading = [name for name in MIXER_PROJECTIONS[config.mixer_at(last)][:-1] if name not in ("q", "delta_gate")]
    everywhere = _flops(config, rank, [*(name for _, name in keys_of(config, range(cut, last))), *reading])
    asking = [name for name in config.projections(last) if name not in reading]
    at_answers = _flops(config, rank, asking) + 4 * config.vocab * config.width
    return everywhere + _recurrence_flops(config, range(cut, config.layers)) + answer_share * at_answers


def longest_piece_s(config: ModelConfig, rank: int, positions: int, token_limit: int) -> float:
    """The most that a slow core takes between two notes of progress.

    That is a layer's attention, its widest product, or some sweeps over a whole adapter.
    """
    flops = positions * max(5 * token_limit * config.heads * config.head_dim, 2 * config.width * config.mlp_width)
    return max(flops / _SLOWEST_FLOPS, rank * _direction(config, range(config.layers)) / _SLOWEST_VALUES_PER_S)


def _flops(config: ModelConfig, rank: int, projections: Sequence[str]) -> int:
    return sum(4 * math.prod(config.shape(name)) + 6 * rank * sum(config.shape(name)) for name in projections)


def _recurrence_flops(config: ModelConfig, layers: range) -> int:
    state = config.delta.key_dim * config.delta.values
    return _FLOPS_A_STATE_VALUE * state * list(map(config.mixer_at, layers)).count("delta_net")


def _direction(config: ModelConfig, layers: range) -> int:
    """The values in one direction of those layers' factors."""
    return sum(sum(factor_widths(config, layer)) for layer in layers)


def _graph(config: ModelConfig, layers: range) -> int:
    """The values in one position of those layers' graphs."""
    common = (4 + 2 * config.output_norms) * config.width + 3 * config.mlp_width
    return sum(common + _mixer_graph(config, each) + len(config.projections(each)) * _USUAL_RANK for each in layers)


def _mixer_graph(config: ModelConfig, layer: int) -> int:
    match config.mixer_at(layer):
        case "convolution":
            return 4 * config.width
        case "delta_net":
            return 2 * config.delta.keys + 4 * config.delta.values + 2 * config.delta.value_heads
    gates = config.heads * config.head_dim * (1 if config.gated_attention else 0)
    return (2 + config.head_norms) * (config.heads + config.kv_heads) * config.head_dim + gates
