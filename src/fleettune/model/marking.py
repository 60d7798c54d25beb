"""The whole model with an adapter, marking examples: the loss of each one's answer, and the answer that it would give.

One pass over the right answer gives the loss, and shows how much of that answer the model would have written itself.
Only from its first departure does the model write, a token at a time, on the caches which that pass left.
"""

from collections.abc import Collection, Generator, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from typing import NamedTuple, TypeVar

import numpy as np

from fleettune.model import kernels
from fleettune.model.arrays import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.config import ModelConfig
from fleettune.model.kernels.portable import Norm
from fleettune.model.layer import Layer
from fleettune.model.mixers.mixer import Cache, Prompt
from fleettune.model.projection import Start

T = TypeVar("T")
InPieces = Generator[None, None, T]
"""A computation that pauses often, so that its thread can do more urgent work between two pieces."""

GROUP_EXAMPLES, GROUP_TOKENS = 32, 3072
"""The most that is marked together. A written token costs a reading of all the weights, which the group shares."""
GROUP_STATE_BYTES = 200 << 20
"""A Gated DeltaNet's cache is megabytes however short the text, so a group of such a model has fewer examples."""
WORST_LOSS = 1e3
"""Stands for a loss that is not finite."""


class Question(NamedTuple):
    """An example's tokens, as `Encoded` has them, and the most that the model may write in place of its last turn."""

    ids: list[int]
    answer: int
    ignored: tuple[int, ...]
    most_tokens: int

    @property
    def last_turn(self) -> slice:
        """Its place among the ids."""
        first, ignored = len(self.ids) - self.answer, set(self.ignored)
        stop = 1 + max(place for place in range(self.answer) if place not in ignored)
        return slice(first + 1 + max((place for place in ignored if place < stop), default=-1), first + stop)


class Mark(NamedTuple):
    loss: float
    """In nats, summed over the scored tokens."""
    written: list[int]
    """The likeliest token each time, without the one that ends the answer."""


def grouped(questions: Sequence[Question], config: ModelConfig) -> Iterator[list[int]]:
    """The questions' indices, in groups whose answers are of like length, the longest first."""
    state_bytes = 4 * config.delta.key_dim * config.delta.values * config.mixers.count("delta_net")
    most_examples = min(GROUP_EXAMPLES, GROUP_STATE_BYTES // max(state_bytes, 1))
    group, tokens = list[int](), 0
    for index in sorted(range(len(questions)), key=lambda index: -questions[index].most_tokens):
        size = len(questions[index].ids) + questions[index].most_tokens
        if group and (len(group) >= most_examples or tokens + size > GROUP_TOKENS):
            yield group
            group, tokens = [], 0
        group.append(index)
        tokens += size
    if group:
        yield group


def until_end(ids: Sequence[int], end_ids: Collection[int]) -> list[int]:
    return list(takewhile(lambda token: token not in end_ids, ids))


def finished(work: InPieces[T]) -> T:
    while True:
        try:
            next(work)
        except StopIteration as end:
            return end.value


@dataclass
class _Writer:
    """An answer that is being written. Its last token has yet to go through the layers."""

    written: list[int]
    most_tokens: int
    place: int
    caches: list[Cache] = field(default_factory=list)
    """One for each layer."""


class Marker:
    """Several threads may share one. Unless it is `exact`, it multiplies in int8, as training does."""

    def __init__(self, base: BaseModel, adapter: Adapter, exact: bool = True) -> None:
        self._base, self._run = base, kernels.for_model(base.config, exact)
        start = Start(base, adapter, min(len(a_RI) for a_RI, _ in adapter.values()), is_steady=True)
        trained = {key: start.top(*key) for key in adapter}
        self._layers = [Layer(start, index, trained, self._run) for index in range(base.config.layers)]
        self.config = base.config
        self._norm = Norm(base.final_norm, base.config.norm_epsilon)

    @classmethod
    def for_sets(cls, base: BaseModel, adapter: Adapter) -> "Marker":
        """As the verdict and `evaluate` compute, so that they agree. Only a real model is worth rounding."""
        return cls(base, adapter, exact=base.config.is_small)

    def answer(self, prompt: Sequence[int], most_tokens: int, end_ids: Collection[int] = ()) -> list[int]:
        """The likeliest token each time, up to the eos or any of `end_ids`."""
        question = Question([*prompt, self._base.config.eos_id], 1, (), most_tokens)
        return finished(self.marking([question], {self._base.config.eos_id, *end_ids}))[0].written[:most_tokens]

    def marking(self, questions: Sequence[Question], end_ids: Collection[int]) -> InPieces[list[Mark]]:
        """The marks of one of `grouped`'s groups. An answer that is right is written whole, whatever its limit."""
        order = sorted(range(len(questions)), key=lambda index: questions[index].ids)  # that of a prefix tree
        batch = Batch.as_tree([(np.array(questions[at].ids), *questions[at][1:3]) for at in order])
        hidden_TD, kept = np.ascontiguousarray(self._base.embed(batch.inputs_T), np.float32), []
        for layer in self._layers:
            hidden_TD, graph = layer.forward(hidden_TD, batch.layout)
            kept.append(layer.mixer.kept(graph))
            del graph
            yield
        hidden_AD, head = self._run.normalize(hidden_TD, self._norm), self._base.head
        log_sum_exp_A = self._run.log_sum_exp(head, hidden_AD, self._base.config.logit_cap)
        losses_A = log_sum_exp_A - self._base.logits_of(batch.labels_A, hidden_AD)[0]
        losses_A = np.nan_to_num(losses_A, nan=WORST_LOSS, posinf=WORST_LOSS, neginf=WORST_LOSS) * batch.scored_A
        yield
        likeliest_A = self._run.likeliest(head, hidden_AD)
        marks, writers, prompts = dict[int, Mark](), list[_Writer](), list[Prompt]()
        rows, next_row, answers_end = np.arange(0), 0, 0
        for index, shared, own in zip(order, batch.layout.shared_lengths, batch.layout.own_lengths, strict=True):
            question, turn = questions[index], questions[index].last_turn
            rows, next_row = np.concatenate([rows[:shared], next_row + np.arange(own)]), next_row + own
            answers = slice(answers_end, answers_end := answers_end + question.answer)
            likeliest = likeliest_A[answers_end - len(question.ids) + turn.start :][: turn.stop - turn.start].tolist()
            wrong = next((at for at, token in enumerate(likeliest) if token != question.ids[turn.start + at]), None)
            written = likeliest if wrong is None else likeliest[: wrong + 1]
            marks[index] = Mark(float(losses_A[answers].sum()), written)
            if wrong is not None and len(written) < question.most_tokens and not set(written) & set(end_ids):
                place = turn.start + wrong
                writers.append(_Writer(written, question.most_tokens, place))
                prompts.append(Prompt(rows[:place], question.most_tokens - wrong))
        for layer in self._layers if writers else ():
            for writer, cache in zip(writers, layer.mixer.caches(kept.pop(0), prompts), strict=True):
                writer.caches.append(cache)
            yield
        while writers:
            yield
            self._write(writers)
            writers = [x for x in writers if x.written[-1] not in end_ids and len(x.written) < x.most_tokens]
        return [Mark(loss, until_end(written, end_ids)) for _, (loss, written) in sorted(marks.items())]

    def _write(self, writers: Sequence[_Writer]) -> None:
        tokens_E = np.array([each.written[-1] for each in writers])
        hidden_ED = np.ascontiguousarray(self._base.embed(tokens_E), np.float32)
        places_E = np.array([each.place for each in writers])
        for index, layer in enumerate(self._layers):
            hidden_ED = layer.write(hidden_ED, [each.caches[index] for each in writers], places_E)
        likeliest_E = self._run.likeliest(self._base.head, self._run.normalize(hidden_ED, self._norm))
        for writer, token in zip(writers, likeliest_E.tolist(), strict=True):
            writer.written.append(token)
            writer.place += 1
