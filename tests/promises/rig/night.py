"""One round, from its data to its morning, and the patterns in which faults come."""

import random
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import cycle

from tests.promises.rig import faults, morning
from tests.promises.rig.faults import Fault
from tests.promises.rig.fleet import Fleet
from tests.promises.rig.network import HUBS
from tests.promises.rig.processes import beside
from tests.promises.rig.shell import wait

STORM_S = 90
OF_A_STORM = ((*faults.OF_SERVERS, faults.store_disk, faults.store_full), faults.OF_DEVICES)
"""One of these is drawn, and then a fault of it."""


class Night:
    def __init__(self, fleet: Fleet, kind: str) -> None:
        self.fleet, self.operator = fleet, fleet.operator
        self.finished_before = [name for name in fleet.enrolled if fleet.has_finished(name)]
        self.operator.night += 1
        self.dice = random.Random(f"{fleet.options.seed} faults {self.operator.night}")
        self._threads, self._is_morning, self._bad_disk = [], False, HUBS[0]
        fleet.set_caps({})
        fleet.keep_old_disks()
        self.operator.note(begins=kind)

    def write_data(self, **how) -> None:
        self.fleet.data.write_uneven(self.fleet.enrolled, **how)

    def open(self, *options: str) -> None:
        """Returns once a device has a ticket."""

        def is_open():
            return self.operator.run("open", *options) or self.operator.status().get("round") == self.operator.night

        wait(is_open, 300, every_s=1)
        wait(lambda: self.fleet.has_seen("assigned"), 60)

    def open_in_a_storm(self, *options: str, decks: Sequence[Sequence[Fault]] = OF_A_STORM) -> None:
        """Faults also lie in wait for the opening, the first ticket, the close, the measuring and the downloads."""
        seen = [partial(self.fleet.has_seen, moment) for moment in ("assigned", "measuring", "fetching")]
        for is_due in (lambda: True, self.fleet.has_finished, *seen):
            self._threads.append(beside(self._ambush, is_due, self.dice.random()))
        self.open(*options)
        self.storm(decks)

    def storm(self, decks: Sequence[Sequence[Fault]], pace: float = 1) -> None:
        """From now on a fault comes every few seconds, none waiting for another. Only one store disk goes bad."""
        self._bad_disk = (dice := random.Random(self.dice.random())).choice(HUBS)
        self._threads.append(beside(self._storm, decks, pace, dice))

    def strike_in_pairs(self, firsts: Sequence[Fault], seconds: Sequence[Fault]) -> None:
        """From now on, each of `firsts` in turn, with one of `seconds` at the store node whose disk may go bad."""
        self._threads.append(beside(self._pairs, firsts, seconds, random.Random(self.dice.random())))

    def strike(self, fault: Fault, seconds: float = 0, **where: str) -> None:
        faults.strike(self.fleet, fault, self.dice.random(), seconds, **where)

    def beside(self, fault: Fault, seconds: float, **where: str) -> None:
        """Strikes, and does not wait."""
        self._threads.append(beside(faults.strike, self.fleet, fault, self.dice.random(), seconds, **where))

    def strike_together(self, fault: Fault, seconds: float, hosts: Sequence[str]) -> None:
        for thread in [beside(faults.strike, self.fleet, fault, self.dice.random(), seconds, host) for host in hosts]:
            thread.join()

    def sleep(self, least_s: float, most_s: float) -> None:
        time.sleep(self.dice.uniform(least_s, most_s))

    def end(self) -> None:
        verdicts_at = morning.await_verdicts(self.fleet)
        self._is_morning = True
        for thread in self._threads:
            thread.join()
        morning.look_around(self.fleet, verdicts_at)

    def _ambush(self, is_due: Callable[[], bool], seed: float) -> None:
        if wait(lambda: is_due() or self._is_morning, 900) and not self._is_morning:
            faults.strike(self.fleet, random.Random(seed).choice(faults.OF_SERVERS), seed)

    def _pairs(self, firsts: Sequence[Fault], seconds: Sequence[Fault], dice: random.Random) -> None:
        strike = partial(faults.strike, self.fleet, host=self._bad_disk, role="store")
        for first in cycle(dice.sample(firsts, len(firsts))):
            if wait(lambda: self._is_morning, dice.uniform(10, 30)):
                return
            other = beside(strike, dice.choice(seconds), dice.random())
            strike(first, dice.random())
            other.join()

    def _storm(self, decks: Sequence[Sequence[Fault]], pace: float, dice: random.Random) -> None:
        threads, until = [], time.monotonic() + STORM_S
        while time.monotonic() < until and not self.fleet.has_finished():
            fault = dice.choice(dice.choice(decks))
            host = self._bad_disk if fault in faults.OF_A_STORE_DISK else ""
            threads.append(beside(faults.strike, self.fleet, fault, dice.random(), host=host))
            time.sleep(dice.uniform(0.5, 5) / pace)
        for thread in threads:
            thread.join()
