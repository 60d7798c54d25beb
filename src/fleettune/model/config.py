"""The shape of a model, read from a Hugging Face folder's config.json."""

import json
import math
from dataclasses import dataclass, replace
from itertools import accumulate
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.model.architectures import ARCHITECTURES, Attention
from fleettune.model.known_settings import MODEL, OF_A_FAMILY, Unsupported, check_known

PROJECTIONS = ("q", "k", "v", "o", "gate", "up", "down")
FUSED = {"qkv": ("q", "k", "v"), "o": ("o",), "gate_up": ("gate", "up"), "down": ("down",)}


def module_name(layer: int, projection: str) -> str:
    """Where transformers keeps this one of `ModelConfig.modules`."""
    block = "mlp" if projection in ("gate", "up", "gate_up", "down") else "self_attn"
    return f"model.layers.{layer}.{block}.{projection}_proj"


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
    family: str = "llama"  # a key of ARCHITECTURES
    tied_head: bool = True
    biased: tuple[str, ...] = ()  # the projections that have a bias
    norm_epsilon: float = 1e-6
    attention: tuple[Attention, ...] = (Attention(),)  # by layer, and then over again
    activation: str = "silu"
    head_norms: bool = False  # on each head's queries and keys
    output_norms: bool = False  # on what attention and the MLP add to the residual stream
    gain_offset: float = 0.0  # added to every norm's stored weight
    embedding_scale: float = 1.0
    query_scale: float | None = None  # None for the usual one
    score_cap: float = 0.0  # the soft caps of attention's scores and of the logits; 0 for none
    logit_cap: float = 0.0
    fused: bool = False  # whether its matrices are stored as in FUSED
    most_tokens: int | None = None  # beyond which it is not computed as transformers does

    @property
    def modules(self) -> dict[str, tuple[str, ...]]:
        """A layer's stored matrices, each with the projections that it holds, one below another."""
        return FUSED if self.fused else {name: (name,) for name in PROJECTIONS}

    def place(self, layer: int, projection: str) -> tuple[str, slice, int]:
        """The name of the stored matrix that holds the projection, its rows there, and that matrix's height."""
        module, held = next(each for each in self.modules.items() if projection in each[1])
        ends, index = [0, *accumulate(self.shape(each)[0] for each in held)], held.index(projection)
        return module_name(layer, module), slice(ends[index], ends[index + 1]), ends[-1]

    def check_token_limit(self, limit: int) -> None:
        if (most := self.most_tokens) and limit > most:
            raise UserError(f"token_limit is {limit}, beyond this model's original context: make it at most {most}.")

    @property
    def score_scale(self) -> float:
        return self.query_scale or self.head_dim**-0.5

    @property
    def is_small(self) -> bool:
        """Whether a layer is so small that each process may as well keep a copy of its own."""
        return sum(math.prod(self.shape(projection)) for projection in PROJECTIONS) < 1 << 20

    def attention_at(self, layer: int) -> Attention:
        return self.attention[layer % len(self.attention)]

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
        except Unsupported as error:
            families = ", ".join(ARCHITECTURES)
            raise UserError(f"{path} asks for {error}: use a plain {families} model{error.way_out}.") from error
        except (ValueError, TypeError, AttributeError, IndexError, ZeroDivisionError) as error:
            raise UserError(f"{path} is not a valid model configuration ({error}): download it again.") from error


def _parse(settings: dict[str, Any]) -> ModelConfig:
    if settings["model_type"] not in ARCHITECTURES:
        raise Unsupported(f"the architecture {settings['model_type']!r}")
    if settings.get("quantization_config"):
        raise Unsupported("quantized weights")
    check_known(settings, MODEL | OF_A_FAMILY.get(settings["model_type"], set()))
    width, heads = int(settings["hidden_size"]), int(settings["num_attention_heads"])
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
        family=settings["model_type"],
        tied_head=bool(settings.get("tie_word_embeddings", False)),
        norm_epsilon=float(settings.get("rms_norm_eps", 1e-6)),
    )
    config = replace(config, **ARCHITECTURES[settings["model_type"]](settings))
    if config.layers < 2:
        raise Unsupported("fewer than two layers, which cannot be split")
    if config.heads % config.kv_heads or config.head_dim % 2 or not 0 <= config.eos_id < config.vocab:
        raise ValueError("its heads or its end token do not fit its sizes")
    if (rope := config.attention[0].rope) and len(rope.divisors) not in (0, config.head_dim // 2):
        raise ValueError("its short_factor does not fit its heads")
    return config
