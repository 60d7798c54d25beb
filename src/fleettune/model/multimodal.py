"""The text model inside a checkpoint that also sees images. Only that model is read, trained and sent to devices."""

from typing import Any, NamedTuple

from fleettune.model.known_settings import MODEL, check_known

_STORED_TRUNKS = ("language_model.model.", "model.language_model.")


class Wrapper(NamedTuple):
    """A kind of checkpoint that has its text model's settings under `text_config`."""

    text_family: str  # if `text_config` names none
    of_images: frozenset[str]  # its settings that only images reach
    trunk: str = "model.language_model"  # where `auto_class` puts the text model, and so how PEFT names its modules
    auto_class: str = "AutoModelForCausalLM"
    is_tied: bool | None = True  # unless it says otherwise. None if transformers asks only `text_config`


WRAPPERS = {
    "gemma3": Wrapper("gemma3_text", frozenset({"boi_token_index", "eoi_token_index", "mm_tokens_per_image"})),
    "mistral3": Wrapper(
        "mistral",
        frozenset({"multimodal_projector_bias", "projector_hidden_act", "spatial_merge_size", "vision_feature_layer"}),
        auto_class="AutoModelForImageTextToText",
    ),
    "qwen3_5": Wrapper("qwen3_5_text", frozenset(), trunk="model", is_tied=None),
}


def text_settings(settings: dict[str, Any]) -> dict[str, Any]:
    """A config.json's settings, or those of the text model inside it, as if that had a file of its own."""
    if not (wrapper := WRAPPERS.get(settings["model_type"])):
        return settings
    check_known(settings, MODEL | wrapper.of_images | {"text_config", "vision_config", "image_token_index"})
    text = {"model_type": wrapper.text_family} | settings["text_config"]
    if wrapper.is_tied is not None:
        text["tie_word_embeddings"] = settings.get("tie_word_embeddings", wrapper.is_tied)
    if settings.get("eos_token_id") is not None:
        text["eos_token_id"] = settings["eos_token_id"]
    return text


def loaded_name(stored: str, wrapper: Wrapper) -> str | None:
    """What transformers calls a stored tensor once it has loaded it. None for one that is not the text model's."""
    if stored in ("lm_head.weight", "language_model.lm_head.weight"):
        return "lm_head.weight"
    for trunk in (*_STORED_TRUNKS, f"{wrapper.trunk}."):
        if stored.startswith(trunk) and not stored.startswith("model.visual."):
            return f"{wrapper.trunk}.{stored.removeprefix(trunk)}"
    return None
