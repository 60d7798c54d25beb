"""What a device has found out about adapters, as it is kept beside them."""

import json
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from typing import NamedTuple


class Finding(NamedTuple):
    """What a device measured of a release. Only another measurement replaces it. `Holding` in `fleet.proto` has the
    first six fields."""

    offered_sha256: str = ""
    examples: int = 0
    loss: float = 0.0
    former_loss: float = 0.0
    is_worse: bool = False
    is_answered_badly: bool = False
    own_sha256: str = ""
    """Of the adapter that the release was compared with."""
    nights: tuple[int, ...] = ()
    """Those whose examples show it."""


@dataclass
class Memo:
    losses: dict[str, dict[str, float]] = field(default_factory=dict)
    """Of whole answers, by the hash of the weights and that of the example."""
    findings: dict[str, Finding] = field(default_factory=dict)
    """By cluster."""
    unmeasured: dict[str, str] = field(default_factory=dict)
    """By cluster, the release that it could not measure. This is only for the operator to see."""
    tasks: list[str] = field(default_factory=list)
    """Those that the application named for its latest examples."""
    tasks_round: int = 0
    """The round in which it read those examples."""
    seen_row: int = 0
    """The last row that its database had then."""
    seen_tasks: dict[str, list[int]] = field(default_factory=dict)
    """Every name that its queues had when it last looked, with those of them in which rows waited."""
    linked_in: int = 0
    """The number of the ledger's record that `adapter` follows, or 0."""
    loans: dict[str, str] = field(default_factory=dict)
    """Only from release 0.3.0: by unconfirmed cluster, the one that `adapter` left for it."""

    def to_bytes(self) -> bytes:
        return json.dumps(asdict(self)).encode()

    @classmethod
    def from_bytes(cls, stored: bytes, own_sha256: Callable[[str], str]) -> "Memo":
        """`own_sha256` gives a cluster's present adapter, with which any finding of release 0.2.0 had compared."""
        fields = json.loads(stored)
        findings = fields.pop("findings")
        if fields.pop("told", None) is not None:  # only 0.2.0 has it, whose findings end with a ruined night or 0
            findings = {
                cluster: [*each[:6], own_sha256(cluster), range(1, each[6] + 1)]
                for cluster, each in findings.items()
                if each[1]
            }
        if "formers" in fields:
            fields["loans"] = {cluster: left for cluster, (left, _) in fields["formers"].items()}
        for outdated in "formers", "declined", "moves":
            fields.pop(outdated, None)
        for sha256 in (*(each[0] for each in findings.values()), *fields.get("unmeasured", {}).values()):
            bytes.fromhex(sha256)  # raises if it is damaged
        return cls(**fields, findings={name: Finding._make([*e[:-1], tuple(e[-1])]) for name, e in findings.items()})
