"""Turns an example into tokens, and says which of them are scored. `docs/formats.md` has the rules for each shape."""

from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleettune.errors import UserError
from fleettune.model.batch import Branch, Tokens, shareable
from fleettune.model.chat import ChatTemplate, Unwritten
from fleettune.model.config import ModelConfig
from fleettune.model.conversations import MAX_TOKEN_CHARACTERS, TOO_LONG, Chain, Conversations, without_middle
from fleettune.model.shapes import Broken, Example, texts_of, turns_of
from fleettune.model.tokenizer_settings import BARE_PAIRS, UNLEARNABLE_END, open_tokenizer

DEFAULT_LIMIT = 1024
SMALL_MODEL_LIMIT = 192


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
        self._conversations = Conversations(self._tokenizer, self.chat, self._eos_id, limit) if self.chat else None
        self._unlearnable_end = settings.get(UNLEARNABLE_END)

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
        if any(max(ids) >= self._vocab for ids in (encoded.ids, *(each.own_ids for each in encoded.branches))):
            raise Unusable("it has a special token that the model lacks")
        return encoded

    def _is_chat(self, example: Example) -> bool:
        return "messages" in example or ("is_request" in example and self.chat is not None)

    def _pair(self, prompt: str, completion: str) -> Encoded:
        if len(completion) > self._longest:
            raise Unusable(TOO_LONG)
        prompt_ids = self.prompt(without_middle(prompt, self._longest), plain=True)
        answer_ids = self._ids(_without_space_after(self._eos, completion))
        if answer_ids[-1:] != [self._eos_id]:
            answer_ids.append(self._eos_id)
        turns = [0] * len(prompt_ids) + [1] * len(answer_ids)
        return self._fit(prompt_ids + answer_ids, turns, is_cut=len(prompt) > 2 * self._longest)

    def _text(self, text: str) -> Encoded:
        whole = _without_space_after(self._eos, text).removesuffix(self._eos) + self._eos
        ids = _started(self._ids(whole[: self._longest]), self._start_ids)
        if len(ids) < 2:
            raise Unusable("there is nothing to score")
        kept = ids[: self.limit]
        return Encoded(kept, len(kept) - 1, len(ids) > self.limit or len(whole) > self._longest)

    def _conversation(self, example: Example) -> Encoded:
        if self._conversations is None:
            raise Unusable("the model has no chat template (put a chat_template.jinja in the servers' model folder)")
        if self._unlearnable_end:
            why = (
                f"the model cannot learn to write {self._unlearnable_end}, with which its chat template ends an answer"
            )
            raise Unusable(f"{why} (run `fleettune check` on a server for the token to use)")
        messages, scored = turns_of(example)
        try:
            (last, *earlier), is_cut = self._conversations.chains(messages, scored, example.get("options", {}))
        except Unwritten as why:
            raise Unusable(str(why)) from None
        return self._with_branches(self._fit(last.ids, last.turns, is_cut), earlier)

    def _with_branches(self, encoded: Encoded, chains: list[Chain]) -> Encoded:
        """As many as fit in the limit, in which shared text counts once."""
        before = np.array(encoded.ids)
        for chain in chains:
            answer, ignored = _scored_part(chain.turns)
            shared = shareable(before, np.array(chain.ids), answer)
            if encoded.size + len(chain.ids) - shared > self.limit:
                return encoded._replace(trimmed=True)
            branch = Branch(shared=shared, own_ids=chain.ids[shared:], answer=answer, ignored=ignored)
            encoded, before = encoded._replace(branches=(*encoded.branches, branch)), np.array(chain.ids)
        return encoded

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
                raise Unusable(TOO_LONG)
            gap = slice(room // 2, room // 2 + excess)
            torn = set(turns[gap])
            del ids[gap], turns[gap]
            turns = [0 if turn in torn else turn for turn in turns]
        answer, ignored = _scored_part(turns)
        return Encoded(ids=ids, answer=answer, trimmed=is_cut, ignored=ignored)

    def prompt(self, text: str, plain: bool = False) -> list[int]:
        """Encodes a user's turn, or a plain pair's prompt, which is all that a model without a template has."""
        if plain or self.chat is None:
            return _started(self._ids(text + "\n"), self.pair_start_ids)
        return self._ids(self.chat.prompt([{"role": "user", "content": text}], {}))

    def end_ids(self) -> set[int]:
        """The tokens that end an answer: the eos, and the one with which the template closes a turn."""
        return set(self._conversations.end_ids) if self._conversations else {self._eos_id}

    @property
    def closing_id(self) -> int | None:
        """The token with which the chat template ends an answer, if it has one."""
        return self._conversations.closing_id if self._conversations else None

    def special_ids(self) -> list[int]:
        added = self._tokenizer.get_added_tokens_decoder()
        return sorted(index for index, token in added.items() if token.special and index < self._vocab)

    def answer_in(self, written: list[int], special: bool = False) -> str:
        """Without what the template has the model write before any answer, such as an empty reasoning block."""
        return self.decode(written, special).removeprefix(self._conversations.opening if self._conversations else "")

    def decode(self, ids: list[int], special: bool = False) -> str:
        return self._tokenizer.decode(ids, skip_special_tokens=not special)

    def _ids(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False).ids


def _started(ids: list[int], start_ids: list[int]) -> list[int]:
    """With the start token once, though a text may spell it itself."""
    return ids if ids[: len(start_ids)] == start_ids else start_ids + ids


def _scored_part(turns: list[int]) -> tuple[int, tuple[int, ...]]:
    """An `Encoded`'s `answer` and `ignored`. Nothing predicts the first token."""
    first = next((place for place, turn in enumerate(turns) if turn and place), None)
    if first is None:
        raise Unusable("there is nothing to score")
    return len(turns) - first, tuple(place for place, turn in enumerate(turns[first:]) if not turn)


def _without_space_after(end: str, text: str) -> str:
    """A text that spells its end token may have a new line after it."""
    return text.rstrip() if end and text.rstrip().endswith(end) else text
