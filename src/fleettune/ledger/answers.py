"""What became of each update of the latest rounds, so that a device which asks again gets the same answer."""

from array import array
from bisect import bisect_left
from collections.abc import Container

from msgspec import Struct

from fleettune.wire.refusals import Reason

ANSWER_ROUNDS = 7


class Answer(Struct, frozen=True, array_like=True, gc=False):
    """The ledger's answer to an update. Without a reason, the update was acknowledged."""

    round: int
    carried: bool = False
    reason: Reason | None = None
    why: str = ""


class Answers(Struct):
    """Nearly all are a plain yes. Once their round has closed, those are kept as eight bytes each."""

    by_leg: dict[int, Answer] = {}
    acknowledged: dict[int, bytes] = {}
    """The acknowledged legs' numbers in order, by round."""
    muted: dict[int, str] = {}
    """Why each of these updates was muted after its acknowledgement."""
    rebased_in: int = 0
    """The number of the latest rebase, which set every earlier update aside."""
    examples_before_rebase: int = 0

    def get(self, leg: int) -> Answer | None:
        if answer := self.by_leg.get(leg):
            return answer
        for night, packed in self.acknowledged.items():
            legs = memoryview(packed).cast("q")
            if leg <= legs[-1] and legs[bisect_left(legs, leg)] == leg:
                return Answer(night)
        return None

    def __setitem__(self, leg: int, answer: Answer) -> None:
        self.by_leg[leg] = answer

    def close_round(self, number: int, lasting: Container[int] = ()) -> None:
        """Forgets old answers, but for those to the `lasting` legs."""
        oldest, plain = number - ANSWER_ROUNDS + 1, Answer(number)
        for night in (night for night in self.acknowledged if night < oldest):
            self.by_leg |= {leg: Answer(night) for leg in array("q", self.acknowledged[night]) if leg in lasting}
        self.acknowledged = {night: packed for night, packed in self.acknowledged.items() if night >= oldest}
        if legs := sorted(leg for leg, answer in self.by_leg.items() if answer == plain):
            self.acknowledged[number] = array("q", legs).tobytes()
        self.by_leg = {
            leg: answer
            for leg, answer in self.by_leg.items()
            if answer != plain and (answer.round >= oldest or leg in lasting)
        }
        self.muted = {leg: why for leg, why in self.muted.items() if self.get(leg)}
