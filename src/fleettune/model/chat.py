"""A model's chat template: renders a conversation as transformers does, and finds the assistant's turns in the text."""

import json
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from itertools import product
from typing import Any, NoReturn

from jinja2 import TemplateError, nodes
from jinja2.ext import Extension, loopcontrols
from jinja2.meta import find_undeclared_variables
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from fleettune.errors import UserError
from fleettune.model.shapes import REASONING_FIELDS, Message
from fleettune.model.unused import strings

_OPEN, _CLOSE, _STAND_IN = "\ufdd0", "\ufdd1", "\ufdd2"  # Unicode keeps these for a program's internal use

Span = tuple[int, int]


class LostTurn(Exception):
    """The template does not write a turn, or not where it can be found."""


class ChatTemplate:
    def __init__(self, settings: Mapping[str, str]) -> None:
        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationMarks, loopcontrols]
        )
        environment.filters["tojson"] = partial(json.dumps, ensure_ascii=False)
        environment.globals |= {"raise_exception": _raise, "strftime_now": lambda form: datetime.now().strftime(form)}
        names: dict[str, str | None] = {"documents": None, "tools": None}
        names |= {name: token for name, token in settings.items() if name.endswith("_token")}
        sources = settings["chat_template"], settings.get("tool_use_template", settings["chat_template"])
        try:
            if "eos_token" not in names and "eos_token" in find_undeclared_variables(environment.parse(sources[0])):
                raise UserError("The model's chat template writes an eos_token: name one in tokenizer_config.json.")
            templates = {source: environment.from_string(source, names) for source in set(sources)}
            self._template, self._template_with_tools = (templates[source] for source in sources)
        except TemplateError as error:
            raise UserError(f"The model's chat template is not valid ({error}): mend it, or remove it.") from None

    def prompt(self, messages: Sequence[Message], options: Mapping[str, Any]) -> str:
        """The text that the assistant's next turn would follow."""
        return _unmarked(self._render(messages, options, add_generation_prompt=True))

    def render(
        self, messages: Sequence[Message], turns: list[int], options: Mapping[str, Any]
    ) -> tuple[str, list[Span]]:
        """The text, and where in it the assistant's messages with the indices `turns` lie."""
        text = _unmarked(marked := self._render(messages, options))
        answers = [index for index, message in enumerate(messages) if message["role"] == "assistant"]
        self._check_all_is_written(messages, turns if text == marked else [], options)
        if text == marked:
            return text, [self._find_turn(text, messages, index, options) for index in turns]
        edges = [mark.start() - count for count, mark in enumerate(re.finditer(f"[{_OPEN}{_CLOSE}]", marked))]
        spans = list(zip(edges[::2], edges[1::2], strict=True))
        if len(spans) == len(answers):
            return text, [spans[answers.index(index)] for index in turns]
        if turns != answers[-len(turns) :]:
            raise LostTurn
        start = _shared(text, self.prompt(messages[: turns[0]], options)) if turns != answers else 0
        return text, [(max(start, begin), end) for begin, end in spans if end > start]

    def left_out(self, messages: Sequence[Message], turns: list[int], options: Mapping[str, Any]) -> str | None:
        """The name of a field on which the text does not depend: the tools, or the reasoning of one of these turns."""
        if tools := options.get("tools"):
            text = self._render(messages, options)
            is_spelt_out = all(each in text or json.dumps(each) in text for each in strings(tools))
            if not is_spelt_out and text == self._render(messages, {**options, "tools": None}):
                return "tools"
        for index, name in product(turns, REASONING_FIELDS):
            if any(each.strip() for each in strings(messages[index].get(name))):
                without = {key: value for key, value in messages[index].items() if key not in REASONING_FIELDS}
                others = [*messages[:index], without, *messages[index + 1 :]]
                if self._render(others, options) == self._render(messages, options):
                    return name
        return None

    def _check_all_is_written(
        self, messages: Sequence[Message], to_find: list[int], options: Mapping[str, Any]
    ) -> None:
        """Templates write calls in many ways, so it also checks that a call's span has all of it, and no other turn."""
        tags, tagged, own = list[str](), list[Message](), list[set[str]]()
        for turn in messages:
            earlier = len(tags)
            tagged.append(_tagged(turn, tags))
            own.append(set(tags[earlier:]))
        if not set(tags) <= _tags_in(text := self._render(tagged, options)):
            raise LostTurn
        for index in (index for index in to_find if messages[index].get("tool_calls")):
            if _tags_in(text[slice(*self._find_turn(text, tagged, index, options))]) != own[index]:
                raise LostTurn

    def _find_turn(self, text: str, messages: Sequence[Message], index: int, options: Mapping[str, Any]) -> Span:
        """A turn's span, from its prompt's end to its own, for a template without `{% generation %}`."""
        before = ""
        with suppress(TemplateError):  # some cannot render an empty conversation
            before = self.prompt(messages[:index], options)
        through = self._render(messages[: index + 1], options)
        if text.startswith(before) and text.startswith(through):
            return len(before), len(through)
        # Some write a turn otherwise once it is not the last, as by dropping its reasoning. So find its content.
        swapped = [*messages[:index], {**messages[index], "content": _STAND_IN}, *messages[index + 1 :]]
        head, found, tail = self._render(swapped, options).partition(_STAND_IN)
        if found and not messages[index].get("tool_calls"):
            start, end = _shared(text, head), len(text) - _shared(text[::-1], tail[::-1])
            closing = self._render(swapped[: index + 1], options).partition(_STAND_IN)[2]
        else:
            # A call's content may be empty, or not written. So find the tool's name, and what surrounds it.
            swapped[index] = _tagged(messages[index], [])
            end = _shared(text, self._render(swapped, options))
            if (place := _shared(through, self._render(swapped[: index + 1], options))) == len(through):
                raise LostTurn
            opening, closing = through[_shared(before, through) : place], through[place:]
            start = end - _shared(text[:end][::-1], opening[::-1])
        return len(before) if text.startswith(before) else start, end + _shared(text[end:], closing)

    def _render(self, messages: Sequence[Message], options: Mapping[str, Any], **more: bool) -> str:
        template = self._template if options.get("tools") is None else self._template_with_tools
        given = ({key: value for key, value in turn.items() if value is not None} for turn in messages)
        turns = list(map(_with_reasoning_by_any_name, given))
        return template.render({"add_generation_prompt": False, **options, **more}, messages=turns)


class _GenerationMarks(Extension):
    """Puts marks around what a template wraps in `{% generation %}`."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> list[nodes.Node]:
        next(parser.stream)
        body = parser.parse_statements(("name:endgeneration",), drop_needle=True)
        return [nodes.Output([nodes.Const(_OPEN)]), *body, nodes.Output([nodes.Const(_CLOSE)])]


def _with_reasoning_by_any_name(turn: Message) -> Message:
    """Applications and templates differ in what they call it, and transformers makes up for that."""
    for name in ("reasoning_content", "thinking", "reasoning"):
        if name in turn:
            return {"thinking": turn[name]} | dict(turn) | {"reasoning_content": turn[name]}
    return turn


def _tagged(turn: Message, tags: list[str]) -> Message:
    """The turn with a new tag after the name of each tool that it calls, or else after its content."""

    def with_tag(part: Message, field: str) -> Message:
        tags.append(f"770{len(tags)}077")
        return {**part, field: f"{part.get(field)}_{tags[-1]}"}

    def call_with_tag(call: Message) -> Message:
        return (
            {**call, "function": with_tag(call["function"], "name")} if "function" in call else with_tag(call, "name")
        )

    if calls := turn.get("tool_calls"):
        return {**turn, "tool_calls": list(map(call_with_tag, calls))}
    return with_tag(turn, "content") if (turn.get("content") or "").strip() else turn


def _tags_in(text: str) -> set[str]:
    return set(re.findall(r"_(770\d+077)", text))


def _unmarked(text: str) -> str:
    return text.replace(_OPEN, "").replace(_CLOSE, "")


def _shared(one: str, other: str) -> int:
    """The length of their common beginning."""
    return next((at for at, (a, b) in enumerate(zip(one, other, strict=False)) if a != b), min(len(one), len(other)))


def _raise(message: str) -> NoReturn:
    raise TemplateError(message)
