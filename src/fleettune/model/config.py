"""The shape of a model, read from a Hugging Face folder's config.json."""

import json
import math
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from itertools import accumulate, chain
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.model import architectures
from fleettune.model.architectures import ARCHITECTURES, USUAL_SETTINGS, Attention, DeltaShape
from fleettune.model.known_settings import MODEL, OF_A_FAMILY, Unsupported, check_known
from fleettune.model.multimodal import WRAPPERS, Wrapper, text_settings

MIXER_PROJECTIONS = {
    "attention": ("q", "k", "v", "o"),
    "convolution": ("conv_in", "conv_out"),
    "delta_net": ("delta_qkv", "delta_gate", "delta_strength", "delta_decay", "delta_out"),
}
"""Those of each kind of mixer. The last gives what it adds to the residual stream, and the others read its input."""
NARROW_PROJECTIONS = ("delta_strength", "delta_decay")
"""Those with one output for each head, which are too few for the int8 kernels. Cores compute them in float32."""
MLP_PROJECTIONS = ("gate", "up", "down")
PROJECTIONS = MIXER_PROJECTIONS["attention"] + MLP_PROJECTIONS
"""Those of a layer with attention."""
ALL_PROJECTIONS = (*chain(*MIXER_PROJECTIONS.values()), *MLP_PROJECTIONS)
LLAMA_MATRICES = architectures.ATTENTION_MATRICES | architectures.MLP_MATRICES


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
    mixers: tuple[str, ...] = ("attention",)  # keys of MIXER_PROJECTIONS, by layer, and then over again
    attention: tuple[Attention, ...] = (Attention(),)  # by layer, and then over again
    gated_attention: bool = False  # whether "q" also gives, after each head's query, a gate for that head's output
    taps: int = 0  # how many positions a mixer's convolution sees, its own included
    delta: DeltaShape = field(default_factory=DeltaShape)
    activation: str = "silu"
    matrices: Mapping[str, tuple[str, ...]] = field(default_factory=LLAMA_MATRICES.copy, hash=False)
    """The stored matrices by their names in a layer, each with the projections that it holds, one below another."""
    norms: Mapping[str, str] = field(default_factory=architectures.INPUT_NORMS.copy, hash=False)
    """The names in a layer of the norms that it has, by what they norm."""
    constants: Mapping[str, str] = field(default_factory=dict, hash=False)
    """The names in a layer of a mixer's other frozen tensors, by their roles in `constant_shapes`."""
    norms_span_heads: bool = False  # whether those on queries and keys take all heads together, or each by itself
    final_norm_name: str = "norm"
    gain_offset: float = 0.0  # added to every norm's stored weight
    stream_scale: float = 1.0  # our residual stream over transformers'. `embedding_scale` and `norm_epsilon` have it
    embedding_scale: float = 1.0
    query_scale: float | None = None  # None for the usual one
    logit_scale: float = 1.0  # applied as a part of the final norm's gain
    score_cap: float = 0.0  # the soft caps of attention's scores and of the logits; 0 for none
    logit_cap: float = 0.0
    most_tokens: int | None = None  # beyond which it is not computed as transformers does
    wrapper: Wrapper | None = None  # if it is the text model of a multimodal checkpoint

    @property
    def head_norms(self) -> bool:
        """Whether queries and keys have norms."""
        return "query" in self.norms

    @property
    def output_norms(self) -> bool:
        """Whether what attention and the MLP add to the residual stream has norms."""
        return "mlp_output" in self.norms

    @property
    def trunk(self) -> str:
        """What transformers calls the module that has the embedding, the layers and the final norm."""
        return self.wrapper.trunk if self.wrapper else "model"

    @property
    def auto_class(self) -> str:
        """The class by which transformers loads it."""
        return self.wrapper.auto_class if self.wrapper else "AutoModelForCausalLM"

    def in_layer(self, layer: int, name: str) -> str:
        """What transformers calls that part of the layer."""
        return f"{self.trunk}.layers.{layer}.{name}"

    def place(self, layer: int, projection: str) -> tuple[str, slice, int]:
        """The name of the stored matrix that holds the projection, its rows there, and that matrix's height."""
        name, held = next(each for each in self.matrices.items() if projection in each[1])
        ends, index = [0, *accumulate(self.shape(each)[0] for each in held)], held.index(projection)
        return self.in_layer(layer, name), slice(ends[index], ends[index + 1]), ends[-1]

    def norm_width(self, role: str) -> int:
        if role not in ("query", "key"):
            return self.width
        return self.shape(role[0])[0] if self.norms_span_heads else self.head_dim

    def constant_shapes(self, layer: int) -> dict[str, tuple[int, ...]]:
        """The stored shapes of what the layer's mixer may have besides its projections and norms."""
        match self.mixer_at(layer):
            case "convolution":
                return {"taps": (self.width, 1, self.taps), "taps_bias": (self.width,)}
            case "delta_net":
                by_head = dict.fromkeys(("log_rates", "decay_bias"), (self.delta.value_heads,))
                return by_head | {
                    "taps": (self.shape("delta_qkv")[0], 1, self.taps),
                    "head_gain": (self.delta.value_dim,),
                }
        return {}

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

    @property
    def least_cut(self) -> int:
        """The fewest layers that a device may run: up to the first that sees all the text before each position.

        Convolutions see only a few tokens, so what they alone give is a fixed code for those.
        """
        mixers = map(self.mixer_at, range(self.layers))
        return next((count for count, mixer in enumerate(mixers, 1) if mixer != "convolution"), self.layers)

    def mixer_at(self, layer: int) -> str:
        return self.mixers[layer % len(self.mixers)]

    def projections(self, layer: int) -> tuple[str, ...]:
        """The layer's adapted matrices, in the order in which their factors are stored."""
        return MIXER_PROJECTIONS[self.mixer_at(layer)] + MLP_PROJECTIONS

    def attention_at(self, layer: int) -> Attention:
        return self.attention[layer % len(self.attention)]

    def shape(self, projection: str) -> tuple[int, int]:
        """The projection's (outputs, inputs)."""
        match projection:
            case "q":
                return self.heads * self.head_dim * (2 if self.gated_attention else 1), self.width
            case "k" | "v":
                return self.kv_heads * self.head_dim, self.width
            case "o":
                return self.width, self.heads * self.head_dim
            case "gate" | "up":
                return self.mlp_width, self.width
            case "down":
                return self.width, self.mlp_width
            case "conv_in":
                return 3 * self.width, self.width
            case "conv_out":
                return self.width, self.width
            case "delta_qkv":
                return 2 * self.delta.keys + self.delta.values, self.width
            case "delta_gate":
                return self.delta.values, self.width
            case "delta_strength" | "delta_decay":
                return self.delta.value_heads, self.width
            case "delta_out":
                return self.width, self.delta.values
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


def model_settings(stored: dict[str, Any]) -> dict[str, Any]:
    """The text model's settings, from those of a config.json, with what its family assumes."""
    text = text_settings(stored)
    return USUAL_SETTINGS.get(text["model_type"], {}) | text


def _parse(stored: dict[str, Any]) -> ModelConfig:
    if stored.get("quantization_config"):
        raise Unsupported("quantized weights")
    settings = model_settings(stored)
    if settings["model_type"] not in ARCHITECTURES:
        raise architectures.refusal(settings)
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
        wrapper=WRAPPERS.get(stored["model_type"]),
    )
    config = replace(config, **ARCHITECTURES[settings["model_type"]](settings))
    if config.layers < 2:
        raise Unsupported("fewer than two layers, which cannot be split")
    if config.heads % config.kv_heads or config.head_dim % 2 or not 0 <= config.eos_id < config.vocab:
        raise ValueError("its heads or its end token do not fit its sizes")
    if set(config.mixers) != {"attention"} and (config.taps < 1 or len(config.mixers) != config.layers):
        raise ValueError("its layer_types or its convolution do not fit its sizes")
    if config.least_cut == config.layers:
        raise Unsupported("only convolutions before its last layer, so that devices would send a code for their tokens")
    if min(config.delta) < 1 or config.delta.value_heads % config.delta.key_heads:
        raise ValueError("its linear attention's heads do not fit together")
    for rope in {each.rope for each in config.attention if each.rope}:
        turned = rope.turned(config.head_dim)
        if turned % 2 or not 0 < turned <= config.head_dim:
            raise ValueError("its partial_rotary_factor does not fit its heads")
        if len(rope.divisors) not in (0, turned // 2):
            raise ValueError("its short_factor does not fit its heads")
    return config
