"""An adapter as the GGUF file that llama.cpp's `--lora` loads."""

import json
from pathlib import Path

import gguf
import numpy as np

from fleettune.model.adapter import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.config import module_name

ARCHITECTURES = {
    "llama": gguf.MODEL_ARCH.LLAMA,
    "mistral": gguf.MODEL_ARCH.LLAMA,
    "smollm3": gguf.MODEL_ARCH.SMOLLM3,
    "qwen2": gguf.MODEL_ARCH.QWEN2,
    "qwen3": gguf.MODEL_ARCH.QWEN3,
    "gemma3_text": gguf.MODEL_ARCH.GEMMA3,
}
"""The names that llama.cpp gives to architectures, by the `model_type` in a model's config.json."""
_ROTATING_NEIGHBOURS = gguf.MODEL_ARCH.LLAMA, gguf.MODEL_ARCH.SMOLLM3
"""Families in which llama.cpp rotates neighbouring rows of a head together, and transformers its two halves."""


def export_gguf(adapter: Adapter, base: BaseModel, path: Path) -> None:
    config, architecture = (
        base.config,
        ARCHITECTURES[json.loads((base.folder / "config.json").read_text())["model_type"]],
    )
    names = gguf.get_tensor_name_map(architecture, config.layers)
    writer = gguf.GGUFWriter(path, gguf.MODEL_ARCH_NAMES[architecture])
    for (layer, projection), (a_RI, b_RO) in adapter.items():
        b_OR = b_RO.T
        if projection in ("q", "k") and architecture in _ROTATING_NEIGHBOURS:
            b_OR = b_OR.reshape(-1, 2, config.head_dim // 2, len(b_RO)).swapaxes(1, 2).reshape(b_OR.shape)
        name = names.get_name(module_name(layer, projection))
        writer.add_tensor(f"{name}.weight.lora_a", np.ascontiguousarray(a_RI, np.float32))
        writer.add_tensor(f"{name}.weight.lora_b", np.ascontiguousarray(b_OR, np.float32))
    writer.add_type(gguf.GGUFType.ADAPTER)
    writer.add_string(gguf.Keys.Adapter.TYPE, "lora")
    writer.add_float32(gguf.Keys.Adapter.LORA_ALPHA, len(a_RI))  # a scale of one: ours is already in the factors
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
