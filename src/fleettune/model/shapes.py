"""The shapes that an example may have, and the causes for which a line is refused. `docs/formats.md` lists both."""

import json
import math
import zlib
from collections.abc import Mapping
from typing import Any

from fleettune.model.unused import (
    INPUT_FIELDS,
    MAX_DEPTH,
    MEDIA_FIELD,
    NOTE_FIELD,
    REQUEST_FIELDS,
    SYSTEM_FIELDS,
    is_given,
    is_repeated,
    may_matter,
    strings,
)

Example = dict[str, Any]
"""A line's trained fields, and its `id`.

They are `text`; or `prompt` and `completion`, which `is_request` makes a user's turn and its answer; or `messages`, of
which the first `prompt_turns` and those in `unscored` are context. The last two shapes may have a `system`.
"""
Message = Mapping[str, Any]

SHAPES = (
    '"messages" with an assistant\'s turn, "prompt" and "completion", "instruction" and "output", '
    'or "text" with or without a "label"'
)

_ROLES = {
    **{role: role for role in ("system", "developer", "user", "assistant", "tool")},
    **dict.fromkeys(("gpt", "chatgpt", "bot", "model", "ai", "function_call"), "assistant"),
    **dict.fromkeys(("observation", "function", "function_response", "ipython"), "tool"),
    "human": "user",
}
REPLY_FIELDS = ("output", "response", "answer", "target")
REASONING_FIELDS = ("reasoning_content", "reasoning", "thinking")
_LINE_MARKS = ("label", "kto_tag")
_TURN_MARKS = ("label", "weight", "train", "training", "loss", "loss_mask", "train_detail", "training_detail")
"""Fields by which trainers are told whether to learn an answer: true or 1 for yes, and false or 0 for no."""
_SPELLINGS_OF_NO = ("0", "0.0", "false", "no", "n", "off")
_TURN_FIELDS = ("role", "content", "name", "tool_calls", "tool_call_id", *REASONING_FIELDS)
_CALL_FIELDS = ("id", "type", "function", "name", "arguments")
"""The fields of a turn, and of its calls to tools, that templates usually print."""
_PREFERENCE = "it is a preference (to learn its better answer, name the prompt, and give --field completion=chosen)"


class Broken(Exception):
    """Why a line is not an example. It may name a field, and never quotes a value."""

    def __init__(self, why: str, line: bytes = b"") -> None:
        super().__init__(why)
        self.checksum = zlib.crc32(line)


class Withheld(Broken):
    """Refuses a line that release 0.2.0 took, as `example`."""

    def __init__(self, why: str, example: Example) -> None:
        super().__init__(why)
        self.example = example


class UnusedField(Withheld):
    """Only the user knows whether the answer depends on it."""


class Arguments(dict[str, Any]):
    """A call's arguments that came as JSON text. A template may take them as a mapping, or print them as that text."""

    def __str__(self) -> str:
        return json.dumps(self, ensure_ascii=False)

    def __radd__(self, before: str) -> str:
        return before + str(self)


def parse_example(record: object) -> Example:
    """A line's example. Raises `Broken` if the line has none, or says something that its example would not."""
    match record:
        case Broken():
            raise record
        case [prompt, completion]:
            return _pair(prompt, completion)
        case Mapping():
            example, used = _trained_fields(record)
            if "messages" in example or "id" in record:
                _check_depth([example, record.get("id")])
            with_id = example | ({"id": str(record["id"])} if "id" in record else {})
            if unused := {name: value for name, value in record.items() if name not in used}:
                _check_marks(record, used)
                _check_unused(unused, example)
                _check_is_not_withheld(unused, with_id)
            return with_id
    raise Broken("it is neither a mapping nor a pair of a prompt and a completion")


def example_of(record: object) -> Example | None:
    """The record as an example, or None if it is not one."""
    try:
        return parse_example(record)
    except Broken:
        return None


def unused_fields(record: object) -> list[str]:
    """The fields of a sound line that are not trained on."""
    if not isinstance(record, Mapping):
        return []
    used = {"id", *_trained_fields(record)[1]}
    return [str(name).strip() for name in record if name not in used]


def identifying(example: Mapping[str, Any]) -> Mapping[str, Any]:
    """What an example is known by. Devices store digests of this, so it must never change for a line that is read.

    It leaves out the notes that an application may keep in its turns.
    """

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


def turns_of(example: Example) -> tuple[list[Message], list[int]]:
    """A conversation or a request as a chat template takes it, and the indices of the turns that are scored."""
    request = [{"role": "user", "content": example.get("prompt")}]
    given = example.get("messages") or [*request, {"role": "assistant", "content": example["completion"]}]
    system = [{"role": "system", "content": example["system"]}] if "system" in example else []
    turns = list(map(_standard_turn, given))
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


def _trained_fields(record: Mapping[str, Any]) -> tuple[Example, set[str]]:
    """The example, and the names of the fields that it is made of."""
    example, used = _shape(record)
    field = next((name for name in SYSTEM_FIELDS if record.get(name)), None)
    if field is None or "text" in example:
        return example, used
    system = record[field]
    if not isinstance(system := "".join(map(_text_of_part, system)) if isinstance(system, list) else system, str):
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
    if name := next((x for x in ("messages", "conversations") if isinstance(record.get(x), list)), None):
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
            raise Broken(_PREFERENCE)
        case {"prompt": _}:
            raise Broken('it has a "prompt" and no "completion"')
        case {"completion": _}:
            raise Broken('it has a "completion" and no "prompt"')
    raise Broken(f"it has no known shape (give it {SHAPES}; or name its fields with --field)")


def _request(record: Mapping[str, Any], asked: list[str], replies: list[str]) -> Example:
    """Alpaca's, Dolly's and the like: the parts of the request, with a blank line between them, and the reply."""
    parts = [part for name in asked if record[name] is not None and (part := _spelt(record[name], name)).strip()]
    reply, *others = (_spelt(record[name], name) for name in replies)
    if any(other != reply for other in others):
        raise Broken(f'its "{replies[0]}" and its "{replies[1]}" differ (name the answer with --field output=NAME)')
    if not parts:
        raise Broken(f'its "{asked[0]}" is empty')
    if isinstance(text := record.get("text"), str) and text not in parts and not all(x in text for x in parts):
        raise Broken(_would_be_lost("text"))
    return _pair("\n\n".join(parts), reply) | {"is_request": True}


def _spelt(value: object, name: str) -> str:
    if isinstance(value, float) and math.isnan(value):
        raise Broken(f'its "{name}" is NaN, which stands for one that is missing')
    if not isinstance(value, str | int | float):
        raise Broken(f'its "{name}" is not one string, number or boolean')
    return value if isinstance(value, str) else json.dumps(value)


def _check_unused(unused: Mapping[Any, Any], example: Example) -> None:
    """Other fields are passed over, as TRL passes them over, unless the example means something else without them."""
    for name, value in ((str(name).strip()[:40], value) for name, value in unused.items() if is_given(value)):
        kind = name.casefold()
        if MEDIA_FIELD.fullmatch(kind):
            raise Broken(f'it has "{name}", and only text is trained (if the answer needs none, give --field {name}=)')
        if kind in ("input_ids", "completion_mask", "assistant_masks"):
            raise Broken(f'it has "{name}", and lines are tokenized here (to use its text, give --field {name}=)')
        if "text" in example:
            if not NOTE_FIELD.fullmatch(kind):
                fix = f"give --field label={name} to learn that, or --field {name}= to pass it over"
                raise Broken(f'"text" would be trained without its "{name}" ({fix})')
        elif kind == "chosen":
            if list(strings(value))[-1:] != [texts_of(example)[1]]:
                raise Broken(_PREFERENCE)
        elif kind in INPUT_FIELDS or (kind in REPLY_FIELDS and _ends_unanswered(example)):
            trained = "\n".join(strings(example))
            if not is_repeated(value, trained):
                raise Broken(_would_be_lost(name))


def _check_is_not_withheld(unused: Mapping[Any, Any], example: Example) -> None:
    for name, value in unused.items():
        is_mark = str(name).casefold().rpartition(".")[2] in ("train", "training")
        if is_mark and str(value).strip().casefold() in _SPELLINGS_OF_NO:
            raise Withheld(f'its "{name}" marks an answer that should not be learnt', example)
    trained = [*strings({**example, "id": None})]
    for name, value in unused.items() if "text" not in example else ():  # a lone text has only notes beside it
        if may_matter(str(name), value, trained):
            raise UnusedField(_would_be_lost(str(name)[:40]), example)


def _would_be_lost(name: str) -> str:
    name = name.strip()
    fix = f"put it in with --field, or pass it over with --field {name}="
    return f'it would be trained without its "{name}" ({fix})'


def _ends_unanswered(example: Example) -> bool:
    return turns_of(example)[0][-1]["role"] != "assistant"


def _check_depth(values: list[Any]) -> None:
    for _ in range(MAX_DEPTH):
        nested = [each.values() if isinstance(each, Mapping) else each for each in values if _is_nested(each)]
        if not (values := [inner for each in nested for inner in each]):
            return
    raise Broken(f"it is nested over {MAX_DEPTH} deep")


def _is_nested(value: object) -> bool:
    return not isinstance(value, str) and isinstance(value, list | tuple | Mapping)


def _check_marks(record: Mapping[str, Any], used: set[str]) -> None:
    """A line's `weight` may be a parcel's, so only none at all is a mark."""
    weight = record.get("weight")
    if isinstance(weight, int | float | str) and _is_nothing(weight):
        raise Broken('it has a "weight" of 0, which marks an answer that should not be learnt')
    if mark := next((x for x in _LINE_MARKS if x not in used and _cell(record, x) not in (None, True)), None):
        fix = f"if it means something else, give --field {mark}="
        raise Broken(f'its "{mark}" is not true, which may mark a bad answer ({fix})')
    if mark := next((mark for mark in ("train", "training") if _cell(record, mark) is False), None):
        raise Broken(f'its "{mark}" is false, which marks an answer that should not be learnt')


def _cell(record: Mapping[str, Any], name: str) -> object:
    """A mark's value, which a table spells as text."""
    spellings = {"true": True, "1": True, "false": False, "": None}
    return spellings.get(value.casefold(), value) if isinstance(value := record.get(name), str) else value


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
    example: Example = {"messages": list(map(_message, given)), "prompt_turns": len(prompt), "options": options}
    turns, answers = turns_of(example) if given else ([], [])
    if not answers:
        raise Broken('it has no turn of the role "assistant" to learn from')
    if (unscored := [at for at in answers if not _is_to_be_learnt(given[at])]) == answers:
        raise Broken("each of its assistant's turns is marked as not to be learnt")
    if any(turn.get("function_call") for turn in turns):
        raise Broken('a turn has a "function_call", which templates do not write (put it in "tool_calls")')
    if answers[0] and not any((turn.get("content") or "").strip() for turn in turns[: answers[0]]):
        raise Broken("all that comes before its first answer is empty")
    for turn in (turns[at] for at in answers if at not in unscored):
        if not (turn.get("tool_calls") or (turn.get("content") or "").strip()):
            raise Broken("an assistant's turn is empty")
    return example | ({"unscored": unscored} if unscored else {})


def _is_to_be_learnt(turn: Message) -> bool:
    parts = turn["content"] if isinstance(turn.get("content"), list) else []
    for mark in _TURN_MARKS:
        if turn.get(mark) not in (None, True, False):
            raise Broken(f'a turn\'s "{mark}" is not 1 or true, and not 0 or false')
        if any(isinstance(part, Mapping) and part.get(mark) not in (None, True) for part in parts):
            raise Broken(f'the "{mark}" of a part of a turn is not 1 or true (a turn is learnt whole, or not at all)')
    return not turn.get("masked") and all(turn.get(mark) in (None, True) for mark in _TURN_MARKS)


def _message(turn: Any) -> Message:
    """A turn in the form by which it is known, with a `role` and any `content` as one text."""
    if isinstance(turn, Mapping) and any(is_given(turn[x]) and MEDIA_FIELD.fullmatch(str(x)) for x in turn):
        raise Broken("a turn has a part that is not text")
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
            return others | {"role": {"human": "user", "gpt": "assistant"}.get(role, role), "content": content}
    raise Broken('a turn lacks its "role" or its "content"')


def _text_of_part(part: object) -> str:
    match part:
        case {"type": str(kind)} if kind not in ("text", "input_text", "output_text"):
            pass
        case {"text": str(text)} | str(text):
            return text
    raise Broken("a turn has a part that is not text")


def _standard_turn(turn: Message) -> Message:
    """The turn with transformers' name for its role, and with its calls' arguments as mappings."""
    if (role := _ROLES.get(named := turn["role"].strip().casefold())) is None:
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
