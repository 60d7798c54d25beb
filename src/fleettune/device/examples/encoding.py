"""A device's examples as tokens, which never leave the process."""

from array import array
from collections.abc import Iterable, Iterator, Sequence, Set
from pathlib import Path
from typing import Self
from weakref import WeakValueDictionary

import numpy as np

from fleettune.device.examples.digest import digest_of
from fleettune.model.batch import Batch, Branch, Tokens, in_batches
from fleettune.model.shapes import example_of
from fleettune.model.tokens import Encoded, Encoder

_encoders: WeakValueDictionary[tuple[Path, int], Encoder] = WeakValueDictionary()


def encoder(folder: Path, token_limit: int) -> Encoder:
    """Shared while anyone holds it, and no longer: a real model's tokenizer takes 150 MB, which training needs."""
    found = _encoders[folder, token_limit] = _encoders.get((folder, token_limit)) or Encoder(folder, token_limit)
    return found


class Examples:
    def __init__(self) -> None:
        self._tokens, self._ends, self._answers = array("i"), array("q", [0]), array("i")
        self._ignored, self._ignored_ends = array("i"), array("q", [0])
        self._branches: dict[int, tuple[Branch, ...]] = {}
        self.longest = self.tokens = self._answer_tokens = 0
        self.digests = array("Q")
        """Of each one's line. Its tokens may differ from night to night, with the limit or a date in the template."""
        self.sources = array("q")
        """A hash of the name of each one's file or batch."""

    @classmethod
    def of(cls, records: Iterable[object], encoder: Encoder, ignored: Set[str] = frozenset()) -> Self:
        """The usable ones. `ignored` has the fields that are passed over."""
        examples = cls()
        for example in filter(None, (example_of(record, ignored) for record in records)):
            if encoded := encoder.encode_example(example):
                examples.add(encoded, digest_of(example))
        return examples

    def add(self, encoded: Encoded, digest: int | None = None, source: int = 0) -> None:
        if encoded.branches:
            self._branches[len(self)] = tuple(x._replace(own_ids=array("i", x.own_ids)) for x in encoded.branches)
        self.tokens += encoded.size
        self.longest = max(self.longest, encoded.size)
        self._answer_tokens += encoded.answer + sum(each.answer for each in encoded.branches)
        self.sources.append(source)
        self.digests.append(digest_of({"ids": encoded.ids}) if digest is None else digest)
        self._tokens.extend(encoded.ids)
        self._ends.append(len(self._tokens))
        self._answers.append(encoded.answer)
        self._ignored.extend(encoded.ignored)
        self._ignored_ends.append(len(self._ignored))

    def __len__(self) -> int:
        return len(self._answers)

    def __getitem__(self, index: int) -> tuple[np.ndarray, int, Sequence[int], tuple[Branch, ...]]:
        ignored = self._ignored[self._ignored_ends[index] : self._ignored_ends[index + 1]]
        ids = np.asarray(self._tokens[self._ends[index] : self._ends[index + 1]])
        return ids, self._answers[index], ignored, self._branches.get(index, ())

    def encoded(self, index: int) -> Encoded:
        ids, answer, ignored, branches = self[index]
        return Encoded(ids=ids.tolist(), answer=answer, trimmed=False, ignored=tuple(ignored), branches=branches)

    def some(self, first: int, stop: int) -> list[Tokens]:
        return [self[index] for index in range(first, min(stop, len(self)))]

    @property
    def mean_positions(self) -> float:
        return self.tokens / len(self) - 1 if len(self) else 0.0

    @property
    def mean_answer(self) -> float:
        return self._answer_tokens / len(self) if len(self) else 0.0

    def batches(self, first: int, stop: int, size: int, max_positions: int) -> Iterator[Batch]:
        return in_batches((self[index] for index in range(first, min(stop, len(self)))), size, max_positions)
