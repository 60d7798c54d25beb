"""The few examples that a device keeps out of training, as tokens, so that it can measure versions on them."""

import json
from collections.abc import Callable, Collection, Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from fleettune.device.state_folder import one_at_a_time
from fleettune.wire.files import erase_file, replace_file

EARLIER_NIGHTS = 3
ONE_IN = 20
FEWEST = 5
"""From so many new examples one is held back, since nothing is released that no device can measure."""
MOST_RUNS = 3
NO_END = 2**32


def how_many(new_examples: int, most: int) -> int:
    return min(most, max(int(new_examples >= FEWEST), (new_examples + ONE_IN // 2) // ONE_IN))


def places_in_runs(runs: Sequence[range], most: int) -> dict[range, range]:
    """Which examples to hold back, in equal shares, from the longest runs of a device that has done several tasks.

    They are from each run's middle, where no other task's are.
    """
    longest = sorted((run for run in runs if how_many(len(run), most)), key=len, reverse=True)[: min(MOST_RUNS, most)]
    return {
        run: run[len(run) // 2 :][: how_many(len(run), most // len(longest))]
        for run in sorted(longest, key=lambda run: run.start)
    }


@dataclass
class Night:
    """What was held back in one round, from one run of examples."""

    number: int
    position: int
    """The device's, when they were chosen. The choice stands once an update has moved that."""
    examples: list[list[Any]]
    """Each as `Batch.of` takes it, with lists for arrays."""
    cluster: str = ""
    """Where that run was last trained. They say nothing of another cluster's task."""
    run: Sequence[int] = (0, NO_END)
    """The positions between which the run's examples are queued."""


class HeldBack:
    def __init__(self, path: Path) -> None:
        self._path = path

    @property
    def nights(self) -> list[Night]:
        """Read each time, since another process may have erased them."""
        try:
            return [Night(**night) for night in json.loads(self._path.read_bytes())]
        except (FileNotFoundError, ValueError, TypeError):
            return []

    def erase(self) -> int:
        """Returns how many there were."""
        with one_at_a_time(self._path.parent):
            count = sum(len(night.examples) for night in self.nights)
            erase_file(self._path)
        return count

    def has(self, night: int) -> bool:
        return any(each.number == night for each in self.nights)

    def add(
        self, night: int, position: int, examples: list[tuple[Any, ...]], run: tuple[int, int] = (0, NO_END)
    ) -> None:
        if examples:
            plain = [[np.asarray(part).tolist() for part in example] for example in examples]
            self._change(lambda nights: [*nights, Night(night, position, plain, "", list(run))])

    def add_runs(self, night: int, position: int, examples: list[Any], places: dict[range, range]) -> None:
        """`examples` are those at the `places`. Each belongs to the cluster in which its neighbours train."""
        held = 0
        for run, place in places.items():
            neighbours = position + run.start + len(run) // 4 - held, position + place.start + 1 - held
            self.add(night, position, examples[held : held + len(place)], neighbours)
            held += len(place)

    def drop_unconfirmed(self, position: int) -> None:
        """Drops examples whose holding back no update has confirmed. The inventory treats their lines as new again."""
        self._change(lambda nights: [night for night in nights if night.position < position])

    def note_leg(self, tonight: int, positions: range, cluster: str) -> None:
        def is_touched(night: Night) -> bool:
            return night.number == tonight and max(night.run[0], positions.start) < min(night.run[1], positions.stop)

        self._change(lambda nights: [replace(each, cluster=cluster) if is_touched(each) else each for each in nights])

    def put_off(self, tonight: int, positions: np.ndarray) -> None:
        """The examples at these positions leave their runs, and those behind them move up."""

        def moved(night: Night) -> Night:
            return replace(night, run=(night.run - positions.searchsorted(night.run)).tolist())

        self._change(lambda nights: [moved(each) if each.number == tonight else each for each in nights])

    def drop(self, worthless: Collection[tuple[int, str]]) -> None:
        """Those of these nights and clusters, and all but each cluster's latest few nights."""
        kept = {(night.number, night.cluster) for night in self.nights} - set(worthless)

        def is_recent(night: Night) -> bool:
            return sum(number > night.number for number, cluster in kept if cluster == night.cluster) <= EARLIER_NIGHTS

        self._change(
            lambda nights: [each for each in nights if (each.number, each.cluster) in kept and is_recent(each)]
        )

    def within(self, token_limit: int, chosen: Collection[tuple[int, str]]) -> list[tuple[int, tuple[Any, ...]]]:
        """Each example of these nights and clusters, with its night."""
        return [
            (night.number, (np.array(ids), *rest))
            for night in self.nights
            if (night.number, night.cluster) in chosen
            for ids, *rest in night.examples
            if len(ids) <= token_limit
        ]

    def _change(self, change: Callable[[list[Night]], list[Night]]) -> None:
        with one_at_a_time(self._path.parent):
            if (nights := change(before := self.nights)) != before:
                replace_file(self._path, json.dumps(list(map(asdict, nights))).encode(), mode=0o600)
