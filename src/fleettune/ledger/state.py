"""The state that the log's records add up to. Only `rules.apply` changes it.

Structs that exist once for each device or leg, here and in the records, have `gc=False`. None is in a reference cycle,
and the garbage collector's walks over them took most of a reader's time.
"""

from msgspec import Struct, field
from msgspec.structs import replace

from fleettune.ledger.answers import Answers
from fleettune.ledger.records import (
    AnswerSet,
    Assignment,
    BacklogReport,
    CensusCheck,
    Feedback,
    Legs,
    ListBlob,
    PrivacyWish,
    Retrain,
    ServerTerm,
    Terms,
    Update,
)
from fleettune.ledger.release_records import Holding
from fleettune.ledger.release_state import Versions
from fleettune.ledger.spending import Spending
from fleettune.ledger.version import Version
from fleettune.wire.refusals import Reason

EPOCH = 10**10
"""Version and leg numbers are `epoch * EPOCH + sequence`."""


class Round(Struct):
    number: int = 0
    open: bool = False
    opened_at: float = 0.0
    window_s: float = 0.0
    closed_at: float = 0.0
    why_closed: str = ""
    secret: int = 0
    """Draws the devices that measure its last versions."""
    opened_in: int = 0
    """The number of the record that opened it."""
    due_at: int = 0
    """The latest of the schedule's opening times that has had its round, by the wall clock."""

    @property
    def ends_at(self) -> float:
        """The window's end, when rented servers go."""
        return self.opened_at + self.window_s

    @property
    def closes_at(self) -> float:
        """The latest close. The rest of the window is for merging, measuring and releasing."""
        return self.ends_at - min(self.window_s / 10, 300)

    @property
    def merging_in(self) -> int:
        """The round whose versions will hold an update that is saved now."""
        return self.number if self.open else self.number + 1

    @property
    def last_call(self) -> float:
        """The time by which every leg must end, so that its update arrives before the round closes."""
        return self.closes_at - min(self.window_s / 20, 60)


class Leg(Struct, gc=False):
    number: int
    assignment: Assignment
    version: Version
    assigned_at: float
    heard_at: float
    """When it was assigned, or a step of it was last stored."""
    stored_steps: int = 0
    """Its steps that are in published versions."""
    stored_examples: int = 0
    stored_tokens: int = 0
    stored_answer_tokens: int = 0
    last_stored_pass: tuple[int, int, int] | None = None
    replayed: int | None = None
    """Of a replay: the leg whose passes taught its examples, or 0 if that one's stint is forgotten."""

    @property
    def taught_by(self) -> int:
        return self.number if self.replayed is None else self.replayed

    @property
    def update_id(self) -> str:
        return f"u{self.number}"


class Saved(Struct, frozen=True, gc=False):
    """A device's update that is in no version yet."""

    leg: Leg
    update: Update
    round: int
    saved_at: float

    @property
    def number(self) -> int:
        return self.leg.number

    @property
    def device(self) -> str:
        return self.leg.assignment.device


class RuleTally(Struct):
    """What one rule for secrets did to the examples that a cluster saved in one round."""

    round: int
    examples: int = 0
    changed: float = 0.0
    has_changed_answers: bool = False


class Cluster(Versions):
    centres: list[bytes] = []
    """The mean fingerprints of its groups of devices, with more noise: see `stored_centres.py`."""
    parent: str | None = None
    ended: bool = False
    is_declared: bool = False
    """Whether its first centre is the operator's."""
    used_in: int = 0
    """The latest round in which it was founded, or in which a device chose it."""
    owner: str | None = None
    term: int = 0
    pending: dict[int, Saved] = {}
    trained: int = 0
    """Examples acknowledged in this round."""
    allowance: float = 0.0
    """The most that one device may pull on it in this round. It is 0 until its roll call."""
    roll_called_at: float = 0.0
    """When its work began in this round."""
    epochs: int = 0
    """How often its devices pass over each example. Until the operator says, the recipe does."""
    founded_from: Version = Version(0, 0)
    """The parent's version whose weights it began with."""
    lineage_why: str = ""
    """Why the head's lineage began."""
    founded_at: float = 0.0
    """By the store's clock. It tells this cluster from one of the same name in another history."""
    into: str = ""
    """The cluster that the operator has retired it into, whether or not their work is alike."""
    ended_in: int = 0
    """The latest round when it was retired."""
    owner_term: ServerTerm = ServerTerm()
    """Which process of that name owns it."""
    check: CensusCheck | None = None
    """That on which a large fleet's first census founded it."""
    rule_tallies: dict[str, RuleTally] = {}
    """Of this round, for each rule for secrets: see `secret_rules.py`."""
    rule_questions: dict[str, RuleTally] = {}
    """Those of earlier rounds that still wait for the operator."""
    kept_rules: tuple[str, ...] = ()
    answer_set: AnswerSet | None = None
    """None until the operator declares it, or says that it takes any answer."""
    first_chosen_in: int | None = None
    """The round in which a device first chose it."""
    groups: list[bytes] = []
    """The centres of the groups that its check joined, with more noise. They show which answers its task has."""


class Taught(Struct, frozen=True, array_like=True, gc=False):
    """A device's latest leg that moved a replica: see `replay.py`."""

    leg: int = 0
    cluster: str = ""
    weight: float = 0.0
    stored: int = 0
    """How many of its first examples are in versions."""
    unsaved: int = 0
    """How many of those no update has counted."""
    is_lasting: bool = False
    """Whether its stint was still behind the head when the ledger forgot it."""
    rows: bytes = b""
    """As in its assignment."""


class SavedLeg(Struct, frozen=True, array_like=True, gc=False):
    """An acknowledged leg that its device's list does not tell of yet."""

    leg: int
    """Of a replay: the leg that taught its examples."""
    cluster: str
    round: int
    position: int
    """Its device's, when it began."""
    examples: int
    rows: bytes
    """As in its assignment."""


class Lines(Struct, frozen=True, array_like=True, gc=False):
    """A device's list, and what it has saved since: see `line_lists.py`."""

    number: int = 0
    """That of the record of its latest page. 0 if it has none."""
    page: bytes = b""
    blobs: tuple[ListBlob, ...] = ()
    draft: tuple[ListBlob, ...] = ()
    """What `blobs` is to become, while a change of several pages is being stored."""
    legs: tuple[SavedLeg, ...] = ()


class Device(Struct, gc=False):
    revoked: bool = False
    position: int = 0
    """How many of its examples have ever been acknowledged."""
    lines: Lines = Lines()
    """Which examples those are."""
    highest_version: int = 0
    cluster: str | None = None
    backlog_report: BacklogReport | None = None
    """Its latest report in this round."""
    stray_since: int = 0
    """The number of the record by which it last asked for a census, or 0 if it has gone on since."""
    has_missed_census: bool = False
    """Whether that census ended without hearing it, so that it may ask for another."""
    leg: int | None = None
    strikes: int = 0
    """Refused updates in a row."""
    pulls: dict[str, float] = {}
    """Its examples that have moved each cluster in this round, handed in or not, each times its leg's weight."""
    allowances: dict[str, float] = {}
    """Its own for this round's new examples, in each cluster where that has fallen below the cluster's."""
    legs: int = 0
    """How many it has been given in this round. One that replaces an unused one counts as several."""
    excuse: Reason | None = None
    """Why it is excluded from the rest of this round."""
    is_slow: bool = False
    """Whether it was slow in its latest leg."""
    backlog: int = 0
    """The most examples that it has had left in this round."""
    earlier_backlog: int = 0
    """The same, of the last round in which it had any."""
    earlier_clusters: tuple[str, ...] = ()
    """Those that it trained in then."""
    was_absent: bool = False
    """Whether the last round closed without a call from it."""
    heard_at: float = 0.0
    waiting_since: float | None = None
    """When its present wait for company began."""
    lacks_company: bool = False
    """Whether its latest leg of this round began without."""
    lacks_rehearsers: bool = False
    """Whether any of its legs of this round has made do with any quorum."""
    largest_pass: float = 0.0
    """The most examples that it could take in one pass of its latest leg, or 0 before its first."""
    is_late: bool = False
    """Whether it has had a latecomer's leg in this round."""
    was_left_out: bool = False
    """Whether it was left with examples for want of company in an earlier round, and has had none since."""
    rehearsed: int = 0
    """The saved examples that it has passed over again in this round."""
    mean_answer: float = 0.0
    """The scored tokens in one of its examples, when it last said."""
    lost_legs: int = 0
    """Its legs in a row that moved a replica and have not been handed in."""
    last_stored_leg: int = 0
    taught: Taught = Taught()
    saved_leg: int = 0
    """Its latest that was acknowledged. It may not have heard so, and may ask again after any absence."""
    keys: tuple[str, ...] = ()
    """The hashes of the keys that have joined under its name. Each replaces those before it."""
    adapters: dict[str, Holding] = {}
    """What it last said that it has of each cluster."""
    joined: int = 0
    """The number of the record by which its name first joined."""
    era_positions: dict[int, int] = {}
    """Its position at the end of each era that led to this one. Up to there, a disk of that era counts the same
    examples."""
    is_outdated: bool = False
    """Whether it last called with another release than the servers'. No round waits for it."""
    latest_leg: int = 0
    """The last that it was given, ended or not."""
    why_paused: str = ""
    """Its application's reason. A paused device makes no calls, so this stands, over any rounds, until it does."""
    chosen: tuple[int, int, bytes] | None = None
    """The number, position and `rows` of its latest leg that may move a replica."""
    earlier_taught: tuple[Taught, ...] = ()
    """Its last few that were replaced while they had unsaved passes. Undoing a rollback may bring those back."""
    outdated_in: int = 0
    """The latest round in which it called with another release, or was upgraded."""
    folder_term: int = 0
    """That of the start which has its name, or 0 if none has yet: see `folder_terms.py`."""
    fenced_terms: tuple[int, ...] = ()
    """Those from which no folder may start again."""
    fenced_in: int | None = None
    """The latest round in which a folder said that it was fenced, unless one has taken a name of its own since."""
    serial: str = ""
    """The hash of its `--name`."""
    linked_cluster: str = ""
    """The cluster at whose adapter its `adapter` link points."""
    linked_in: int = 0
    """The number of the record that put it there, or 0 if only an earlier release's report did."""
    memory_bytes: int = 0
    """What its training may use, when it last said."""
    kind: str = ""
    """Its `--kind`, when it last said."""
    spending: Spending = Spending()
    """The most that it has reported, in the latest round in which it did."""
    old_release_clusters: tuple[str, ...] = ()
    """Those that it trained in under a release whose devices kept no record of their answers."""

    def is_shut_out(self, key: str) -> bool:
        return self.revoked or key in self.keys[:-1]

    @property
    def is_expected(self) -> bool:
        """False if it missed the last round, and has not called in this one. No other device then waits for it."""
        return self.backlog_report is not None or not self.was_absent

    @property
    def pause(self) -> str:
        """The reason of a pause that keeps it from this round's work."""
        return (self.backlog_report.pause if self.backlog_report else "") or ("" if self.done else self.why_paused)

    @property
    def pull(self) -> float:
        return sum(self.pulls.values())

    @property
    def remaining(self) -> int:
        if (seen := self.backlog_report) is None or self.excuse or self.revoked or self.is_outdated:
            return 0
        return max(0, seen.total - self.position)

    @property
    def unsaved(self) -> int:
        """Unlike `remaining`, this has the examples that it will not train in this round."""
        return max(0, seen.total - self.position) + self._left_out if (seen := self.backlog_report) else 0

    @property
    def _left_out(self) -> int:
        seen = self.backlog_report
        return 0 if seen is None else seen.lines.unsure + seen.lines.unknown_task + seen.lines.unknown_field

    @property
    def done(self) -> bool:
        if self.revoked or self.is_outdated:
            return True
        return self.backlog_report is not None and self.remaining == 0 and not self.backlog_report.pause

    @property
    def is_blocked_by_data(self) -> bool:
        """Whether it has examples that are not saved and that it will not train, or it found no usable one."""
        return bool(self._left_out) or self.found_nothing_usable

    @property
    def found_nothing_usable(self) -> bool:
        """Whether it could use none of its new data, or has never had any. Having nothing new does not count."""
        seen = self.backlog_report
        if seen is None or seen.pause or seen.excuse:
            return False
        if seen.lines.usable or seen.lines.unknown_task or seen.lines.unknown_field or seen.lines.thumbs_down:
            return False
        return bool(seen.lines.broken + seen.lines.skipped + seen.lines.unread) or not seen.total


class Invitation(Struct):
    name: str
    is_depot: bool
    uses: int
    expires_at: float
    used_by: dict[str, str] = {}
    """The hash of each key that has joined, with its device."""
    fresh_until: float = 0.0
    made_at: float = 0.0
    lifetime_s: float = 0.0
    ends_on: float = 0.0
    """By the operator's wall clock, or 0 if that is not known."""


class State(Struct):
    sequence: int = 0
    epoch: int = 0
    time: float = 0.0
    store_time: float = 0.0
    round: Round = field(default_factory=Round)
    terms: Terms | None = None
    invitations: dict[str, Invitation] = {}
    devices: dict[str, Device] = {}
    clusters: dict[str, Cluster] = {}
    grouping: int = 0
    """Rises whenever the centres or the clusters' names change."""
    proposed: list[bytes] = []
    """The hashes of the centres that belong to no cluster yet. A coordinator works on a copy that has the centres."""
    is_checking: bool = False
    """Whether devices are to weigh those by the answers that they share with them."""
    latest_stray: int = 0
    """The highest of the devices' `stray_since`."""
    counted: int = 0
    """The latest census has heard the strays that reported up to this record's number."""
    released_at: float = 0.0
    """When any cluster last had a release."""
    legs: dict[int, Leg] = {}
    """Started and not yet answered: at most one for each device."""
    answers: Answers = field(default_factory=Answers)
    origin: str = ""
    """The identity of the store in which this ledger began, once a restore has moved it to another."""
    era: int = 0
    """The number of the latest restore or rebase. What devices were told before it may no longer hold."""
    bare_pairs: bool = False
    """Whether plain pairs have no start token, as the adapters of a deployment that 0.1.0 began have learnt them."""
    old_sketches: bool = False
    """Whether sketches keep the model's dominant axis, as the centres of a deployment that 0.1.0 began have it."""
    upgraded_in: int = 0
    """The last round that release 0.1.0 began. Its devices did not note which round trained an example."""
    retrains: dict[int, Retrain] = {}
    """The orders of which devices may still have the examples, by their records' numbers."""
    commands: dict[int, float] = {}
    """The nonce of each recent command of the operator's, and when it landed."""
    names: dict[str, str] = {}
    """The one name of each key that has ever joined, by the key's hash."""
    left_out: list[Legs] = []
    """What was set aside, and is in no cluster's stints now. No restore or rebase trains it, unless it came back."""
    coordinators: dict[str, int] = {}
    """The machine that has each one's name."""
    wishes: dict[str, PrivacyWish] = {}
    """Each coordinator's latest, if it asks for anything."""
    skipped_ids: int = 0
    """Of clusters: those that a rebase has dropped, or that the history which a restore undid may have given."""
    feedback: dict[int, list[Feedback]] = {}
    """Each cluster's, for the latest rounds before this one that had any."""
    from_round: int = 0
    """As the latest rebase that had examples trained again gave it. Those of earlier rounds stay untrained."""
    serials: dict[str, str] = {}
    """The name of the device that has each `serial`, so that no join looks through the fleet for it."""

    def has_replaced(self, coordinator: str, term: ServerTerm) -> bool:
        return term.machine < self.coordinators.get(coordinator, 0)

    @property
    def number(self) -> int:
        """The number of a leg or a version that the latest record makes."""
        return self.epoch * EPOCH + self.sequence

    @property
    def is_private(self) -> bool:
        """Whether `privacy.epsilon` is set. Only a rebase changes that, so it holds of every version."""
        return bool(self.terms and self.terms.epsilon)

    @property
    def highest_release(self) -> int:
        """Fetches leave no record, so any device may have had this number."""
        return max((each.number for cluster in self.clusters.values() for each in cluster.offers), default=0)

    @property
    def centres(self) -> dict[str, list[bytes]]:
        return {name: cluster.centres for name, cluster in self.clusters.items() if not cluster.ended}

    @property
    def all_centres(self) -> list[tuple[str, bytes]]:
        """Each with its cluster, which is empty for a proposed one. Devices name a centre by its index here."""
        return [(name, centre) for name, own in (self.centres | {"": self.proposed}).items() for centre in own]

    @property
    def retired_centres(self) -> set[bytes]:
        """Another cluster may have taken them, so that theirs is not founded again."""
        return {centre for cluster in self.clusters.values() if cluster.ended for centre in cluster.centres}

    def heir(self, name: str) -> str:
        """The cluster that trains this one's work: itself, unless it was retired into another."""
        return self.heir(into) if (into := self.clusters[name].into) else name

    def serving(self, name: str) -> str:
        """The cluster whose release devices get under this one's name: an heir, once it has released a later night."""
        if not (into := self.clusters[name].into):
            return name
        heir = self.clusters[serving := self.serving(into)]
        review = heir.review_of(heir.released)
        return serving if review and review.round > self.clusters[name].ended_in else name

    def mergeable(self, cluster: Cluster) -> list[Saved]:
        """Its pending updates, less those that are carried into a round which has not opened."""
        return [saved for saved in cluster.pending.values() if saved.round <= self.round.number]

    def is_unfinished(self, cluster: Cluster) -> bool:
        """Whether its owner still has updates to merge."""
        return any(saved.round <= self.round.number for saved in cluster.pending.values())

    def title(self, cluster: str) -> str:
        """The cluster's name as it is shown to a person."""
        return self.clusters[cluster].label or cluster

    def names_of(self, cluster: str) -> list[str]:
        """With those that it has had, and that no other has now."""
        own, taken = self.clusters[cluster], {each.label for each in self.clusters.values()}
        return [cluster, own.label, *(each for each in own.former_labels if each not in taken)]

    def steady_copy(self) -> "State":
        """A copy for another thread to walk while the ledger goes on. Its devices and legs are still the live ones."""
        clusters = {name: replace(each, pending=dict(each.pending)) for name, each in self.clusters.items()}
        return replace(
            self, round=replace(self.round), clusters=clusters, devices=dict(self.devices), legs=dict(self.legs)
        )

    def void_leg(self, device: Device) -> None:
        if device.leg is not None:
            del self.legs[device.leg]
            device.leg = None

    @property
    def reviewed(self) -> bool:
        """The round is closed, and each of its last versions is released or held."""
        return self.settled and not any(cluster.measuring for cluster in self.clusters.values())

    @property
    def settled(self) -> bool:
        """The round is closed and has its last versions."""
        return not self.round.open and not any(map(self.is_unfinished, self.clusters.values()))
