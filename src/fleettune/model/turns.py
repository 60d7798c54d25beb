"""The turns of a conversation: their roles, marks and calls to tools."""

import json
from collections.abc import Mapping
from typing import Any

from fleettune.model.broken import Broken

Message = Mapping[str, Any]

CONVERSATION_FIELDS = ("messages", "conversations")
REASONING_FIELDS = ("reasoning_content", "reasoning", "thinking")
TURN_FIELDS = ("role", "content", "name", "tool_calls", "tool_call_id", *REASONING_FIELDS)
CALL_FIELDS = ("id", "type", "function", "name", "arguments")
"""The fields of a turn, and of its calls to tools, that templates usually print."""
TURN_MARKS = ("label", "weight", "train", "training", "loss", "loss_mask", "train_detail", "training_detail")
"""Fields by which trainers are told whether to learn an answer: true or 1 for yes, and false or 0 for no."""
_ROLES = {
    **{role: role for role in ("system", "developer", "user", "assistant", "tool")},
    **dict.fromkeys(("gpt", "chatgpt", "bot", "model", "ai", "function_call"), "assistant"),
    **dict.fromkeys(("observation", "function", "function_response", "ipython"), "tool"),
    "human": "user",
}


class Arguments(dict[str, Any]):
    """A call's arguments that came as JSON text. A template may take them as a mapping, or print them as that text."""

    def __str__(self) -> str:
        return json.dumps(self, ensure_ascii=False)

    def __radd__(self, before: str) -> str:
        return before + str(self)


def role_of(turn: object) -> str | None:
    """Transformers' name for the role of a turn in any form. None if it is no turn, or its role is unknown."""
    named = (turn.get("role") or turn.get("from")) if isinstance(turn, Mapping) else None
    return _ROLES.get(named.strip().casefold()) if isinstance(named, str) else None


def is_to_be_learnt(turn: Message) -> bool:
    parts = turn["content"] if isinstance(turn.get("content"), list) else []
    for mark in TURN_MARKS:
        if turn.get(mark) not in (None, True, False):
            raise Broken(f'a turn\'s "{mark}" is not 1 or true, and not 0 or false')
        if any(isinstance(part, Mapping) and part.get(mark) not in (None, True) for part in parts):
            raise Broken(f'the "{mark}" of a part of a turn is not 1 or true (a turn is learnt whole, or not at all)')
    return not turn.get("masked") and all(turn.get(mark) in (None, True) for mark in TURN_MARKS)


def as_message(turn: Any) -> Message:
    """A turn in the form by which it is known, with a `role` and any `content` as one text."""
    match turn:
        case {"role": str(), "content": list(parts)}:
            # Most templates would print the list itself.
            return {**turn, "content": "".join(map(text_of_part, parts))}
        case {"role": str(), "content": str()}:
            return dict(turn)
        case {"role": "assistant", "tool_calls": list()} if turn.get("content") is None:
            return dict(turn)
        case {"from": str(role), "value": str(content)}:
            others = {name: value for name, value in turn.items() if name not in ("from", "value")}
            return others | {"role": {"human": "user", "gpt": "assistant"}.get(role, role), "content": content}
        case {"role": str(), "content": None}:
            raise Broken('a turn\'s "content" is null (give it its text, or remove the turn)')
    raise Broken('a turn lacks its "role" or its "content"')


def text_of_part(part: object) -> str:
    match part:
        case {"type": str(kind)} if kind not in ("text", "input_text", "output_text"):
            pass
        case {"text": str(text)} | str(text):
            return text
    raise Broken("a turn has a part that is not text")


def standard_turn(turn: Message) -> Message:
    """The turn with transformers' name for its role, and with its calls' arguments as mappings."""
    named = turn["role"].strip().casefold()
    role = _ROLES.get(named)
    if role is None:
        raise Broken("a turn's role is not system, developer, user, assistant or tool, or ShareGPT's name for one")
    if named == "function_call":
        calls = _decoded(turn["content"])
        wrapped = [{"type": "function", "function": call} for call in (calls if isinstance(calls, list) else [calls])]
        turn = {**turn, "content": "", "tool_calls": wrapped}
    if not (calls := turn.get("tool_calls")):
        return {**turn, "role": role}
    return {**turn, "role": role, "tool_calls": list(map(_standard_call, calls if type(calls) is list else [None]))}


def _standard_call(call: Any) -> Message:
    match call:
        case {"function": {"name": str()} as function}:
            return {**call, "function": _standard_call(function)}
        case {"name": str(), "arguments": str(text)}:
            if not isinstance(arguments := _decoded(text.strip() or "{}"), dict):
                raise Broken("the arguments of a call to a tool are not a JSON object")
            return {**call, "arguments": Arguments(arguments)}
        case {"name": str()}:
            return call
    raise Broken("a call to a tool has no name")


def _decoded(text: str) -> Any:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        raise Broken("a call to a tool is not valid JSON") from None
