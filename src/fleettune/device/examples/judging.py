"""Calls a followed line saved, unsure or new. It is a pure function of facts that the device's list has.

1. A line is saved if it was saved from a reading with which its file still begins. `readings.py` finds those.
2. Otherwise it is unsure if it equals a line that is saved, or is about to be, from any other reading.
3. Otherwise it is new.

A file in which only feedback has been changed still counts as beginning with what it was.

The user settles the unsure ones: for good by saying how the files are written, or for one reading by an answer.
"""

from collections.abc import Sequence
from enum import Enum, IntEnum, auto
from typing import NamedTuple

from fleettune.device.examples.database import Row
from fleettune.wire.repeats import Files


class Answer(IntEnum):
    """What the user has said of a reading's unsure lines. It is stored."""

    TRAIN = 1
    DROP = 2


class Place(Enum):
    """Where an equal line is, as seen from the line that is judged."""

    SAME_FILE = auto()
    EARLIER_STATE = auto()
    """In what its file was before it was rewritten."""
    ELSEWHERE = auto()


class Equal(NamedTuple):
    """A row that is trained, dropped, parked or waiting, and that has the line's content."""

    row: int
    state: Row
    place: Place


class Line(NamedTuple):
    """One that rule 1 does not call saved."""

    equals: Sequence[Equal]
    """The furthest trained first."""
    answer: Answer | None = None
    is_in_a_partial_copy: bool = False
    """Whether it was there when its file was read with only the first lines of another."""
    before_rating: Equal | None = None
    """The row that settled it, if only other lines' feedback has changed in its file since."""


class Verdict(Enum):
    NEW = auto()
    UNSURE = auto()
    SAME = auto()
    """It is one example with its equal, so it is saved once that is."""
    DROPPED = auto()
    """It was unsure, and the user has said that it is one example with its equal."""


def judge(line: Line, files: Files | None) -> tuple[Verdict, Equal | None]:
    """Returns the verdict, and the equal line on which it rests. `files` is None until the user has said."""
    if line.before_rating:
        return Verdict.SAME, line.before_rating
    if files == "unique":
        for equal in line.equals:
            if equal.state != Row.PARKED:
                return Verdict.SAME, equal
    doubts = [equal for equal in line.equals if equal.place in _doubted(line, files)]
    would_be_new_again = files == "replace" and line.is_in_a_partial_copy  # as soon as the copy has grown
    if line.answer == Answer.TRAIN or not (doubts or would_be_new_again):
        return Verdict.NEW, None
    return Verdict.DROPPED if line.answer == Answer.DROP else Verdict.UNSURE, next(iter(doubts), None)


def _doubted(line: Line, files: Files | None) -> set[Place]:
    """The places in which an equal line may be the very same example."""
    if files == "unique":
        return set(Place)
    if files is None or line.is_in_a_partial_copy or line.answer:
        return {Place.EARLIER_STATE, Place.ELSEWHERE}
    return {Place.EARLIER_STATE} if files == "append" else set()
