"""The whole model with one adapter in one process, on the product's kernels. A test holds it to PEFT."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fleettune.model import kernels
from fleettune.model.arrays import Adapter, Floats, Indices
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.kernels.portable import Norm
from fleettune.model.projection import Start
from fleettune.model.stack import Stack
from fleettune.model.tokens import Encoded

TOKENS_AT_ONCE = 512


@dataclass(frozen=True)
class Corpus:
    """Examples as four flat arrays, since there may be millions."""

    ids: np.ndarray
    lengths: np.ndarray
    answers: np.ndarray
    is_ignored: np.ndarray
    """For each token: it is in an answer, but not scored."""

    @classmethod
    def of(cls, examples: Sequence[Encoded]) -> "Corpus":
        ids = [token for example in examples for token in example.ids]
        columns = ids, [len(example.ids) for example in examples], [example.answer for example in examples]
        is_ignored, end = np.zeros(len(ids), bool), 0
        for example in examples:
            end += len(example.ids)
            if example.ignored:
                is_ignored[end - example.answer + np.array(example.ignored)] = True
        ids_T, lengths, answers = (np.array(column, np.int32) for column in columns)
        return cls(ids_T, lengths, answers, is_ignored)

    @classmethod
    def joined(cls, parts: Sequence["Corpus"]) -> "Corpus":
        columns = zip(*((part.ids, part.lengths, part.answers, part.is_ignored) for part in parts), strict=True)
        return cls(*map(np.concatenate, columns))

    def __len__(self) -> int:
        return len(self.lengths)

    @cached_property
    def _starts(self) -> Indices:
        return np.cumsum(self.lengths, dtype=np.int64) - self.lengths

    @cached_property
    def scored(self) -> np.ndarray:
        """How many tokens of each example."""
        return self.answers - np.add.reduceat(self.is_ignored, self._starts, dtype=np.int32)

    def batches(self, rows: Indices) -> Iterator[Batch]:
        """These examples, in pieces that stay in a core's cache."""
        count = min(len(rows), -(-int(self.lengths[rows].sum()) // TOKENS_AT_ONCE))
        for piece in np.array_split(rows, count) if count else ():
            yield Batch.of([self._example(row) for row in piece])

    def _example(self, row: int) -> Tokens:
        end, answer = self._starts[row] + self.lengths[row], self.answers[row]
        return self.ids[self._starts[row] : end], answer, np.flatnonzero(self.is_ignored[end - answer : end]).tolist()


class WholeModel:
    """Losses and gradients are summed over answer tokens, so that those of a batch's pieces add up."""

    def __init__(self, base: BaseModel, adapter: Adapter, exact: bool = True) -> None:
        self._base, self._run = base, kernels.for_model(base.config, exact)
        self._norm = Norm(base.final_norm, base.config.norm_epsilon)
        rank = min(len(a_RI) for a_RI, _ in adapter.values())  # an export of fused matrices has several
        self.stack = Stack(Start(base, adapter, rank), range(base.config.layers), self._run)

    def loss(self, corpus: Corpus, rows: Indices) -> float:
        total = 0.0
        for batch in corpus.batches(rows):
            output_AD, _ = self.stack.forward(self._base.embed(batch.inputs_T), batch.layout, False)
            normed_AD, cap = self._run.normalize(output_AD, self._norm), self._base.config.logit_cap
            logits_A, _ = self._base.logits_of(batch.labels_A, normed_AD)
            total += float((self._run.log_sum_exp(self._base.head, normed_AD, cap) - logits_A)[batch.scored_A].sum())
        return total

    def gradient(self, corpus: Corpus, rows: Indices) -> Floats:
        """Laid out as `stack.parameters`."""
        total = np.zeros_like(self.stack.parameters)
        for batch in corpus.batches(rows):
            output_AD, graphs = self.stack.forward(self._base.embed(batch.inputs_T), batch.layout)
            gradient_AD = self._run.normalize_gradient(output_AD, self._norm, self._errors(output_AD, batch))
            total += self.stack.backward(graphs, gradient_AD)[1]
        return total

    def _errors(self, output_AD: Floats, batch: Batch) -> Floats:
        """The gradient at the head's input, from the whole softmax."""
        normed_AD = self._run.normalize(output_AD, self._norm)
        _, label_rows_AD = self._base.logits_of(batch.labels_A, normed_AD)
        mean_row_AD, _ = self._run.predict(self._base.head, normed_AD, self._base.config.logit_cap)
        return (mean_row_AD - label_rows_AD) * batch.scored_A[:, None]
