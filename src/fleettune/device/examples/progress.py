"""What an application is told of its examples, so that it deletes none that is not saved."""

from collections.abc import Iterable
from typing import NamedTuple, Self


class _Pair(NamedTuple):
    acknowledged: int
    """The examples that are saved in the cluster."""
    usable: int
    """Those, and all that are still owed: the ones that wait, the unsure ones, and the `skipped` ones."""


class Progress(_Pair):
    """How much of a source is saved. It is the pair `(acknowledged, usable)`, which are equal only if `may_delete`."""

    skipped: int = 0
    """The lines that cannot be trained as things are: broken ones, and those on which a rule for secrets raises.

    A source that has not been read counts as one.
    """

    def __new__(cls, acknowledged: int, usable: int, skipped: int = 0) -> Self:
        progress = super().__new__(cls, acknowledged, usable)
        progress.skipped = skipped
        return progress

    @property
    def may_delete(self) -> bool:
        """Whether every line that was read is saved, held back to measure with, or dropped by the user."""
        return self.acknowledged == self.usable


def none_of(skipped: int) -> Progress:
    """The progress of so many lines that cannot be trained."""
    return Progress(0, skipped, skipped)


def summed(parts: Iterable[Progress]) -> Progress:
    acknowledged = usable = skipped = 0
    for part in parts:
        acknowledged += part.acknowledged
        usable += part.usable
        skipped += part.skipped
    return Progress(acknowledged, usable, skipped)
