"""The legs that a replica's steps may take passes of. The ledger says which there are, and at which split servers."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from fleettune.ledger.allowance import LEAST_WEIGHT, overdraws
from fleettune.ledger.records import Assignment
from fleettune.ledger.state import Leg, State


@dataclass(eq=False, slots=True)
class SteppingLeg:
    leg: Leg
    counted: int
    """The number of its passes in this replica, and in the version that this began from."""
    examples: int
    """Those in these passes."""
    called_at: float = 0.0

    @property
    def assignment(self) -> Assignment:
        return self.leg.assignment


class Legs:
    def __init__(self, state: State, cluster: str) -> None:
        self.stepping: dict[int, SteppingLeg] = {}
        """Those that steps name, by their numbers."""
        self.dismissed: set[SteppingLeg] = set()
        """Those that found no company. They end once their earlier passes are stored."""
        self.night_examples = 0.0
        """Those of the devices that have had a leg here, in all epochs. No claim counts beyond the allowance."""
        self._state, self._cluster, self._latest = state, cluster, state.round.opened_in
        self._numbers: dict[str, list[int]] = defaultdict(list)
        """Those of each device's legs."""
        self._settled = Counter[str]()
        """For each device, the number through which it has given up its legs."""
        self._pulls: dict[str, float] = {}
        """Each device's pull on this cluster, with the steps that the ledger has yet to hear of."""
        self._changed: set[str] = set()
        """The devices whose pull has risen, or that have given up legs, since their legs were last looked at."""
        self._news: dict[SteppingLeg, None] = {}
        """Those of which split servers may not know the latest."""
        self._storing: dict[SteppingLeg, int] = {}
        """Those with passes in the version that is being published, each with how many it had stored before."""

    def all(self) -> list[SteppingLeg]:
        return [*self.dismissed, *self.stepping.values()]

    def admit_new(self) -> list[Assignment]:
        """Takes in the legs that have begun since the last call, and returns their assignments."""
        legs, assignments = self._state.legs, []
        new = [legs[each] for each in itertools.takewhile(lambda number: number > self._latest, reversed(legs))]
        for leg in reversed(new):
            self._latest, device = leg.number, leg.assignment.device
            if leg.assignment.cluster != self._cluster:
                continue
            self._numbers[device].append(leg.number)
            if device not in self._pulls:
                known = self._state.devices[device]
                self._pulls[device] = known.pulls.get(self._cluster, 0.0)
                self.night_examples += min(known.backlog, leg.assignment.allowance) * leg.assignment.epochs
            admitted = SteppingLeg(leg, leg.stored_steps, leg.stored_examples)
            if self._may_step(admitted):
                self.stepping[leg.number] = admitted
                self.note_news([admitted])
                assignments.append(leg.assignment)
        return assignments

    def drop_ended(self, but: Collection[SteppingLeg]) -> None:
        """Leaves out the legs that may step no more. Those in the open step stay until it is taken or dropped."""
        changed = (each for device in self._changed for each in self._of(device) if not self._may_step(each))
        ended = {*changed, *(self.stepping[number] for number in self.stepping.keys() - self._state.legs.keys())}
        self.remove(ended.difference(but))
        self._changed = {each.assignment.device for each in ended.intersection(but)}

    def remove(self, legs: Collection[SteppingLeg]) -> None:
        for each in legs:
            self.stepping.pop(each.leg.number, None)
        self.note_news(legs)

    def dismiss(self, legs: Collection[SteppingLeg]) -> None:
        self.remove(legs)
        self.dismissed.update(legs)

    def note_news(self, legs: Iterable[SteppingLeg]) -> None:
        self._news |= dict.fromkeys(legs)

    def note_snapshot(self, legs: Iterable[SteppingLeg]) -> None:
        """Their passes are about to be published. The version before this one has been."""
        self.note_news(self._storing)
        self._storing = {each: each.leg.stored_steps for each in legs}

    def take_news(self) -> list[SteppingLeg]:
        """Returns the legs that have come, gone, stepped or been stored since the last call."""
        self.note_news(each for each, before in self._storing.items() if each.leg.stored_steps != before)
        self._storing = {each: before for each, before in self._storing.items() if each.leg.stored_steps == before}
        news, self._news = [*self._news], {}
        return news

    def take_stored_dismissed(self) -> set[SteppingLeg]:
        """Returns the dismissed legs whose passes are all stored, and forgets them."""
        self.dismissed = {each for each in self.dismissed if each.leg.number in self._state.legs}
        stored = {each for each in self.dismissed if each.leg.stored_steps >= each.counted}
        self.dismissed -= stored
        return stored

    def note_stepped(self, each: SteppingLeg, examples: int) -> None:
        """So many more of its examples have moved the weights."""
        each.examples += examples
        self._pulls[each.assignment.device] += each.assignment.weight * examples
        self._changed.add(each.assignment.device)

    def settle(self, device: str, through: int) -> bool:
        """Takes no more passes of its legs up to that number. Returns whether the ledger has all that were taken."""
        self._settled[device] = max(self._settled[device], through)
        self._changed.add(device)
        if through > self._state.number or any(map(self.is_given_up, self._of(device))):
            return False
        stored = self._state.devices[device].pulls.get(self._cluster, 0.0)
        return self._pulls.get(device, 0.0) < stored + LEAST_WEIGHT / 2

    def is_given_up(self, each: SteppingLeg) -> bool:
        return each.leg.number <= self._settled[each.assignment.device]

    def has_ended(self, each: SteppingLeg) -> bool:
        return each.leg.number not in self._state.legs or self.is_given_up(each)

    def _of(self, device: str) -> list[SteppingLeg]:
        return [self.stepping[number] for number in self._numbers[device] if number in self.stepping]

    def _may_step(self, each: SteppingLeg) -> bool:
        """An earlier leg's last steps may have taken its room. The ledger ends it once it has those."""
        pull = self._pulls[each.assignment.device]
        return not (overdraws(each.assignment, pull, each.examples) or self.is_given_up(each))
