"""How each family of models departs from Llama. To add one, write its function and list it at the end.

A function takes the settings of a config.json, and returns the fields of `ModelConfig` that it decides.
"""

import math
from collections.abc import Callable
from typing import Any, NamedTuple

from fleettune.model.known_settings import LONG_ROPE, ROPE, Unsupported, check_known
from fleettune.model.rope import Llama3Scaling, Rope

Settings = dict[str, Any]


class Attention(NamedTuple):
    """One layer's."""

    rope: Rope | None = Rope()
    window: int | None = None  # how many positions a query sees, its own included


def llama(settings: Settings) -> Settings:
    attention = ("q", "k", "v", "o") if settings.get("attention_bias") else ()
    return {
        "attention": (Attention(_rope(settings)),),
        "activation": _activation(settings.get("hidden_act", "silu")),
        "biased": attention + (("gate", "up", "down") if settings.get("mlp_bias") else ()),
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
    return qwen2(settings) | {"biased": llama(settings | {"mlp_bias": False})["biased"], "head_norms": True}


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
    given = settings.get("rope_scaling") or settings.get("rope_parameters") or {}
    rope, own = _rope(settings, has_long_rope=True), {"norm_epsilon": float(settings.get("rms_norm_eps", 1e-5))}
    if rope.divisors:
        original = settings.get("original_max_position_embeddings", 4096)
        stretch = max(1, given.get("factor") or settings.get("max_position_embeddings", 4096) / original)
        gain = given.get("attention_factor") or math.sqrt(1 + math.log(stretch, original))
        own |= {"query_scale": gain**2 / math.sqrt(2 * len(rope.divisors)), "most_tokens": original}
    attention = (Attention(rope, settings.get("sliding_window")),)
    return own | {"attention": attention, "activation": _activation(settings.get("hidden_act", "silu")), "fused": True}


def gemma2(settings: Settings) -> Settings:
    rope, window = _rope(settings), settings.get("sliding_window", 4096)
    sliding = _sliding(settings, lambda layer: layer % 2 == 0)
    return _gemma(settings) | {
        "attention": tuple(Attention(rope, window if slides else None) for slides in sliding),
        "score_cap": float(settings.get("attn_logit_softcapping", 50) or 0),
        "logit_cap": float(settings.get("final_logit_softcapping", 30) or 0),
    }


def gemma3_text(settings: Settings) -> Settings:
    ropes = settings.get("rope_parameters") or {}
    near_rope = _rope({"rope_parameters": ropes.get("sliding_attention")}, settings.get("rope_local_base_freq", 10_000))
    near = Attention(near_rope, settings.get("sliding_window", 4096))
    far_rope = (ropes.get("full_attention") or {}) | (settings.get("rope_scaling") or {})
    far = Attention(_rope({"rope_parameters": far_rope}, settings.get("rope_theta", 1_000_000)))
    sliding = _sliding(settings, lambda layer: (layer + 1) % settings.get("sliding_window_pattern", 6) > 0)
    return _gemma(settings) | {"attention": tuple(near if slides else far for slides in sliding), "head_norms": True}


def _gemma(settings: Settings) -> Settings:
    return {
        "biased": ("q", "k", "v", "o") if settings.get("attention_bias") else (),
        "activation": _activation(settings.get("hidden_activation", "gelu_pytorch_tanh")),
        "tied_head": settings.get("tie_word_embeddings", True),
        "output_norms": True,
        "gain_offset": 1.0,
        "embedding_scale": settings["hidden_size"] ** 0.5,
        "query_scale": settings.get("query_pre_attn_scalar", 256) ** -0.5,
    }


def _sliding(settings: Settings, by_default: Callable[[int], bool]) -> list[bool]:
    layers, kinds = range(settings["num_hidden_layers"]), settings.get("layer_types")
    if others := set(kinds or ()) - {"full_attention", "sliding_attention"}:
        raise Unsupported(f"layers of the type {min(others)!r}")
    return [kinds[layer] == "sliding_attention" if kinds else by_default(layer) for layer in layers]


def _activation(name: str) -> str:
    if name not in ("silu", "gelu_pytorch_tanh"):
        raise Unsupported(f"the activation {name!r}")
    return name


def _rope(settings: Settings, usual_theta: float = 10_000, has_long_rope: bool = False) -> Rope:
    rope = settings.get("rope_scaling") or settings.get("rope_parameters") or {}
    check_known(rope, ROPE | LONG_ROPE if has_long_rope else ROPE)
    theta = float(rope.get("rope_theta") or settings.get("rope_theta") or usual_theta)
    match rope.get("rope_type") or rope.get("type") or "default":
        case "default":
            return Rope(theta)
        case "linear":
            return Rope(theta, float(rope["factor"]))
        case "llama3":
            band = (float(rope[f"{end}_freq_factor"]) for end in ("low", "high"))
            scaling = Llama3Scaling(int(rope["original_max_position_embeddings"]), *band)
            return Rope(theta, float(rope["factor"]), scaling)
        case "longrope" | "su" if has_long_rope:
            return Rope(theta, divisors=tuple(map(float, rope["short_factor"])))
        case kind:
            raise Unsupported(f"the RoPE scaling {kind!r}")


ARCHITECTURES = {
    family.__name__: family for family in (llama, mistral, qwen2, qwen3, smollm3, phi3, gemma2, gemma3_text)
}
