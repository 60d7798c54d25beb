"""A model's chat template: the prompt that transformers builds for a turn, and the text that the model should add."""

import json
import re
from collections.abc import Mapping, Sequence
from datetime import datetime
from functools import partial
from typing import Any, NoReturn

from jinja2 import TemplateError, nodes
from jinja2.ext import Extension, loopcontrols
from jinja2.meta import find_undeclared_variables
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from fleettune.errors import UserError
from fleettune.model.shapes import REASONING_FIELDS, Message
from fleettune.model.unused import strings

Options = Mapping[str, Any]
"""A template's variables, such as `tools`."""

_STAND_IN, _QUESTION_END = "\ufdd2", "\ufdd3"  # Unicode keeps these for a program's internal use
_OTHER_PROMPT = (
    "the model's chat template writes the answer after another prompt than the one that it serves "
    '(if it reasons by a switch, give "chat_template_kwargs" as it will be served)'
)
_OPEN_PROMPT = (
    "the model's chat template ends a prompt with an opening, such as <think>, from which the answer does not go on "
    "(give the answer its reasoning, or use a template without that opening)"
)
_LOST_TURN = "the model's chat template leaves out a turn, or a call to a tool"
_LOST_TEXT = "the model's chat template leaves out the text beside a call to a tool (give each a turn of its own)"
_LOST_PART = "the model's chat template leaves out a part of an answer, such as its reasoning"
_INNER_END = "an answer has an end token before its end"


class Unwritten(Exception):
    """Why a conversation cannot be trained as it would be served. It never quotes the conversation."""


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

    def prompt(self, messages: Sequence[Message], options: Options) -> str:
        """The text that the assistant's next turn would follow."""
        return self._render(messages, options, add_generation_prompt=True)

    def exchange(self, messages: Sequence[Message], options: Options, ends: Sequence[str]) -> tuple[str, str]:
        """The prompt of the last message, and what the model should write after it, through the first of `ends`.

        Raises `Unwritten` unless that has all of the message.
        """
        *earlier, turn = messages
        prompt, content = self.prompt(earlier, options), turn.get("content") or ""
        answer = _through_first(ends, self._answer(prompt, earlier, turn, options))
        if turn.get("tool_calls") or any(turn.get(name) for name in REASONING_FIELDS):
            tags = _Tags()
            tags.check(_through_first(ends, self._answer(prompt, earlier, tags.on_answer(turn), options)))
        if not _is_written(content, prompt, answer):
            raise Unwritten(_INNER_END if any(end in content for end in ends) else _LOST_PART)
        return prompt, answer

    def check_context(self, messages: Sequence[Message], options: Options) -> None:
        """Raises `Unwritten` if the last message's prompt lacks an earlier turn, a speaker's name or the tools."""
        tags = _Tags()
        *earlier, turn = map(tags.on_name, messages)
        earlier = list(map(tags.on_context, earlier))
        prompt = self.prompt(earlier, options)
        tags.check(prompt + self._render([*earlier, turn], options) if turn.get("name") else prompt)
        if tools := options.get("tools"):
            is_spelt_out = all(each in prompt or json.dumps(each) in prompt for each in strings(tools))
            if not is_spelt_out and prompt == self.prompt(earlier, {**options, "tools": None}):
                raise Unwritten(_lost_field("tools"))

    def around_an_answer(self) -> tuple[str, str]:
        """What the model should write before any plain answer, such as an empty reasoning block, and after it."""
        asked, answered = {"role": "user", "content": "?"}, _assistant(_STAND_IN)
        prompt = self.prompt([asked], {})
        before, _, after = self._render([asked, answered], {}).partition(_STAND_IN)
        return before.removeprefix(prompt) if before.startswith(prompt) else "", after

    def _answer(self, prompt: str, earlier: Sequence[Message], turn: Message, options: Options) -> str:
        """What the template writes for the turn while it is the last, less what the prompt has of that."""
        whole = self._render([*earlier, turn], options)
        if whole.startswith(prompt):
            return whole.removeprefix(prompt)
        # Some write the question otherwise once it is answered, as by moving the system's text. So begin after it.
        question = {**earlier[-1], "content": (earlier[-1].get("content") or "") + _QUESTION_END}

        def after_the_question(*answers: Message) -> str:
            text = self._render([*earlier[:-1], question, *answers], options, add_generation_prompt=not answers)
            if _QUESTION_END not in text:
                raise Unwritten(_OTHER_PROMPT)
            return text.rpartition(_QUESTION_END)[2]

        asked, written = after_the_question(), after_the_question(turn)
        if written.startswith(asked):
            return written.removeprefix(asked)
        if written.startswith(asked.rstrip()):
            return written.removeprefix(asked.rstrip()).lstrip()
        header, _, closing = after_the_question(_assistant(_STAND_IN)).partition(_STAND_IN)
        header = header.rstrip()
        if not (asked.startswith(header) and written.startswith(header)):
            raise Unwritten(_OTHER_PROMPT)
        # The prompt begins the turn. If the template would cut that opening out of an answer, it is a whole block.
        opening, content = asked.removeprefix(header).strip(), (turn.get("content") or "").lstrip()
        if opening not in after_the_question(_assistant(opening + _STAND_IN)):
            return written.removeprefix(header).lstrip()
        has_reasoning = content.startswith(opening) or not _is_written(content, "", written)
        if turn.get("tool_calls") or not has_reasoning:
            raise Unwritten(_OPEN_PROMPT)
        return content.removeprefix(opening).lstrip() + closing

    def _render(self, messages: Sequence[Message], options: Options, add_generation_prompt: bool = False) -> str:
        template = self._template if options.get("tools") is None else self._template_with_tools
        turns = list(map(_as_transformers_gives, messages))
        try:
            return template.render(options, add_generation_prompt=add_generation_prompt, messages=turns)
        except Exception as error:  # a template is a program, and may raise anything
            raise Unwritten("the model's chat template refuses the conversation") from error


class _GenerationMarks(Extension):
    """Passes over `{% generation %}`. What is scored follows from the prompts, which those marks may contradict."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> list[nodes.Node]:
        next(parser.stream)
        return parser.parse_statements(("name:endgeneration",), drop_needle=True)


class _Tags:
    """Puts a new tag in each part of some turns, so that a text shows which parts the template has written."""

    def __init__(self) -> None:
        self._causes: dict[str, str] = {}

    def on_answer(self, turn: Message) -> Message:
        calls = [self._on_call(call, with_arguments=True) for call in turn.get("tool_calls") or ()]
        if calls:
            turn = self._on(turn, "content", _LOST_TEXT) | {"tool_calls": calls}
        given = [name for name in REASONING_FIELDS if turn.get(name)]
        return self._on(turn, given[0], _lost_field(given[0])) if given else turn

    def on_context(self, turn: Message) -> Message:
        """A served prompt may lack an earlier answer's reasoning, and its text beside a call."""
        if calls := turn.get("tool_calls"):
            return {**turn, "tool_calls": [self._on_call(call, with_arguments=False) for call in calls]}
        return self._on(turn, "content", _LOST_TURN)

    def on_name(self, turn: Message) -> Message:
        return turn if turn["role"] == "tool" else self._on(turn, "name", _lost_field("name"))

    def check(self, text: str) -> None:
        """Raises `Unwritten` for the first part whose tag the text lacks."""
        found = set(re.findall(r"_770\d+077", text))
        for tag, cause in self._causes.items():
            if tag not in found:
                raise Unwritten(cause)

    def _on_call(self, call: Message, with_arguments: bool) -> Message:
        if "function" in call:
            return {**call, "function": self._on_call(call["function"], with_arguments)}
        tagged, arguments = self._on(call, "name", _LOST_TURN), call.get("arguments")
        if with_arguments and arguments and isinstance(arguments, dict):
            tagged["arguments"] = type(arguments)(arguments, tag=self._new(_LOST_TURN))
        return tagged

    def _on(self, part: Message, field: str, cause: str) -> dict[str, Any]:
        if not any(each.strip() for each in strings(part.get(field))):
            return dict(part)
        return {**part, field: f"{part[field]}{self._new(cause)}"}

    def _new(self, cause: str) -> str:
        tag = f"_770{len(self._causes)}077"
        self._causes[tag] = cause
        return tag


def _lost_field(name: str) -> str:
    return f'the model\'s chat template leaves out its "{name}" (pass it over with --field {name}=)'


def _is_written(content: str, prompt: str, answer: str) -> bool:
    """Whether the answer has all of the content but white space, and any beginning of it with which the prompt ends."""
    if content in answer:
        return True
    wanted, written, prompt_end = ("".join(each.split()) for each in (content, answer, prompt[-len(content) :]))
    return wanted in written or (prompt_end + written).rfind(wanted) > max(-1, len(prompt_end) - len(wanted))


def _through_first(ends: Sequence[str], text: str) -> str:
    """With the white space after that end, which stored centres and losses count (journal/served-tokens.md)."""
    stop = min((text.index(end) + len(end) for end in ends if end in text), default=len(text))
    return text[: len(text) - len(text[stop:].lstrip())]


def _assistant(content: str) -> Message:
    return {"role": "assistant", "content": content}


def _as_transformers_gives(turn: Message) -> Message:
    """Without null fields, and with any reasoning under each name that templates read."""
    if None in turn.values():
        turn = {key: value for key, value in turn.items() if value is not None}
    for name in REASONING_FIELDS:
        if turn.get(name):
            return dict(turn) | {"thinking": turn[name], "reasoning_content": turn[name]}
    return turn


def _raise(message: str) -> NoReturn:
    raise TemplateError(message)
