"""What can be written to the ledger. A record is only a proposal: the rules decide, from its place in the log."""

import math
from typing import Any, Literal

import msgspec

from fleettune.ledger.record import Record
from fleettune.ledger.release_records import AboutReleases
from fleettune.ledger.release_records import EvaluationSet as EvaluationSet
from fleettune.ledger.release_records import Holdings as Holdings
from fleettune.ledger.release_records import Measurement as Measurement
from fleettune.ledger.release_records import Reissue as Reissue
from fleettune.ledger.release_records import Release as Release
from fleettune.ledger.release_records import Reviewed as Reviewed
from fleettune.ledger.release_records import Rollback as Rollback
from fleettune.ledger.spending import Spending
from fleettune.ledger.versioning import check_rules, version_of, with_version
from fleettune.wire.refusals import Reason


class Tick(Record, frozen=True):
    """Changes nothing. Whoever sees their own tick has seen everything that was written before it."""


class Enroll(Record, frozen=True):
    devices: list[str]


class Terms(Record, frozen=True):
    """What every server must have in common for its work to be merged with the others'. The first one stands."""

    model: str
    version_rank: int
    cut: int = 1
    epsilon: float | None = None
    delta: float | None = None


class Rebase(Record, frozen=True):
    """The operator's change of the terms. Unless it only raises the rank or moves the cut, the adapters go."""

    terms: Terms
    from_round: int = 0
    """Devices train again what they saved in this round or later. With 0, they train only new examples."""


class AdapterLink(Record, frozen=True):
    """Points a device's `adapter` at this cluster's: see `adapter_links.py`."""

    device: str
    cluster: str
    replaces: int
    """The number of the latest such record that the device knows of, or 0."""


class NightSettings(Record, frozen=True):
    """The settings that a coordinator runs with in this round, for its report. No rule reads them."""

    settings: dict[str, Any]


class Invite(Record, frozen=True):
    """A token, named by the hash of its secret."""

    token: str
    name: str
    is_depot: bool
    """Whether each device that joins is called by this name and a part of its key's hash."""
    uses: int
    lifetime_s: float
    ends_on: float = 0.0
    """By the operator's wall clock. Coordinators hold it to their own, since the ledger's stands still in an outage."""


class Withdraw(Record, frozen=True):
    """Ends the tokens for this device or depot."""

    name: str


class Join(Record, frozen=True):
    token: str
    device: str
    key: str
    """The hash of its public key."""
    serial: str = ""
    """The hash of its `--name`, by which a depot's device gets this name again after a wipe."""
    leaves: str = ""
    """The name under which its state folder was fenced."""


class FolderTerm(Record, frozen=True):
    """This start of a state folder now has the device's name, and earlier ones are fenced: see `folder_terms.py`."""

    device: str
    term: int
    former: int
    """The term that the folder had before this start, or 0."""
    replaces: int
    """The term that the start knows to have the name. So a record that was held up on its way takes nothing back."""
    serial: str = ""


class FolderFenced(Record, frozen=True):
    """A state folder has heard that another has its name."""

    device: str
    term: int


class Revoke(Record, frozen=True):
    device: str


class Paused(Record, frozen=True):
    """A device's application has told it to wait, in a round or between two. An empty `why` says that it goes on."""

    device: str
    why: str


class Outdated(Record, frozen=True):
    """A device has called with another release than the servers', or with theirs again."""

    device: str
    is_outdated: bool


class OpenRound(Record, frozen=True):
    number: int
    window_s: float
    due_at: int = 0


class CloseRound(Record, frozen=True):
    number: int
    why: str


class LineCounts(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a device made of its new lines in a round. `fleet.proto` says what each counts."""

    usable: int = 0
    broken: int = 0
    skipped: int = 0
    trimmed: int = 0
    unsure: int = 0
    rewritten: int = 0
    missing: int = 0
    held_back: int = 0
    unread: int = 0
    erased: int = 0
    vanished: int = 0
    unknown_task: int = 0
    replaced: int = 0
    unknown_field: int = 0
    thumbs_down: int = 0


class Feedback(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The verdicts on one task's answers, in one round."""

    task: str
    up: int = 0
    corrected: int = 0
    down: int = 0
    """With no correction."""


class Retrain(Record, frozen=True):
    """The operator's order that devices train again what they saved in that cluster and round."""

    cluster: str
    round: int
    except_devices: list[str] = []


class RuleCount(msgspec.Struct, frozen=True, array_like=True):
    rule: str
    changed: int
    """The examples in which it replaced a secret."""
    answers: int
    """Those in whose answer it replaced one that the prompt lacks."""


class RuleCounts(msgspec.Struct, frozen=True, array_like=True):
    """What the rules for secrets have done to the examples that a device trains next: see `secret_rules.py`."""

    examples: int = 0
    rules: tuple[RuleCount, ...] = ()


class SecretRuleKept(Record, frozen=True):
    """The operator keeps a rule for secrets that has changed much of a task, or says that it has been dropped."""

    cluster: str
    rule: str
    is_kept: bool = True


class BacklogReport(Record, frozen=True):
    """What a device has to train: written at its first check-in of a round, and when that changes."""

    device: str
    round: int
    kind: str
    total: int
    cluster: str | None
    excuse: Reason | None = None
    """Why it cannot train at all."""
    lines: LineCounts = LineCounts()
    pause: str = ""
    """Why its application has told it to wait."""
    measures: bool = False
    """Whether it holds examples back, and will stay to measure the night's last version."""
    mean_answer: float = 0.0
    """The scored tokens in one of its examples."""
    is_stray: bool = False
    """Whether it waits for a cluster to be founded."""
    home: str = ""
    """The cluster of its latest work. Earlier work that waited for a census is trained after that."""
    unlike_clusters: int = 0
    """Of a stray that has had its census and waits for more devices with its work: how many clusters there were."""
    unknown_tasks: tuple[str, ...] = ()
    """The first few names that its examples give, and no task has."""
    folder_term: int = 0
    """That of the state folder which reports."""
    rule_counts: RuleCounts = RuleCounts()
    unknown_fields: tuple[str, ...] = ()
    """The first few fields for which its lines wait."""
    feedback: tuple[Feedback, ...] = ()
    memory_bytes: int = 0
    """What its training may use, or 0 if it has not said."""
    spending: Spending = Spending()


class CensusCheck(msgspec.Struct, frozen=True, array_like=True):
    """What a census found of a group, by the answers that its devices share: see `coordinator/clusters/checking.py`."""

    devices: int
    odds: float
    """The log-odds that it is one task with the likeliest other group."""


class NewCluster(msgspec.Struct, frozen=True, array_like=True):
    centre: bytes
    parent: str | None
    more_centres: list[bytes] = []
    check: CensusCheck | None = None
    groups: list[bytes] = []
    """The centres of the groups that the check joined."""


class Regroup(Record, frozen=True):
    grouping: int
    """The grouping that this one replaces."""
    kept: dict[str, list[bytes]]
    """The centres of the clusters that go on."""
    founded: list[NewCluster]
    why: str
    proposed: list[bytes] = []
    """The hashes of the centres that belong to no cluster yet. Those stay in the coordinators' memory."""
    counted: int = 0
    """If it ends a census: the number of the ledger's last record when that began."""
    is_check: bool = False
    """Whether devices are to weigh the proposed centres by the answers that they share with them."""
    missed: list[str] = []
    """If it ends a census: the strays that it did not hear, and that may ask for another."""


class Start(msgspec.Struct, frozen=True, array_like=True):
    """An adapter from elsewhere, as a cluster's first version."""

    weights: str
    rank: int
    probe: list[float]


class AnswerSet(msgspec.Struct, frozen=True, array_like=True):
    """What the operator has said of a task's answers: see `AnswerSet` in `wire/fleet.proto`."""

    kind: Literal["sample", "labels", "all_labels", "any"]
    hashes: bytes = b""
    """Four bytes for each different answer in its file."""
    copied_share: float | None = None
    """The share of those that are copied from their prompts, unless they are labels."""


class Declare(Record, frozen=True):
    """The operator's word that a task has this name, and that its examples have this centre."""

    grouping: int
    label: str
    centre: bytes
    cluster: str | None
    """The one that does the task already, though it may have been retired. None founds one."""
    start: Start | None = None
    parent: str | None = None
    """The cluster from whose weights a new one begins, if it has no `start`."""
    like: list[str] = []
    """The retired clusters that did such work."""
    answer_set: AnswerSet | None = None


class Retire(Record, frozen=True):
    """Ends a cluster. Its devices join another, or found a new one."""

    cluster: str
    why: str
    nearest: str | None = None
    """Takes its centres, so that its devices do not found it again."""


class Plan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    cut: int
    rank: int
    batch: int
    max_positions: int
    codec: int
    why: str
    skips: int = 0
    """Steps in which the device's own layers are not trained, after each in which they are."""


class Assignment(Record, frozen=True):
    """Starts a leg. The rules, not the proposer, say which version it gets."""

    device: str
    round: int
    cluster: str
    position: int
    floor: int
    """The highest version that the device says it has trained on."""
    plan: Plan
    server: str
    server_boot: int
    coordinator: str
    seen: int
    """The last sequence that the coordinator had read when it chose the server."""
    weight: float = 1.0
    """The weight of the leg's gradients. It is less than one only for a device with far more examples than is usual."""
    answer_tokens: float = 1.0
    """What each example counts for in a step. It is the cluster's usual number, so that padding gains nothing."""
    examples: int = 0
    """The most that its ticket allows."""
    allowance: float = math.inf
    """The most that the device may pull on this cluster in this round: see `allowance.py`."""
    quorum: int = 1
    """The fewest devices in a step that holds one of its passes."""
    lacks_company: bool = False
    """Whether that is fewer than its cluster should have, since the device has waited for more in vain."""
    is_rehearsal: bool = False
    """Whether its examples are saved already. Such a leg has no update."""
    epochs: int = 1
    is_replay: bool = False
    """Whether its examples are in the replica already, and unsaved: see `replay.py`."""
    is_late: bool = False
    """Whether its device had most of its examples left when most of its cluster had finished."""
    least_rehearsers: int = 0
    """The fewest devices that rehearse in a step that holds one of its passes."""
    most_rehearsals: tuple[int, int] | None = None
    """In its cluster, and at its server. Coordinators that summon at once could otherwise take every slot."""
    mark: list[int] | None = None
    """Its device's when that was told of its stored passes, if it was. See `replay.py`."""
    rows: bytes = b""
    """Its device's encrypted note of which examples it has: see `replay.py`."""
    replayed: int = 0
    """Of a replay: the leg whose passes taught its examples. Releases before 0.3.0 knew only the latest."""
    folder_term: int = 0
    """That of the state folder which asked."""
    lacks_rehearsers: bool = False
    """Whether it is a latecomer's, and makes do with any quorum since too few finished devices came to rehearse."""
    largest_pass: float = 0.0
    """The most examples that its device can take in one pass, or 0 if the leg does not tell."""

    @property
    def replica_weight(self) -> float:
        return 0.0 if self.is_replay else self.weight


class RollCall(Record, frozen=True):
    """Enough of the cluster's devices have called: the rules count them, and fix its allowance for the round."""

    cluster: str
    round: int


class Waiting(Record, frozen=True):
    """A device is present and not training: it waits for company, or has finished and stands by to rehearse."""

    device: str
    round: int
    cluster: str | None = None
    """The one in which it waits for company."""
    begins_anew: bool = False
    """Whether its wait so far does not count, since its company is at work in another cluster."""


class SetEpochs(Record, frozen=True):
    """How often the cluster's devices pass over each example, from their next legs on."""

    cluster: str
    epochs: int


class Work(msgspec.Struct, frozen=True, array_like=True, gc=False):
    steps: int
    examples: int
    tokens: int
    answer_tokens: int
    seconds: float


class Update(Record, frozen=True):
    """The change to a device's own layers is in the store."""

    leg: int
    factors: str
    work: Work
    loss: float
    probe: bytes
    """Little-endian float32."""
    spending: Spending = Spending()


class ListBlob(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: str
    size: int


class LineList(Record, frozen=True):
    """A page of a device's encrypted list is in the store: see `line_lists.py`."""

    device: str
    era: int
    position: int
    after: int
    """The number of the list that it continues."""
    label_number: int
    page: bytes
    """Its hash, by which a retry is known."""
    blobs: tuple[ListBlob, ...]
    """All of the list, with this page."""
    is_last: bool


class LegSteps(msgspec.Struct, frozen=True, array_like=True, gc=False):
    leg: int
    device: str
    examples: int
    steps: tuple[int, ...]
    """The replica's steps that its gradients were added to."""
    pull: float = 0.0
    """Its examples times its weight."""
    is_slow: bool = False
    """Whether its gradients take far longer than those of the cluster's usual device."""
    tokens: int = 0
    answer_tokens: int = 0
    is_rehearsal: bool = False
    last_pass: tuple[int, int, int] | None = None
    """The examples, tokens and answer tokens of the latest of these passes, whose reply may not reach the device."""


class Lead(msgspec.Struct, frozen=True, array_like=True):
    """What an audit needs to see that steps entered a version. The lead is the replica's weights less the version's."""

    before: list[float]
    after: list[float]
    kept: float
    """The share of the earlier lead that the version has yet to take in."""
    travelled: float
    """The lengths of the steps' probes, added up, each shrunk as the lead has since that step."""
    had_gradient: bool = True


class SlowStep(msgspec.Struct, frozen=True, array_like=True):
    """A step that slow devices took on a copy of the replica. Only releases before 0.4.0 stored any."""

    step: int
    began_after: int
    merged_after: int
    """Both count the changes of the cluster's replica."""


class ReplicaUpdate(msgspec.Struct, frozen=True, array_like=True):
    """The steps that a cluster's replica has taken since the last version."""

    replica: int
    legs: list[LegSteps]
    tokens: int
    """The scored tokens behind its weights now, from all nights."""
    probe: bytes
    """The probe of what they changed in the layers above the cut."""
    lead: Lead | None = None
    slow_steps: list[SlowStep] = []
    turns: list[list[int]] = []
    """For each step in order, the turns in which it took passes. Legs name those turns."""
    tallies: list[tuple[int, int, int, int]] = []
    """The engines' own account of these steps, as in `wire.steps.Tally`. Layers that agree share one."""
    idle_turns: list[int] = []
    """The calls whose step moved nothing, since every gradient in it was zero. No tally has their passes."""


class Refusal(Record, frozen=True):
    leg: int
    reason: Reason
    why: str


class ServerTerm(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Orders the processes that have had one server's name: see `store/succession.py`."""

    machine: int = 0
    """Where the log stood when that machine last took the name."""
    process: int = 0
    """Where it stood when this process started."""

    def is_replaced_by(self, other: "ServerTerm") -> bool:
        """One that has started since is not: the operator may have gone back to its machine."""
        return other > self and other.process > self.process


class Coordinating(Record, frozen=True):
    """Which machine has a coordinator's name, by that machine's part of a `ServerTerm`."""

    coordinator: str
    machine: int


class PrivacyWish(Record, frozen=True):
    """What the [privacy] table of a coordinator's deployment file asks for. It stands while that one is down."""

    coordinator: str
    guarantee: tuple[float, float] | None = None
    """Its epsilon and delta. No round opens under a weaker guarantee."""
    replace: bytes = b""
    """Its rules for secrets, encrypted, since one may spell out a secret."""


class Takeover(Record, frozen=True):
    cluster: str
    aggregator: str
    term: int
    aggregator_term: ServerTerm = ServerTerm()


class Arithmetic(msgspec.Struct, frozen=True, array_like=True):
    """What an audit needs to check a merge's sums. The identities are in `aggregator/merge.py`."""

    sum: list[float]
    step: list[float]
    version: list[float]
    sum_tolerance: float
    state_tolerance: float
    rate: float = 0.0
    distance: float = 0.0
    """How far the step moved each value below the cut."""
    along: tuple[float, float] = 0.0, 0.0


class Publish(Record, frozen=True):
    """A cluster's next version, and exactly which updates are in it."""

    cluster: str
    term: int
    parent: int
    """The generation that it was merged into."""
    weights: str
    rank: int
    updates: dict[int, float]
    """Each one's number, with the weight that it had in the sum."""
    arithmetic: Arithmetic
    replica: ReplicaUpdate | None = None
    lead: str = ""


class Republish(Record, frozen=True):
    """Gives a cluster's head a new number, for a device that has trained on a higher one, or may have fetched one."""

    cluster: str
    version: int


class NameCluster(Record, frozen=True):
    cluster: str
    label: str
    takes_any_answer: bool = False
    """The operator's word that work which looks like the cluster's is its own, whatever its labels are."""


class Legs(msgspec.Struct, frozen=True, array_like=True):
    """A cluster's legs whose numbers are from `start` up to `stop`."""

    cluster: str
    start: int
    stop: int
    is_back: bool = False
    """Whether a later command has brought them back. A device that was off then still takes them to be set aside."""


class Restored(Record, frozen=True):
    """The log was put back from a backup, so the numbers that followed it may have been used already."""

    epoch: int
    missing: list[str] = []
    """Blobs that the log needs and the backup lacks."""
    revoked: list[str] = []
    """Every device that the operator ever revoked, since the backup may be older than that."""
    store: str = ""
    """The identity of the store that the backup was taken from."""
    rollbacks: list[Rollback] = []
    """The operator's, since the backup."""
    retirements: list[Retire] = []
    enrolled_again: list[str] = []
    """The devices whose keys may have been replaced since the backup."""
    revoked_keys: dict[str, str] = {}
    """The hash of each key that has been revoked since the backup, with its device."""
    set_aside: list[Legs] = []
    """As the operator's rollbacks since the backup left them."""


AnyRecord = (
    Tick | Enroll | Revoke | Outdated | OpenRound | CloseRound | BacklogReport | Regroup | Declare | Retire | Assignment
    | RollCall | Waiting | Paused | Coordinating | SetEpochs | NightSettings | PrivacyWish
    | LineList | Update | Refusal | Takeover | Publish | Republish | Restored | Rebase
    | AdapterLink | Retrain | Terms | Invite | Withdraw | Join | NameCluster | AboutReleases
    | FolderTerm | FolderFenced | SecretRuleKept
)  # fmt: skip


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    record: AnyRecord
    nonce: int
    """Lets the proposer recognise its record."""
    at: float | None
    """The ledger's time by the proposer's monotonic clock; None from one that has only just started."""


_encoder, _decoder = msgspec.msgpack.Encoder(), msgspec.msgpack.Decoder(Envelope)


def encode(envelope: Envelope) -> bytes:
    return with_version(_encoder.encode(envelope))


def decode(data: bytes) -> Envelope:
    """Raises `OtherRules` at a record that another release wrote."""
    check_rules(version_of(data))
    return _decoder.decode(data[1:])
