"""Undoes what tools do to a line as they save it: turns as text, Arrow's nulls, empty lists and lone items."""

import ast
import json
import re
from collections.abc import Mapping
from contextlib import suppress
from itertools import pairwise
from typing import Any

from fleettune.model.broken import Broken
from fleettune.model.turns import CONVERSATION_FIELDS, role_of
from fleettune.model.unused import MAX_DEPTH, TURN_LISTS, is_given

_TURNS_AS_TEXT = re.compile(r"""\s*\[\s*\{(?=.*["'](role|from)["']\s*:)(?=.*["'](content|value)["']\s*:)""", re.DOTALL)
_TEXT_OR_GAP = re.compile(r"""(?P<text>'(?:[^'\\]|\\.)*+'|"(?:[^"\\]|\\.)*+")|\}\s+\{""")
_OTHER_MARKS = ("trainable", "step_loss_mask")
"""Other trainers' names for a turn's `train`."""
_PADDED_SHAPES = (("text", "label", "label_text"), ("prompt", "completion"))
"""In a table of several shapes, a row has nulls for all the fields of the others."""


def tidied(record: Mapping[str, Any]) -> dict[str, Any]:
    """The line as its writer had it. Raises `Broken` where that cannot be told."""
    line = dict(record)
    for shape in _PADDED_SHAPES:
        if not any(is_given(record.get(name)) for name in shape) and record.keys() - set(shape):
            line = {name: value for name, value in line.items() if name not in shape}
    _decode_turns(line)
    holders = [name for name in TURN_LISTS if isinstance(line.get(name), list) or role_of(line.get(name))]
    if holders and "tools" in line:
        line["tools"] = _tools(line["tools"])
    schemas = _schemas(line.get("tools"))
    for name in holders:
        turns = line[name] if isinstance(line[name], list) else [line[name]]
        line[name] = [_turn(turn, schemas) for turn in turns if not _is_absent(turn)]
    return line


def _decode_turns(line: dict[str, Any]) -> None:
    """A prompt may quote a conversation, and an answer may be one, so those two are turns only if both are."""
    as_text = [name for name in TURN_LISTS if isinstance(line.get(name), str) and _TURNS_AS_TEXT.match(line[name])]
    for name, other in ("prompt", "completion"), ("completion", "prompt"):
        if name in as_text and other not in as_text and isinstance(line.get(other), str):
            raise Broken(
                f'its "{name}" is a list of turns saved as text, and its "{other}" is not (write both as turns; '
                "or to learn them as they stand, give --field instruction=prompt --field output=completion)"
            )
    if not line.keys() & {"completion", "chosen", "correction", *CONVERSATION_FIELDS}:
        return
    for name in as_text:
        line[name] = _decoded(line[name], name)


def _decoded(text: str, name: str) -> Any:
    """Reads JSON, or Python's spelling, which pandas writes. That of a numpy array has no commas between its items."""
    with suppress(ValueError, RecursionError):
        return json.loads(text)
    try:
        return ast.literal_eval(_TEXT_OR_GAP.sub(lambda found: found["text"] or "}, {", text.strip()))
    except (ValueError, TypeError, SyntaxError, RecursionError, MemoryError):
        raise Broken(f'its "{name}" was saved as text that cannot be read (save the file as JSON lines)') from None


def _tools(given: object) -> list[Any] | None:
    """A list of mappings. Arrow does not pad those that are text."""
    if not is_given(given):
        return None
    tools = _decoded(given, "tools") if isinstance(given, str) else _without_padding(given, MAX_DEPTH)
    listed = list(tools) if isinstance(tools, list | tuple) else [tools] if is_given(tools) else []
    listed = [_decoded(tool, "tools") if isinstance(tool, str) else tool for tool in listed]
    if not all(isinstance(tool, Mapping) for tool in listed):
        raise Broken('its "tools" is not a list of JSON objects')
    return listed


def _without_padding(value: Any, depth: int) -> Any:
    """A tool without its nulls, other than the `default` of what may be null."""
    if depth and isinstance(value, Mapping):
        kept = (name for name in value if value[name] is not None or (name == "default" and _allows_null(value)))
        return {name: _without_padding(value[name], depth - 1) for name in kept}
    return [_without_padding(each, depth - 1) for each in value] if depth and isinstance(value, list) else value


def _allows_null(schema: object) -> bool:
    options = _inside(schema, "anyOf") or _inside(schema, "oneOf")
    types = [_inside(each, "type") for each in (schema, *(options if isinstance(options, list) else ()))]
    is_listed = any("null" in each for each in types if isinstance(each, str | list))
    return is_listed or _inside(schema, "nullable") is True


def _inside(value: Any, *names: str) -> Any:
    """What lies under these names, or None."""
    for name in names:
        value = value.get(name) if isinstance(value, Mapping) else None
    return value


def _schemas(tools: object) -> dict[str, Any]:
    """That of each tool's arguments, by its name."""
    functions = [_inside(tool, "function") or tool for tool in (tools if isinstance(tools, list) else ())]
    return {str(_inside(each, "name")): _inside(each, "parameters") for each in functions}


def _is_absent(turn: object) -> bool:
    """Applications write a system turn even when they have no text for it."""
    match turn:
        case {"role": "system" | "developer", "content": None}:
            return True
    return False


def _turn(given: Any, schemas: Mapping[str, Any]) -> Any:
    if not isinstance(given, Mapping):
        return given
    turn = {name: value for name, value in given.items() if value is not None or name == "content"}
    calls = turn.pop("tool_calls", None)
    calls = _decoded(calls, "tool_calls") if calls and isinstance(calls, str) else calls
    if is_given(calls):
        turn["tool_calls"] = [_call(call, schemas) for call in (calls if isinstance(calls, list) else [calls])]
    if turn.get("content") is None and "role" in turn and (is_given(calls) or role_of(turn) == "tool"):
        turn["content"] = ""
    if isinstance(turn.get("content"), list):
        turn["content"] = _parted(turn["content"])
    for mark in _OTHER_MARKS:
        if turn.get(mark) in (True, False) and not turn.pop(mark):
            turn["train"] = False
    return turn


def _call(given: Any, schemas: Mapping[str, Any]) -> Any:
    if not isinstance(given, Mapping):
        return given
    call = {name: value for name, value in given.items() if value is not None}
    if isinstance(call.get("function"), Mapping):
        function = {name: value for name, value in call["function"].items() if name != "function"}
        call["function"] = _call(function, schemas)
    elif "arguments" in given:
        call["arguments"] = _arguments(call.get("arguments", {}), schemas.get(str(call.get("name"))), MAX_DEPTH)
    return call


def _arguments(value: Any, schema: object, depth: int) -> Any:
    """Without the nulls that the tool does not allow. Arrow gives each call every other call's arguments, as null."""
    if depth and isinstance(value, Mapping):
        own = {name: _inside(schema, "properties", name) for name in value}
        kept = (name for name in value if value[name] is not None or _allows_null(own[name]))
        return {name: _arguments(value[name], own[name], depth - 1) for name in kept}
    if depth and isinstance(value, list):
        return [_arguments(each, _inside(schema, "items"), depth - 1) for each in value]
    return value


def _parted(parts: list[Any]) -> list[Any]:
    """With a new line wherever two texts would otherwise run together, as servers put one there."""
    texts = [part if isinstance(part, str) else _inside(part, "text") for part in parts]
    if not all(isinstance(text, str) for text in texts):
        return parts
    parted, with_text = parts[:], [at for at, text in enumerate(texts) if text]
    for before, after in pairwise(with_text):
        if not (texts[before][-1].isspace() or texts[after][0].isspace()):
            ended = texts[before] + "\n"
            parted[before] = ended if isinstance(parts[before], str) else {**parts[before], "text": ended}
    return parted
