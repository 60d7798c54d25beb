"""The few examples that a device keeps out of training, as tokens, so that it can measure versions on them."""

import json
import sqlite3
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np

from fleettune.device.examples.database import Database
from fleettune.device.examples.erasing import erasing
from fleettune.model.batch import Tokens

ONE_IN, USUAL_MOST = 20, 8
"""A device that may hold back more than is usual holds back twice this share."""
FEWEST = 5
"""From so many new examples one is held back, since nothing is released that no device can measure."""
IS_CONFIRMED = "position < (SELECT position FROM device)"
"""They are chosen before a leg, and stay out only once its update has told the ledger so."""


def how_many(new_examples: int, most: int, earlier: int = 0) -> int:
    """Returns how many of a night's new examples to hold back.

    Of fewer than `FEWEST`, one is due each time that they and the `earlier` ones make up another share.
    """
    one_in = ONE_IN if most <= USUAL_MOST else ONE_IN // 2
    is_due = new_examples >= FEWEST or new_examples > (FEWEST - 1 - earlier) % one_in
    return min(most, max(int(is_due), (new_examples + one_in // 2) // one_in))


def hold(db: sqlite3.Connection, night: int, cluster: str, position: int, examples: Iterable[Tokens]) -> None:
    plain = (json.dumps([np.asarray(part).tolist() for part in example[:3]]) for example in examples)
    db.executemany("INSERT INTO held_back VALUES (?, ?, ?, ?)", ((night, cluster, position, each) for each in plain))


def _cut(limit: int, ids: list[int], answer: int, ignored: Sequence[int] = ()) -> Tokens:
    """It loses the middle of its prompt, as in training. An answer that is too long by itself also loses its end."""
    prompt = len(ids) - answer
    room = min(prompt, limit - answer if limit - answer > 1 else limit // 2)
    kept = ids[: room // 2] + ids[prompt - (room - room // 2) : prompt + limit - room]
    return np.array(kept), limit - room, [place for place in ignored if place < limit - room]


class Night(NamedTuple):
    """What was held back in one round, from the examples that one cluster trained."""

    number: int
    cluster: str
    examples: list[list[Any]]
    """Each as `Batch.of` takes it, with lists for arrays."""


class HeldBack:
    def __init__(self, database: Database) -> None:
        self._database, self._withdrawal = database, database.path.with_name("held-back.withdrawn")
        self.may_have_secrets = False
        """While that is so, none of them is given out."""

    @property
    def nights(self) -> list[Night]:
        """The oldest first. Read each time, since another process may have erased them."""
        if self.may_have_secrets or self.is_withdrawn:
            return []
        with self._database.reading() as db:
            rows = db.execute(f"SELECT night, cluster, tokens FROM held_back WHERE {IS_CONFIRMED} ORDER BY 1, 2, rowid")
            groups = groupby(rows.fetchall(), key=lambda row: row[:2])
        return [Night(night, cluster, [json.loads(row[2]) for row in own]) for (night, cluster), own in groups]

    @property
    def is_withdrawn(self) -> bool:
        return self._withdrawal.exists()

    def withdraw(self) -> None:
        """Erases them, and stops their use in all processes. An empty file says so, even on a full disk, until the next
        round, which makes them again whether or not the rule still stands."""
        with suppress(OSError):
            self._withdrawal.touch()
        with suppress(OSError), erasing(self._database) as db:
            db.execute("DELETE FROM held_back")

    def within(self, token_limit: int, chosen: Collection[tuple[int, str]]) -> list[tuple[int, tuple[Any, ...]]]:
        """Each example of these nights and clusters, with its night. The limit may have fallen since."""
        return [
            (night.number, _cut(token_limit, ids, *rest) if len(ids) > token_limit else (np.array(ids), *rest))
            for night in self.nights
            if (night.number, night.cluster) in chosen
            for ids, *rest in night.examples
        ]

    def drop(self, worthless: Collection[tuple[int, str]]) -> None:
        """Those of these nights and clusters."""
        with self._database.writing() as db:
            db.executemany("DELETE FROM held_back WHERE night = ? AND cluster = ?", worthless)

    def erase(self) -> int:
        """Returns how many there were."""
        with self._database.writing() as db:
            count = db.execute("DELETE FROM held_back").rowcount
        self._withdrawal.unlink(missing_ok=True)
        return count
