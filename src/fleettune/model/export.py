"""An adapter as a folder that `PeftModel.from_pretrained` loads."""

import json
import re
from collections.abc import Callable
from math import prod
from pathlib import Path
from typing import Any

import numpy as np

from fleettune.errors import UserError
from fleettune.model.adapter import Adapter, Factors, PackedFile, keys_of
from fleettune.model.config import ModelConfig
from fleettune.model.weights import Weight, header_of, read_index

_PLAIN_SETTINGS = {
    "peft_type", "peft_version", "task_type", "auto_mapping", "base_model_name_or_path", "revision", "inference_mode",
    "r", "rank_pattern", "lora_alpha", "use_rslora", "lora_dropout", "init_lora_weights", "eva_config", "bias",
    "target_modules", "exclude_modules", "layers_to_transform", "layers_pattern", "modules_to_save", "fan_in_fan_out",
    "ensure_weight_tying", "megatron_core", "qalora_group_size", "runtime_config", "merge_weights",
    "unsloth_training_method", "alpha_pattern",
}  # fmt: skip
"""Those that are followed, change nothing, or show in the tensors if they do. Any other must be off."""
_PLAIN_STARTS = ("true", "false", "gaussian", "eva", "orthogonal")
"""The ways to start an adapter that are known to leave the base model as it is."""


def export_peft(
    adapter: Adapter | PackedFile,
    config: ModelConfig,
    folder: Path | str,
    base: str | None = None,
    dtype: str = "float32",
) -> None:
    """With `base`, as `base_settings` takes it, `AutoPeftModelForCausalLM` loads the folder.

    It writes the same bytes as the safetensors library, but a module at a time, where that needs all in memory.
    """
    rank, value_bytes, shapes = len(adapter[0, "down"].a_RI), np.dtype(dtype).itemsize, {}
    keys = keys_of(config, range(config.layers))
    modules = [(layer, held) for layer, name in keys for held in config.matrices.values() if held[0] == name]
    modules.sort(key=lambda each: config.place(each[0], each[1][0])[0])
    for layer, held in modules:
        name, _, height = config.place(layer, held[0])
        shapes[f"base_model.model.{name}.lora_A.weight"] = rank * len(held), config.shape(held[0])[1]
        shapes[f"base_model.model.{name}.lora_B.weight"] = height, rank * len(held)
    (folder := Path(folder)).mkdir(parents=True, exist_ok=True)
    with (folder / "adapter_model.safetensors").open("wb") as file:
        index = ((name, f"F{8 * value_bytes}", shape, prod(shape) * value_bytes) for name, shape in shapes.items())
        file.write(header_of(index, is_compact=True, format="pt"))
        for layer, held in modules:
            b_OR = np.zeros((config.place(layer, held[0])[2], rank * len(held)), dtype)
            for each, columns_OR in zip(held, np.hsplit(b_OR, len(held)), strict=True):
                a_RI, b_RO = adapter[layer, each]
                file.write(a_RI.astype(dtype).reshape(rank, config.shape(each)[1]).tobytes())
                columns_OR[config.place(layer, each)[1]] = b_RO.T
            file.write(b_OR.data)
    (folder / "adapter_config.json").write_text(json.dumps(settings_for(folder, base), indent=2) + "\n")


def settings_for(folder: Path, base: str | None = None) -> dict[str, Any]:
    """The adapter_config.json of weights that `export_peft` wrote. It follows from their names and shapes."""
    tensors = read_index(folder / "adapter_model.safetensors").items()
    ranks = {name.split(".")[-3]: each.shape[0] for name, each in tensors if name.endswith(".lora_A.weight")}
    rank = min(ranks.values())
    fused_ranks = {module: its_rank for module, its_rank in ranks.items() if its_rank != rank}
    targets: list[str] | str = list(ranks)
    if any(".language_model." in name for name, _ in tensors):  # the model for images has modules of the same names
        targets = rf".*\.language_model\..*\.({'|'.join(ranks)})"
    return {
        "peft_type": "LORA",
        **base_settings(base),
        "task_type": "CAUSAL_LM",
        "r": rank,
        "lora_alpha": rank,  # a scale of one: ours is already in the factors
        "rank_pattern": fused_ranks,
        "alpha_pattern": fused_ranks,
        "lora_dropout": 0.0,
        "bias": "none",
        "target_modules": targets,
    }


def base_settings(base: str | None) -> dict[str, str | None]:
    """How PEFT names a base model that is a folder, OWNER/NAME or OWNER/NAME@COMMIT."""
    pinned = re.fullmatch("(.+)@([0-9a-f]{40})", base or "")
    return {"base_model_name_or_path": pinned[1] if pinned else base, "revision": pinned[2] if pinned else None}


def import_peft(folder: Path | str, config: ModelConfig) -> Adapter:
    """Reads any plain LoRA adapter of this model, with its scale in its factors. What it leaves alone is zero."""
    folder, adapter = Path(folder), {}
    if (folder / "adapter_model.bin").exists() and not (folder / "adapter_model.safetensors").exists():
        fix = "load it with PEFT, and save it as safetensors with `save_pretrained`"
        raise UserError(f"{folder} has its weights in adapter_model.bin, which is a pickle and is not read: {fix}.")
    (scale_at, is_target), tensors = _read_settings(folder), _read_factors(folder, config)
    unused = set(tensors)
    for layer, projection in keys_of(config, range(config.layers)):
        module, rows, height = config.place(layer, projection)
        name, (outputs, inputs) = f"base_model.model.{module}", config.shape(projection)
        a, b = map(tensors.get, own := [f"{name}.lora_{factor}.weight" for factor in "AB"])
        unused.difference_update(own)
        if a is None and b is None:
            if is_target(layer, module):
                fix = "save it again, with all its weights gathered"
                raise UserError(f"{folder} has no weights for {module}, which its settings name: {fix}.")
            adapter[layer, projection] = Factors(np.zeros((1, inputs), np.float32), np.zeros((1, outputs), np.float32))
            continue
        if a is None or b is None or (a.shape[1:], b.shape) != ((inputs,), (height, *a.shape[:1])):
            raise UserError(f"{folder} is for another base model: its {name} does not fit. Name one for this model.")
        a_RI, b_OR = a.read(0, a.shape[0]), b.read(rows.start, rows.stop) * np.float32(scale_at(module, a.shape[0]))
        adapter[layer, projection] = Factors(a_RI, np.ascontiguousarray(b_OR.T))
    if unused:
        raise UserError(f"{folder} also changes {min(unused)}: name an adapter of this model's layers' projections.")
    if not tensors:
        raise UserError(f"{folder} has no weights for any module: name an adapter that has been trained.")
    if not all(np.isfinite(factor).all() for factors in adapter.values() for factor in factors):
        raise UserError(f"{folder} has weights that are not finite: name an adapter that has not diverged.")
    return adapter


def _read_factors(folder: Path, config: ModelConfig) -> dict[str, Weight]:
    """PEFT's names have `language_model` in them if it adapted the text model inside its multimodal checkpoint."""
    stored = read_index(folder / "adapter_model.safetensors")
    inside, trunk = "base_model.model.model.language_model.", f"base_model.model.{config.trunk}."
    return {name.replace(inside, trunk) if config.wrapper else name: weight for name, weight in stored.items()}


def _read_settings(folder: Path) -> tuple[Callable[[str, int], float], Callable[[int, str], bool]]:
    """What PEFT multiplies a module's product of some rank by, and whether it adapts a layer's module."""
    try:
        settings = json.loads((folder / "adapter_config.json").read_bytes())
        kind, alpha = settings["peft_type"], float(settings.get("lora_alpha", 8))
        patterns = dict(settings.get("alpha_pattern") or {}).items()
        alphas = {re.compile(rf"(.*\.)?({pattern})$"): float(value) for pattern, value in patterns}
        targets, excluded = (_modules_named(settings.get(key)) for key in ("target_modules", "exclude_modules"))
        layers = np.ravel(given if (given := settings.get("layers_to_transform")) is not None else []).tolist()
    except (OSError, ValueError, KeyError, TypeError, re.error):
        raise UserError(f"{folder} has no sound adapter_config.json: name a folder that PEFT has saved.") from None
    unusual = (
        [name for name in settings if settings[name] and name not in _PLAIN_SETTINGS] if kind == "LORA" else [kind]
    )
    if str(start := settings.get("init_lora_weights", True)).lower() not in _PLAIN_STARTS:
        unusual.insert(0, f"init_lora_weights {start!r}")
    if unusual:
        raise UserError(f"{folder} uses {unusual[0]}: name a plain LoRA adapter.")
    power = 0.5 if settings.get("use_rslora") else 1

    def scale_at(module: str, rank: int) -> float:
        return next((alphas[each] for each in alphas if each.match(module)), alpha) / rank**power

    def is_target(layer: int, module: str) -> bool:
        return bool(targets.fullmatch(module)) and not excluded.fullmatch(module) and (not layers or layer in layers)

    return scale_at, is_target


def _modules_named(setting: str | list[str] | None) -> re.Pattern[str]:
    """PEFT takes a string for a pattern, and a list for the ends of names."""
    return re.compile(
        setting if isinstance(setting, str) else "|".join(rf"(.*\.)?{re.escape(x)}" for x in setting or ())
    )
