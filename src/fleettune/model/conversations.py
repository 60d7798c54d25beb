"""A conversation's tokens: each scored turn follows exactly the ids that a server would be given for its prompt."""

import re
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from itertools import accumulate, chain
from typing import NamedTuple

from tokenizers import Tokenizer

from fleettune.model.batch import MOST_SEQUENCES
from fleettune.model.chat import ChatTemplate, Options, Unwritten
from fleettune.model.shapes import Message

MAX_TOKEN_CHARACTERS = 32
"""Text that is this many times longer than the token limit is cut before it is tokenized, to bound the memory."""
TOO_LONG = "the answer is too long for the token limit"


class Chain(NamedTuple):
    """Scored turns, each of whose prompts begins with the one before and its answer."""

    ids: list[int]
    turns: list[int]
    """For each id, the index of its scored turn, or 0."""


class Conversations:
    def __init__(self, tokenizer: Tokenizer, chat: ChatTemplate, eos_id: int, limit: int) -> None:
        self._tokenizer, self._chat, self._eos_id, self._limit = tokenizer, chat, eos_id, limit
        self._longest = MAX_TOKEN_CHARACTERS * limit
        self.opening, closing = "", ""
        with suppress(Unwritten):  # a template that refuses this has trained no such turn
            self.opening, closing = chat.around_an_answer()
        added = tokenizer.get_added_tokens_decoder()
        self.closing_id = next((each for each in self._ids(closing) if each in added), None)
        """The token with which the template ends an answer, if it has one."""
        self.end_ids = {eos_id} if self.closing_id is None else {eos_id, self.closing_id}
        ends = [added[each] for each in self.end_ids if each in added]
        self._ends = [each.content for each in ends]
        # The tokenizer cuts a text before such a token, whatever surrounds it.
        plain = [re.escape(each.content) for each in ends if not (each.lstrip or each.single_word or each.normalized)]
        self._before_an_end = re.compile(f"(?={'|'.join(plain)})" if plain else "(?!)")

    def chains(self, given: Sequence[Message], scored: Sequence[int], options: Options) -> tuple[list[Chain], bool]:
        """The chains, the latest first, and whether anything was too long to be in them. Raises `Unwritten`.

        A conversation's first message has no prompt, and is only context.
        """
        scored = [index for index in scored if index]
        if not scored:
            raise Unwritten("there is nothing to score")
        messages = list(map(self._without_its_end, given[: scored[-1] + 1]))
        self._chat.check_context(messages, options)
        in_reach = self._in_reach(messages, scored)
        chains, is_cut = deque[Chain](maxlen=MOST_SEQUENCES), in_reach != scored
        ids_of_piece = cache(self._ids)

        def ids_of(text: str) -> list[int]:
            """Each turn's prompt repeats the pieces of the one before, which are tokenized once."""
            nonlocal is_cut
            pieces = self._before_an_end.split(text)
            is_cut |= max(map(len, pieces)) > 2 * self._longest
            return list(chain.from_iterable(ids_of_piece(without_middle(each, self._longest)) for each in pieces))

        for index in in_reach:
            prompt, answer = self._chat.exchange(messages[: index + 1], options, self._ends)
            if len(answer) > self._longest:
                if index == scored[-1]:
                    raise Unwritten(TOO_LONG)
                is_cut = True
                continue
            prompt_ids, answer_ids = self._exchange_ids(prompt, answer, ids_of)
            goes_on = bool(chains) and prompt_ids[: len(chains[-1].ids)] == chains[-1].ids
            turns = chains.pop().turns if goes_on else []
            turns += [0] * (len(prompt_ids) - len(turns)) + [index] * len(answer_ids)
            is_cut |= len(chains) == MOST_SEQUENCES
            chains.append(Chain(prompt_ids + answer_ids, turns))
        return list(reversed(chains)), is_cut

    def _exchange_ids(
        self, prompt: str, answer: str, ids_of: Callable[[str], list[int]]
    ) -> tuple[list[int], list[int]]:
        """The answer's ids have an end token, whether or not the template writes one."""
        prompt_ids = ids_of(prompt)
        # The prompt's last token may merge with the answer's first. The model cannot write that, so the answer is
        # then cut as it would be after a character that it does not merge with. Alone, it might gain a space.
        for before in prompt, "\n", "0":
            before_ids, whole_ids = ids_of(before), ids_of(before + answer)
            if whole_ids[: len(before_ids)] == before_ids:
                answer_ids = whole_ids[len(before_ids) :]
                return prompt_ids, [*answer_ids, self._eos_id] if self.end_ids.isdisjoint(answer_ids) else answer_ids
        raise Unwritten("the model's tokenizer cannot begin the answer where its prompt ends")

    def _in_reach(self, messages: Sequence[Message], scored: list[int]) -> list[int]:
        """Without the turns that a cut to the limit is sure to take. A word is at least one token, as a turn is."""
        words = (1 + len((turn.get("content") or "").split(maxsplit=self._limit)) for turn in messages)
        ends = list(accumulate(words))
        return [index for index in scored if ends[index] <= self._limit // 2 or ends[-1] - ends[index] < self._limit]

    def _without_its_end(self, turn: Message) -> Message:
        """An answer may spell an end token itself, though the template writes one."""
        if turn["role"] != "assistant" or self.closing_id is None:
            return turn
        content = (turn.get("content") or "").rstrip()
        spelt = next(filter(content.endswith, self._ends), "")
        return {**turn, "content": content.removesuffix(spelt)} if spelt else turn

    def _ids(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False).ids


def without_middle(text: str, kept: int) -> str:
    """At most `kept` characters from each end."""
    return text[:kept] + text[-kept:] if len(text) > 2 * kept else text
