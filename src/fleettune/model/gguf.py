"""A Llama model in one GGUF file, such as SmolLM2's, turned into the Hugging Face folder that everything else reads."""

import hashlib
import json
import tempfile
from pathlib import Path
from typing import Any

import gguf
import numpy as np
from safetensors.numpy import save_file
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from fleettune.errors import UserError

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
_SUPPORTED = {
    "general.architecture": ("llama",),
    "llama.rope.scaling.type": (None, "none"),
    "tokenizer.ggml.model": ("gpt2",),
    "tokenizer.ggml.pre": ("smollm", "gpt-2"),
}


def as_folder(path: Path, cache: Path) -> Path:
    """A folder is returned as it is. A file is converted to 16-bit weights once, into a folder under `cache`."""
    if path.is_dir():
        return path
    try:
        with path.open("rb") as file:
            folder = cache / f"{path.stem}-{hashlib.file_digest(file, 'sha256').hexdigest()[:16]}"
        if not folder.exists():
            cache.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=cache) as scratch:
                draft = Path(scratch) / "draft"
                draft.mkdir()
                _convert(path, draft)
                if not folder.exists():  # another process may have been quicker
                    draft.rename(folder)
    except OSError as error:
        raise UserError(f"Cannot convert {path} ({error}): give a model folder or a .gguf file.") from error
    except (ValueError, KeyError, IndexError, NotImplementedError) as error:
        raise UserError(f"{path} is not a whole, plain GGUF model ({error}): use its Hugging Face folder.") from error
    return folder


def _convert(path: Path, folder: Path) -> None:
    reader = gguf.GGUFReader(path)
    fields = {name: field.contents() for name, field in reader.fields.items()}
    for name, supported in _SUPPORTED.items():
        if fields.get(name) not in supported:
            raise UserError(f"{path} has the {name} {fields.get(name)!r}: use its Hugging Face folder instead.")
    head_dim = fields.get("llama.attention.key_length") or (
        fields["llama.embedding_length"] // fields["llama.attention.head_count"]
    )
    tensors = {_hub_name(tensor.name): _values(tensor, head_dim) for tensor in reader.tensors}
    save_file(tensors, folder / "model.safetensors", metadata={"format": "pt"})
    (folder / "model.safetensors").chmod(0o644)
    config = _config(fields) | {"head_dim": head_dim, "tie_word_embeddings": "lm_head.weight" not in tensors}
    (folder / "config.json").write_text(json.dumps(config, indent=2))
    _tokenizer(fields).save(str(folder / "tokenizer.json"))
    eos = fields["tokenizer.ggml.tokens"][config["eos_token_id"]]
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": eos}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings, indent=2))


def _hub_name(name: str) -> str:
    match name.split("."):
        case ["blk", layer, module, "weight"]:
            return f"model.layers.{layer}.{_MODULES[module]}.weight"
        case [module, "weight"]:
            return f"{_MODULES[module]}.weight"
    raise KeyError(name)


def _values(tensor: gguf.ReaderTensor, head_dim: int) -> np.ndarray:
    values = gguf.dequantize(tensor.data, tensor.tensor_type)
    if tensor.name.endswith(("attn_q.weight", "attn_k.weight")):
        # GGUF rotates neighbouring rows of a head together, and transformers the head's two halves.
        values = values.reshape(-1, head_dim // 2, 2, values.shape[1]).swapaxes(1, 2).reshape(values.shape)
    return values.astype(np.float16)


def _config(fields: dict[str, Any]) -> dict[str, Any]:
    return {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "dtype": "float32",
        "num_hidden_layers": fields["llama.block_count"],
        "hidden_size": fields["llama.embedding_length"],
        "intermediate_size": fields["llama.feed_forward_length"],
        "num_attention_heads": fields["llama.attention.head_count"],
        "num_key_value_heads": fields.get("llama.attention.head_count_kv", fields["llama.attention.head_count"]),
        "max_position_embeddings": fields["llama.context_length"],
        "rms_norm_eps": fields["llama.attention.layer_norm_rms_epsilon"],
        "rope_theta": fields.get("llama.rope.freq_base", 10_000.0),
        "vocab_size": len(fields["tokenizer.ggml.tokens"]),
        "bos_token_id": fields.get("tokenizer.ggml.bos_token_id"),
        "eos_token_id": fields["tokenizer.ggml.eos_token_id"],
    }


def _tokenizer(fields: dict[str, Any]) -> Tokenizer:
    tokens, kinds = fields["tokenizer.ggml.tokens"], fields["tokenizer.ggml.token_type"]
    merges = [tuple(merge.split(" ")) for merge in fields["tokenizer.ggml.merges"]]
    tokenizer = Tokenizer(models.BPE({token: index for index, token in enumerate(tokens)}, merges))
    digits = [pre_tokenizers.Digits(individual_digits=True)] if fields["tokenizer.ggml.pre"] == "smollm" else []
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence([*digits, pre_tokenizers.ByteLevel(add_prefix_space=False)])
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.add_special_tokens([t for t, kind in zip(tokens, kinds, strict=True) if kind == gguf.TokenType.CONTROL])
    return tokenizer
