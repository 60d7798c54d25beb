"""The GGUF files that llama.cpp loads: an adapter for `--lora`, and its base model for `--model`."""

import json
import logging
import math
import os
import re
from collections.abc import Mapping
from contextlib import closing
from itertools import product
from pathlib import Path
from typing import Any

import gguf
import numpy as np

from fleettune.errors import UserError
from fleettune.model.architectures import yarn_gain
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.config import LLAMA_MATRICES, ModelConfig, model_settings
from fleettune.model.gguf_mixers import add_mixers, delta_net_values, key_heads_by_layer, known_name
from fleettune.model.gguf_tokenizer import add_tokenizer
from fleettune.model.parts import identity_of
from fleettune.model.rope import Llama3Scaling, Rope, YarnScaling
from fleettune.model.weights import Weight, read_index, widen

logging.getLogger("gguf").setLevel(logging.WARNING)  # or it tells a device's log of each draft

ARCHITECTURES = {
    "llama": gguf.MODEL_ARCH.LLAMA,
    "mistral": gguf.MODEL_ARCH.LLAMA,
    "ministral3": gguf.MODEL_ARCH.MISTRAL3,
    "granite": gguf.MODEL_ARCH.GRANITE,
    "granitemoehybrid": gguf.MODEL_ARCH.GRANITE,
    "smollm3": gguf.MODEL_ARCH.SMOLLM3,
    "qwen2": gguf.MODEL_ARCH.QWEN2,
    "qwen3": gguf.MODEL_ARCH.QWEN3,
    "olmo3": gguf.MODEL_ARCH.OLMO2,
    "qwen3_5_text": gguf.MODEL_ARCH.QWEN35,
    "lfm2": gguf.MODEL_ARCH.LFM2,
    "phi3": gguf.MODEL_ARCH.PHI3,
    "gemma2": gguf.MODEL_ARCH.GEMMA2,
    "gemma3_text": gguf.MODEL_ARCH.GEMMA3,
}
"""The names that llama.cpp gives to the families."""
_ROTATING_NEIGHBOURS = gguf.MODEL_ARCH.LLAMA, gguf.MODEL_ARCH.SMOLLM3, gguf.MODEL_ARCH.MISTRAL3, gguf.MODEL_ARCH.GRANITE
"""Families in which llama.cpp rotates neighbouring rows of a head together, and transformers its two halves."""
_MODEL_KEY = "fleettune.model"


def export_gguf(folder: Path, config: ModelConfig, path: Path) -> None:
    """Converts a folder that `export_peft` wrote. The file states no alpha, which llama.cpp takes for a scale of 1."""
    writer, tensors = _writer(config), dict[str, Weight]()
    writer.add_type(gguf.GGUFType.ADAPTER)
    writer.add_string(gguf.Keys.Adapter.TYPE, "lora")
    for name, weight in read_index(folder / "adapter_model.safetensors").items():
        module, factor, _ = name.removeprefix("base_model.model.").rsplit(".", 2)
        tensors[f"{module}.weight.{factor.lower()}"] = weight
    _write(writer, config, tensors, made={}, path=path)


def export_base(base: BaseModel, path: Path, bare_pairs: bool = False) -> str:
    """The whole model, with its tokenizer and its chat template. Returns what a plain prompt needs before it."""
    config, writer = base.config, _writer(base.config)
    settings = model_settings(json.loads((base.folder / "config.json").read_bytes()))
    opening = add_tokenizer(writer, base.folder, config, bare_pairs)
    writer.add_string(_MODEL_KEY, identity_of(base))
    writer.add_file_type(gguf.LlamaFileType.MOSTLY_F16)
    writer.add_block_count(config.layers)
    writer.add_context_length(config.most_tokens or settings.get("max_position_embeddings", 2048))
    writer.add_embedding_length(config.width)
    writer.add_feed_forward_length(config.mlp_width)
    writer.add_head_count(config.heads)
    writer.add_head_count_kv(key_heads_by_layer(config))
    writer.add_key_length(config.head_dim)
    writer.add_value_length(config.head_dim)
    writer.add_layer_norm_rms_eps(config.norm_epsilon / config.stream_scale**2)
    if config.score_cap or config.logit_cap:
        writer.add_attn_logit_softcapping(config.score_cap)
        writer.add_final_logit_softcapping(config.logit_cap)
    if ARCHITECTURES[config.family] == gguf.MODEL_ARCH.GRANITE:
        writer.add_embedding_scale(config.embedding_scale / config.stream_scale)
        writer.add_residual_scale(1 / config.stream_scale)
        writer.add_attention_scale(config.score_scale)
        writer.add_logit_scale(1 / config.logit_scale)
        writer.add_rope_scaling_finetuned(config.attention[0].rope is not None)  # its switch for RoPE in this family
    add_mixers(writer, config)
    made = _add_rope(writer, config, settings.get("rope_scaling") or settings.get("rope_parameters") or {})
    unused = ("inv_freq", "lm_head.weight") if config.tied_head else ("inv_freq",)
    tensors = {name: each for name, each in base.tensors.items() if not name.endswith(unused)}
    if ARCHITECTURES[config.family] == gguf.MODEL_ARCH.OLMO2:
        _check_olmo(config)
        tensors["lm_head.weight"] = base.head  # which llama.cpp wants even if it is tied
    _write(writer, config, tensors, made=made, path=path)
    return opening


def model_of(path: Path) -> str | None:
    """The identity of the model from which `export_base` wrote a file. `llama-quantize` keeps it."""
    try:
        field = gguf.GGUFReader(path).get_field(_MODEL_KEY)
    except (OSError, ValueError, IndexError) as error:
        raise UserError(f"{path} is not a whole GGUF file ({error}): copy it here again.") from None
    return field.contents() if field else None


def _add_rope(writer: gguf.GGUFWriter, config: ModelConfig, given: Mapping[str, Any]) -> dict[str, np.ndarray]:
    """Writes the settings of RoPE and of the window, and returns the tensors that llama.cpp needs for them."""
    kinds = sorted((each for each in config.attention if each.rope), key=lambda each: not each.window)
    if not kinds:
        return {}
    near, rope = kinds[0], kinds[-1].rope or Rope()
    writer.add_rope_freq_base(rope.theta)
    writer.add_rope_dimension_count(rope.turned(config.head_dim))
    if near.window and near.rope:
        writer.add_sliding_window(near.window)
        writer.add_rope_freq_base_swa(near.rope.theta)
    if "llama_4_scaling_beta" in given:
        writer.add_attn_temperature_scale(given["llama_4_scaling_beta"])
    if isinstance(rope.scaling, Llama3Scaling):
        return {"rope_freqs.weight": Rope(rope.theta).frequencies(config.head_dim) / rope.frequencies(config.head_dim)}
    if rope.divisors and config.most_tokens:
        writer.add_rope_scaling_orig_ctx_len(config.most_tokens)
        writer.add_rope_scaling_attn_factors(rope.gain)
        return {f"rope_factors_{x}.weight": np.array(given[f"{x}_factor"], np.float32) for x in ("short", "long")}
    if isinstance(rope.scaling, YarnScaling):
        if rope.scaling != YarnScaling(rope.scaling.original_context):
            raise UserError("The model's YaRN has an unusual beta_fast or beta_slow: use PEFT for it.")
        writer.add_rope_scaling_type(gguf.RopeScalingType.YARN)
        writer.add_rope_scaling_factor(rope.slowdown)
        writer.add_rope_scaling_orig_ctx_len(rope.scaling.original_context)
        writer.add_rope_scaling_attn_factors(rope.gain / yarn_gain(rope.slowdown))  # llama.cpp applies the usual one
    elif rope.slowdown != 1:
        writer.add_rope_scaling_type(gguf.RopeScalingType.LINEAR)
        writer.add_rope_scaling_factor(rope.slowdown)
    return {}


def _check_olmo(config: ModelConfig) -> None:
    """llama.cpp takes every fourth layer for a full one, and gives the others its theta with no scaling."""
    thetas = {each.rope.theta for each in config.attention if each.rope}
    for layer, (rope, window) in enumerate(config.attention):
        is_usual = window is None if layer % 4 == 3 else window is not None and rope == Rope(min(thetas))
        if len(thetas) > 1 or not is_usual:
            raise UserError("llama.cpp would give this model's layers other windows or angles: use PEFT for it.")


def _writer(config: ModelConfig) -> gguf.GGUFWriter:
    return gguf.GGUFWriter(None, gguf.MODEL_ARCH_NAMES[ARCHITECTURES[config.family]])


def _write(
    writer: gguf.GGUFWriter,
    config: ModelConfig,
    stored: Mapping[str, Weight],
    made: Mapping[str, np.ndarray],
    path: Path,
) -> None:
    """The file appears whole. `stored` has transformers' names, and is read a tensor at a time. `made` has GGUF's."""
    names = gguf.get_tensor_name_map(ARCHITECTURES[config.family], config.layers)
    if ARCHITECTURES[config.family] == gguf.MODEL_ARCH.GRANITE:
        stored = _with_llamas_matrices(stored, config)
    stored = {name.replace(config.trunk, "model", 1): weight for name, weight in stored.items()}
    for name, values in made.items():
        writer.add_tensor_info(name, values.shape, values.dtype, values.nbytes)
    types = dict[str, gguf.GGMLQuantizationType]()
    for name, weight in stored.items():
        own_name = names.get_name(known_name(name), (".weight", ".bias", ".weight.lora_a", ".weight.lora_b")) or name
        types[name] = _type_of(own_name, weight)
        size = math.prod(weight.shape) * gguf.GGML_QUANT_SIZES[types[name]][1]
        writer.add_tensor_info(own_name, _shape(weight), np.dtype(np.float32), size, raw_dtype=types[name])
    draft = path.with_name(f"{path.name}.unfinished")
    try:
        with closing(writer):
            writer.write_header_to_file(draft)
            writer.write_kv_data_to_file()
            writer.write_ti_data_to_file()
            for values in made.values():
                writer.write_tensor_data(values)
            for name, weight in stored.items():
                writer.write_tensor_data(gguf.quantize(_values(name, weight, config), types[name]))
        with draft.open("rb") as file:
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def _with_llamas_matrices(stored: Mapping[str, Weight], config: ModelConfig) -> dict[str, Weight]:
    """Gives each projection a matrix of its own, by Llama's name. Parts of one matrix all get its first factor."""
    moved, gone = dict[str, Weight](), set[str]()
    for layer, (llamas, (projection,)) in product(range(config.layers), LLAMA_MATRICES.items()):
        own, rows, _ = config.place(layer, projection)
        for suffix in ".weight", ".bias", ".weight.lora_a", ".weight.lora_b":
            if weight := stored.get(own + suffix):
                moved[config.in_layer(layer, llamas) + suffix] = weight if "lora_a" in suffix else weight.part(rows)
                gone.add(own + suffix)
    return {name: weight for name, weight in stored.items() if name not in gone} | moved


def _shape(weight: Weight) -> tuple[int, ...]:
    """A convolution's taps lose their middle axis, which has one place."""
    return weight.shape[::2] if len(weight.shape) == 3 else weight.shape


def _type_of(own_name: str, weight: Weight) -> gguf.GGMLQuantizationType:
    """Vectors and taps are in float32, and matrices in float16, except for the MLP's last.

    llama.cpp rounds a product's input to its matrix's type. That one's input has been through no norm, and overflows
    float16 in some models. So it keeps the type that the model has, and its factors are in bfloat16.
    """
    if len(weight.shape) != 2:
        return gguf.GGMLQuantizationType.F32
    if ".ffn_down." not in own_name:
        return gguf.GGMLQuantizationType.F16
    return gguf.GGMLQuantizationType["BF16" if ".lora_" in own_name else weight.dtype]


def _values(name: str, weight: Weight, config: ModelConfig) -> Floats:
    """As llama.cpp arranges them."""
    values = widen(weight.map())
    is_turned = re.search(r"[qk]_proj\.(bias|weight|weight\.lora_b)$", name)
    if is_turned and ARCHITECTURES[config.family] in _ROTATING_NEIGHBOURS:
        values = values.reshape(len(values) // config.head_dim, 2, config.head_dim // 2, -1).swapaxes(1, 2)
    if ".linear_attn." in name:
        values = delta_net_values(name, values, config)
    elif name.endswith("norm.weight"):
        values = values + np.float32(config.gain_offset)
    return np.ascontiguousarray(values, np.float32).reshape(_shape(weight))
