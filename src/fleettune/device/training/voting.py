"""Chooses a cluster for a few examples, with differential privacy.

Among a few, one example could decide a choice, so a coordinator that made up centres could read it. Each example
therefore has one vote, the tallies get noise, and the winner is written to disk before it is used.
"""

import json
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from random import Random, SystemRandom

from fleettune.device.examples.database import damaged, unknown_format
from fleettune.wire.files import replace_file

EPSILON = 2.0
"""Replacing one example makes no cluster over e**EPSILON times likelier to win. A fingerprint has the same bound."""
FEWEST_VOTERS = 4
"""The noise lets a given rival beat so many unanimous votes 0.9% of the time. It would beat one 18% of the time."""
REMEMBERED = 1024
FORMAT = 1
DICE: Random = SystemRandom()


def winner(votes: Sequence[str], clusters: Sequence[str], dice: Random) -> str:
    """Report-noisy-max, with exponential noise."""
    tally = Counter(votes)
    return max(clusters, key=lambda name: tally[name] + dice.expovariate(EPSILON / 2))


class Ballots:
    """What the latest examples have voted for. An example votes once, since fresh noise could be averaged away."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def elect(self, digests: Sequence[int], clusters: Sequence[str], votes: Callable[[list[int]], list[str]]) -> str:
        """The cluster for the examples with these digests, or "" if too few of them have a vote left.

        `votes` gives the choice of each example whose index it is given, by that example alone.
        """
        results, keys = self._read(), [str(digest % 2**32) for digest in digests]
        if len(voters := [index for index, key in enumerate(keys) if key not in results]) >= FEWEST_VOTERS:
            results |= dict.fromkeys([keys[index] for index in voters], winner(votes(voters), clusters, DICE))
            kept = dict([*results.items()][-REMEMBERED:])
            replace_file(self._path, json.dumps({"format": FORMAT, "results": kept}).encode(), mode=0o600)
        return next((name for key, name in reversed(results.items()) if key in keys and name in clusters), "")

    def _read(self) -> dict[str, str]:
        if not self._path.exists():
            return {}
        try:
            if (stored := json.loads(self._path.read_bytes()))["format"] != FORMAT:
                raise unknown_format(self._path)
            return dict(stored["results"])
        except (ValueError, TypeError, KeyError):
            raise damaged(self._path) from None
