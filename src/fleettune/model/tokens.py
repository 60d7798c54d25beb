"""Turns an example into tokens, and says which of them are scored. `docs/data.md` has the rules for each shape."""

from pathlib import Path
from typing import NamedTuple

from fleettune.errors import UserError
from fleettune.model.chat import ChatTemplate, LostTurn
from fleettune.model.config import ModelConfig
from fleettune.model.shapes import Example
from fleettune.model.tokenizer_settings import open_tokenizer

DEFAULT_LIMIT = 192
MAX_TOKEN_CHARACTERS = 32
"""Text that is this many times longer than the token limit is cut before it is tokenized, to bound the memory."""


class Encoded(NamedTuple):
    ids: list[int]
    answer: int  # how many of the last ids there are from the first scored one on
    trimmed: bool  # it was cut to the limit
    ignored: tuple[int, ...] = ()  # the places in the answer that are not scored, such as a user's later turns

    @property
    def scored(self) -> int:
        return self.answer - len(self.ignored)


class Unusable(Exception):
    """Why an example is skipped. It never quotes the example."""


_TOO_LONG = "the answer is too long for the token limit"


class Encoder:
    def __init__(self, folder: Path | str, limit: int = DEFAULT_LIMIT) -> None:
        self.limit = limit
        self._longest = MAX_TOKEN_CHARACTERS * limit
        config = ModelConfig.load(folder)
        self._eos_id, self._vocab = config.eos_id, config.vocab
        self._tokenizer, settings = open_tokenizer(Path(folder))
        self._eos = settings.get("eos_token") or self._tokenizer.id_to_token(self._eos_id) or ""
        self._start_id = self._tokenizer.token_to_id(settings.get("bos_token", ""))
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
            if "messages" in example:
                encoded = self._conversation(example)
            else:
                encoded = self._text(example["text"]) if "text" in example else self._pair(example)
        except (TypeError, UnicodeError):  # JSON can spell half a surrogate pair
            raise Unusable("the text is not valid Unicode") from None
        if max(encoded.ids) >= self._vocab:
            raise Unusable("it has a special token that the model lacks")
        return encoded

    def _pair(self, example: Example) -> Encoded:
        prompt, completion = example["prompt"], example["completion"]
        if len(completion) > self._longest:
            raise Unusable(_TOO_LONG)
        prompt_ids, answer_ids = self._ids(prompt[-self._longest :] + "\n"), [*self._ids(completion), self._eos_id]
        room = self.limit - len(answer_ids)
        if room < 1 or not prompt_ids:
            raise Unusable(_TOO_LONG)
        return Encoded(
            prompt_ids[-room:] + answer_ids, len(answer_ids), len(prompt_ids) > room or len(prompt) > self._longest
        )

    def _text(self, text: str) -> Encoded:
        whole = text if text.endswith(self._eos) else text + self._eos
        ids = self._tokenizer.encode(whole[: self._longest]).ids
        if len(ids) < 2:
            raise Unusable("there is nothing to score")
        kept = ids[: self.limit]
        return Encoded(kept, len(kept) - 1, len(ids) > self.limit or len(whole) > self._longest)

    def _conversation(self, example: Example) -> Encoded:
        if self.chat is None:
            raise Unusable("the model has no chat template (put a chat_template.jinja in the servers' model folder)")
        try:
            text, spans = self.chat.render(example["messages"], example["prompt_turns"], example["options"])
        except LostTurn:
            raise Unusable("the model's chat template leaves out a turn, or a call to a tool") from None
        except Exception as error:  # a template is a program, and may raise anything
            raise Unusable("the model's chat template refuses the conversation") from error
        if not spans:
            raise Unusable("there is nothing to score")
        if (excess := max(0, spans[-1][1] - self._longest)) > spans[-1][0]:
            raise Unusable(_TOO_LONG)
        tokens = self._tokenizer.encode(text[excess : spans[-1][1] + self._longest], add_special_tokens=False)
        turns = [
            next(
                (turn for turn, (first, stop) in enumerate(spans, 1) if start + excess < stop and end + excess > first),
                0,
            )
            for start, end in tokens.offsets
        ]
        opening = self._ids(text[:MAX_TOKEN_CHARACTERS])[:1] if excess else tokens.ids[:1]
        return self._fit(tokens.ids, turns, opening if opening == [self._start_id] else [], was_cut=excess > 0)

    def _fit(self, ids: list[int], turns: list[int], start_ids: list[int], was_cut: bool) -> Encoded:
        """`turns` has the number of each token's scored turn, or 0. The start token and the last turn must stay."""
        if not (last := max(turns, default=0)):
            raise Unusable("there is nothing to score")
        if len(ids) > self.limit or was_cut:
            stop = len(turns) - turns[::-1].index(last)
            first = max(stop - self.limit + len(start_ids), 0 if was_cut else len(start_ids))
            if first >= turns.index(last) and (was_cut or first > len(start_ids)):
                raise Unusable(_TOO_LONG)
            ids, turns, was_cut = start_ids + ids[first:stop], [0] * len(start_ids) + turns[first:stop], True
        scored = [place for place, turn in enumerate(turns) if turn and place]
        if not scored:
            raise Unusable("there is nothing to score")
        answer = turns[scored[0] :]
        return Encoded(ids, len(answer), was_cut, tuple(place for place, turn in enumerate(answer) if not turn))

    def prompt(self, text: str, plain: bool = False) -> list[int]:
        """Encodes a user's turn, or a plain pair's prompt, which is all that a model without a template has."""
        if plain or self.chat is None:
            return self._ids(text + "\n")
        return self._ids(self.chat.prompt([{"role": "user", "content": text}], {}))

    def end_ids(self) -> set[int]:
        """The tokens that end an answer: the eos, and the one with which the template closes a turn."""
        turns = [{"role": "user", "content": "?"}, {"role": "assistant", "content": "!"}]
        text = self.chat.render(turns, 0, {})[0] if self.chat else ""
        added = self._tokenizer.get_added_tokens_decoder()
        return {self._eos_id, *[each for each in self._ids(text.rpartition("!")[2]) if each in added][:1]}

    def decode(self, ids: list[int], special: bool = False) -> str:
        return self._tokenizer.decode(ids, skip_special_tokens=not special)

    def _ids(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False).ids
