"""How each family of models departs from Llama. To add one, write its function and list it at the end.

A function takes the settings of a config.json, and returns the fields of `ModelConfig` that it decides.
"""

import math
from collections.abc import Callable, Set
from typing import Any, NamedTuple

from fleettune.model.known_settings import LONG_ROPE, QUERY_GROWTH, ROPE, YARN, Unsupported, check_known
from fleettune.model.multimodal import WRAPPERS
from fleettune.model.rope import Llama3Scaling, Rope, YarnScaling

Settings = dict[str, Any]

ATTENTION_MATRICES: dict[str, tuple[str, ...]] = {f"self_attn.{name}_proj": (name,) for name in "qkvo"}
MLP_MATRICES: dict[str, tuple[str, ...]] = {f"mlp.{name}_proj": (name,) for name in ("gate", "up", "down")}
INPUT_NORMS = {"attention_input": "input_layernorm", "mlp_input": "post_attention_layernorm"}
OUTPUT_NORMS = {"attention_output": "post_attention_layernorm", "mlp_output": "post_feedforward_layernorm"}
HEAD_NORMS = {"query": "self_attn.q_norm", "key": "self_attn.k_norm"}
_GEMMA_NORMS = INPUT_NORMS | OUTPUT_NORMS | {"mlp_input": "pre_feedforward_layernorm"}

USUAL_SETTINGS: dict[str, Settings] = {
    "gemma3_text": {
        "num_attention_heads": 8, "num_key_value_heads": 4, "head_dim": 256, "vocab_size": 262_208, "eos_token_id": 1,
        "max_position_embeddings": 131_072,
    },
    "lfm2": {"num_key_value_heads": 8, "tie_word_embeddings": True, "eos_token_id": 2, "intermediate_size": 12_288},
    "qwen3_5_text": {"num_key_value_heads": 4, "head_dim": 256, "partial_rotary_factor": 0.25},
    "ministral3": {"num_key_value_heads": 8, "head_dim": 128, "rms_norm_eps": 1e-5, "eos_token_id": 2},
    "olmo3": {"rms_norm_eps": 1e-5},
    "phi3": {"rms_norm_eps": 1e-5, "original_max_position_embeddings": 4096, "max_position_embeddings": 4096},
}  # fmt: skip
"""What transformers assumes in a family where a config.json is silent."""


class Attention(NamedTuple):
    """One layer's."""

    rope: Rope | None = Rope()
    window: int | None = None  # how many positions a query sees, its own included


class DeltaShape(NamedTuple):
    """The heads of a Gated DeltaNet."""

    key_heads: int = 16
    value_heads: int = 32
    key_dim: int = 128
    value_dim: int = 128

    @property
    def sharers(self) -> int:
        """How many value heads read each key head."""
        return self.value_heads // self.key_heads

    @property
    def keys(self) -> int:
        return self.key_heads * self.key_dim

    @property
    def values(self) -> int:
        return self.value_heads * self.value_dim


def llama(settings: Settings) -> Settings:
    return {
        "attention": (Attention(_rope(settings)),),
        "activation": _activation(settings.get("hidden_act", "silu")),
        "biased": _attention_biases(settings) + (("gate", "up", "down") if settings.get("mlp_bias") else ()),
    }


def mistral(settings: Settings) -> Settings:
    rope, window = _rope(settings), settings.get("sliding_window", 4096)
    attention = tuple(Attention(rope, window if slides else None) for slides in _sliding(settings, lambda _: True))
    return llama(settings) | {"attention": attention, "biased": ()}


def qwen2(settings: Settings) -> Settings:
    window = settings.get("sliding_window", 4096) if settings.get("use_sliding_window") else None
    sliding = _sliding(settings, lambda layer: layer >= settings.get("max_window_layers", 28))
    attention = tuple(Attention(_rope(settings), window if slides else None) for slides in sliding)
    return llama(settings) | {"attention": attention, "biased": ("q", "k", "v")}


def qwen3(settings: Settings) -> Settings:
    return qwen2(settings) | {"biased": _attention_biases(settings), "norms": INPUT_NORMS | HEAD_NORMS}


def smollm3(settings: Settings) -> Settings:
    layers, interval = range(settings["num_hidden_layers"]), settings.get("no_rope_layer_interval", 4)
    rotates = settings.get("no_rope_layers") or [(layer + 1) % interval for layer in layers]
    sliding = _sliding(settings, lambda layer: bool(settings.get("use_sliding_window")) and not rotates[layer])
    rope, window = _rope(settings, 2_000_000), settings.get("sliding_window")
    return llama(settings) | {
        "attention": tuple(Attention(rope if rotates[i] else None, window if sliding[i] else None) for i in layers),
        "tied_head": settings.get("tie_word_embeddings", True),
    }


def phi3(settings: Settings) -> Settings:
    """LongRoPE is computed as it is within the original context, to which examples are then limited."""
    rope = _rope(settings, also=LONG_ROPE | {"partial_rotary_factor"})
    return {
        "attention": (Attention(rope, settings.get("sliding_window")),),
        "activation": _activation(settings.get("hidden_act", "silu")),
        "matrices": {
            "self_attn.qkv_proj": ("q", "k", "v"),
            "self_attn.o_proj": ("o",),
            "mlp.gate_up_proj": ("gate", "up"),
            "mlp.down_proj": ("down",),
        },
        "most_tokens": settings["original_max_position_embeddings"] if rope.divisors else None,
    }


def granite(settings: Settings) -> Settings:
    """Each block's output is multiplied by a constant before it joins the stream.

    We hold the stream divided by that instead. Only norms read it, and with their epsilon scaled alike they give the
    same values.
    """
    stream_scale = 1 / settings.get("residual_multiplier", 1)
    return llama(settings) | {
        "stream_scale": stream_scale,
        "embedding_scale": settings.get("embedding_multiplier", 1) * stream_scale,
        "norm_epsilon": settings.get("rms_norm_eps", 1e-6) * stream_scale**2,
        "query_scale": float(settings.get("attention_multiplier", 1)),
        "logit_scale": 1 / settings.get("logits_scaling", 1),
    }


def granitemoehybrid(settings: Settings) -> Settings:
    """Granite 4, in the sizes that have attention in every layer, and no experts."""
    if set(settings.get("layer_types") or ["mamba"]) - {"attention", "full_attention"}:
        raise Unsupported("Mamba layers, as in the Granite 4 models with an H in their names")
    if settings.get("num_local_experts", 8):
        raise Unsupported("a mixture of experts")
    mlp = {"shared_mlp.input_linear": ("gate", "up"), "shared_mlp.output_linear": ("down",)}
    return granite(settings) | {
        "attention": (Attention(_rope(settings) if settings.get("position_embedding_type") == "rope" else None),),
        "biased": _attention_biases(settings),
        "matrices": ATTENTION_MATRICES | mlp,
        "mlp_width": int(settings.get("shared_intermediate_size", 1024)),
    }


def ministral3(settings: Settings) -> Settings:
    """Its queries grow with their place only beyond the original context, to which examples are then limited."""
    given = settings.get("rope_scaling") or settings.get("rope_parameters")
    if not given:
        raise KeyError("rope_parameters")
    return {
        "attention": (Attention(_rope(settings, also=QUERY_GROWTH), settings.get("sliding_window")),),
        "activation": _activation(settings.get("hidden_act", "silu")),
        "most_tokens": given["original_max_position_embeddings"] if given["llama_4_scaling_beta"] else None,
    }


def olmo3(settings: Settings) -> Settings:
    """A `rope_theta` outside `rope_parameters` reaches only its full layers in transformers."""
    return {
        "attention": _near_and_far(settings, near_theta=500_000, far_theta=500_000, period=4),
        "activation": _activation(settings.get("hidden_act", "silu")),
        "biased": _attention_biases(settings),
        "norms": OUTPUT_NORMS | HEAD_NORMS,
        "norms_span_heads": True,
    }


def gemma2(settings: Settings) -> Settings:
    rope, window = _rope(settings), settings.get("sliding_window", 4096)
    sliding = _sliding(settings, lambda layer: layer % 2 == 0)
    return _gemma(settings) | {
        "attention": tuple(Attention(rope, window if slides else None) for slides in sliding),
        "score_cap": float(settings.get("attn_logit_softcapping", 50) or 0),
        "logit_cap": float(settings.get("final_logit_softcapping", 30) or 0),
    }


def gemma3_text(settings: Settings) -> Settings:
    near_theta, period = settings.get("rope_local_base_freq", 10_000), settings.get("sliding_window_pattern", 6)
    attention = _near_and_far(settings, near_theta, far_theta=1_000_000, period=period)
    return _gemma(settings) | {"attention": attention, "norms": _GEMMA_NORMS | HEAD_NORMS}


def lfm2(settings: Settings) -> Settings:
    """Short convolutions, with attention in a few layers."""
    layers = range(settings["num_hidden_layers"])
    attending = layers if settings.get("full_attn_idxs") is None else settings["full_attn_idxs"]
    kinds = settings.get("layer_types") or ["full_attention" if layer in attending else "conv" for layer in layers]
    has_biases = settings.get("conv_bias")
    return {
        "mixers": _mixers(kinds, conv="convolution"),
        "attention": (Attention(_rope(settings, 1_000_000)),),
        "taps": int(settings.get("conv_L_cache", 3)),
        "mlp_width": _lfm2_mlp_width(settings),
        "matrices": {f"self_attn.{name}_proj": (name,) for name in "qkv"} | {
            "self_attn.out_proj": ("o",), "conv.in_proj": ("conv_in",), "conv.out_proj": ("conv_out",),
            "feed_forward.w1": ("gate",), "feed_forward.w3": ("up",), "feed_forward.w2": ("down",),
        },
        "norms": {
            "attention_input": "operator_norm", "mlp_input": "ffn_norm",
            "query": "self_attn.q_layernorm", "key": "self_attn.k_layernorm",
        },
        "constants": {"taps": "conv.conv.weight"} | ({"taps_bias": "conv.conv.bias"} if has_biases else {}),
        "biased": ("conv_in", "conv_out") if has_biases else (),
        "final_norm_name": "embedding_norm",
        "norm_epsilon": float(settings.get("norm_eps", 1e-5)),
        "tied_head": bool(settings.get("tie_embedding", settings["tie_word_embeddings"])),
    }  # fmt: skip


def _lfm2_mlp_width(settings: Settings) -> int:
    width = int(settings.get("block_ff_dim") or settings["intermediate_size"])
    if not settings.get("block_auto_adjust_ff_dim", True):
        return width
    times, multiple = settings.get("block_ffn_dim_multiplier", 1), settings.get("block_multiple_of", 256)
    return math.ceil(int(2 * width // 3 * times) / multiple) * multiple


def qwen3_5_text(settings: Settings) -> Settings:
    """Gated DeltaNet, with gated attention in every few layers.

    Its RoPE has an axis for each of an image's, but text has the same place on all of them.
    """
    layers, period = range(1, settings["num_hidden_layers"] + 1), settings.get("full_attention_interval", 4)
    kinds = settings.get("layer_types") or ["linear_attention" if at % period else "full_attention" for at in layers]
    sizes = "linear_num_key_heads", "linear_num_value_heads", "linear_key_head_dim", "linear_value_head_dim"
    if settings.get("hidden_act", "silu") != "silu":
        raise Unsupported(f"the activation {settings['hidden_act']!r} in linear attention")
    rope = _rope(settings, also={"partial_rotary_factor", "mrope_section", "mrope_interleaved"})
    return {
        "mixers": _mixers(kinds, linear_attention="delta_net"),
        "attention": (Attention(rope),),
        "gated_attention": True,
        "taps": int(settings.get("linear_conv_kernel_dim", 4)),
        "delta": DeltaShape(*(int(settings.get(name, usual)) for name, usual in zip(sizes, DeltaShape(), strict=True))),
        "matrices": ATTENTION_MATRICES | MLP_MATRICES | {
            "linear_attn.in_proj_qkv": ("delta_qkv",), "linear_attn.in_proj_z": ("delta_gate",),
            "linear_attn.in_proj_b": ("delta_strength",), "linear_attn.in_proj_a": ("delta_decay",),
            "linear_attn.out_proj": ("delta_out",),
        },
        "norms": INPUT_NORMS | HEAD_NORMS,
        "constants": {
            "taps": "linear_attn.conv1d.weight", "head_gain": "linear_attn.norm.weight",
            "log_rates": "linear_attn.A_log", "decay_bias": "linear_attn.dt_bias",
        },
        "biased": _attention_biases(settings),
        "gain_offset": 1.0,
        "wrapper": WRAPPERS["qwen3_5"],  # transformers saves the text model alone under its names in the whole
    }  # fmt: skip


def _mixers(layer_types: list[str], **known: str) -> tuple[str, ...]:
    """Each layer's mixer. `known` has those besides attention, by transformers' names."""
    known["full_attention"] = "attention"
    if others := set(layer_types) - set(known):
        raise Unsupported(f"layers of the type {min(others)!r}")
    return tuple(known[each] for each in layer_types)


def _gemma(settings: Settings) -> Settings:
    return {
        "biased": _attention_biases(settings),
        "activation": _activation(settings.get("hidden_activation", "gelu_pytorch_tanh")),
        "tied_head": settings.get("tie_word_embeddings", True),
        "norms": _GEMMA_NORMS,
        "gain_offset": 1.0,
        "embedding_scale": settings["hidden_size"] ** 0.5,
        "query_scale": settings.get("query_pre_attn_scalar", 256) ** -0.5,
    }


def _attention_biases(settings: Settings) -> tuple[str, ...]:
    return ("q", "k", "v", "o") if settings.get("attention_bias") else ()


def _near_and_far(settings: Settings, near_theta: float, far_theta: float, period: int) -> tuple[Attention, ...]:
    """Sliding and full layers, each kind with a RoPE of its own. By default the last layer of each period is full."""
    ropes = settings.get("rope_parameters") or {}
    check_known(ropes, {"sliding_attention", "full_attention"})
    near_rope = _rope({"rope_parameters": ropes.get("sliding_attention")}, near_theta)
    near = Attention(near_rope, settings.get("sliding_window", 4096))
    far_rope = (ropes.get("full_attention") or {}) | (settings.get("rope_scaling") or {})
    far = Attention(_rope(settings | {"rope_scaling": None, "rope_parameters": far_rope}, far_theta))
    return tuple(near if slides else far for slides in _sliding(settings, lambda layer: (layer + 1) % period > 0))


def _sliding(settings: Settings, by_default: Callable[[int], bool]) -> list[bool]:
    layers, kinds = range(settings["num_hidden_layers"]), settings.get("layer_types")
    if others := set(kinds or ()) - {"full_attention", "sliding_attention"}:
        raise Unsupported(f"layers of the type {min(others)!r}")
    return [kinds[layer] == "sliding_attention" if kinds else by_default(layer) for layer in layers]


def _activation(name: str) -> str:
    if name not in ("silu", "gelu_pytorch_tanh"):
        raise Unsupported(f"the activation {name!r}")
    return name


def _rope(settings: Settings, usual_theta: float = 10_000, also: Set[str] = frozenset()) -> Rope:
    """`also` has the settings of RoPE that transformers follows in this family, and not in all."""
    given = settings.get("rope_scaling") or settings.get("rope_parameters") or {}
    kind = given.get("rope_type") or given.get("type") or "default"
    check_known(given, ROPE | also | (YARN if kind == "yarn" else set()))
    plain = Rope(
        theta=float(given.get("rope_theta") or settings.get("rope_theta") or usual_theta),
        share=float(given.get("partial_rotary_factor") or settings.get("partial_rotary_factor") or 1),
    )
    match kind:
        case "default":
            return plain
        case "linear":
            return plain._replace(slowdown=float(given["factor"]))
        case "llama3":
            band = (float(given[f"{end}_freq_factor"]) for end in ("low", "high"))
            scaling = Llama3Scaling(int(given["original_max_position_embeddings"]), *band)
            return plain._replace(slowdown=float(given["factor"]), scaling=scaling)
        case "longrope" | "su" | "yarn" if "short_factor" in also:  # Phi-3 has had all three names for it
            return _with_long_rope(plain, given, settings)
        case "yarn":
            return _with_yarn(plain, given, settings)
    raise Unsupported(f"the RoPE scaling {kind!r}")


def _with_long_rope(plain: Rope, given: Settings, settings: Settings) -> Rope:
    original = settings["original_max_position_embeddings"]
    stretch = max(1, given.get("factor") or settings["max_position_embeddings"] / original)
    gain = given.get("attention_factor") or math.sqrt(1 + math.log(stretch, original))
    return plain._replace(divisors=tuple(map(float, given["short_factor"])), gain=float(gain))


def _with_yarn(plain: Rope, given: Settings, settings: Settings) -> Rope:
    original = int(given.get("original_max_position_embeddings") or settings["max_position_embeddings"])
    slowdown = float(given["factor"] or settings["max_position_embeddings"] / original)
    gain = yarn_gain(slowdown)
    if given.get("mscale") and given.get("mscale_all_dim"):
        gain = yarn_gain(slowdown, given["mscale"]) / yarn_gain(slowdown, given["mscale_all_dim"])
    scaling = YarnScaling(original, float(given.get("beta_slow") or 1), float(given.get("beta_fast") or 32))
    return plain._replace(slowdown=slowdown, scaling=scaling, gain=float(given.get("attention_factor") or gain))


def yarn_gain(slowdown: float, strength: float = 1.0) -> float:
    """What YaRN multiplies queries and keys by, unless a model says otherwise."""
    return 1 + strength * math.log(max(1, slowdown)) / 10


def refusal(settings: Settings) -> Unsupported:
    """Says why a model of a family that is not listed here is refused."""
    family, text = settings["model_type"], settings.get("text_config") or settings
    has_tables_by_default = family in ("gemma4", "gemma4_text", "gemma3n", "gemma3n_text")
    if text.get("hidden_size_per_layer_input", has_tables_by_default):
        return Unsupported(
            f"the architecture {family!r}, in which every layer looks up an embedding by each token's id. "
            "A split server would need those ids, and they never leave a device"
        )
    return Unsupported(f"the architecture {family!r}")


_FAMILIES = (
    llama, mistral, ministral3, qwen2, qwen3, smollm3, phi3, granite, granitemoehybrid, olmo3, gemma2, gemma3_text,
    lfm2, qwen3_5_text,
)  # fmt: skip
ARCHITECTURES = {family.__name__: family for family in _FAMILIES}
