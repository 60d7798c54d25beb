"""Which lines releases 0.2.0 and 0.3.0 took. It is frozen, and decides nothing about what is trained.

Those releases knew a followed file by the hash of the lines that they took, so a device needs this to recognise a file
that it saved before an upgrade. It goes when the upgrade from 0.3.0 does.
"""

import re
from collections.abc import Mapping
from typing import Any

from fleettune.model.broken import Broken, Withheld
from fleettune.model.shapes import Example, as_it_stands, known_as, texts_of, trained_fields, turns_of
from fleettune.model.unused import MAX_DEPTH, REPLY_FIELDS, REQUEST_FIELDS, SYSTEM_FIELDS, strings

_INPUT_FIELDS = {
    *REQUEST_FIELDS, *SYSTEM_FIELDS, "prompt", "instructions", "inputs", "contexts", "passage", "passages",
    "document", "documents", "history", "choices", "options", "text_pair", "text2", "sentence2", "hypothesis",
    "premise", "tools", "functions", "completion",
}  # fmt: skip
_MEDIA_FIELD = re.compile(r"(image|video|audio)s?(_(url|path|file)s?)?|pixel_values", re.IGNORECASE)
_NOTE_FIELD = re.compile(
    r"_?id|uuid|idx|index|(doc|document|text|device|user)_id|ur[il]|source|title|author|licen[cs]e|lang(uage)?|"
    r"meta(data)?|(file_?)?(name|path)|file|split|date(time)?|time(stamp)?|created|updated|\w+_(at|date|time|count)",
    re.IGNORECASE,
)
_CHOICE_FIELD = re.compile(r"[a-e]|(op|option|choice|answer|ending)[ _]?[a-e\d]")
_IN_A_DATE = re.compile(
    r"\b(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?|"
    r"(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?|[ap]m|utc|gmt)\b",
    re.IGNORECASE,
)
_WORDS_WITHOUT_SPACES = re.compile(r"(?:[\u0e00-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff][\s\d,.]*+){5}")
"""In Thai, Lao, Tibetan, Burmese, Khmer, Japanese and Chinese: more than is surely one word."""


def example_in_0_2(record: object) -> Example | None:
    if isinstance(record, Withheld):
        return record.example
    if not isinstance(record, Mapping):
        return known_as(record)
    try:
        example, used = as_it_stands(record)
    except Withheld as why:
        example, used = why.example, trained_fields(record)[1]
    except Broken:
        return None
    unused = {name: value for name, value in record.items() if name not in used}
    is_refused = (
        any(_is_refused_field(str(name).strip().casefold(), value, example) for name, value in unused.items())
        or any(_is_bad_mark(unused.get(mark)) for mark in ("label", "kto_tag"))
        or any(_has_media(turn) for turn in example.get("messages", ()))
        or ("is_request" in example and _has_another_text(record, used))
    )
    return None if is_refused else example


def example_in_0_3(record: object) -> Example | None:
    if not isinstance(record, Mapping):
        return known_as(record)
    try:
        example, used = as_it_stands(record)
    except Broken:
        return None
    trained = [*strings({**example, "id": None})]
    unused = {} if "text" in example else {name: value for name, value in record.items() if name not in used}
    return None if any(_may_matter(str(name), unused[name], trained) for name in unused) else example_in_0_2(record)


def _is_refused_field(kind: str, value: object, example: Example) -> bool:
    if not _is_given(value):
        return False
    if _MEDIA_FIELD.fullmatch(kind) or kind in ("input_ids", "completion_mask", "assistant_masks"):
        return True
    if "text" in example:
        return not _NOTE_FIELD.fullmatch(kind)
    if kind == "chosen":
        return list(strings(value))[-1:] != [texts_of(example)[1]]
    if kind in _INPUT_FIELDS or (kind in REPLY_FIELDS and turns_of(example)[0][-1]["role"] != "assistant"):
        return not _is_repeated(value, "\n".join(strings({**example, "id": None})))
    return False


def _is_bad_mark(value: object) -> bool:
    return value.casefold() not in ("true", "1", "") if isinstance(value, str) else value not in (None, True)


def _has_media(turn: Mapping[str, Any]) -> bool:
    return any(_is_given(value) and _MEDIA_FIELD.fullmatch(str(name)) for name, value in turn.items())


def _has_another_text(record: Mapping[str, Any], used: set[str]) -> bool:
    parts = [str(record[name]) for name in used & {"prompt", *REQUEST_FIELDS} if record[name] is not None]
    parts, text = [part for part in parts if part.strip()], record.get("text")
    return isinstance(text, str) and text not in parts and not all(part in text for part in parts)


def _is_given(value: object) -> bool:
    return bool(value) if isinstance(value, str | list | tuple | Mapping) else value is not None


def _may_matter(name: str, value: object, trained: list[str]) -> bool:
    """Ids, dates, single words, known notes and repeats of the `trained` texts do not."""
    kind, whole = name.strip().casefold().rpartition(".")[2], "\n".join(trained)
    is_note = _NOTE_FIELD.fullmatch(kind) and kind not in ("source", "title")  # an answer may depend on those two
    if not _is_given(value) or kind == "rejected" or is_note:
        return False
    if kind == "text" and isinstance(value, str) and all(line in value for line in whole.splitlines()):
        return False  # the example, as another trainer's template wrote it
    if (kind in _INPUT_FIELDS or _CHOICE_FIELD.fullmatch(kind)) and isinstance(value, str | int | float):
        return value == value and str(value).strip() not in whole  # NaN stands for one that is missing
    return _says_more(value, whole, MAX_DEPTH)


def _says_more(value: object, whole: str, depth: int) -> bool:
    match value.tolist() if hasattr(value, "tolist") else value:
        case str(text):
            return text.strip() not in whole and _has_several_words(text)
        case Mapping() as fields:
            return not depth or any(_says_more(each, whole, depth - 1) for each in fields.values())
        case [*items]:  # a short item may be there by chance, and its place in the list is not
            are_long = all(isinstance(x, Mapping) or (isinstance(x, str) and _has_several_words(x)) for x in items)
            return not (are_long and all(any(strings(x)) for x in items) and _is_repeated(items, whole))
    return False


def _is_repeated(value: object, trained: str) -> bool:
    return all(text.strip() in trained for text in strings(value))


def _has_several_words(text: str) -> bool:
    parts = (_IN_A_DATE.sub("", text) if any(map(str.isdigit, text)) else text).split()
    words = [part for part in parts if any(map(str.isalpha, part)) and not any(map(str.isdigit, part))]
    return len(words) > 1 or bool(_WORDS_WITHOUT_SPACES.search(text))
