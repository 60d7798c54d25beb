"""A Llama or Gemma 3 model in one GGUF file, turned into the Hugging Face folder that everything else reads."""

import hashlib
import json
import tempfile
from pathlib import Path
from typing import Any

import gguf
import numpy as np
from safetensors.numpy import save_file

from fleettune.errors import UserError
from fleettune.model import gguf_tokenizer, hub
from fleettune.model.rope import Llama3Scaling, Rope

_MODULES = {
    "token_embd": "model.embed_tokens",
    "output_norm": "model.norm",
    "output": "lm_head",
    "attn_norm": "input_layernorm",
    "attn_q": "self_attn.q_proj",
    "attn_k": "self_attn.k_proj",
    "attn_v": "self_attn.v_proj",
    "attn_output": "self_attn.o_proj",
    "ffn_norm": "post_attention_layernorm",
    "ffn_gate": "mlp.gate_proj",
    "ffn_up": "mlp.up_proj",
    "ffn_down": "mlp.down_proj",
}
_GEMMA_MODULES = _MODULES | {
    "attn_q_norm": "self_attn.q_norm",
    "attn_k_norm": "self_attn.k_norm",
    "post_attention_norm": "post_attention_layernorm",
    "ffn_norm": "pre_feedforward_layernorm",
    "post_ffw_norm": "post_feedforward_layernorm",
}
_KNOWN = {
    "block_count", "context_length", "embedding_length", "feed_forward_length", "vocab_size", "attention.head_count",
    "attention.head_count_kv", "attention.key_length", "attention.value_length", "attention.layer_norm_rms_epsilon",
    "rope.dimension_count", "rope.freq_base", "rope.scale_linear", "rope.scaling.type", "rope.scaling.factor",
    "rope.scaling.original_context_length", "rope.scaling.finetuned", "tensor_data_layout",
}  # fmt: skip
_FAMILIES = {"llama": _KNOWN, "gemma3": _KNOWN | {"attention.sliding_window", "rope.freq_base_swa"}}
"""Each architecture's fields that are followed, or change nothing."""
_OFF_AT_ZERO = {"expert_count", "expert_used_count", "attention.sliding_window", "attention.clamp_kqv"}
_NORMALIZERS = "tokenizer.ggml.remove_extra_whitespaces", "tokenizer.ggml.precompiled_charsmap"
_ROPE_FACTORS = "rope_freqs.weight"
_GEMMA_27B_LAYERS = 62
_FORMAT = 4
"""The conversion's version. It is in a converted folder's name, so that an older one is not reused."""


def as_setting(model: Path, cache: Path) -> str:
    """What a deployment file says for the option --model: a name as it is, or else the whole path of `as_folder`."""
    return str(model if hub.is_name(model) else as_folder(model, cache).resolve())


def as_folder(path: Path, cache: Path) -> Path:
    """A folder is returned as it is. A file is converted to 16-bit weights once, into a folder under `cache`."""
    if path.is_dir():
        return path
    if not path.exists():
        raise UserError(f"There is no {path}: give a folder, a .gguf file, or OWNER/NAME on the Hugging Face Hub.")
    try:
        with path.open("rb") as file:
            folder = cache / f"{path.stem}-{hashlib.file_digest(file, 'sha256').hexdigest()[:16]}-{_FORMAT}"
        if not folder.exists():
            cache.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=cache) as scratch:
                draft = Path(scratch) / "draft"
                draft.mkdir()
                with np.errstate(over="raise"):  # of a weight that 16 bits cannot hold
                    _convert(path, draft)
                if not folder.exists():  # another process may have been quicker
                    draft.rename(folder)
    except OSError as error:
        raise UserError(f"Cannot convert {path} ({error}): give a folder, a .gguf file or OWNER/NAME.") from error
    except (ValueError, KeyError, IndexError, NotImplementedError, FloatingPointError) as error:
        raise UserError(f"{path} is not a whole, plain GGUF model ({error}): use its Hugging Face folder.") from error
    return folder


def _convert(path: Path, folder: Path) -> None:
    reader = gguf.GGUFReader(path)
    fields = {name: field.contents() for name, field in reader.fields.items()}
    if fields.get("split.count", 1) > 1:
        raise UserError(f"{path} is one part of a model: join the parts with `llama-gguf-split --merge`.")
    family = fields["general.architecture"]
    own = {name.removeprefix(f"{family}."): value for name, value in fields.items()}
    for what, found, known in (
        ("architecture", family, _FAMILIES),
        ("RoPE scaling", own.get("rope.scaling.type", "none"), ("none", "linear")),
        ("tokenizer", (own["tokenizer.ggml.model"], own.get("tokenizer.ggml.pre", "default")), gguf_tokenizer.KINDS),
    ):
        if found not in known:
            raise UserError(f"{path} has the {what} {found!r}: use its Hugging Face folder instead.")
    config, stored = _config(own), {each.name: each for each in reader.tensors}
    known_fields = _FAMILIES[family] | {name for name in _OFF_AT_ZERO if not own.get(name)}
    unknown = [name for name in own if f"{family}.{name}" in fields and name not in known_fields]
    unknown += [name for name in _NORMALIZERS if fields.get(name)]
    sizes = ("rope.dimension_count", "attention.value_length")
    if unknown := unknown + [name for name in sizes if own.get(name, config["head_dim"]) != config["head_dim"]]:
        raise UserError(f"{path} has the setting {unknown[0]!r}: use its Hugging Face folder instead.")
    slowdown = own.get("rope.scaling.factor") or own.get("rope.scale_linear") or 1.0
    if slowdown != 1 and own.get("rope.scaling.type") != "none":
        config["rope_scaling"] = {"rope_type": "linear", "factor": slowdown}
    elif family == "llama" and _ROPE_FACTORS in stored:
        config["rope_scaling"] = _llama_3_scaling(stored.pop(_ROPE_FACTORS).data, config)
    if family == "gemma3":
        config |= _gemma_config(own)
        tensors = {_hub_name(each.name, _GEMMA_MODULES): _gemma_values(each) for each in stored.values()}
    else:
        tensors = {_hub_name(each.name, _MODULES): _llama_values(each, config["head_dim"]) for each in stored.values()}
    save_file(tensors, folder / "model.safetensors", metadata={"format": "pt"})
    (folder / "model.safetensors").chmod(0o644)
    config["tie_word_embeddings"] = "lm_head.weight" not in tensors
    (folder / "config.json").write_text(json.dumps(config, indent=2))
    gguf_tokenizer.save_tokenizer(fields, folder)


def _llama_3_scaling(slowdowns: np.ndarray, config: dict[str, Any]) -> dict[str, Any]:
    """The file has only what the settings do to each frequency. Llama 3.1 and later differ in the factor alone."""
    plain, scaling = Rope(config["rope_theta"]), Llama3Scaling(8192, 1.0, 4.0)
    scaled, size = Rope(plain.theta, float(slowdowns.max()), scaling), config["head_dim"]
    if not np.allclose(plain.frequencies(size) / scaled.frequencies(size), slowdowns, rtol=1e-4):
        raise ValueError(f"its {_ROPE_FACTORS} is not Llama 3's")
    names = "original_max_position_embeddings", "low_freq_factor", "high_freq_factor"
    return {"rope_type": "llama3", "factor": scaled.slowdown, **dict(zip(names, scaling, strict=True))}


def _hub_name(name: str, modules: dict[str, str]) -> str:
    match name.split("."):
        case ["blk", layer, module, "weight"]:
            return f"model.layers.{layer}.{modules[module]}.weight"
        case [module, "weight"]:
            return f"{modules[module]}.weight"
    raise KeyError(name)


def _llama_values(tensor: gguf.ReaderTensor, head_dim: int) -> np.ndarray:
    values = gguf.dequantize(tensor.data, tensor.tensor_type)
    if tensor.name.endswith(("attn_q.weight", "attn_k.weight")):
        # GGUF rotates neighbouring rows of a head together, and transformers the head's two halves.
        values = values.reshape(-1, head_dim // 2, 2, values.shape[1]).swapaxes(1, 2).reshape(values.shape)
    return values.astype(np.float16)


def _gemma_values(tensor: gguf.ReaderTensor) -> np.ndarray:
    """GGUF stores a norm's gain, and transformers that less one."""
    values = gguf.dequantize(tensor.data, tensor.tensor_type)
    return values - 1 if tensor.name.endswith("norm.weight") else values.astype(np.float16)


def _config(own: dict[str, Any]) -> dict[str, Any]:
    width, heads = own["embedding_length"], own["attention.head_count"]
    return {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "dtype": "float32",
        "num_hidden_layers": own["block_count"],
        "hidden_size": width,
        "intermediate_size": own["feed_forward_length"],
        "num_attention_heads": heads,
        "num_key_value_heads": own.get("attention.head_count_kv", heads),
        "head_dim": own.get("attention.key_length") or width // heads,
        "max_position_embeddings": own["context_length"],
        "rms_norm_eps": own["attention.layer_norm_rms_epsilon"],
        "rope_theta": own.get("rope.freq_base", 10_000.0),
        "vocab_size": len(own["tokenizer.ggml.tokens"]),
        "bos_token_id": own.get("tokenizer.ggml.bos_token_id"),
        "eos_token_id": own["tokenizer.ggml.eos_token_id"],
    }


def _gemma_config(own: dict[str, Any]) -> dict[str, Any]:
    """The file does not state the queries' scale. It is the usual one in every size but the largest."""
    is_largest = own["block_count"] == _GEMMA_27B_LAYERS
    scalar = own["embedding_length"] // own["attention.head_count"] if is_largest else own["attention.key_length"]
    return {
        "architectures": ["Gemma3ForCausalLM"],
        "model_type": "gemma3_text",
        "query_pre_attn_scalar": scalar,
        "rope_local_base_freq": own.get("rope.freq_base_swa", 10_000.0),
        "sliding_window": own["attention.sliding_window"],
    }
