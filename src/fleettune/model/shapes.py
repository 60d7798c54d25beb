"""The shapes that an example may have: those that TRL's `SFTTrainer` takes, and a text with its label."""

import json
import math
import zlib
from collections.abc import Mapping
from typing import Any

Example = dict[str, Any]
"""Either `prompt` and `completion`; or `text`; or `messages`, of which the first `prompt_turns` are not scored."""
Message = Mapping[str, Any]

SHAPES = '"messages" with an assistant\'s turn, or "prompt" and "completion", or "text" with or without a "label"'
_SHAREGPT_ROLES = {"human": "user", "gpt": "assistant"}
_ANSWER_FIELDS = ("answer", "category", "class", "labels", "output", "response", "summary", "target")
"""Beside a `text`, any of these is probably what the model should learn to say."""
_LINE_MARKS = ("label", "kto_tag")
_TURN_MARKS = ("label", "weight", "train", "training", "loss", "loss_mask", "train_detail", "training_detail")
"""Fields by which trainers are told whether to learn an answer. Only true, or 1, is known to say yes."""
_TURN_FIELDS = ("role", "content", "name", "tool_calls", "tool_call_id", "reasoning_content", "reasoning", "thinking")
_CALL_FIELDS = ("id", "type", "function", "name", "arguments")
"""The fields of a turn, and of its calls to tools, that templates usually print."""
MAX_DEPTH = 64


class Broken(Exception):
    """Why a line is not an example. It never quotes the line."""

    def __init__(self, why: str, line: bytes = b"") -> None:
        super().__init__(why)
        self.checksum = zlib.crc32(line)


def parse_example(record: object) -> Example:
    """The fields that are trained on, and the `id` if there is one. A source yields a `Broken` for a bad line."""
    match record:
        case Broken():
            raise record
        case [prompt, completion]:
            return _pair(prompt, completion)
        case Mapping():
            example = _trained_fields(record)
            _check_depth([example, record.get("id")])
            _check_marks(record, example)
            return example | ({"id": str(record["id"])} if "id" in record else {})
    raise Broken("it is neither a mapping nor a pair of a prompt and a completion")


def example_of(record: object) -> Example | None:
    """The record as an example, or None if it is not one."""
    try:
        return parse_example(record)
    except Broken:
        return None


def identifying(example: Mapping[str, Any]) -> Mapping[str, Any]:
    """The example without the notes that an application may keep in its turns, such as whether one has been read."""

    def only(fields: tuple[str, ...], part: Any) -> Any:
        if not isinstance(part, Mapping):
            return part
        kept = {name: part[name] for name in fields if part.get(name) not in (None, "", [])}
        if isinstance(calls := kept.get("tool_calls"), list):
            kept["tool_calls"] = [only(_CALL_FIELDS, call) for call in calls]
        return kept

    if "messages" not in example:
        return example
    return {**example, "messages": [only(_TURN_FIELDS, turn) for turn in example["messages"]]}


def texts_of(example: Example) -> tuple[str, str]:
    """Roughly what was asked, and what was answered last."""
    if "messages" not in example:
        return ("", example["text"]) if "text" in example else (example["prompt"], example["completion"])
    texts = [content if isinstance(content := turn.get("content"), str) else "" for turn in example["messages"]]
    last = max(index for index, turn in enumerate(example["messages"]) if turn["role"] == "assistant")
    return "\n".join(texts[:last]), texts[last]


def _trained_fields(record: Mapping[str, Any]) -> Example:
    match record:
        case {"prompt": list(prompt), "completion": list(completion)}:
            return _conversation(prompt, completion, record)
        case {"prompt": str(prompt), "completion": str(completion)}:
            return _pair(prompt, completion)
        case {"messages": list(messages)} | {"conversations": list(messages)}:
            return _conversation([], messages, record)
        case {"prompt": prompt, "completion": completion} if (prompt, completion) != (None, None):
            return _pair(prompt, completion)
        case {"text": text, "label_text": str(label)} | {"text": text, "label": label}:
            if not isinstance(text, str) or not isinstance(label, str | int | float):
                raise Broken('"text" must be a string, and "label" one string, number or boolean')
            if isinstance(label, float) and math.isnan(label):
                raise Broken('its "label" is NaN, which stands for one that is missing')
            return _pair(text, label if isinstance(label, str) else json.dumps(label))
        case {"text": str(text)}:
            if field := next((name for name in ("completion", *_ANSWER_FIELDS) if record.get(name) is not None), None):
                raise Broken(f'"text" would be trained without its "{field}" (rename that to "label", or remove it)')
            if not text.strip():
                raise Broken("its text is empty")
            return {"text": text}
        case {"prompt": _}:
            raise Broken('it has a "prompt" and no "completion"')
        case {"completion": _}:
            raise Broken('it has a "completion" and no "prompt"')
    raise Broken(f"it has no known shape (give it {SHAPES})")


def _check_depth(values: list[Any]) -> None:
    for _ in range(MAX_DEPTH):
        nested = [each.values() if isinstance(each, Mapping) else each for each in values if _is_nested(each)]
        if not (values := [inner for each in nested for inner in each]):
            return
    raise Broken(f"it is nested over {MAX_DEPTH} deep")


def _is_nested(value: object) -> bool:
    return not isinstance(value, str) and isinstance(value, list | tuple | Mapping)


def _check_marks(record: Mapping[str, Any], example: Example) -> None:
    """A line's `weight` may be a parcel's, so only none at all is a mark. A text's `label` is its answer."""
    weight = record.get("weight")
    if isinstance(weight, int | float | str) and _is_nothing(weight):
        raise Broken('it has a "weight" of 0, which marks an answer that should not be learnt')
    is_labelled_text = "messages" not in example and record.get("completion") is None
    if mark := _objection(record, _LINE_MARKS[is_labelled_text:]):
        raise Broken(f'its "{mark}" is not true, which may mark a bad answer (if it means something else, rename it)')
    if mark := next((mark for mark in ("train", "training") if record.get(mark) is False), None):
        raise Broken(f'its "{mark}" is false, which marks an answer that should not be learnt')


def _is_nothing(weight: float | str) -> bool:
    try:
        return float(weight) <= 0
    except (ValueError, OverflowError):
        return False


def _objection(fields: object, marks: tuple[str, ...]) -> str | None:
    if not isinstance(fields, Mapping):
        return None
    return next((mark for mark in marks if fields.get(mark) not in (None, True)), None)


def _pair(prompt: object, completion: object) -> Example:
    if not isinstance(prompt, str):
        raise Broken("its prompt is not a string")
    if not isinstance(completion, str):
        raise Broken("its completion is not a string")
    if not completion.strip():
        raise Broken("its answer is empty")
    return {"prompt": prompt, "completion": completion}


def _conversation(prompt: list[Any], rest: list[Any], record: Mapping[str, Any]) -> Example:
    messages = list(map(_message, prompt + rest))
    if not (answers := [turn for turn in messages[len(prompt) :] if turn["role"] == "assistant"]):
        raise Broken('it has no turn of the role "assistant" to learn from')
    if not all(turn.get("tool_calls") or (turn.get("content") or "").strip() for turn in answers):
        raise Broken("an assistant's turn is empty")
    if any(turn.get("function_call") for turn in answers):
        raise Broken('a turn has a "function_call", which templates do not write (put it in "tool_calls")')
    written = (turn for turn in rest if turn.get("role") == "assistant" and isinstance(turn.get("content"), list))
    parts = [part for turn in written for part in turn["content"]]
    if mark := next(filter(None, (_objection(each, _TURN_MARKS) for each in answers + parts)), None):
        raise Broken(f'a turn\'s "{mark}" is not 1 or true (put the turns that are not to be learnt in "prompt")')
    tools, options = record.get("tools"), record.get("chat_template_kwargs") or {}
    try:
        options = {"tools": (json.loads(tools) if isinstance(tools, str) else tools) or None, **options}
    except (ValueError, TypeError, RecursionError):
        raise Broken('its "tools" or "chat_template_kwargs" cannot be read') from None
    return {"messages": messages, "prompt_turns": len(prompt), "options": options}


def _message(turn: Any) -> Message:
    match turn:
        case {"role": str(), "content": list(parts)}:
            # Most templates would print the list itself.
            return {**turn, "content": "".join(map(_text_of_part, parts))}
        case {"role": str(), "content": str()}:
            return dict(turn)
        case {"role": "assistant", "tool_calls": list()} if turn.get("content") is None:
            return dict(turn)
        case {"from": str(role), "value": str(content)}:
            others = {name: value for name, value in turn.items() if name not in ("from", "value")}
            return others | {"role": _SHAREGPT_ROLES.get(role, role), "content": content}
    raise Broken('a turn lacks its "role" or its "content"')


def _text_of_part(part: object) -> str:
    match part:
        case {"text": str(text)} | str(text):
            return text
    raise Broken("a turn has a part that is not text")
