"""The part of the ledger's state that says which of a cluster's versions are released, and why."""

from itertools import takewhile

from msgspec import Struct, field

from fleettune.ledger.release_records import Measurement
from fleettune.ledger.review import Review
from fleettune.ledger.version import Version

KEPT_NUMBERS = 100


class Measuring(Struct):
    awaited: list[str]
    released: Version
    """The version that the night's is compared with."""
    reports: list[tuple[float, Measurement]] = []
    """Each with the time at which it came."""
    witnesses: list[str] = []
    """Those that can vouch for it, heard or not: a draw of the devices that the release serves, or else of trainers."""
    candidate: Version | None = None
    """The last night's version, if that was not released. Only it can confirm that the answers have changed."""
    home: str | None = None
    """Of a new cluster: the one whose release its devices were using."""
    examiner: str | None = None
    """Of a new cluster: the one whose evaluation set it must pass, since that served its devices."""
    guests: dict[str, Version] = {}
    """Trainers that use another cluster's release, and have not had this one's. Each compares with its own."""
    notice: str = ""
    """For the operator, if the night's tail was cut off."""
    cut_back_to: int = 0
    retired: dict[str, Version] = {}
    """What trainers that are no guests keep of a retired cluster. They measure it when there is no `candidate`."""
    unheard_night: int = 0
    """The last one, if too few measured it and all that came after it is a tail."""

    @property
    def has_quorum(self) -> bool:
        return len(self.reports) >= len(self.awaited)


class Stint(Struct):
    """A stretch of a cluster's training that stays in its adapter, or is set aside, as a whole: see `stints.py`."""

    began_in: int = 0
    """The number of the record that began it. Its legs have higher ones."""
    round: int = 0
    first_weights: str = ""
    last_weights: str | None = None
    examples: int = 0
    """The acknowledged examples whose passes it holds."""
    why_set_aside: str = ""
    set_aside_in: int = 0
    """The round in which that last happened."""


class Tail(Struct):
    """What it takes to cut off the end of a night: see `tails.py`."""

    before: Version
    stored_before: dict[int, int]
    """The examples in that version of each leg that was under way."""
    saved: dict[str, int] = {}
    """Each device's acknowledged examples whose passes came after it."""
    is_from_an_opening: bool = False


class Versions(Struct):
    """A cluster's versions, and the verdicts on them."""

    head: Version
    kept: dict[int, Version] = {}
    """The last version of each recent round."""
    released: Version = Version(0, 0)
    """The version to use. Until there is one, the initial adapter stands in, with the number 0."""
    measuring: Measuring | None = None
    """The panel and its reports, from a round's close until its last version has been reviewed."""
    reviews: list[Review] = []
    unreviewed: dict[str, int] = {}
    """Each device's acknowledged examples that no release or hold has covered yet."""
    is_chosen_by_hand: bool = False
    """Whether the operator has rolled it back or released it since its latest review."""
    evaluation_set: str = ""
    """A blob of the operator's examples, if there is one."""
    served: dict[str, int] = {}
    """The devices that rely on its release, each with the last round in which it was seen to."""
    withheld: dict[str, Version] = {}
    """The devices that its release fails, each with the version that it keeps."""
    waiting: dict[str, bool] = {}
    """Those that still use another cluster's release, each with whether its last night's work was here."""
    stands_in: bool = False
    """Whether `released` has the weights of the cluster that it was founded from."""
    stints: list[Stint] = field(default_factory=lambda: [Stint()])
    tail: Tail | None = None
    """Until it has been measured."""
    spare: Version | None = None
    """After a cut, the version with the tail, or without it if the operator took that. Until a later night closes."""
    former_numbers: dict[int, str] = {}
    """The weights behind the latest numbers that its release has shed, by which the operator may still ask for them."""
    left: dict[str, int] = {}
    """The part of `served` that a retirement has made guests again. They may still do its work."""

    @property
    def has_own_release(self) -> bool:
        return bool(self.released.number) and not self.stands_in

    @property
    def trusted_reviews(self) -> list[Review]:
        """Of the nights that were released since the answers last changed, the latest first."""
        released = [each for each in reversed(self.reviews) if each.is_release]
        return released[: next((1 + at for at, each in enumerate(released) if each.outcome != "released"), None)]

    def release(self, version: Version) -> None:
        if self.released.number and self.released != version:
            former = [*self.former_numbers.items(), (self.released.number, self.released.weights)]
            self.former_numbers = dict(former[-KEPT_NUMBERS:])
        self.released = version

    def fresh_nights(self, tonight: int) -> list[int]:
        """Tonight, and the unmeasured nights that it builds on: after a first release, only one that guards a tail."""
        if self.has_own_release:
            unheard = self.measuring.unheard_night if self.measuring else 0
            return [tonight, unheard] if unheard else [tonight]
        waiting = takewhile(lambda each: each.outcome == "unmeasured", reversed(self.reviews))
        return [tonight, *(each.round for each in waiting)]

    def stint_of(self, leg: int) -> Stint | None:
        return next((each for each in reversed(self.stints) if each.began_in < leg), None)

    @property
    def set_aside(self) -> int:
        """The acknowledged examples of recent rounds that are not behind its head."""
        return sum(each.examples for each in self.stints if each.why_set_aside)

    @property
    def versions(self) -> list[Version]:
        """All that can be released or rolled back to."""
        return [self.head, self.released, *self.kept.values(), *filter(None, [self.spare])]

    @property
    def cut_off(self) -> Version | None:
        """The latest night's version with its tail, if that was cut off and the rest has had its verdict."""
        is_judged = self.spare and any(each.version > self.spare.number for each in self.reviews[-1:])
        return self.spare if self.spare and is_judged and not self.review_of(self.spare) else None

    def compared_on(self, device: str) -> Version:
        """What that device has, and measures the night's version against."""
        assert self.measuring
        return self.measuring.guests.get(device) or self.withheld.get(device) or self.measuring.released

    def review_of(self, version: Version) -> Review | None:
        """The review of the night which made these weights, whatever number they have now."""
        return next((each for each in reversed(self.reviews) if each.weights == version.weights), None)

    @property
    def is_held(self) -> bool:
        return bool(self.reviews) and self.reviews[-1].outcome == "held" and self.is_unreleased

    @property
    def has_notice(self) -> bool:
        """The operator should read its latest review."""
        return self.is_unreleased or any(each.dissent or each.outcome == "changed" for each in self.reviews[-1:])

    @property
    def is_unreleased(self) -> bool:
        """Whether its latest night's version waits for the operator."""
        if not self.reviews or self.reviews[-1].outcome not in ("held", "unmeasured"):
            return False
        return not self.is_chosen_by_hand
