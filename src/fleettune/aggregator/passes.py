"""The passes that a replica has taken in: those of its open step, and those that are in no version yet."""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

from fleettune.aggregator.legs import SteppingLeg
from fleettune.ledger.records import Assignment, LegSteps
from fleettune.wire.steps import CountedPass, PassKey


class TakenPass(NamedTuple):
    leg: SteppingLeg
    counted: CountedPass
    turn: int

    @property
    def key(self) -> PassKey:
        return self.counted.leg, self.turn

    @property
    def whole_tokens(self) -> float:
        """A step's length goes by its tokens, so they come from nothing that the device can inflate."""
        return (self.counted.examples + self.counted.repeats) * self.leg.assignment.answer_tokens


@dataclass
class OpenStep:
    """Passes at the same weights. The workers have their sum."""

    sum: int = 0
    passes: list[TakenPass] = field(default_factory=list)

    @property
    def legs(self) -> set[SteppingLeg]:
        return {each.leg for each in self.passes}

    @property
    def assignments(self) -> list[Assignment]:
        return [each.leg.assignment for each in self.passes]

    @property
    def tokens(self) -> float:
        return sum(each.whole_tokens * each.leg.assignment.weight for each in self.passes)

    @property
    def discounted_tokens(self) -> float:
        """Those that rehearsals' weights take from it."""
        rehearsed = (each for each in self.passes if each.leg.assignment.is_rehearsal)
        return sum(each.whole_tokens * (1 - each.leg.assignment.weight) for each in rehearsed)

    @property
    def example_tokens(self) -> float:
        """The mean length of its new examples, or 0 if it has none."""
        examples = sum(each.counted.examples for each in self.passes)
        return sum(each.counted.tokens for each in self.passes) / max(examples, 1)

    def by_worker(self) -> dict[int, list[PassKey]]:
        keys = defaultdict(list)
        for each in self.passes:
            keys[each.counted.worker].append(each.key)
        return keys

    def drop(self, but: Collection[PassKey] = ()) -> None:
        """Forgets passes, as if their sum were lost. Their devices take them again."""
        kept = set(but)
        for each in self.passes:
            if each.key not in kept:
                each.leg.counted -= 1
        self.passes = [each for each in self.passes if each.key in kept]


@dataclass
class Unstored:
    """What the next version is to name."""

    passes: dict[SteppingLeg, list[TakenPass]] = field(default_factory=lambda: defaultdict(list))
    turns: list[list[int]] = field(default_factory=list)
    """Those of each step."""
    idle_turns: list[int] = field(default_factory=list)
    """Those of the steps that moved nothing."""
    had_gradient: bool = False

    def add_step(self, passes: list[TakenPass], has_moved: bool) -> None:
        for each in passes:
            self.passes[each.leg].append(each)
        self.turns.append(sorted({each.turn for each in passes}))
        if has_moved:
            self.had_gradient = True
        else:
            self.idle_turns += self.turns[-1]

    def steps_of(self, leg: SteppingLeg, is_slow: bool) -> LegSteps:
        counts = [each.counted for each in self.passes[leg]]
        examples, last = sum(each.examples for each in counts), counts[-1]
        return LegSteps(
            leg=leg.leg.number,
            device=leg.assignment.device,
            examples=examples,
            steps=tuple(each.turn for each in self.passes[leg]),
            pull=leg.assignment.replica_weight * examples,
            is_slow=is_slow,
            tokens=sum(each.tokens for each in counts),
            answer_tokens=sum(each.answer_tokens for each in counts),
            is_rehearsal=leg.assignment.is_rehearsal,
            last_pass=(last.examples, last.tokens, last.answer_tokens),
        )
