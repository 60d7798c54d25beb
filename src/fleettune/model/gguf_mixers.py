"""How a GGUF file describes the mixers that are not attention, and how it lays out their tensors."""

import re

import gguf
import numpy as np

from fleettune.errors import UserError
from fleettune.model.arrays import Floats
from fleettune.model.config import ModelConfig


def key_heads_by_layer(config: ModelConfig) -> int | list[int]:
    """llama.cpp knows a layer with a convolution by its having none."""
    if "convolution" not in config.mixers:
        return config.kv_heads
    return [config.kv_heads if kind == "attention" else 0 for kind in config.mixers]


def add_mixers(writer: gguf.GGUFWriter, config: ModelConfig) -> None:
    """Writes their settings, or raises `UserError` if llama.cpp would compute another model."""
    if config.family == "lfm2":
        if config.biased:
            raise UserError("llama.cpp leaves out the biases that conv_bias gives this model: use PEFT for it.")
        writer.add_shortconv_l_cache(config.taps)
    if config.family == "qwen3_5_text":
        shape, period = config.delta, [*config.mixers, "attention"].index("attention") + 1
        is_regular = all((kind == "attention") == (at % period == 0) for at, kind in enumerate(config.mixers, 1))
        if not is_regular or shape.key_dim != shape.value_dim or config.biased:
            raise UserError("llama.cpp cannot describe this model's layer_types, heads or biases: use PEFT for it.")
        writer.add_full_attention_interval(period)
        writer.add_ssm_conv_kernel(config.taps)
        writer.add_ssm_state_size(shape.key_dim)
        writer.add_ssm_group_count(shape.key_heads)
        writer.add_ssm_time_step_rank(shape.value_heads)
        writer.add_ssm_inner_size(shape.values)
        # Text has the same place on all three of an image's axes, so it makes no difference how the pairs are shared.
        pairs = sum(each.rope.turned(config.head_dim) // 2 for each in config.attention if each.rope)
        writer.add_rope_dimension_sections([(pairs + 2) // 3, (pairs + 1) // 3, pairs // 3, 0])


def known_name(name: str) -> str:
    """The name under which the gguf library knows one of transformers' tensors."""
    return name.replace("linear_attn.dt_bias", "linear_attn.dt_proj.bias")


def delta_net_values(name: str, values: Floats, config: ModelConfig) -> Floats:
    """Converts a tensor of a Gated DeltaNet, or a factor of one.

    Transformers keeps the value heads of one key head together. llama.cpp has each key head's first, then each one's
    second, and so on.
    """
    shape = config.delta
    heads_H = np.arange(shape.value_heads).reshape(shape.key_heads, shape.sharers).T.ravel()
    values_I = np.arange(shape.values).reshape(shape.value_heads, -1)[heads_H].ravel()
    match re.sub(r".*linear_attn\.|\.weight", "", name):
        case "in_proj_qkv" | "in_proj_qkv.lora_b" | "conv1d":
            return np.concatenate([values[: 2 * shape.keys], values[2 * shape.keys + values_I]])
        case "in_proj_z" | "in_proj_z.lora_b":
            return values[values_I]
        case "in_proj_a" | "in_proj_a.lora_b" | "in_proj_b" | "in_proj_b.lora_b" | "dt_bias":
            return values[heads_H]
        case "A_log":
            return -np.exp(values[heads_H])
        case "out_proj" | "out_proj.lora_a":
            return values[:, values_I]
    return values
