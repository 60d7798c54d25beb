"""Whether a field that is not trained may change what its line means."""

import re
from collections.abc import Iterator, Mapping

MAX_DEPTH = 64

REQUEST_FIELDS = ("instruction", "context", "input", "question", "query")
SYSTEM_FIELDS = ("system", "system_prompt", "system_message")
INPUT_FIELDS = {
    *REQUEST_FIELDS, *SYSTEM_FIELDS, "prompt", "instructions", "inputs", "contexts", "passage", "passages",
    "document", "documents", "history", "choices", "options", "text_pair", "text2", "sentence2", "hypothesis",
    "premise", "tools", "functions", "completion",
}  # fmt: skip
"""An answer depends on these, so a line is refused if one of them has text that its example lacks."""
MEDIA_FIELD = re.compile(r"(image|video|audio)s?(_(url|path|file)s?)?|pixel_values", re.IGNORECASE)
NOTE_FIELD = re.compile(
    r"_?id|uuid|idx|index|(doc|document|text|device|user)_id|ur[il]|source|title|author|licen[cs]e|lang(uage)?|"
    r"meta(data)?|(file_?)?(name|path)|file|split|date(time)?|time(stamp)?|created|updated|\w+_(at|date|time|count)",
    re.IGNORECASE,
)
"""What a corpus says about a text. Any other field beside a lone `text` may be the answer that was meant."""
_CHOICE_FIELD = re.compile(r"[a-e]|(op|option|choice|answer|ending)[ _]?[a-e\d]")
_IN_A_DATE = re.compile(
    r"\b(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?|"
    r"(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?|[ap]m|utc|gmt)\b",
    re.IGNORECASE,
)
_WORDS_WITHOUT_SPACES = re.compile(r"(?:[\u0e00-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff][\s\d,.]*+){5}")
"""In Thai, Lao, Tibetan, Burmese, Khmer, Japanese and Chinese: more than is surely one word."""


def may_matter(name: str, value: object, trained: list[str]) -> bool:
    """Ids, dates, single words, known notes and repeats of the `trained` texts do not."""
    kind, whole = name.strip().casefold().rpartition(".")[2], "\n".join(trained)
    is_note = NOTE_FIELD.fullmatch(kind) and kind not in ("source", "title")  # an answer may depend on those two
    if not is_given(value) or kind == "rejected" or is_note:
        return False
    if kind == "text" and isinstance(value, str) and all(line in value for line in whole.splitlines()):
        return False  # the example, as another trainer's template wrote it
    if (kind in INPUT_FIELDS or _CHOICE_FIELD.fullmatch(kind)) and isinstance(value, str | int | float):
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
            return not (are_long and all(any(strings(x)) for x in items) and is_repeated(items, whole))
    return False


def is_repeated(value: object, trained: str) -> bool:
    return all(text.strip() in trained for text in strings(value))


def _has_several_words(text: str) -> bool:
    parts = (_IN_A_DATE.sub("", text) if any(map(str.isdigit, text)) else text).split()
    words = [part for part in parts if any(map(str.isalpha, part)) and not any(map(str.isdigit, part))]
    return len(words) > 1 or bool(_WORDS_WITHOUT_SPACES.search(text))


def is_given(value: object) -> bool:
    return bool(value) if isinstance(value, str | list | tuple | Mapping) else value is not None


def strings(value: object, depth: int = MAX_DEPTH) -> Iterator[str]:
    """The texts in a value, without the roles of any turns."""
    if isinstance(value, Mapping):
        value = [each for name, each in value.items() if name not in ("role", "from")]
    if isinstance(value, str):
        yield value
    elif isinstance(value, list | tuple) and depth:
        yield from (text for each in value for text in strings(each, depth - 1))
