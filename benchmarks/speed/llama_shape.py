"""A model folder with Llama 3.2 1B's shape and file sizes, and random contents."""

import json
import math
from itertools import product
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer, models, pre_tokenizers

from fleettune.model.config import PROJECTIONS, ModelConfig

CONFIG = {
    "model_type": "llama",
    "num_hidden_layers": 16,
    "hidden_size": 2048,
    "intermediate_size": 8192,
    "num_attention_heads": 32,
    "num_key_value_heads": 8,
    "vocab_size": 128_256,
    "eos_token_id": 128_001,
    "tie_word_embeddings": True,
    "rope_theta": 500_000.0,
    "rms_norm_eps": 1e-5,
}
SIZES = {
    "1b": CONFIG,
    "3b": CONFIG | {"num_hidden_layers": 28, "hidden_size": 3072, "num_attention_heads": 24},
    "8b": CONFIG | {"num_hidden_layers": 32, "hidden_size": 4096, "intermediate_size": 14_336},
}
WORDS = ["".join(letters) for letters in product("abcdefghijklmnopqrs", repeat=4)][:120_700]
"""Each is one token, and with their pieces they fill the vocabulary."""
MERGES = 280_147  # as Llama 3 has: a tokenizer's memory is mostly these


def write_model(folder: Path) -> Path:
    if not (folder / "tokenizer.json").exists():
        _write_tokenizer(write_weights(folder, CONFIG) / "tokenizer.json")
    return folder


def write_weights(folder: Path, settings: dict, one_layer: bool = False) -> Path:
    """With `one_layer`, all layers name the same bytes. That is quick to write, but transformers cannot read it."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "config.json").write_text(json.dumps(settings))
    config, path = ModelConfig.load(folder), folder / "model.safetensors"
    shapes = {"model.embed_tokens.weight": (config.vocab, config.width), "model.norm.weight": (config.width,)}
    for layer in range(1 if one_layer else config.layers):
        shapes |= {f"{config.place(layer, name)[0]}.weight": config.shape(name) for name in PROJECTIONS}
        shapes |= {f"model.layers.{layer}.{at}_layernorm.weight": (config.width,) for at in ("input", "post_attention")}
    index, filled = {}, 0
    for name, shape in shapes.items():
        index[name] = {
            "dtype": "BF16",
            "shape": shape,
            "data_offsets": [filled, filled := filled + 2 * math.prod(shape)],
        }
    for layer in range(1, config.layers) if one_layer else ():
        index |= {name.replace(".0.", f".{layer}."): index[name] for name in shapes}
    header, random = json.dumps(index).encode(), np.random.default_rng(0)
    with path.open("wb") as file:
        file.write(len(header).to_bytes(8, "little") + header)
        for shape in shapes.values():
            values = (random.random(shape, np.float32) - 0.5) * 0.07 if len(shape) == 2 else np.ones(shape, np.float32)
            file.write(values.view(np.uint16)[..., 1::2].tobytes())
    return folder


def _write_tokenizer(path: Path) -> None:
    tokens = {word[first:last] for word in WORDS for first in range(4) for last in range(first + 1, 5)}
    tokens = sorted(tokens, key=lambda token: (len(token), token))
    merges = [(token[:cut], token[cut:]) for token in tokens for cut in range(1, len(token))][:MERGES]
    tokenizer = Tokenizer(models.BPE({token: id_ for id_, token in enumerate(tokens)}, merges, ignore_merges=True))
    tokenizer.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    tokenizer.save(str(path))
