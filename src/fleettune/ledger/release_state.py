"""The part of the ledger's state that says which of a cluster's versions are released, and why."""

import hashlib
from collections.abc import Callable
from itertools import takewhile

from msgspec import Struct, field

from fleettune.ledger.release_records import Measurement
from fleettune.ledger.review import Review
from fleettune.ledger.version import Version

KEPT_NUMBERS = 100


def lot(secret: object, device: str) -> float:
    """A device's place in a draw, from 0 to 1."""
    return int.from_bytes(hashlib.blake2b(f"{secret} {device}".encode(), digest_size=4).digest()) / 2**32


class Measuring(Struct):
    """The devices that were drawn to vote on a night's last version, whether or not they are switched on."""

    trainers: list[str]
    """They vote on the examples of the nights in question."""
    voters: list[str]
    """They trained on nights that have passed, and vote on those nights' examples."""
    awaited: list[str]
    """Those that have taken part in the round, and have not voted yet."""
    reports: list[Measurement] = []
    tickets: dict[str, float] = {}
    """When each voter took its first ticket."""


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
    awaits_order: bool = False
    """Whether the operator has not run `retrain` since. An order from before then was not about it."""
    ordered_since: list[int] = []
    """The later stints, by `began_in`, for which the operator has run `retrain` since."""
    cut_off_in: int = 0
    """If a backup ends in it: the first number that the restore has undone. Those legs may be of any later night."""
    replayed_in: int = 0
    """The latest round in which a replay of its passes was saved. The device may rehearse those examples then."""

    def legs(self, following: "Stint") -> range:
        """The numbers that its legs may have."""
        return range(self.began_in, self.cut_off_in or following.began_in)


class Trial(Struct):
    """A version that a share of the devices is offered in place of the release."""

    version: Version
    share: float
    secret: int
    highest_lot: float
    chosen: tuple[str, ...] = ()
    """The devices with higher lots that made up its share."""
    spared: tuple[str, ...] = ()
    """Those with lower lots that would have taken it past its share."""

    def includes(self, device: str) -> bool:
        return device not in self.spared if lot(self.secret, device) <= self.highest_lot else device in self.chosen


class Versions(Struct):
    """A cluster's versions, and the verdicts on them."""

    head: Version
    kept: dict[int, Version] = {}
    """The last version of each recent round."""
    released: Version = Version(0, 0)
    """The version to use. Its number is 0 until there is one."""
    candidate: Version | None = None
    """The latest that has passed, while it awaits the operator's approval."""
    trial: Trial | None = None
    former_releases: list[Version] = []
    """Those that some devices still have, and compare later ones with."""
    former_numbers: dict[int, str] = {}
    """The weights behind the latest numbers that its release has shed, by which the operator may still ask for them."""
    measuring: Measuring | None = None
    """From a round's close until its last version has been reviewed."""
    reviews: list[Review] = []
    unreviewed: dict[str, int] = {}
    """Each device's acknowledged examples that have not yet passed or been held."""
    voters: dict[str, int] = {}
    """The devices that have trained on nights which passed, each with the latest."""
    is_chosen_by_hand: bool = False
    """Whether the operator has rolled it back or released it since its latest review."""
    ordered_in: int = 0
    """The number of the operator's latest command that overrides devices' own measurements."""
    ordered_weights: str | None = None
    """Those to which that command moves devices from other clusters, until the next review."""
    is_released_by_hand: bool = False
    """Whether the operator has ever run `release` on it, which confirms that it is a task."""
    evaluation_set: str = ""
    """A blob of the operator's examples, if there is one."""
    label: str = ""
    """The operator's name for it."""
    stints: list[Stint] = field(default_factory=lambda: [Stint()])
    spares: dict[int, Version] = {}
    """By round: a second last version, where release 0.1.0 made one with a latecomer's work and one without."""
    imposed: str | None = None
    """The weights that devices take whatever they measure, by the operator's order. Any other release ends it."""
    withdrawn: list[str] = []
    """The weights that rollbacks have gone back past. None is forgotten, since a device may be off for any time."""
    commanded_in: int = 0
    """The number of the operator's latest release or rollback."""
    has_lost_evaluation_set: bool = False
    """Until the operator gives another, or removes it."""
    stand_in: str | None = None
    """Weights that have taken a lost baseline's place. They lack what it had learnt, so to beat them is not enough."""
    former_labels: tuple[str, ...] = ()
    """The deployment file may still name it by one of these."""

    @property
    def baseline(self) -> Version:
        """What a night's last version is compared with, and what a hold goes back to."""
        return self.candidate or self.released

    @property
    def offers(self) -> list[Version]:
        """What devices may be fetching."""
        return [self.released, self.trial.version] if self.trial else [self.released]

    @property
    def versions(self) -> list[Version]:
        """All that can be released or rolled back to."""
        return [self.head, *self.offers, self.baseline, *self.kept.values(), *self.spares.values()]

    @property
    def sound_releases(self) -> list[Version]:
        """All that devices may have been given, and that are still kept and not withdrawn."""
        outcomes = {each.weights: each.outcome for each in self.reviews}
        kept = (each for each in self.kept.values() if outcomes.get(each.weights) in ("released", "overruled"))
        return [*self.offers, *self.former_releases, *kept]

    def keep_only(self, is_kept: Callable[[int, Version], bool]) -> None:
        """Of the rounds' last versions."""
        self.kept = {night: each for night, each in self.kept.items() if is_kept(night, each)}
        self.spares = {night: each for night, each in self.spares.items() if is_kept(night, each)}

    def has_offered(self, sha256: str) -> bool:
        """Whether this ledger remembers offering these weights, even if their blob is lost."""
        return sha256 in self.offered_numbers

    @property
    def offered_numbers(self) -> dict[str, int]:
        """By their hash, the highest number under which it remembers offering each set of weights."""
        reviewed = ((e.version, e.weights) for e in self.reviews if e.outcome in ("released", "overruled"))
        kept = ((each.number, each.weights) for each in self.sound_releases)
        return {weights[-64:]: number for number, weights in sorted([*kept, *reviewed, *self.former_numbers.items()])}

    def made_in(self, version: Version) -> int:
        """The number under which these weights were reviewed, or else the lowest under which they are kept."""
        numbers = (each.number for each in (version, *self.kept.values()) if each.weights == version.weights)
        return review.version if (review := self.review_of(version)) else min(numbers)

    def falls_back(self, sha256: str, offer: Version) -> bool:
        """Whether the offer is older than these weights, which were released and which the store no longer has."""
        shed = (Version(number, 0, weights) for number, weights in self.former_numbers.items())
        unsound = {each.weights for each in self.reviews if not each.has_passed}
        own = (each for each in shed if each.sha256 == sha256 and each.weights not in unsound)
        made_in = min(map(self.made_in, own), default=0)
        return made_in > self.made_in(offer) and all(each.sha256 != sha256 for each in self.sound_releases)

    def offered_to(self, device: str) -> Version:
        return self.trial.version if self.trial and self.trial.includes(device) else self.released

    def note_former(self, version: Version) -> None:
        """Called as an offer is replaced or renumbered."""
        if version.number:
            self.former_numbers = dict(
                [*self.former_numbers.items(), (version.number, version.weights)][-KEPT_NUMBERS:]
            )
            self.former_releases = [
                *(each for each in self.former_releases if each.weights != version.weights),
                version,
            ]

    def release(self, version: Version) -> None:
        if self.released != version:
            self.note_former(self.released)
        self.released = version

    def end_trial(self) -> None:
        if self.trial:
            self.note_former(self.trial.version)
        self.trial = None

    @property
    def trusted_reviews(self) -> list[Review]:
        """Of the nights that have passed since the answers last changed, the latest first."""
        since = max((at for at, each in enumerate(self.reviews) if each.outdates_earlier), default=0)
        return [each for each in reversed(self.reviews[since:]) if each.has_passed]

    def fresh_nights(self, tonight: int) -> set[int]:
        """The nights in question: tonight until it has its verdict, and the unmeasured ones that it builds on."""
        unmeasured = takewhile(lambda each: each.outcome == "unmeasured", reversed(self.reviews))
        return {tonight} - {each.round for each in self.reviews[-1:]} | {each.round for each in unmeasured}

    def review_of(self, version: Version) -> Review | None:
        """The review of the night which made these weights, whatever number they have now."""
        return next((each for each in reversed(self.reviews) if each.weights == version.weights), None)

    def stint_of(self, leg: int) -> Stint | None:
        return next((each for each in reversed(self.stints) if each.began_in < leg), None)

    @property
    def can_begin_again(self) -> bool:
        """Whether it can be rolled back to the base model, as version 0: it still counts all that it has learnt."""
        return not self.stints[0].began_in

    @property
    def set_aside(self) -> int:
        """The acknowledged examples of recent rounds that are not behind its head."""
        return sum(each.examples for each in self.stints if each.why_set_aside)

    @property
    def is_unreleased(self) -> bool:
        """Whether its latest night's version waits for the operator."""
        waits = any(each.outcome in ("held", "unmeasured", "passed") for each in self.reviews[-1:])
        return waits and not self.is_chosen_by_hand

    @property
    def is_held(self) -> bool:
        return self.is_unreleased and self.reviews[-1].outcome == "held"

    @property
    def has_notice(self) -> bool:
        """Whether the operator should read its latest review."""
        return self.is_unreleased or any(each.dissent for each in self.reviews[-1:])
