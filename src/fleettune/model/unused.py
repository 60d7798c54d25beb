"""Accounts for each field of a line, and of its turns, that is no part of its example.

Such a field is empty, an `id`, `metadata`, a plain time, a repeat of the example under one of the format's own names,
or passed over by the user. Any other is unknown, and its line waits.
"""

import re
import shlex
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from datetime import date, datetime
from email.utils import parsedate
from typing import Any, NamedTuple

from fleettune.model.turns import CONVERSATION_FIELDS, REASONING_FIELDS, TURN_FIELDS, TURN_MARKS, role_of

MAX_DEPTH = 64
LONGEST_NAME, MOST_NAMED = 40, 12
"""Of the fields in one message."""

REQUEST_FIELDS = ("instruction", "context", "input", "question", "query")
SYSTEM_FIELDS = ("system", "system_prompt", "system_message")
REPLY_FIELDS = ("output", "response", "answer", "target")
TURN_LISTS = (*CONVERSATION_FIELDS, "prompt", "completion", "chosen", "correction")
"""The fields that may hold turns."""

_OF_A_TURN = {*TURN_FIELDS, *TURN_MARKS, "masked", "from", "value"}
_OF_A_PART = {"type", "text", *TURN_MARKS}
_TIME_FIELD = re.compile(r"ts|day|date(time)?|time(stamp)?|created|updated|\w+_(at|date|time|timestamp)")


class Trained(NamedTuple):
    """The texts of an example."""

    asked: str
    answer: str


def unknown_in_line(others: Mapping[str, object], trained: Trained) -> list[str]:
    """The names of those of a line's untrained fields that the user must account for."""
    return [
        name[:LONGEST_NAME]
        for name, value in others.items()
        if not (_needs_no_word(name, value) or _is_yes_mark(name, value) or _is_repeat(name, value, trained))
    ]


def unknown_in_turns(turns: Iterable[Mapping[str, Any]]) -> list[str]:
    """Likewise for turns, and the parts of their content."""
    fields = list[tuple[str, object]]()
    for turn in turns:
        fields += [(str(name), value) for name, value in turn.items() if name not in _OF_A_TURN]
        for part in _parts_of(turn):
            fields += [(str(name), value) for name, value in part.items() if name not in _OF_A_PART]
    return [name[:LONGEST_NAME] for name, value in fields if not _needs_no_word(name, value)]


def is_ignored(name: str, ignored: Set[str]) -> bool:
    """Whether it is passed over, or lies inside a field that is. `ignored` is in small letters."""
    steps = name.casefold().split(".")
    return any(".".join(steps[:length]) in ignored for length in range(1, len(steps) + 1))


def advice(names: Sequence[str], is_lone_text: bool) -> str:
    """The options that account for these fields."""
    options = " ".join(f"--field {shlex.quote(f'{name}=')}" for name in names)
    if is_lone_text:
        return f"give --field {shlex.quote(f'label={names[0]}')} to learn that, or pass over with {options}"
    return (
        f"pass over with {options}; but name feedback with --field verdict=NAME or correction=NAME, "
        "and put what the answer depends on in the prompt"
    )


def without(ignored: Set[str], record: Mapping[str, Any]) -> Mapping[str, Any]:
    """The record without the tools, and the fields of turns, that are passed over. A turn keeps its marks."""
    if not ignored:
        return record

    def stripped(turn: Any) -> Any:
        if not isinstance(turn, Mapping):
            return turn
        optional = {*REASONING_FIELDS} if role_of(turn) == "tool" else {*REASONING_FIELDS, "name"}
        kept = _only(turn, _OF_A_TURN - optional, ignored)
        if isinstance(kept.get("content"), list):
            kept["content"] = [_only(x, _OF_A_PART, ignored) if isinstance(x, Mapping) else x for x in kept["content"]]
        return kept

    rest = {name: value for name, value in record.items() if name != "tools" or name not in ignored}
    for name in rest.keys() & TURN_LISTS:
        rest[name] = list(map(stripped, rest[name])) if isinstance(rest[name], list) else stripped(rest[name])
    return rest


def turns_in(name: str, value: object) -> list[Mapping[str, Any]]:
    """The turns that a field holds, if any."""
    items = value if isinstance(value, list) else [value]
    return [each for each in items if name in TURN_LISTS and isinstance(each, Mapping)]


def is_given(value: object) -> bool:
    """False for null, NaN, and an empty text, list or mapping."""
    if isinstance(value, str | list | tuple | Mapping):
        return bool(value)
    return value is not None and not (isinstance(value, float) and value != value)


def strings(value: object, depth: int = MAX_DEPTH) -> Iterator[str]:
    """The texts in a value, without the roles of any turns."""
    if isinstance(value, Mapping):
        value = [each for name, each in value.items() if name not in ("role", "from")]
    if isinstance(value, str):
        yield value
    elif isinstance(value, list | tuple) and depth:
        yield from (text for each in value for text in strings(each, depth - 1))


def _only(fields: Mapping[str, Any], needed: Set[str], ignored: Set[str]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if name in needed or str(name).casefold() not in ignored}


def _parts_of(turn: Mapping[str, Any]) -> list[Mapping[str, Any]]:
    content = turn.get("content")
    return [part for part in content if isinstance(part, Mapping)] if isinstance(content, list) else []


def _needs_no_word(name: str, value: object) -> bool:
    steps = name.casefold().split(".")
    return not is_given(value) or steps[-1] == "id" or "metadata" in steps or _is_time(steps[-1], value)


def _is_time(name: str, value: object) -> bool:
    """A date with its time of day, in ISO 8601, is one under any name. Under a time's name, so are other spellings."""
    text = str(value) if isinstance(value, str | int | float | date) else ""
    if _TIME_FIELD.fullmatch(name) and re.search(r"\d", text):
        return not re.search(r"[^\W\d]", text) or _is_iso_8601(text) or parsedate(text) is not None
    return ":" in text and _is_iso_8601(text)


def _is_iso_8601(text: str) -> bool:
    try:
        datetime.fromisoformat(text.strip())
    except ValueError:
        return False
    return True


def _is_yes_mark(name: str, value: object) -> bool:
    return name in ("train", "training", "weight") and str(value).casefold() in ("true", "1", "1.0")


def _is_repeat(name: str, value: object, trained: Trained) -> bool:
    texts = [text.strip() for text in strings(value)]
    if not texts:
        return False
    if name in ("completion", "chosen", *REPLY_FIELDS) and isinstance(value, str):
        return texts == [trained.answer.strip()]
    if name in ("completion", "chosen", *CONVERSATION_FIELDS):
        return texts[-1] == trained.answer.strip() and all(text in trained.asked for text in texts[:-1])
    if name == "text" and all(line in texts[0] for each in trained for line in each.splitlines()):
        return True  # the example, as another trainer's template wrote it
    return name in ("prompt", "text", *REQUEST_FIELDS, *SYSTEM_FIELDS) and all(x in trained.asked for x in texts)
