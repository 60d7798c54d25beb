"""A model's tokenizer as `AutoTokenizer` builds it, which is not from `tokenizer.json` alone.

A server boils the folder's other files down to a few texts. Those are all that a device is given of them, and it keeps
them as its own `tokenizer_config.json`.
"""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers

from fleettune.errors import UserError
from fleettune.model import known_settings
from fleettune.model.known_settings import Unsupported, check_known
from fleettune.model.tokenizer_file import load_tokenizer

SETTINGS_FILE = "tokenizer_config.json"
BARE_PAIRS = "bare_pairs"
"""Among a device's settings if its deployment trains plain pairs without a start token."""
UNLEARNABLE_END = "unlearnable_end"
"""Among a device's settings if the model cannot learn the token with which its chat template ends an answer."""
SPACE = "▁"
_TEMPLATE_FILES = {
    "chat_template": "chat_template.jinja",
    "tool_use_template": "additional_chat_templates/tool_use.jinja",
}
_CHANGES = "changes_to_tokenizer_file"
_AS_STORED = "TokenizersBackend"
_USUAL_TOKENS: dict[str, dict[str, str]] = {
    _AS_STORED: {},
    "LlamaTokenizer": {"bos_token": "<s>", "eos_token": "</s>", "unk_token": "<unk>"},
    "GemmaTokenizer": {f"{name}_token": f"<{name}>" for name in ("bos", "eos", "unk", "pad", "mask")},
    "GPT2Tokenizer": dict.fromkeys(("bos_token", "eos_token", "unk_token"), "<|endoftext|>"),
    "Qwen2Tokenizer": dict.fromkeys(("eos_token", "unk_token", "pad_token"), "<|endoftext|>"),
    "Qwen3_5Tokenizer": dict.fromkeys(("eos_token", "unk_token", "pad_token"), "<|endoftext|>"),
}
"""The classes that are known, each with the special tokens that it assumes."""
_FAMILY_CLASS = {"qwen2": "Qwen2Tokenizer", "qwen3": "Qwen2Tokenizer", "qwen3_5_text": "Qwen3_5Tokenizer"}
_FAMILY_CLASS |= dict.fromkeys(("gemma2", "gemma3", "gemma3_text"), "GemmaTokenizer")
_FORCED_CLASS = {"qwen2": "Qwen2Tokenizer", "qwen3_5": "Qwen3_5Tokenizer"}
_FORCED_CLASS |= dict.fromkeys(("mistral", "mistral3", "ministral3", "phi3", "olmo3"), _AS_STORED)
_FORCED_CLASS |= dict.fromkeys(("granite", "granitemoehybrid"), _AS_STORED)
_FLAGS = ("content", "single_word", "lstrip", "rstrip", "normalized", "special")


class _Changes(NamedTuple):
    kind: str
    adds_space: bool
    is_legacy: bool
    tokens: list[dict[str, Any]]
    """Added tokens that the file lacks, or has with other flags."""


def words_pattern(digits: str, with_marks: bool = False) -> Regex:
    """How Qwen and Llama 3 cut a text into words.

    They differ in how many digits make one, and in Qwen 3.5 a combining mark stays with its letters.
    """
    letters = r"\p{L}\p{M}" if with_marks else r"\p{L}"
    words = rf"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{{L}}\p{{N}}]?[{letters}]+"
    return Regex(words + rf"|\p{{N}}{digits}| ?[^\s{letters}\p{{N}}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+")


def open_tokenizer(folder: Path) -> tuple[Tokenizer, dict[str, str]]:
    """Also gives the texts for a device: any chat templates, the tokens that they may name, and the changes."""
    tokenizer = load_tokenizer(folder / "tokenizer.json")
    try:
        stored = _stored(folder / SETTINGS_FILE)
        settings = (stored if _CHANGES in stored else _boiled_down(folder, stored, tokenizer)) | _templates(folder)
        return _changed(tokenizer, _Changes(*json.loads(settings[_CHANGES])), settings), settings
    except Unsupported as error:
        raise UserError(
            f"The tokenizer in {folder} asks for {error}: use a model with a plain one{error.way_out}."
        ) from None
    except (OSError, ValueError, LookupError, TypeError, AttributeError) as error:
        raise UserError(f"Cannot read the tokenizer's settings in {folder} ({error}): download them again.") from None


def _stored(path: Path) -> dict[str, Any]:
    return dict(json.loads(path.read_bytes()).items()) if path.exists() else {}


def _templates(folder: Path) -> dict[str, str]:
    paths = {name: folder / file for name, file in _TEMPLATE_FILES.items()}
    return {name: path.read_text("utf-8") for name, path in paths.items() if path.exists()}


def copy_templates(model: Path, folder: Path) -> None:
    """As files, wherever the model keeps them."""
    for name, template in open_tokenizer(model)[1].items():
        if name in _TEMPLATE_FILES:
            (path := folder / _TEMPLATE_FILES[name]).parent.mkdir(exist_ok=True)
            path.write_text(template, "utf-8")


def _boiled_down(folder: Path, stored: dict[str, Any], tokenizer: Tokenizer) -> dict[str, str]:
    config = _stored(folder / "config.json")
    kind = _class_of(config, stored, tokenizer)
    in_file = {token.content: _flags(token) for token in tokenizer.get_added_tokens_decoder().values()}
    if (listed := stored.get("added_tokens_decoder")) is None:
        stored = stored | _stored(folder / "special_tokens_map.json")
        older = _stored(folder / "added_tokens.json").items()
        listed = {index: {"content": content} for content, index in older if content not in in_file}
    elif kind != _AS_STORED and (lost := in_file.keys() - {token["content"] for token in listed.values()}):
        raise Unsupported(f"an 'added_tokens_decoder' without {min(lost)!r}")
    check_known(stored, known_settings.TOKENIZER)

    extra = stored.get("extra_special_tokens") or {}
    unnamed = extra if isinstance(extra, list) else stored.get("additional_special_tokens") or []
    named = _USUAL_TOKENS[kind] | stored | (stored.get("model_specific_special_tokens") or {})
    named |= extra if isinstance(extra, dict) else {}
    named = {name: token for name, token in named.items() if name.endswith("_token") and isinstance(token, str | dict)}
    tokens = [_flags(_added(listed[index])) for index in sorted(listed, key=int)]
    tokens = [token for token in tokens if token != in_file.get(token["content"])]
    for token in [*named.values(), *unnamed]:
        if (content := _added(token).content) not in in_file and all(content != each["content"] for each in tokens):
            tokens.append(_flags(_added(token, special=True)))

    adds_space = stored.get("add_prefix_space")
    adds_space = kind == "LlamaTokenizer" if adds_space is None else bool(adds_space)
    settings = {name: _added(token).content for name, token in named.items()}
    settings[_CHANGES] = json.dumps(_Changes(kind, adds_space, bool(stored.get("legacy")), tokens))
    templates = {} if _templates(folder) else stored.get("chat_template") or {}
    if isinstance(templates, list):
        templates = {each["name"]: each["template"] for each in templates}
    templates = {"default": templates} if isinstance(templates, str) else templates
    names = {"default": "chat_template", "tool_use": "tool_use_template"}
    return settings | {names[name]: template for name, template in templates.items() if name in names}


def _class_of(config: Mapping[str, Any], stored: Mapping[str, Any], tokenizer: Tokenizer) -> str:
    """For some families transformers does not believe the class that the files name."""
    family = config["model_type"]
    declared = stored.get("tokenizer_class") or config.get("tokenizer_class") or _FAMILY_CLASS.get(family, _AS_STORED)
    kind = _FORCED_CLASS.get(family, declared).removesuffix("Fast")
    is_byte_level = "ByteLevel" in f"{tokenizer.pre_tokenizer} {tokenizer.decoder}"
    if kind == "PreTrainedTokenizer" or (kind == "LlamaTokenizer" and is_byte_level):
        return _AS_STORED
    if kind not in _USUAL_TOKENS or not (kind == _AS_STORED or isinstance(tokenizer.model, models.BPE)):
        raise Unsupported(f"the class {declared!r}")
    return kind


def _added(token: str | Mapping[str, Any], **more: bool) -> AddedToken:
    fields = {"content": token} if isinstance(token, str) else {name: token[name] for name in _FLAGS if name in token}
    return AddedToken(**{**fields, **more})


def _flags(token: AddedToken) -> dict[str, Any]:
    return {name: getattr(token, name) for name in _FLAGS}


def _changed(stored: Tokenizer, changes: _Changes, settings: Mapping[str, str]) -> Tokenizer:
    tokenizer = stored if changes.kind == _AS_STORED else _rebuilt(stored, changes, settings.get("unk_token"))
    tokenizer.add_tokens([AddedToken(**token) for token in changes.tokens])
    tokenizer.no_padding()
    tokenizer.no_truncation()
    return tokenizer


def _rebuilt(stored: Tokenizer, changes: _Changes, unknown: str | None) -> Tokenizer:
    """These classes keep the file's vocabulary and merges, and cut a text in their own way."""
    model, has_pieces = stored.model, changes.kind in ("LlamaTokenizer", "GemmaTokenizer")
    model.dropout, model.ignore_merges, model.byte_fallback, model.fuse_unk = None, False, has_pieces, has_pieces
    model.unk_token = unknown if changes.kind == "GemmaTokenizer" else None
    tokenizer = Tokenizer(model)
    back = [decoders.Replace(SPACE, " "), decoders.ByteFallback(), decoders.Fuse()]
    match changes.kind:
        case "LlamaTokenizer":
            scheme = "never" if not changes.adds_space else "always" if changes.is_legacy else "first"
            tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(SPACE, scheme, split=False)
            back += [decoders.Strip(" ", 1, 0)] * changes.adds_space
        case "GemmaTokenizer":
            tokenizer.normalizer = normalizers.Replace(" ", SPACE)
        case "GPT2Tokenizer":
            tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(changes.adds_space)
        case "Qwen2Tokenizer" | "Qwen3_5Tokenizer":
            pattern = words_pattern(digits="", with_marks=changes.kind == "Qwen3_5Tokenizer")
            words = pre_tokenizers.Split(pattern, "isolated")
            as_bytes = pre_tokenizers.ByteLevel(changes.adds_space, use_regex=False)
            tokenizer.normalizer = normalizers.NFC()
            tokenizer.pre_tokenizer = pre_tokenizers.Sequence([words, as_bytes])
    tokenizer.decoder = decoders.Sequence(back) if has_pieces else decoders.ByteLevel()
    if stored.post_processor:
        tokenizer.post_processor = stored.post_processor
    tokenizer.add_tokens([token for _, token in sorted(stored.get_added_tokens_decoder().items())])
    return tokenizer
