"""A GGUF file's vocabulary as a Hugging Face tokenizer, with its special tokens and chat template."""

import json
from pathlib import Path
from typing import Any

from gguf import TokenType
from tokenizers import AddedToken, Tokenizer, decoders, models, normalizers, pre_tokenizers, processors

from fleettune.model.tokenizer_settings import SPACE, words_pattern

KINDS = {("gpt2", "smollm"), ("gpt2", "gpt-2"), ("gpt2", "llama-bpe"), ("llama", "default")}
"""The pairs of `tokenizer.ggml.model` and `tokenizer.ggml.pre` that are known."""


def save_tokenizer(fields: dict[str, Any], folder: Path) -> None:
    own = {name.removeprefix("tokenizer.ggml."): value for name, value in fields.items()}
    tokens = own["tokens"]
    tokenizer = _byte_level(own) if own["model"] == "gpt2" else _sentencepiece(own)
    tokenizer.add_special_tokens(_of_kind(own, TokenType.CONTROL))
    if own.get("add_bos_token", own["model"] == "llama" or own["pre"] == "llama-bpe"):
        start = tokens[own["bos_token_id"]], own["bos_token_id"]
        tokenizer.post_processor = processors.TemplateProcessing([start[0], "$A"], special_tokens=[start])
    tokenizer.save(str(folder / "tokenizer.json"), pretty=False)
    names = {"bos_token": "bos_token_id", "eos_token": "eos_token_id", "pad_token": "padding_token_id"}
    settings = {"tokenizer_class": "PreTrainedTokenizerFast"}
    settings |= {name: tokens[own[field]] for name, field in names.items() if field in own}
    if template := fields.get("tokenizer.chat_template"):
        settings["chat_template"] = template
    (folder / "tokenizer_config.json").write_text(json.dumps(settings, indent=2))


def _byte_level(own: dict[str, Any]) -> Tokenizer:
    merges = [tuple(merge.split(" ")) for merge in own["merges"]]
    ids, is_llama_3 = {token: index for index, token in enumerate(own["tokens"])}, own["pre"] == "llama-bpe"
    tokenizer = Tokenizer(models.BPE(ids, merges, ignore_merges=is_llama_3))
    first_cuts: dict[str, list[pre_tokenizers.PreTokenizer]] = {
        "gpt-2": [],
        "smollm": [pre_tokenizers.Digits(individual_digits=True)],
        "llama-bpe": [pre_tokenizers.Split(words_pattern(digits="{1,3}"), "isolated")],
    }
    as_bytes = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=not is_llama_3)
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence([*first_cuts[own["pre"]], as_bytes])
    tokenizer.add_tokens([AddedToken(token, normalized=False) for token in _of_kind(own, TokenType.USER_DEFINED)])
    tokenizer.decoder = decoders.ByteLevel()
    return tokenizer


def _sentencepiece(own: dict[str, Any]) -> Tokenizer:
    """SentencePiece lists no merges: it joins any two neighbours that make a token, the best score first."""
    ids = {token.replace(" ", SPACE): index for index, token in enumerate(own["tokens"])}
    joined = sorted(_of_kind(own, TokenType.NORMAL), key=lambda token: -own["scores"][ids[token]])
    halves = ((token[:cut], token[cut:]) for token in joined for cut in range(1, len(token)))
    merges = [(left, right) for left, right in halves if left in ids and right in ids]
    unknown = own["tokens"][own.get("unknown_token_id", 0)]
    tokenizer = Tokenizer(models.BPE(ids, merges, unk_token=unknown, fuse_unk=True, byte_fallback=True))
    spaced = own.get("add_space_prefix", True)
    tokenizer.normalizer = normalizers.Sequence(
        [normalizers.Prepend(SPACE)] * spaced + [normalizers.Replace(" ", SPACE)]
    )
    back = [decoders.Replace(SPACE, " "), decoders.ByteFallback(), decoders.Fuse()]
    tokenizer.decoder = decoders.Sequence(back + [decoders.Strip(" ", 1, 0)] * spaced)
    tokenizer.add_tokens([AddedToken(token, normalized=True) for token in _of_kind(own, TokenType.USER_DEFINED)])
    return tokenizer


def _of_kind(own: dict[str, Any], wanted: TokenType) -> list[str]:
    kinds = zip(own["tokens"], own["token_type"], strict=True)
    return [token.replace(" ", SPACE) for token, kind in kinds if kind == wanted]
