"""A blob's label says what it belongs to, so that the ledger alone can tell when it is garbage."""

from typing import NamedTuple

EVALUATION = "evaluation"
"""Numbered by the latest round when it was given."""
HALF = "half"
"""Numbered by its leg."""
LINES = "lines"
"""Pages of a device's list, numbered as `line_lists.label_number` says."""
REBASING = "rebasing"
"""The mark of a rebase that has not finished, numbered by the last record before it."""
RESTORING = "restoring"
"""The mark of a restore, which is unfinished until the log has passed that number. It is 0 until the backup is read."""
SNAPSHOT = "state"
"""Numbered by the last record in it."""
VERSION = "version-"
"""Followed by the cluster's name, and numbered by its generation: a version's weights."""


class Label(NamedTuple):
    kind: str
    number: int

    def __str__(self) -> str:
        return f"{self.kind}.{self.number}"

    @classmethod
    def of(cls, key: str) -> "Label":
        kind, number, *_ = key.split(".")
        return cls(kind, int(number) if number.isdecimal() else 0)
