"""The shapes that an example may have, and what a line gives to train. `docs/formats.md` has the rules.

`identity_of` says what a line is known by, which never changes. `read_line` says what it means, which depends on its
feedback and on the fields that the user passes over.
"""

import json
import math
from collections.abc import Mapping, Set
from itertools import islice
from typing import Any, NamedTuple

from fleettune.model import feedback, unused
from fleettune.model.broken import Broken, ThumbsDown, UnknownField, Withheld
from fleettune.model.feedback import Verdict
from fleettune.model.tidying import tidied
from fleettune.model.turns import (
    CALL_FIELDS,
    CONVERSATION_FIELDS,
    REASONING_FIELDS,
    TURN_FIELDS,
    Message,
    as_message,
    is_to_be_learnt,
    role_of,
    standard_turn,
    text_of_part,
)
from fleettune.model.unused import MAX_DEPTH, REPLY_FIELDS, REQUEST_FIELDS, SYSTEM_FIELDS

__all__ = ["REASONING_FIELDS", "REPLY_FIELDS", "Broken", "Message", "Withheld"]

Example = dict[str, Any]
"""A line's trained fields, and its `id`.

They are `text`; or `prompt` and `completion`, which `is_request` makes a user's turn and its answer; or `messages`, of
which the first `prompt_turns` and those in `unscored` are context. The last two shapes may have a `system`.
"""

SHAPES = (
    '"messages" with an assistant\'s turn, "prompt" and "completion", "instruction" and "output", '
    'or "text" with or without a "label"'
)

_SPELLINGS_OF_NO = ("0", "0.0", "false", "no", "n", "off")


class Line(NamedTuple):
    example: Example
    verdict: Verdict | None
    """On the answer that the model gave. If it is "down", the example has the correction in its place."""
    untrained: list[str]
    """The fields that are accounted for, and are no part of the example."""


def read_line(record: object, ignored: Set[str] = frozenset()) -> Line:
    """What a line gives to train. `ignored` has the fields that are passed over, in small letters.

    Raises `UnknownField` if it has a field that is not accounted for, `ThumbsDown` if its answer is not to be imitated,
    and `Broken` if it has no example.
    """
    if not isinstance(record, Mapping):
        return Line(identity_of(record), None, [])
    rated = feedback.read(unused.without(ignored, tidied(record)), ignored)
    example, used = as_it_stands(rated.record)
    others = {str(name).strip(): value for name, value in rated.record.items() if name not in {"id", *used}}
    turns = [turn for name in rated.record if name in used for turn in unused.turns_in(name, rated.record[name])]
    unknown = unused.unknown_in_line(others, _trained_texts(example)) + unused.unknown_in_turns(turns)
    waits_for = [name for name in dict.fromkeys(unknown) if not unused.is_ignored(name, ignored)]
    if waits_for:
        names = waits_for[: unused.MOST_NAMED]
        raise UnknownField(names, unused.advice(names, is_lone_text="text" in example))
    if rated.verdict == "down" and not rated.has_new_answer:
        raise ThumbsDown
    if "messages" in example and (rated.verdict or rated.has_new_answer):
        example["prompt_turns"] = _first_rated_turn(example, is_corrected=rated.verdict == "down")
    return Line(example, rated.verdict, list(others))


def parse_example(record: object, ignored: Set[str] = frozenset()) -> Example:
    """The example that `read_line` gives."""
    return read_line(record, ignored).example


def example_of(record: object, ignored: Set[str] = frozenset()) -> Example | None:
    """The record as an example, or None if it is not to be trained."""
    try:
        return parse_example(record, ignored)
    except Broken:
        return None


def identity_of(record: object) -> Example:
    """The example by which a line is known, whether or not it is trained. Raises `Broken` if it can never be one.

    Devices store digests of this, so it must never change for a line that has one. That is why it is the line as it
    stands wherever that makes an example, before any tidying or correction.
    """
    match record:
        case Broken():
            raise record
        case [prompt, completion]:
            return _pair(prompt, completion)
        case Mapping():
            try:
                return as_it_stands(record)[0]
            except Withheld:
                raise
            except Broken:
                return as_it_stands(feedback.read(tidied(record)).record)[0]
    raise Broken("it is neither a mapping nor a pair of a prompt and a completion")


def known_as(record: object) -> Example | None:
    """As `identity_of`, with None for a broken line."""
    try:
        return identity_of(record)
    except Broken:
        return None


def identifying(example: Mapping[str, Any]) -> Mapping[str, Any]:
    """What an example is known by. Devices store digests of this, so it must never change for a line that is read.

    It leaves out the notes that an application may keep in its turns.
    """

    def only(fields: tuple[str, ...], part: Any) -> Any:
        if not isinstance(part, Mapping):
            return part
        kept = {name: part[name] for name in fields if part.get(name) not in (None, "", [])}
        if isinstance(calls := kept.get("tool_calls"), list):
            kept["tool_calls"] = [only(CALL_FIELDS, call) for call in calls]
        return kept

    if "messages" not in example:
        return example
    return {**example, "messages": [only(TURN_FIELDS, turn) for turn in example["messages"]]}


def turns_of(example: Example) -> tuple[list[Message], list[int]]:
    """A conversation or a request as a chat template takes it, and the indices of the turns that are scored."""
    request = [{"role": "user", "content": example.get("prompt")}]
    given = example.get("messages") or [*request, {"role": "assistant", "content": example["completion"]}]
    system = [{"role": "system", "content": example["system"]}] if "system" in example else []
    turns = list(map(standard_turn, given))
    answers = (at for at, turn in enumerate(turns) if turn["role"] == "assistant")
    scored = (at for at in answers if at >= example.get("prompt_turns", 0) and at not in example.get("unscored", ()))
    return [*system, *turns], [len(system) + at for at in scored]


def texts_of(example: Example) -> tuple[str, str]:
    """What was asked, as plain text, and the last scored answer."""
    if "text" in example:
        return "", example["text"]
    turns, scored = turns_of(example)
    texts = [turn.get("content") or "" for turn in turns]
    return "\n\n".join(texts[: scored[-1]]), texts[scored[-1]]


def as_it_stands(record: Mapping[str, Any]) -> tuple[Example, set[str]]:
    """The example with its id, and the names of the fields that it is made of. No other field is accounted for."""
    example, used = trained_fields(record)
    if "messages" in example or "id" in record:
        _check_depth([example, record.get("id")])
    if "id" in record:
        example["id"] = str(record["id"])
    _check_marks(record, example)
    return example, used


def _trained_texts(example: Example) -> unused.Trained:
    if "text" in example:
        return unused.Trained(asked=example["text"], answer="")
    return unused.Trained(*texts_of(example))


def _first_rated_turn(example: Example, is_corrected: bool) -> int:
    """A verdict is on the answer to the last question. Nobody has rated the model's earlier answers."""
    roles = [role_of(turn) for turn in example["messages"]]
    last_answer = turns_of(example)[1][-1] - (1 if "system" in example else 0)
    if is_corrected:
        return last_answer
    questions = [at for at, role in enumerate(roles[:last_answer]) if role == "user"]
    return int(example["prompt_turns"] or max(questions, default=0))


def trained_fields(record: Mapping[str, Any]) -> tuple[Example, set[str]]:
    """The example, and the names of the fields that it is made of."""
    example, used = _shape(record)
    field = next((name for name in SYSTEM_FIELDS if record.get(name)), None)
    if field is None or "text" in example:
        return example, used
    system = record[field]
    if not isinstance(system := "".join(map(text_of_part, system)) if isinstance(system, list) else system, str):
        raise Broken(f'its "{field}" is not a string')
    opening = turns_of(example)[0][0]
    if opening["role"] in ("system", "developer") and system.strip() not in opening["content"]:
        raise Broken(f'its "{field}" differs from its system turn')
    is_there = opening["role"] in ("system", "developer") or (opening.get("content") or "").startswith(system)
    return example | ({} if is_there else {"system": system}), used | {field}


def _shape(record: Mapping[str, Any]) -> tuple[Example, set[str]]:
    chat = {"tools", "chat_template_kwargs"}
    match record:
        case {"prompt": list(prompt), "completion": list() | {"role": _} | {"from": _} as completion}:
            rest = completion if isinstance(completion, list) else [completion]
            return _conversation(prompt, rest, record), {"prompt", "completion", *chat}
        case {"prompt": str(prompt), "completion": str(completion)}:
            return _pair(prompt, completion), {"prompt", "completion"}
    if name := next((x for x in CONVERSATION_FIELDS if isinstance(record.get(x), list)), None):
        return _conversation([], record[name], record), {name, *chat}
    match record:
        case {"prompt": prompt, "completion": completion} if (prompt, completion) != (None, None):
            return _pair(prompt, completion), {"prompt", "completion"}
        case {"text": text, "label_text": str(label)} | {"text": text, "label": label}:
            if not isinstance(text, str) or not isinstance(label, str | int | float):
                raise Broken('"text" must be a string, and "label" one string, number or boolean')
            if not text.strip():
                raise Broken('it has a "label" and an empty "text"')
            return _pair(text, _spelt(label, "label")), {"text", "label", "label_text"}
    asked = [name for name in ("prompt",) if record.get(name)] or [x for x in REQUEST_FIELDS if x in record]
    if asked and (replies := [name for name in REPLY_FIELDS if record.get(name) is not None]):
        return _request(record, asked, replies), {*asked, *replies}
    match record:
        case {"text": str(text)}:
            if not text.strip():
                raise Broken("its text is empty")
            return {"text": text}, {"text"}
        case {"chosen": _}:
            raise Broken(
                'its "chosen" is empty, or has no "prompt" (name that with --field prompt=NAME; '
                "or to learn a whole text, give --field text=chosen)"
            )
        case {"messages": _} | {"conversations": _}:
            raise Broken("its conversation is not a list of turns")
        case {"prompt": _}:
            raise Broken('it has a "prompt" and no "completion" (name its answer with --field completion=NAME)')
        case {"completion": _}:
            raise Broken('it has a "completion" and no "prompt" (name that with --field prompt=NAME)')
    own = ", ".join(f'"{str(name)[: unused.LONGEST_NAME]}"' for name in islice(record, unused.MOST_NAMED)) or "none"
    raise Broken(
        f"it has no known shape (give it {SHAPES}; or name two of its fields, {own}, "
        "with --field prompt=NAME --field completion=NAME)"
    )


def _request(record: Mapping[str, Any], asked: list[str], replies: list[str]) -> Example:
    """Alpaca's, Dolly's and the like: the parts of the request, with a blank line between them, and the reply."""
    parts = [part for name in asked if record[name] is not None and (part := _spelt(record[name], name)).strip()]
    reply, *others = (_spelt(record[name], name) for name in replies)
    if any(other != reply for other in others):
        raise Broken(f'its "{replies[0]}" and its "{replies[1]}" differ (name the answer with --field output=NAME)')
    if not parts:
        raise Broken(f'its "{asked[0]}" is empty')
    return _pair("\n\n".join(parts), reply) | {"is_request": True}


def _spelt(value: object, name: str) -> str:
    if isinstance(value, float) and math.isnan(value):
        raise Broken(f'its "{name}" is NaN, which stands for one that is missing')
    if not isinstance(value, str | int | float):
        raise Broken(f'its "{name}" is not one string, number or boolean')
    return value if isinstance(value, str) else json.dumps(value)


def _check_depth(values: list[Any]) -> None:
    for _ in range(MAX_DEPTH):
        nested = [each.values() if isinstance(each, Mapping) else each for each in values if _is_nested(each)]
        if not (values := [inner for each in nested for inner in each]):
            return
    raise Broken(f"it is nested over {MAX_DEPTH} deep")


def _is_nested(value: object) -> bool:
    return not isinstance(value, str) and isinstance(value, list | tuple | Mapping)


def _check_marks(record: Mapping[str, Any], example: Example) -> None:
    """Refuses a line that trainers are told to leave out. Its `weight` may be a parcel's, so only none is a mark."""
    weight = record.get("weight")
    if isinstance(weight, int | float | str) and _is_nothing(weight):
        raise Broken('it has a "weight" of 0, which marks an answer that should not be learnt')
    for name, value in record.items():
        if str(name).casefold().rpartition(".")[2] not in ("train", "training"):
            continue
        why, spelling = f'its "{name}" marks an answer that should not be learnt', str(value).strip().casefold()
        if spelling == "false" and name in ("train", "training"):
            raise Broken(why)
        if spelling in _SPELLINGS_OF_NO:
            raise Withheld(why, example)


def _is_nothing(weight: float | str) -> bool:
    try:
        return float(weight) <= 0
    except (ValueError, OverflowError):
        return False


def _pair(prompt: object, completion: object) -> Example:
    if not isinstance(prompt, str):
        raise Broken("its prompt is not a string")
    if not isinstance(completion, str):
        raise Broken("its completion is not a string")
    if not completion.strip():
        raise Broken("its answer is empty")
    if not prompt.strip():
        raise Broken('its prompt is empty (to learn a text by itself, call it "text")')
    return {"prompt": prompt, "completion": completion}


def _conversation(prompt: list[Any], rest: list[Any], record: Mapping[str, Any]) -> Example:
    given, tools, options = prompt + rest, record.get("tools"), record.get("chat_template_kwargs") or {}
    try:
        options = {"tools": (json.loads(tools) if tools and isinstance(tools, str) else tools) or None, **options}
    except (ValueError, TypeError, RecursionError):
        raise Broken('its "tools" or "chat_template_kwargs" cannot be read') from None
    example: Example = {"messages": list(map(as_message, given)), "prompt_turns": len(prompt), "options": options}
    turns, answers = turns_of(example) if given else ([], [])
    if not answers:
        raise Broken('it has no turn of the role "assistant" to learn from')
    if (unscored := [at for at in answers if not is_to_be_learnt(given[at])]) == answers:
        raise Broken("each of its assistant's turns is marked as not to be learnt")
    if any(turn.get("function_call") for turn in turns):
        raise Broken('a turn has a "function_call", which templates do not write (put it in "tool_calls")')
    if answers[0] and not any((turn.get("content") or "").strip() for turn in turns[: answers[0]]):
        raise Broken("all that comes before its first answer is empty")
    for turn in (turns[at] for at in answers if at not in unscored):
        if not (turn.get("tool_calls") or (turn.get("content") or "").strip()):
            raise Broken("an assistant's turn is empty")
    return example | ({"unscored": unscored} if unscored else {})
