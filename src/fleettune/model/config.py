"""The shape of a Llama-family model, read from a Hugging Face folder's config.json."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fleettune.errors import UserError

PROJECTIONS = ("q", "k", "v", "o", "gate", "up", "down")
ARCHITECTURES = ("llama", "mistral", "qwen2")
_UNREACHED_WINDOW = 4096  # no example is this long, so such a sliding window changes nothing


def module_name(layer: int, projection: str) -> str:
    """Where transformers keeps this projection."""
    block = "mlp" if projection in ("gate", "up", "down") else "self_attn"
    return f"model.layers.{layer}.{block}.{projection}_proj"


@dataclass(frozen=True)
class RopeScaling:
    """Llama 3's stretch of the slow rotations."""

    factor: float
    low_frequency_factor: float
    high_frequency_factor: float
    original_context: int


@dataclass(frozen=True)
class ModelConfig:
    layers: int
    width: int
    mlp_width: int
    heads: int
    kv_heads: int
    head_dim: int
    vocab: int
    eos_id: int
    tied_head: bool = True
    biased: tuple[str, ...] = ()  # the projections that have a bias
    norm_epsilon: float = 1e-6
    rope_theta: float = 10_000.0
    rope_scaling: RopeScaling | None = None

    def shape(self, projection: str) -> tuple[int, int]:
        """The projection's (outputs, inputs)."""
        match projection:
            case "q":
                return self.heads * self.head_dim, self.width
            case "k" | "v":
                return self.kv_heads * self.head_dim, self.width
            case "o":
                return self.width, self.heads * self.head_dim
            case "gate" | "up":
                return self.mlp_width, self.width
            case "down":
                return self.width, self.mlp_width
        raise KeyError(projection)

    @classmethod
    def load(cls, folder: Path | str) -> "ModelConfig":
        path = Path(folder) / "config.json"
        try:
            return _parse(json.loads(path.read_bytes()))
        except OSError as error:
            raise UserError(f"Cannot read {path} ({error.strerror}): give a Hugging Face model folder.") from error
        except KeyError as error:
            raise UserError(f"{path} has no {error}: add it, or download the model again.") from error
        except _Unsupported as error:
            raise UserError(f"{path} asks for {error}: use a plain {', '.join(ARCHITECTURES)} model.") from error
        except (ValueError, TypeError, AttributeError, IndexError, ZeroDivisionError) as error:
            raise UserError(f"{path} is not a valid model configuration ({error}): download it again.") from error


class _Unsupported(Exception):
    """Names a feature that the layers here do not compute."""


def _parse(settings: dict[str, Any]) -> ModelConfig:
    _refuse_unsupported(settings)
    width, heads = int(settings["hidden_size"]), int(settings["num_attention_heads"])
    rope = settings.get("rope_scaling") or settings.get("rope_parameters") or {}
    eos = settings["eos_token_id"]
    if eos is None:
        raise KeyError("eos_token_id")
    config = ModelConfig(
        layers=int(settings["num_hidden_layers"]),
        width=width,
        mlp_width=int(settings["intermediate_size"]),
        heads=heads,
        kv_heads=int(settings.get("num_key_value_heads") or heads),
        head_dim=int(settings.get("head_dim") or width // heads),
        vocab=int(settings["vocab_size"]),
        eos_id=int(eos[0] if isinstance(eos, list) else eos),
        tied_head=bool(settings.get("tie_word_embeddings", False)),
        biased=_biased(settings),
        norm_epsilon=float(settings.get("rms_norm_eps", 1e-6)),
        rope_theta=float(rope.get("rope_theta") or settings.get("rope_theta") or 10_000),
        rope_scaling=_rope_scaling(rope),
    )
    if config.layers < 2:
        raise _Unsupported("fewer than two layers, which cannot be split")
    if config.heads % config.kv_heads or config.head_dim % 2 or not 0 <= config.eos_id < config.vocab:
        raise ValueError("its heads or its end token do not fit its sizes")
    return config


def _refuse_unsupported(settings: dict[str, Any]) -> None:
    if settings["model_type"] not in ARCHITECTURES:
        raise _Unsupported(f"the architecture {settings['model_type']!r}")
    if settings.get("hidden_act", "silu") != "silu":
        raise _Unsupported(f"the activation {settings['hidden_act']!r}")
    if settings.get("quantization_config"):
        raise _Unsupported("quantized weights")
    slides = settings.get("use_sliding_window", settings["model_type"] == "mistral")
    if slides and (settings.get("sliding_window") or _UNREACHED_WINDOW) < _UNREACHED_WINDOW:
        raise _Unsupported(f"a sliding window of {settings['sliding_window']}")


def _biased(settings: dict[str, Any]) -> tuple[str, ...]:
    if settings["model_type"] == "qwen2":
        return ("q", "k", "v")
    attention = ("q", "k", "v", "o") if settings.get("attention_bias") else ()
    return attention + (("gate", "up", "down") if settings.get("mlp_bias") else ())


def _rope_scaling(rope: dict[str, Any]) -> RopeScaling | None:
    kind = rope.get("rope_type") or rope.get("type") or "default"
    if kind == "default":
        return None
    if kind != "llama3":
        raise _Unsupported(f"the RoPE scaling {kind!r}")
    return RopeScaling(
        float(rope["factor"]),
        float(rope["low_freq_factor"]),
        float(rope["high_freq_factor"]),
        int(rope["original_max_position_embeddings"]),
    )
