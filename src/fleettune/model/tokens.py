"""Turns an example into tokens, and says which of them are scored. `docs/formats.md` has the rules for each shape."""

from contextlib import suppress
from functools import cached_property
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleettune.errors import UserError
from fleettune.model.batch import Branch, Tokens
from fleettune.model.chat import ChatTemplate, LostTurn
from fleettune.model.config import ModelConfig
from fleettune.model.shapes import Broken, Example, Message, texts_of, turns_of
from fleettune.model.tokenizer_settings import BARE_PAIRS, open_tokenizer

DEFAULT_LIMIT = 1024
SMALL_MODEL_LIMIT = 192
MAX_TOKEN_CHARACTERS = 32
"""Text that is this many times longer than the token limit is cut before it is tokenized, to bound the memory."""


class Encoded(NamedTuple):
    ids: list[int]
    answer: int  # how many of the last ids there are from the first scored one on
    trimmed: bool  # it was cut to the limit
    ignored: tuple[int, ...] = ()  # the places in the answer that are not scored, such as a user's later turns
    branches: tuple[Branch, ...] = ()  # earlier turns whose prompts the ids do not begin with, the latest first

    @property
    def scored(self) -> int:
        return self.answer - len(self.ignored) + sum(each.answer - len(each.ignored) for each in self.branches)

    @property
    def size(self) -> int:
        """Its tokens, with those that its branches add."""
        return len(self.ids) + sum(len(each.own_ids) for each in self.branches)

    def as_tokens(self) -> Tokens:
        return np.array(self.ids), self.answer, self.ignored, self.branches


class Unusable(Exception):
    """Why an example is skipped. It never quotes the example."""


_TOO_LONG = "the answer is too long for the token limit"


class Encoder:
    def __init__(self, folder: Path | str, limit: int = SMALL_MODEL_LIMIT, bare_pairs: bool = False) -> None:
        """`bare_pairs` is the ledger's `State.bare_pairs`. A device has it in the folder that it downloaded."""
        self.limit = limit
        self._longest = MAX_TOKEN_CHARACTERS * limit
        config = ModelConfig.load(folder)
        self._eos_id, self._vocab = config.eos_id, config.vocab
        self._tokenizer, settings = open_tokenizer(Path(folder))
        self._eos = settings.get("eos_token") or self._tokenizer.id_to_token(self._eos_id) or ""
        self._bos_id = self._tokenizer.token_to_id(settings.get("bos_token", ""))
        sample = self._tokenizer.encode("a")
        self._start_ids = sample.ids[: len(list(takewhile(bool, sample.special_tokens_mask)))]
        self.pair_start_ids = [] if bare_pairs or BARE_PAIRS in settings else self._start_ids
        for index, token in self._tokenizer.get_added_tokens_decoder().items():
            if index >= config.vocab and (not token.special or token.content == self._eos):
                raise UserError(f"{folder} has no embedding for its token {token.content!r}: remove it, or add one.")
        self.chat = ChatTemplate(settings) if "chat_template" in settings else None

    def encode(self, prompt: str, completion: str) -> Encoded | None:
        return self.encode_example({"prompt": prompt, "completion": completion})

    def encode_example(self, example: Example) -> Encoded | None:
        try:
            return self.encode_or_explain(example)
        except Unusable:
            return None

    def encode_or_explain(self, example: Example) -> Encoded:
        try:
            if "text" in example:
                encoded = self._text(example["text"])
            else:
                encoded = self._conversation(example) if self._is_chat(example) else self._pair(*texts_of(example))
        except Broken as why:  # a replaced secret has spoilt a call's JSON
            raise Unusable(str(why)) from None
        except (TypeError, UnicodeError):  # JSON can spell half a surrogate pair
            raise Unusable("the text is not valid Unicode") from None
        if max(encoded.ids) >= self._vocab:
            raise Unusable("it has a special token that the model lacks")
        return encoded

    def _is_chat(self, example: Example) -> bool:
        return "messages" in example or ("is_request" in example and self.chat is not None)

    def _pair(self, prompt: str, completion: str) -> Encoded:
        if len(completion) > self._longest:
            raise Unusable(_TOO_LONG)
        if is_cut := len(prompt) > 2 * self._longest:
            prompt = prompt[: self._longest] + prompt[-self._longest :]
        prompt_ids, answer_ids = self.prompt(prompt, plain=True), self._ids(completion)
        answer_ids += [self._eos_id] * (answer_ids[-1:] != [self._eos_id])
        return self._fit(prompt_ids + answer_ids, [0] * len(prompt_ids) + [1] * len(answer_ids), is_cut)

    def _text(self, text: str) -> Encoded:
        whole = text if text.endswith(self._eos) else text + self._eos
        ids = _started(self._ids(whole[: self._longest]), self._start_ids)
        if len(ids) < 2:
            raise Unusable("there is nothing to score")
        kept = ids[: self.limit]
        return Encoded(kept, len(kept) - 1, len(ids) > self.limit or len(whole) > self._longest)

    def _conversation(self, example: Example) -> Encoded:
        if self.chat is None:
            raise Unusable("the model has no chat template (put a chat_template.jinja in the servers' model folder)")
        given, scored = turns_of(example)
        messages, options = list(map(self._without_its_end, given)), example.get("options", {})
        try:
            text, spans = self.chat.render(messages, scored, options)
            lost = self.chat.left_out(messages, scored, options)
        except LostTurn:
            raise Unusable("the model's chat template leaves out a turn, or a call to a tool") from None
        except Exception as error:  # a template is a program, and may raise anything
            raise Unusable("the model's chat template refuses the conversation") from error
        if lost:
            raise Unusable(f'the model\'s chat template leaves out its "{lost}" (pass it over with --field {lost}=)')
        if not spans:
            raise Unusable("there is nothing to score")
        if (tail := spans[-1][1] - self._longest) > spans[-1][0]:
            raise Unusable(_TOO_LONG)
        end, ids, turns = spans[-1][1] + self._longest, list[int](), list[int]()
        for begin, stop in [(0, self._longest), (tail, end)] if tail > self._longest else [(0, end)]:
            tokens = self._tokenizer.encode(text[begin:stop], add_special_tokens=False)
            ids += tokens.ids
            turns += (
                next((turn for turn, (a, b) in enumerate(spans, 1) if begin + start < b and begin + past > a), 0)
                for start, past in tokens.offsets
            )
        return self._fit(ids, turns, is_cut=tail > self._longest)

    def _without_its_end(self, turn: Message) -> Message:
        """An answer may spell an end token itself, though the template writes one."""
        content = (turn.get("content") or "").rstrip() if turn["role"] == "assistant" else ""
        spelt = next(filter(content.endswith, self._spare_ends), "")
        return {**turn, "content": content.removesuffix(spelt)} if spelt else turn

    @cached_property
    def _spare_ends(self) -> list[str]:
        ends = [token for each in self.end_ids() if (token := self._tokenizer.id_to_token(each))]
        return ends if any(each in self._around_an_answer[1] for each in ends) else []

    def _fit(self, ids: list[int], turns: list[int], is_cut: bool) -> Encoded:
        """`turns` has the number of each token's scored turn, or 0.

        Over the limit, the last scored turn stays whole, and the start and the end of what precedes it share the rest.
        """
        if not (last := max(turns, default=0)):
            raise Unusable("there is nothing to score")
        if is_cut := is_cut or len(ids) > self.limit:
            stop = len(turns) - turns[::-1].index(last)
            ids, turns = ids[:stop], turns[:stop]
        if (excess := len(ids) - self.limit) > 0:
            if (room := turns.index(last) - excess) < 1 + (ids[0] == self._bos_id):
                raise Unusable(_TOO_LONG)
            gap = slice(room // 2, room // 2 + excess)
            torn = set(turns[gap])
            del ids[gap], turns[gap]
            turns = [0 if turn in torn else turn for turn in turns]
        scored = [place for place, turn in enumerate(turns) if turn and place]
        if not scored:
            raise Unusable("there is nothing to score")
        answer = turns[scored[0] :]
        return Encoded(ids, len(answer), is_cut, tuple(place for place, turn in enumerate(answer) if not turn))

    def prompt(self, text: str, plain: bool = False) -> list[int]:
        """Encodes a user's turn, or a plain pair's prompt, which is all that a model without a template has."""
        if plain or self.chat is None:
            return _started(self._ids(text + "\n"), self.pair_start_ids)
        return self._ids(self.chat.prompt([{"role": "user", "content": text}], {}))

    def end_ids(self) -> set[int]:
        """The tokens that end an answer: the eos, and the one with which the template closes a turn."""
        added = self._tokenizer.get_added_tokens_decoder()
        return {self._eos_id, *[each for each in self._ids(self._around_an_answer[1]) if each in added][:1]}

    def answer_in(self, written: list[int], special: bool = False) -> str:
        """Without what the template has the model write before any answer, such as an empty reasoning block."""
        return self.decode(written, special).removeprefix(self._around_an_answer[0])

    @cached_property
    def _around_an_answer(self) -> tuple[str, str]:
        turns = [{"role": "user", "content": "?"}, {"role": "assistant", "content": "!"}]
        with suppress(Exception):  # a template is a program, and one that refuses this has trained no such turn
            if self.chat:
                text, [(start, _), *_] = self.chat.render(turns, [1], {})
                before, _, after = text.rpartition("!")
                return before[start:], after
        return "", ""

    def decode(self, ids: list[int], special: bool = False) -> str:
        return self._tokenizer.decode(ids, skip_special_tokens=not special)

    def _ids(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False).ids


def _started(ids: list[int], start_ids: list[int]) -> list[int]:
    """With the start token once, though a text may spell it itself."""
    return ids if ids[: len(start_ids)] == start_ids else start_ids + ids
