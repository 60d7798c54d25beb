"""The lines of `ledger.jsonl`: what each record did, in words that need none of the ledger's code to be read."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from fleettune.errors import UserError


class Line(msgspec.Struct, tag_field="kind", tag=str.lower, kw_only=True, gc=False):
    sequence: int
    t: float
    """The store's Unix time."""
    night: int
    """The latest round to have opened."""


class Enrolled(Line):
    devices: list[str]


class Rebased(Line):
    """The base model changed. Clusters and devices' positions begin again after the record of this number."""

    model: str
    number: int
    set_aside: int = 0
    """The examples that had been acknowledged on the old model."""


class Restored(Line):
    """A backup was restored. Records with numbers above `after` and below this epoch's were undone."""

    after: int
    epoch: int
    lost: list[str] = []
    """The saved updates that were given up, since their files were lost."""
    unsaved: list[str] = []
    """Those of them whose examples their devices are to hand in again."""


class Revoked(Line):
    device: str


class Opened(Line):
    window_s: float


class Settings(Line):
    settings: dict[str, Any]


class Closed(Line):
    why: str


class BacklogReport(Line, tag="backlog"):
    device: str
    device_kind: str
    total: int
    cluster: str | None
    excuse: str | None
    position: int = 0
    lines: dict[str, int] = {}
    """What the device made of its new lines: how many were usable, broken, held back, and so on."""
    feedback: list[tuple[str, int, int, int]] = []
    """For each cluster: the thumbs-up, corrections and bare thumbs-down that it has read in this night."""


class Regrouped(Line):
    founded: list[str]
    ended: list[str]
    why: str
    centres: dict[str, list[bytes]]


class RollCall(Line, tag="roll_call"):
    cluster: str
    allowance: float
    examples: dict[str, int]
    """Of each device that was counted as the cluster's."""


class Leg(Line):
    leg: int
    device: str
    cluster: str
    version: int
    position: int
    server: str
    cut: int
    rank: int
    batch: int
    allowance: float | None = None
    """The most that its device may pull on its cluster in this night."""
    quorum: int = 1
    is_rehearsal: bool = False
    """Whether it passes again over examples that are saved. It then has no update."""
    epochs: int = 1
    is_replay: bool = False
    """Whether its examples are in the replica from a leg that was cut off. Its passes then add nothing there."""
    weight: float = 1.0
    """The most that one of its passes weighs in the replica."""
    replayed: int = 0
    """Of a replay: the leg that was cut off, or 0 for its device's last that moved a replica."""


class Update(Line):
    """An update that was saved, and so may be acknowledged."""

    update: str
    device: str
    cluster: str
    examples: int
    leg: int
    trained_for: int
    """The night on which its leg was started."""
    carried: bool
    position: int
    steps: int
    tokens: int
    loss: float | None
    probe: bytes
    """Little-endian float32."""


class LegSteps(msgspec.Struct, gc=False):
    leg: int
    device: str
    examples: int
    steps: list[int]
    """The replica's steps that its gradients were added to."""
    pull: float = 0.0
    """Its examples times its weight, which count against its device's allowance."""


class Lead(msgspec.Struct):
    """Probes of what the replica's weights had over the parent's, and have over this version's."""

    before: list[float | None]
    after: list[float | None]
    kept: float | None
    """The share of the earlier lead that the version has yet to take in."""
    travelled: float | None
    """The lengths of the steps' probes, added up."""
    had_gradient: bool = True
    """False if every step's gradients added up to zero, so that there was nothing to follow."""


class SlowStep(msgspec.Struct):
    step: int
    began_after: int
    merged_after: int
    """Both count the changes of the cluster's replica."""


class ReplicaUpdate(Line, tag="update"):
    """What many legs did to their cluster's replica. Their examples are counted in their own updates."""

    update: str
    device: None
    cluster: str
    examples: int
    replica: int
    legs: list[LegSteps]
    probe: bytes
    lead: Lead | None = None
    slow_steps: list[SlowStep] = []
    """Only releases before 0.4.0 have any."""
    turns: list[list[int]] = []
    """For each step in order, the turns in which it took passes. Legs name those turns."""
    tallies: list[tuple[int, int, int, int]] = []
    """The engines' own account of these steps, as in `wire.steps.Tally`. Layers that agree share one."""
    idle_turns: list[int] = []
    """The calls whose step moved nothing, since every gradient in it was zero. No tally has their passes."""


class Refusal(Line):
    update: str
    reason: str
    why: str


class Takeover(Line):
    cluster: str
    aggregator: str
    term: int


class Arithmetic(msgspec.Struct):
    """A number that was not finite reads as None."""

    sum: list[float | None]
    step: list[float | None]
    version: list[float | None]
    sum_tolerance: float | None
    state_tolerance: float | None
    rate: float | None = 0.0
    distance: float | None = 0.0
    along: tuple[float | None, float | None] = 0.0, 0.0


Cause = Literal["start", "merge", "republish", "rollback", "revoke", "restore", "hold", "cut", "release"]
"""Only archives of release 0.1.0 have `cut`."""


class Version(Line):
    cluster: str
    version: int
    rank: int
    updates: list[str]
    cause: Cause
    origin: tuple[str, int] | None
    """The cluster and version whose weights it starts from; None for the initial adapter."""
    blob: str
    weights: list[float | None] = []
    """The weight of each update in the sum."""
    arithmetic: Arithmetic | None = None
    why: str = ""
    """Why a new lineage began here. Any updates that it names are muted: their weights are zero."""
    imported: list[float] | None = None
    """The probe of an adapter from elsewhere, with which the operator began the cluster."""
    set_aside: int = 0
    """The acknowledged examples that it leaves behind by going back, less any that it brings back."""

    @property
    def merged(self) -> list[str]:
        """The updates that moved its weights."""
        return self.updates if self.cause == "merge" else []


class Named(Line):
    cluster: str
    label: str


class Review(Line):
    """The verdict on a night's last version. The operator's `release` is one whose outcome is `overruled`."""

    cluster: str
    version: int
    outcome: str
    why: str
    devices: int = 0
    losses: dict[str, dict[str, float]] = {}
    scores: dict[str, Any] | None = None
    """The `loss` and `exact_match` of the `new`, `released` and `base` versions on the operator's evaluation set."""
    dissent: str = ""
    set_aside: int = 0
    caveat: str = ""
    objectors: tuple[str, ...] = ()
    doubt: str = ""
    unheard: tuple[str, ...] = ()


class Released(Line):
    """The version that the cluster's devices are given to use from here on."""

    cluster: str
    version: int
    blob: str
    """Empty for the base model alone."""
    share: float = 1.0
    """Of the devices. The others stay with the version before."""


class Rejected(Line):
    """A proposal that changed nothing."""

    record: str
    why: str


_Tagged = (
    Enrolled | Revoked | Opened | Closed | BacklogReport | Regrouped | Leg | Update | Refusal | Takeover
    | Version | Rejected | Named | Review | Released | Rebased | Restored | RollCall | Settings
)  # fmt: skip
AnyLine = _Tagged | ReplicaUpdate
_decoders = msgspec.json.Decoder(_Tagged), msgspec.json.Decoder(ReplicaUpdate)
Kind = TypeVar("Kind", bound=Line)


def decode(text: bytes) -> AnyLine:
    """Both kinds of update have the kind "update", so one decoder cannot tell them apart."""
    try:
        return _decoders[0].decode(text)
    except msgspec.ValidationError as error:
        if "$.device" not in str(error):
            raise
        return _decoders[1].decode(text)


class Transcript:
    """A whole ledger, in commit order."""

    def __init__(self, lines: Iterable[AnyLine]) -> None:
        self.lines = list(lines)

    @classmethod
    def read(cls, path: Path) -> "Transcript":
        try:
            with path.open("rb") as file:
                return cls(map(decode, file))
        except OSError as error:
            raise UserError(
                f"cannot read {path} ({error.strerror}): name the folder of a finished run, or an archive"
            ) from None
        except msgspec.DecodeError as error:
            raise UserError(f"{path} is damaged ({error}): export the ledger again") from None

    def of(self, kind: type[Kind]) -> list[Kind]:
        return [line for line in self.lines if type(line) is kind]
