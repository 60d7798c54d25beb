"""Writes answers a token at a time, through any run of the model's layers. Each text has a cache in each layer."""

from collections.abc import Iterable, Sequence

import numpy as np

from fleettune.model.arrays import Adapter, Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.batch import Layout
from fleettune.model.config import ModelConfig
from fleettune.model.kernels.portable import Kernels, Norm
from fleettune.model.layer import Layer
from fleettune.model.mixers.mixer import Cache, Prompt
from fleettune.model.projection import Start


def layer_under(base: BaseModel, adapter: Adapter, index: int, run: Kernels) -> Layer:
    """Returns that layer, with the adapter's factors for it."""
    own = {key: factors for key, factors in adapter.items() if key[0] == index}
    start = Start(base, own, min(len(a_RI) for a_RI, _ in own.values()), is_steady=True)
    return Layer(start, index, {key: start.top(*key) for key in own}, run)


def read_prompt(layers: Iterable[Layer], hidden_TD: Floats, room: int) -> tuple[Floats, list[Cache]]:
    """Returns the layers' output, and their caches with room for so many more positions.

    The model's last layer gives only the last position.
    """
    layout, prompt = Layout((len(hidden_TD),), (1,)), Prompt(np.arange(len(hidden_TD)), room)
    hidden_TD, caches = np.ascontiguousarray(hidden_TD, np.float32), []
    for layer in layers:
        hidden_TD, graph = layer.forward(hidden_TD, layout)
        caches += layer.mixer.caches(layer.mixer.kept(graph), [prompt])
        del layer, graph  # or they would live through the next layer
    return hidden_TD, caches


def write_next(layers: Iterable[Layer], hidden_ED: Floats, caches: Sequence[list[Cache]], places_E: Indices) -> Floats:
    """Takes one more position of each text through the layers, and returns their output."""
    hidden_ED = np.ascontiguousarray(hidden_ED, np.float32)
    for layer, own in zip(layers, zip(*caches, strict=True), strict=True):
        hidden_ED = layer.write(hidden_ED, own, places_E)
    return hidden_ED


def likeliest(base: BaseModel, run: Kernels, hidden_ED: Floats) -> list[int]:
    """Returns the next token of each text, given the last layer's output."""
    return run.likeliest(base.head, run.normalize(hidden_ED, Norm(base.final_norm, base.config.norm_epsilon))).tolist()


def cache_bytes(config: ModelConfig, layers: range, positions: int) -> int:
    """Returns about the most that one text's caches take in those layers."""
    mixers = [config.mixer_at(layer) for layer in layers]
    keys_and_values = 2 * config.kv_heads * config.head_dim * positions * mixers.count("attention")
    return 4 * (keys_and_values + config.delta.key_dim * config.delta.values * mixers.count("delta_net"))
