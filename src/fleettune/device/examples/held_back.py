"""The few examples that a device keeps out of training, as tokens, so that it can measure versions on them."""

import json
from bisect import bisect_left
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import asdict, dataclass, field, fields, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from fleettune.device.state_folder import one_at_a_time
from fleettune.wire.files import erase_file, replace_file

EARLIER_NIGHTS = 3
ONE_IN = 20
FEWEST = 5
"""From so many new examples one is held back, since nothing is released that no device can measure."""
MOST_RUNS = 3
NEIGHBOURS = 16


def how_many(new_examples: int, most: int) -> int:
    return min(most, max(int(new_examples >= FEWEST), (new_examples + ONE_IN // 2) // ONE_IN))


def places_in_runs(runs: Sequence[range], most: int, tasks: Mapping[range, int] = {}) -> dict[range, range]:
    """Which examples to hold back, in equal shares, from the longest runs of a device that has done several tasks.

    They are from each run's middle, where no other task's are. Each of the `tasks` has a run before any has two. One
    whose runs are all too short has an example of its second longest, which goes where its longest does.
    """
    by_length = sorted(runs, key=len, reverse=True)
    spares = {}
    for task in set(tasks.values()):
        first, *others = (run for run in by_length if tasks.get(run) == task)
        if len(first) < FEWEST <= len(first) + sum(map(len, others)):
            spares[first] = others[0][:1]
    by_length = [run for run in by_length if run in spares or how_many(len(run), most)]
    firsts = {tasks.get(run): run for run in reversed(by_length)}.values()
    longest = sorted(by_length, key=lambda run: run not in firsts)[: min(max(MOST_RUNS, len(firsts)), most)]
    places = {
        run: spares.get(run) or run[len(run) // 2 :][: how_many(len(run), most // len(longest))] for run in longest
    }
    return dict(sorted(places.items(), key=lambda pair: pair[1].start))


def neighbours_in(queue: Sequence[int], run: range, beside: range) -> list[int]:
    """Some of the queue's digests from all over the part `beside` of a run, if possible ones that no other run has."""
    digests = np.asarray(queue, np.uint64)
    near = digests[beside.start : beside.stop]
    is_own = ~np.isin(near, np.concatenate([digests[: run.start], digests[run.stop :]]))
    near = near[is_own] if is_own.any() else near
    return near[np.linspace(0, len(near) - 1, min(NEIGHBOURS, len(near)), dtype=int)].tolist()


@dataclass
class Night:
    """What was held back in one round, from one run of examples."""

    number: int
    """The round. If their run waited for a later one, it becomes that."""
    position: int
    """The device's, when they were chosen. The choice stands once an update has moved that."""
    examples: list[list[Any]]
    """Each as `Batch.of` takes it, with lists for arrays."""
    cluster: str = ""
    """Where that run was last trained. They say nothing of another cluster's task."""
    neighbours: list[int] = field(default_factory=list)
    """The digests of some lines of that run that are not trained yet. Each reading may queue them in another order."""
    queue_end: int = 0
    """The position at which the queue ended when they were chosen, or 0 if that was in an earlier round."""

    def is_among(self, digests: ArrayLike) -> bool:
        return bool(np.isin(np.asarray(digests, np.uint64), np.array(self.neighbours, np.uint64)).any())


class HeldBack:
    def __init__(self, path: Path) -> None:
        self._path = path

    @property
    def nights(self) -> list[Night]:
        """Read each time, since another process may have erased them."""
        try:
            stored, names = json.loads(self._path.read_bytes()), [each.name for each in fields(Night)]
            return [Night(**{name: night[name] for name in names if name in night}) for night in stored]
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

    def chosen_in(self, night: int) -> list[Night]:
        return [each for each in self.nights if each.number == night and each.queue_end]

    def waits_for(self, digests: Sequence[int]) -> bool:
        """Whether it has examples that will count for the cluster which comes to train these lines."""
        return any(each.is_among(digests) for each in self.nights if not each.cluster)

    def add(self, night: int, position: int, examples: list[Any], neighbours: list[int], queue_end: int = 0) -> None:
        if examples:
            plain = [[np.asarray(part).tolist() for part in example] for example in examples]
            self._change(lambda nights: [*nights, Night(night, position, plain, "", neighbours, queue_end)])

    def add_runs(
        self,
        night: int,
        position: int,
        examples: list[Any],
        places: dict[range, range],
        queue: Sequence[int],
        queue_end: int = 0,
    ) -> None:
        """`examples` are those at the `places`, and `queue` has the digests of all the others."""
        held, all_held = 0, [index for place in places.values() for index in place]
        for run, place in places.items():
            rest = range(*(index - bisect_left(all_held, index) for index in (run.start, run.stop)))
            beside = range(rest.start + len(run) // 4, place.start + 1 - held) if place.start in run else rest
            self.add(night, position, examples[held : held + len(place)], neighbours_in(queue, rest, beside), queue_end)
            held += len(place)

    def drop_unconfirmed(self, position: int) -> None:
        """Drops examples whose holding back no update has confirmed. The inventory treats their lines as new again."""
        self._change(lambda nights: [night for night in nights if night.position < position])

    def drop_forsaken(self, untrained: ArrayLike) -> None:
        """Drops those that are of no cluster, and whose neighbours are not among these lines any more."""
        self._change(lambda nights: [each for each in nights if each.cluster or each.is_among(untrained)])

    def note_leg(self, tonight: int, position: int, trained: Collection[int], cluster: str) -> None:
        """The lines with these digests were trained from that position on, and their neighbours go with them."""

        def noted(night: Night) -> Night:
            left = [digest for digest in night.neighbours if digest not in trained]
            if left == night.neighbours or (night.cluster and night.number != tonight):
                return night
            if night.number != tonight:
                night = replace(night, number=tonight, position=position, queue_end=0)
            return replace(night, cluster=cluster, neighbours=left)

        self._change(lambda nights: list(map(noted, nights)))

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
