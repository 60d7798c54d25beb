"""An adapter as a folder that `PeftModel.from_pretrained` loads."""

import json
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save

from fleettune.model.adapter import Adapter, Factors
from fleettune.model.config import PROJECTIONS, ModelConfig, module_name


def export_peft(
    adapter: Adapter, config: ModelConfig, folder: Path | str, base: str | None = None, dtype: str = "float32"
) -> None:
    """`base` is the base model's folder or its name on a hub. With it, `AutoPeftModelForCausalLM` loads the folder."""
    tensors = {}
    for layer in range(config.layers):
        for projection in PROJECTIONS:
            a_RI, b_RO = adapter[layer, projection]
            name = f"base_model.model.{module_name(layer, projection)}"
            tensors[f"{name}.lora_A.weight"] = np.ascontiguousarray(a_RI, dtype)
            tensors[f"{name}.lora_B.weight"] = np.ascontiguousarray(b_RO.T, dtype)
    settings = {
        "peft_type": "LORA",
        "base_model_name_or_path": base,
        "task_type": "CAUSAL_LM",
        "r": len(a_RI),
        "lora_alpha": len(a_RI),  # a scale of one: ours is already in the factors
        "lora_dropout": 0.0,
        "bias": "none",
        "target_modules": [f"{projection}_proj" for projection in PROJECTIONS],
    }
    folder = Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "adapter_model.safetensors").write_bytes(save(tensors, metadata={"format": "pt"}))
    (folder / "adapter_config.json").write_text(json.dumps(settings, indent=2) + "\n")


def import_peft(folder: Path | str, config: ModelConfig) -> Adapter:
    """Reads what `export_peft` wrote."""
    stored = load_file(Path(folder) / "adapter_model.safetensors")
    tensors = {name: tensor.astype(np.float32, copy=False) for name, tensor in stored.items()}

    def factors(name: str) -> Factors:
        return Factors(tensors[f"{name}.lora_A.weight"], np.ascontiguousarray(tensors[f"{name}.lora_B.weight"].T))

    keys = [(layer, projection) for layer in range(config.layers) for projection in PROJECTIONS]
    return {key: factors(f"base_model.model.{module_name(*key)}") for key in keys}
