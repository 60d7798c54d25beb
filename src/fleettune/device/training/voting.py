"""Chooses a cluster for a few examples, with differential privacy.

Among a few, one example could decide a choice, so a coordinator that made up centres could read it. Each example
therefore has one vote, the tallies get noise, and the winner is written to disk before it is used.
"""

import json
from collections import Counter
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from random import Random, SystemRandom

from fleettune.device.examples.database import damaged, unknown_format
from fleettune.wire.files import replace_file

EPSILON = 2.0
"""Replacing one example makes no cluster over e**EPSILON times likelier to win. A fingerprint has the same bound."""
FEWEST_VOTERS = 4
"""The noise lets a given rival beat so many unanimous votes 0.9% of the time. It would beat one 18% of the time."""
NO_TASK = "-"
"""What an example votes for if it lacks the labels of the cluster that it is nearest to."""
HANDICAP = 2
"""The votes that `NO_TASK` is given against it, so that it beats four unanimous ones only 0.1% of the time."""
REMEMBERED = 1 << 15
"""How many of the latest examples are known to have voted, or entered a fingerprint, should their text come again."""
FORMAT = 1
DICE: Random = SystemRandom()

Foundings = Callable[[], Mapping[str, float]]
"""When each present cluster was founded. After a restore or a rebase, a name may be another task's."""
Labels = Callable[[], Mapping[str, str]]
"""The present cluster of each task that the operator has named."""


def winner(votes: Sequence[str], clusters: Sequence[str], dice: Random) -> str:
    """Report-noisy-max, with exponential noise."""
    tally = Counter(votes)
    tally[NO_TASK] -= HANDICAP
    return max(clusters, key=lambda name: tally[name] + dice.expovariate(EPSILON / 2))


def short_hash(digest: int) -> int:
    return digest % 2**32


@dataclass
class _Stored:
    results: dict[int, str]
    """For each example that has voted, the cluster that won."""
    placed: dict[int, str] = field(default_factory=dict)
    """The cluster of each example that was placed among many. It may be in a fingerprint, and then has no vote."""


class Ballots:
    """What the latest examples have voted for. An example votes once, since fresh noise could be averaged away."""

    def __init__(
        self,
        path: Path,
        founded_at: Foundings = dict,
        described: Callable[[], Container[int]] = tuple,
        labels: Labels = dict,
    ) -> None:
        """`described` gives the short hashes of the examples that have entered a fingerprint."""
        self._path, self._founded_at, self._described, self._labels = path, founded_at, described, labels

    def voters(self) -> Container[int]:
        return self._read().results

    def elect(self, digests: Sequence[int], clusters: Sequence[str], votes: Callable[[list[int]], list[str]]) -> str:
        """The cluster for the examples with these digests, or "" if too few of them have a vote left.

        `votes` gives the choice of each example whose index it is given, by that example alone.
        """
        stored, keys, described = self._read(), list(map(short_hash, digests)), self._described()
        voters = [index for index, key in enumerate(keys) if key not in stored.results and key not in described]
        if len(voters) >= FEWEST_VOTERS:
            elected = winner(votes(voters), clusters, DICE)
            stored.results = _latest(stored.results, {keys[index]: elected for index in voters})
            self._write(stored)
        return next((name for key, name in reversed(stored.results.items()) if key in keys and name in clusters), "")

    def note_placed(self, clusters: Mapping[int, str]) -> None:
        """Takes each digest's cluster, so that a few which are left over, or come again, need no vote."""
        stored, news = self._read(), {short_hash(digest): name for digest, name in clusters.items()}
        if not news.items() <= stored.placed.items():
            stored.placed = _latest(stored.placed, news)
            self._write(stored)

    def placed(self, digests: Sequence[int]) -> list[str | None]:
        """Each one's earlier cluster. Failing that, "" if it has no vote left, and None if it has."""
        stored, described = self._read(), self._described()
        return [
            stored.placed.get(key) or stored.results.get(key, "" if key in described else None)
            for key in map(short_hash, digests)
        ]

    def _read(self) -> _Stored:
        if not self._path.exists():
            return _Stored({})
        try:
            if (fields := json.loads(self._path.read_bytes()))["format"] != FORMAT:
                raise unknown_format(self._path)
            results, placed = (
                {int(key): name for key, name in dict(each).items()}
                for each in (fields["results"], fields.get("placed", {}))
            )
            successors = {
                name: self._successor([label for label, own in dict(fields.get("labels", {})).items() if own == name])
                for name, at in dict(fields.get("founded_at", {})).items()
                if self._founded_at().get(name) != at
            }
        except (ValueError, TypeError, KeyError):
            raise damaged(self._path) from None
        return _Stored(*({key: successors.get(name, name) for key, name in each.items()} for each in (results, placed)))

    def _successor(self, labels: Sequence[str]) -> str:
        """Of a cluster that is gone: the only one that has any of its names now. To follow that spends no privacy."""
        clusters = {self._labels()[label] for label in labels if label in self._labels()}
        return clusters.pop() if len(clusters) == 1 else ""

    def _write(self, stored: _Stored) -> None:
        fields = {
            "format": FORMAT,
            "founded_at": dict(self._founded_at()),
            "labels": dict(self._labels()),
            **vars(stored),
        }
        replace_file(self._path, json.dumps(fields).encode(), mode=0o600)


def _latest(earlier: Mapping[int, str], news: Mapping[int, str]) -> dict[int, str]:
    return dict([*(each for each in earlier.items() if each[0] not in news), *news.items()][-REMEMBERED:])
