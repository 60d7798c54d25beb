"""A line's verdict on the model's answer, its correction, and TRL's preference and KTO shapes.

A thumbs-up, a correction and a `chosen` are imitated, and nothing is unlearnt (journal/learning-from-feedback.md).
"""

from collections.abc import Mapping, Set
from typing import Any, Literal, NamedTuple

from fleettune.model.broken import Broken
from fleettune.model.turns import CONVERSATION_FIELDS, role_of
from fleettune.model.unused import REPLY_FIELDS, REQUEST_FIELDS, is_given, strings

Verdict = Literal["up", "down"]

FIELDS = ("verdict", "correction", "label", "kto_tag")
"""A line with none of these has no verdict."""
_UP = ("up", "thumbs_up", "👍", "good", "like", "positive", "true", "1", "+1", "1.0")
_DOWN = ("down", "thumbs_down", "👎", "bad", "dislike", "negative", "false", "0", "0.0", "-1", "-1.0")
_VERDICTS: dict[str, Verdict] = {**dict.fromkeys(_UP, "up"), **dict.fromkeys(_DOWN, "down")}
_KTO_LABELS = {spelling: _VERDICTS[spelling] for spelling in ("true", "1", "1.0", "false", "0", "0.0")}
"""Any other `label` beside an answer may be a class, so it is an unknown field."""
_NO_ANSWER = "-"
"""Stands for a rejected answer, which may be empty and is never trained."""


class Rated(NamedTuple):
    record: Mapping[str, Any]
    """With the answer to imitate in place, and without the fields that said so."""
    verdict: Verdict | None = None
    has_new_answer: bool = False
    """Whether that answer is a correction or a `chosen` one."""


def read(record: Mapping[str, Any], ignored: Set[str] = frozenset()) -> Rated:
    """Applies a line's feedback. A lone text has no answer to rate, so its fields are left as they are."""
    places = _answer_fields(record)
    rest = dict(record)
    is_preferred = False
    if is_given(record.get("chosen")) and "chosen" not in ignored:
        rest.pop("rejected", None)
        is_preferred = not _is_answered(record, places)
    if is_preferred:
        rest = _with_chosen(rest, places)
        places = _answer_fields(rest)
    if not places:
        return Rated(rest)
    correction = None if "correction" in ignored else rest.pop("correction", None)
    is_corrected = bool(correction.strip()) if isinstance(correction, str) else is_given(correction)
    verdict = _take_verdict(rest, ignored | set(places), is_corrected)
    if is_corrected:
        is_confirmation = _last_text(correction) == _last_text(rest.get(places[0]))
        return Rated(_with_answer(rest, places, correction), "up" if is_confirmation else "down", has_new_answer=True)
    if verdict == "down":
        return Rated(rest if _last_text(rest.get(places[0])) else _with_answer(rest, places, _NO_ANSWER), verdict)
    return Rated(rest, verdict, has_new_answer=is_preferred)


def _take_verdict(record: dict[str, Any], taken: Set[str], is_corrected: bool) -> Verdict | None:
    """Removes the fields that give a verdict, other than those that are `taken`. One "down" among them decides."""
    verdicts = {
        _KTO_LABELS[_spelling(record.pop(name))]
        for name in ("label", "kto_tag")
        if name not in taken and _spelling(record.get(name)) in _KTO_LABELS
    }
    if "verdict" in record and "verdict" not in taken:
        given = record.pop("verdict")
        if _spelling(given) in _VERDICTS:
            verdicts.add(_VERDICTS[_spelling(given)])
        elif is_given(given):
            raise Broken(
                "its verdict is not up or down, true or false, or 1, 0 or -1 (say what a thumbs-up is, as in "
                "--field 'verdict=stars>=4' or 'verdict=helpful==yes'; or if it is no verdict, give --field verdict=)"
            )
        elif not is_corrected:
            raise Broken("its verdict is empty, so nobody has rated its answer (log only answers that are rated)")
    return "down" if "down" in verdicts else next(iter(verdicts), None)


def _spelling(value: object) -> str:
    return str(value).strip().casefold().replace(" ", "_").replace("thumbs-", "thumbs_")


def _last_text(answer: object) -> str:
    if isinstance(answer, list) and answer:
        answer = answer[-1]
    if isinstance(answer, Mapping):
        answer = " ".join(strings([answer.get(name) for name in ("content", "value", "tool_calls")]))
    return str(answer).strip() if is_given(answer) else ""


def _answer_fields(record: Mapping[str, Any]) -> list[str]:
    """The fields that have the line's answer, or would have it."""
    if is_given(record.get("prompt")) and is_given(record.get("completion")):
        return ["completion"]
    for name in CONVERSATION_FIELDS:
        if isinstance(record.get(name), list):
            return [name]
    if "text" in record and ("label" in record or "label_text" in record):
        return ["label_text", "label"] if isinstance(record.get("label_text"), str) else ["label"]
    is_request = any(name in record for name in REQUEST_FIELDS)
    replies = [name for name in REPLY_FIELDS if record.get(name) is not None]
    if is_given(record.get("prompt")):
        return replies or ["completion"]
    return (replies or ["output"]) if is_request else []


def _is_answered(record: Mapping[str, Any], places: list[str]) -> bool:
    if not places or not is_given(record.get(places[0])):
        return False
    return places[0] not in CONVERSATION_FIELDS or role_of(record[places[0]][-1]) == "assistant"


def _with_chosen(record: dict[str, Any], places: list[str]) -> dict[str, Any]:
    chosen, rest = record["chosen"], {name: value for name, value in record.items() if name != "chosen"}
    has_its_prompt = isinstance(chosen, list) and role_of(chosen[0]) != "assistant"
    if has_its_prompt:
        return record if record.keys() & CONVERSATION_FIELDS else rest | {"messages": chosen}
    return _with_answer(rest, places, chosen) if places else record


def _with_answer(record: dict[str, Any], places: list[str], answer: object) -> dict[str, Any]:
    """The record with this answer, a text or turns, in place of its last."""
    place, old = places[0], record.get(places[0])
    if not isinstance(answer, str | list | Mapping) and isinstance(old, str | list | Mapping):
        raise Broken('its "correction" is not text (if it means something else, give --field correction=)')
    is_conversation = place in CONVERSATION_FIELDS or (place == "completion" and isinstance(record["prompt"], list))
    if not (is_conversation or (place == "completion" and isinstance(answer, list | Mapping))):
        return record | dict.fromkeys(places, answer)
    earlier = old if isinstance(old, list) else []
    if earlier and role_of(earlier[-1]) == "assistant":
        earlier = earlier[:-1]
    turns = {place: earlier + _as_turns(answer, "assistant")}
    return record | turns | ({"prompt": _as_turns(record["prompt"], "user")} if place == "completion" else {})


def _as_turns(value: object, role: str) -> list[Any]:
    if isinstance(value, list):
        return value
    return [value if isinstance(value, Mapping) else {"role": role, "content": value}]
