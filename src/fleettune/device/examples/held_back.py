"""The few examples that a device keeps out of training, so that it can measure versions on them.

Each is kept as tokens, and as the text that they were made from, whose secrets have been replaced. The present rules
for secrets are run over that text at each use, since they may find more by then.
"""

import json
import sqlite3
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np

from fleettune.device.examples.database import Database
from fleettune.device.examples.replacing import Replacer
from fleettune.model.batch import Tokens
from fleettune.model.shapes import Example
from fleettune.model.tokens import Encoder, Unusable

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


class Held(NamedTuple):
    """One example. It is stored as a JSON array."""

    ids: Sequence[int]
    answer: int
    ignored: Sequence[int] = ()
    text: Example | None = None
    """Releases before 0.4.0 kept none."""
    made_up: Sequence[str] = ()
    """What the rules found in the text once it had been replaced. Those are no secrets."""

    @classmethod
    def of(cls, replaced: Example, replacer: Replacer, encoder: Encoder) -> "Held":
        """Raises `Unusable` if the example cannot be encoded or searched."""
        encoded = encoder.encode_or_explain(replaced)
        return cls(encoded.ids, encoded.answer, encoded.ignored, replaced, sorted(replacer.find(replaced)))

    def as_json(self) -> str:
        return json.dumps([np.asarray(self.ids).tolist(), self.answer, [*self.ignored], self.text, self.made_up])


def hold(db: sqlite3.Connection, night: int, cluster: str, position: int, examples: Iterable[Sequence[Any]]) -> None:
    """Each example is a `Held`, or its first fields."""
    rows = ((night, cluster, position, Held(*example).as_json()) for example in examples)
    db.executemany("INSERT INTO held_back VALUES (?, ?, ?, ?)", rows)


def _within(limit: int, held: Held) -> Tokens:
    """A long one loses the middle of its prompt, as in training. An answer that is too long also loses its end."""
    ids, answer, ignored = [*held.ids], held.answer, held.ignored
    if len(ids) <= limit:
        return np.array(ids), answer, ignored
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
        self._database = database
        self.replacer, self.lacks_rules = Replacer(), False
        """The present rules, and whether the device has others that this process has not been given."""
        self.replaced_before: Collection[str] = ()
        """The rules under which an earlier release held back its examples."""
        self.encoder: Callable[[int], Encoder] | None = None
        """Is given a token limit. It is called only for an example in which the rules find more."""
        self._have_rules_failed = False

    @property
    def may_have_secrets(self) -> bool:
        """Whether the examples that `within` last gave could not be searched, so that none may be sent."""
        return self.lacks_rules or self._have_rules_failed

    @property
    def nights(self) -> list[Night]:
        """The oldest first, as they are stored. Read each time, since another process may have erased them."""
        groups = groupby(self._rows(), key=lambda row: row[:2])
        return [Night(night, cluster, [json.loads(row[2])[:3] for row in own]) for (night, cluster), own in groups]

    def within(self, token_limit: int, chosen: Collection[tuple[int, str]]) -> list[tuple[int, tuple[Any, ...]]]:
        """Each example of these nights and clusters under the present rules and limit, with its night.

        One on which a rule raises is left out. If that is so of all, they are all given, and `may_have_secrets`.
        """
        searched, unsearched = [], []
        for night, cluster, stored in self._rows():
            if (night, cluster) in chosen:
                try:
                    searched.append((night, self._without_secrets(stored, token_limit)))
                except Unusable:
                    unsearched.append((night, Held(*json.loads(stored))))
        self._have_rules_failed = bool(unsearched) and not searched
        return [(night, _within(token_limit, held)) for night, held in searched or unsearched if held]

    def _rows(self) -> list[tuple[int, str, str]]:
        with self._database.reading() as db:
            rows = db.execute(f"SELECT night, cluster, tokens FROM held_back WHERE {IS_CONFIRMED} ORDER BY 1, 2, rowid")
            return rows.fetchall()

    def _without_secrets(self, stored: str, token_limit: int) -> Held | None:
        """The same example with what the rules now find replaced, on the disk too. None if that cannot be done."""
        held = Held(*json.loads(stored))
        if not self._has_secrets(held, token_limit):
            return held
        assert self.encoder
        anew = None
        if held.text:
            with suppress(Unusable):
                anew = Held.of(self.replacer.replace(held.text), self.replacer, self.encoder(token_limit))
        with suppress(OSError), self._database.writing() as db:  # a full disk has it replaced again at the next use
            if anew:
                db.execute("UPDATE held_back SET tokens = ? WHERE tokens = ?", [anew.as_json(), stored])
            else:
                db.execute("DELETE FROM held_back WHERE tokens = ?", [stored])
        return anew

    def _has_secrets(self, held: Held, token_limit: int) -> bool:
        if held.text:
            return not self.replacer.find(held.text).keys() <= set(held.made_up)
        later = [rule for rule in self.replacer.rules if rule not in self.replaced_before]
        if not later:
            return False
        assert self.encoder
        decode, start = self.encoder(token_limit).decode, len(held.ids) - held.answer
        text = {"prompt": decode([*held.ids[:start]]), "completion": decode([*held.ids[start:]])}
        return bool(Replacer(later).find(text))

    def drop(self, worthless: Collection[tuple[int, str]]) -> None:
        """Those of these nights and clusters."""
        with self._database.writing() as db:
            db.executemany("DELETE FROM held_back WHERE night = ? AND cluster = ?", worthless)

    def erase(self) -> int:
        """Returns how many there were."""
        with self._database.writing() as db:
            return db.execute("DELETE FROM held_back").rowcount
