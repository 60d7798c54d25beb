"""A GGUF file's vocabulary as a Hugging Face tokenizer, with its special tokens and chat template, and the reverse."""

import json
import re
from pathlib import Path
from typing import Any

from gguf import GGUFWriter, TokenType
from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, processors

from fleettune.errors import UserError
from fleettune.model.config import ModelConfig
from fleettune.model.tokenizer_settings import SPACE, open_tokenizer, words_pattern
from fleettune.model.tokens import Encoder

KINDS = {("gpt2", "smollm"), ("gpt2", "gpt-2"), ("gpt2", "llama-bpe"), ("llama", "default")}
"""The pairs of `tokenizer.ggml.model` and `tokenizer.ggml.pre` that are known."""
_TEMPLATE_KEYS = {"chat_template": "tokenizer.chat_template", "tool_use_template": "tokenizer.chat_template.tool_use"}
_CAPITAL, _SMALL = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"


def _cased_words(ending: str, digits: str) -> pre_tokenizers.PreTokenizer:
    """How Phi-4-mini and Ministral 3 cut a text: a capital after a small letter begins a new word."""
    word = rf"[^\r\n\p{{L}}\p{{N}}]?(?:{_CAPITAL}*{_SMALL}+|{_CAPITAL}+{_SMALL}*){ending}"
    others = rf"\p{{N}}{digits}| ?[^\s\p{{L}}\p{{N}}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+"
    return pre_tokenizers.Split(Regex(f"{word}|{others}"), "isolated")


_FIRST_CUTS: dict[str, list[pre_tokenizers.PreTokenizer]] = {
    "gpt-2": [],
    "smollm": [pre_tokenizers.Digits(individual_digits=True)],
    "llama-bpe": [pre_tokenizers.Split(words_pattern(digits="{1,3}"), "isolated")],
    "qwen2": [pre_tokenizers.Split(words_pattern(digits=""), "isolated")],
    "qwen35": [pre_tokenizers.Split(words_pattern(digits="", with_marks=True), "isolated")],
    "gpt-4o": [_cased_words(ending="(?i:'s|'t|'re|'ve|'m|'ll|'d)?", digits="{1,3}")],
    "tekken": [_cased_words(ending="", digits="")],
}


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
    settings |= {name: fields[key] for name, key in _TEMPLATE_KEYS.items() if fields.get(key)}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings, indent=2))


def add_tokenizer(writer: GGUFWriter, folder: Path, config: ModelConfig, bare_pairs: bool) -> str:
    """Has llama.cpp cut a conversation as training does. Returns what a plain prompt then needs before it.

    llama.cpp adds a start token to every prompt or to none. Likewise it adds a space both at the start and after each
    added token, or nowhere. So it is told to add only what all shapes have, and the texts must spell the rest.
    """
    (tokenizer, settings), encoder = open_tokenizer(folder), Encoder(folder, bare_pairs=bare_pairs)
    asked, space = encoder.chat.prompt([{"role": "user", "content": "a"}], {}) if encoder.chat else "", ""
    stored, added = json.loads(tokenizer.to_str()), tokenizer.get_added_tokens_decoder()
    tokens = [tokenizer.id_to_token(index) for index in range(config.vocab)]
    kinds = [TokenType.NORMAL if token else TokenType.UNUSED for token in tokens]
    if stored["model"].get("byte_fallback") and "merges" in stored["model"]:
        ranks = {"".join(pair): rank for rank, pair in reversed(list(enumerate(stored["model"]["merges"])))}
        is_byte = [re.fullmatch("<0x[0-9A-F]{2}>", token or "") for token in tokens]
        kinds = [TokenType.BYTE if is_byte[index] else kind for index, kind in enumerate(kinds)]
        writer.add_tokenizer_model("llama")
        writer.add_token_scores([-float(ranks.get(token or "", len(stored["model"]["merges"]))) for token in tokens])
        between = next((each.content for each in added.values() if each.content in asked), " ")
        spaces = "".join(tokenizer.encode(f"a{between}a", add_special_tokens=False).tokens).count(SPACE)
        writer.add_add_space_prefix(spaces == 2)
        space = " " * (spaces == 1 and between != " ")
    else:
        writer.add_tokenizer_model("gpt2")
        writer.add_tokenizer_pre(_way_of_cutting(tokenizer, folder))
        writer.add_token_merges([" ".join(pair) for pair in stored["model"]["merges"]])
    for index in added.keys() & range(config.vocab):
        tokens[index] = added[index].content if added[index].special else added[index].content.replace(SPACE, " ")
        kinds[index] = TokenType.CONTROL if added[index].special else TokenType.USER_DEFINED
    writer.add_token_list([token or f"[PAD{index}]" for index, token in enumerate(tokens)])
    writer.add_token_types(kinds)
    if any(each.rstrip and re.search(rf"{re.escape(each.content)}\s", asked) for each in added.values()):
        if not {"<unk>", "<s>", "</s>", "<|endoftext|>"} <= set(tokens):
            raise UserError(f"The tokenizer in {folder} drops spaces that llama.cpp would keep: use PEFT for it.")
        writer.add_name("Phi-3")  # by which alone llama.cpp knows to drop the white space after a special token
    start_ids = encoder.pair_start_ids or [tokenizer.token_to_id(settings.get("bos_token", "")) or 0]
    writer.add_add_bos_token(adds_start := encoder.prompt("a")[:1] == encoder.pair_start_ids)
    writer.add_bos_token_id(start_ids[0])
    named_end = tokenizer.token_to_id(settings.get("eos_token", ""))  # which a template writes
    writer.add_eos_token_id(config.eos_id if named_end is None else named_end)
    writer.add_eot_token_id(max(encoder.end_ids()))
    writer.add_eom_token_id(min(encoder.end_ids()))
    if encoder.chat:
        is_spaced = bool(space) and encoder.prompt("a")[0] not in added
        for name, key in _TEMPLATE_KEYS.items():
            if name in settings:
                writer.add_string(key, "{{ ' ' }}" * is_spaced + settings[name])
    return encoder.decode([] if adds_start else encoder.pair_start_ids, special=True) + space


def _way_of_cutting(tokenizer: Tokenizer, folder: Path) -> str:
    """llama.cpp has a name for each way to cut a text into words, and the file cannot describe another."""
    text = "It'S  12345 _a\n\n b,\t(é)'ll?\r\n中文 ne\u0301e \n camelCase.\n/it's"
    words = tokenizer.pre_tokenizer and tokenizer.pre_tokenizer.pre_tokenize_str(text)
    for name in _FIRST_CUTS if isinstance(tokenizer.model, models.BPE) else ():
        if _cutter(name).pre_tokenize_str(text) == words:
            takes_whole_words = tokenizer.model.ignore_merges  # if they are tokens, as llama.cpp does for Llama 3
            return "dbrx" if name == "llama-bpe" and not takes_whole_words else name
    raise UserError(f"The tokenizer in {folder} is an unusual one: use llama.cpp's convert_hf_to_gguf.py.")


def _cutter(name: str) -> pre_tokenizers.PreTokenizer:
    as_bytes = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=name in ("gpt-2", "smollm"))
    return pre_tokenizers.Sequence([*_FIRST_CUTS[name], as_bytes])


def _byte_level(own: dict[str, Any]) -> Tokenizer:
    merges = [tuple(merge.split(" ")) for merge in own["merges"]]
    ids, is_llama_3 = {token: index for index, token in enumerate(own["tokens"])}, own["pre"] == "llama-bpe"
    tokenizer = Tokenizer(models.BPE(ids, merges, ignore_merges=is_llama_3))
    tokenizer.pre_tokenizer = _cutter(own["pre"])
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
