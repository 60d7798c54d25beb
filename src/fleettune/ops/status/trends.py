"""What the ledger's lines add up to over time, for the report's charts and the dashboard's alike."""

from collections import Counter, defaultdict
from collections.abc import Callable
from copy import copy
from dataclasses import dataclass, field, replace
from statistics import median
from typing import NamedTuple

from fleettune.ops.transcript import lines

FEWEST_LOSSES = 9


class Merge(NamedTuple):
    at_s: float
    version: int
    loss: float
    """The median over its updates, since a device may report any loss. If it has few, the latest before it count."""
    examples: int


class Move(NamedTuple):
    at_s: float
    device: str
    left: str
    joined: str


@dataclass
class Trend:
    """One night's. Times are seconds since it opened."""

    opened_at: float = 0.0
    merges: dict[str, list[Merge]] = field(default_factory=lambda: defaultdict(list))
    merged: list[tuple[float, float]] = field(default_factory=lambda: [(0.0, 0.0)])
    """The running total of examples."""
    moves: list[Move] = field(default_factory=list)
    refusals: Counter[str] = field(default_factory=Counter)
    happenings: list[tuple[float, str]] = field(default_factory=list)
    clusters: dict[str, str] = field(default_factory=dict)
    """Each device's latest."""


class Trends:
    def __init__(self, title: Callable[[str], str] = str) -> None:
        """`title` gives what to call a cluster."""
        self._title = title
        self.nights: dict[int, Trend] = defaultdict(Trend)
        self._unmerged: dict[str, lines.Update] = {}
        self._clusters: dict[str, str] = {}
        self._losses: dict[str, list[float]] = {}
        self._assigned_at: dict[str, float] = {}
        self._effort: dict[str, tuple[float, float]] = {}

    @property
    def rates(self) -> dict[str, float]:
        """The examples a second of each device's latest legs, from their assignment to their acknowledgement."""
        return {device: examples / seconds for device, (examples, seconds) in self._effort.items() if examples}

    def steady_copy(self, night: int) -> "Trends":
        """A copy with that night alone. Its lists are shared, since they only grow."""
        steady, trend = copy(self), self.nights[night]
        steady.nights, steady._effort = {night: replace(trend, refusals=trend.refusals.copy())}, dict(self._effort)
        return steady

    def hear(self, line: lines.AnyLine) -> None:
        trend = self.nights[line.night]
        if isinstance(line, lines.Opened):
            trend.opened_at, self._losses = line.t, {}
        at_s = line.t - trend.opened_at
        match line:
            case lines.Leg(device=device, cluster=cluster):
                self._assigned_at[device] = line.t
                self._place(trend, at_s, device, cluster)
            case lines.Update():
                self._unmerged[line.update] = line
                self._note_effort(line)
            case lines.BacklogReport(device=device, cluster=cluster):
                self._place(trend, at_s, device, cluster)
            case lines.Refusal(reason=reason):
                trend.refusals[reason] += 1
            case lines.Version(cause="merge"):
                self._merge(trend, at_s, line)
            case _ if words := _in_words(line, self._title):
                trend.happenings.append((at_s, words))

    def _place(self, trend: Trend, at_s: float, device: str, cluster: str | None) -> None:
        if cluster:
            if (left := self._clusters.get(device, cluster)) != cluster:
                trend.moves.append(Move(at_s, device, left, cluster))
            trend.clusters[device] = self._clusters[device] = cluster

    def _note_effort(self, line: lines.Update) -> None:
        if (assigned_at := self._assigned_at.pop(line.device, None)) is not None and not line.carried:
            examples, seconds = self._effort.get(line.device, (0.0, 0.0))
            self._effort[line.device] = examples / 2 + line.examples, seconds / 2 + max(line.t - assigned_at, 1e-3)

    def _merge(self, trend: Trend, at_s: float, line: lines.Version) -> None:
        if updates := [self._unmerged.pop(name) for name in line.updates if name in self._unmerged]:
            losses = [*self._losses.get(line.cluster, ()), *(update.loss for update in updates if update.loss)] or [0.0]
            self._losses[line.cluster] = losses = losses[-max(len(updates), FEWEST_LOSSES) :]
            loss, examples = median(losses), sum(update.examples for update in updates)
            trend.merges[line.cluster].append(Merge(at_s, line.version, loss, examples))
            trend.merged.append((at_s, trend.merged[-1][1] + examples))


def _in_words(line: lines.AnyLine, title: Callable[[str], str]) -> str | None:
    match line:
        case lines.Regrouped(founded=founded, ended=ended, why=why) if founded or ended:
            changes = (
                f"{', '.join(map(title, names))} {how}"
                for names, how in ((founded, "founded"), (ended, "ended"))
                if names
            )
            return f"{'; '.join(changes)}: {why}"
        case lines.Takeover(cluster=cluster, aggregator=aggregator, term=term) if term > 1:
            return f"{aggregator} took over {title(cluster)}"
        case lines.Version(cause="rollback", cluster=cluster, origin=(_, version)):
            return f"{title(cluster)} was rolled back to version {version}"
        case lines.Version(cause="revoke", cluster=cluster, updates=updates, why=why):
            return f"{title(cluster)}'s legs began again, and {len(updates)} updates were muted, since {why}"
        case lines.Version(cause="restore", cluster=cluster):
            return f"{title(cluster)} was restored from a backup"
        case lines.Version(cause="hold" | "cut", cluster=cluster, why=why):
            return f"{title(cluster)}: {why}"
        case lines.Review(cluster=cluster, version=version, outcome=outcome, doubt=doubt, why=why):
            return f"Version {version} of {title(cluster)} is {doubt or outcome}: {why}"
        case lines.Revoked(device=device):
            return f"{device} was revoked"
        case lines.Closed(why=why):
            return f"The round closed: {why}"
    return None
