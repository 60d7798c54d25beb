"""A device's examples as tokens, which never leave the process."""

from array import array
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self
from weakref import WeakValueDictionary

import numpy as np

from fleettune.device.examples.digest import digest_of
from fleettune.model.batch import Batch, Tokens, in_batches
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
        self.digests = array("Q")
        """Of each one's line. Its tokens may differ from night to night, with the limit or a date in the template."""
        self.sources = array("q")
        """A hash of the name of each one's file or batch."""

    @classmethod
    def of(cls, records: Iterable[object], encoder: Encoder) -> Self:
        """The usable ones."""
        examples = cls()
        for example in filter(None, map(example_of, records)):
            if encoded := encoder.encode_example(example):
                examples.add(encoded, digest_of(example))
        return examples

    def add(self, encoded: Encoded, digest: int | None = None, source: int = 0) -> None:
        self.sources.append(source)
        self.digests.append(digest_of({"ids": encoded.ids}) if digest is None else digest)
        self._tokens.extend(encoded.ids)
        self._ends.append(len(self._tokens))
        self._answers.append(encoded.answer)
        self._ignored.extend(encoded.ignored)
        self._ignored_ends.append(len(self._ignored))

    def __len__(self) -> int:
        return len(self._answers)

    def __getitem__(self, index: int) -> tuple[np.ndarray, int, Sequence[int]]:
        ignored = self._ignored[self._ignored_ends[index] : self._ignored_ends[index + 1]]
        return np.asarray(self._tokens[self._ends[index] : self._ends[index + 1]]), self._answers[index], ignored

    def some(self, first: int, stop: int) -> list[Tokens]:
        return [self[index] for index in range(first, min(stop, len(self)))]

    @property
    def longest(self) -> int:
        return int(np.diff(self._ends).max(initial=0))

    @property
    def tokens(self) -> int:
        return len(self._tokens)

    @property
    def mean_positions(self) -> float:
        return self.tokens / len(self) - 1 if len(self) else 0.0

    @property
    def mean_answer(self) -> float:
        return float(np.mean(self._answers)) if len(self) else 0.0

    def batches(self, first: int, stop: int, size: int, max_positions: int) -> Iterator[Batch]:
        return in_batches((self[index] for index in range(first, min(stop, len(self)))), size, max_positions)
