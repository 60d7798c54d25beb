"""How each device's night went: what it had, what was merged, and why not if not."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from fleettune.ops.transcript import lines


@dataclass(slots=True)
class DeviceNight:
    cluster: str | None = None
    last_leg: lines.Leg | None = None
    usable: int = 0
    merged_by_cluster: Counter[str] = field(default_factory=Counter)
    line_counts: dict[str, int] = field(default_factory=dict)
    feedback: list[tuple[str, int, int, int]] = field(default_factory=list)
    finished_at: float | None = None
    excuse: str | None = None
    setback: str | None = None
    called: bool = False

    @property
    def merged(self) -> int:
        return self.merged_by_cluster.total()

    @property
    def outcome(self) -> str:
        if self.merged:
            return "merged" if self.merged >= self.usable else "partial"
        if reason := self.excuse or self.setback:
            return reason
        if not self.called:
            return "did not call while the round was open"
        if not self.usable and self.line_counts.get("unknown_field"):
            return "its lines wait for a field to be accounted for"
        if not self.usable:
            unusable = self.line_counts.get("broken") or self.line_counts.get("skipped")
            return "none of its lines could be used" if unusable else "nothing to train"
        return "went silent" if self.last_leg else "not given a slot before the round closed"


def device_nights(ledger: lines.Transcript) -> dict[tuple[str, int], DeviceNight]:
    """What each device did, by device and night. Any other key gives the night of a device that never called."""
    nights: dict[tuple[str, int], DeviceNight] = defaultdict(DeviceNight)
    in_a_version = {update for version in ledger.of(lines.Version) for update in version.merged}
    saved: Counter[tuple[str, int]] = Counter()
    night_of_update: dict[str, DeviceNight] = {}
    for line in ledger.lines:
        match line:
            case lines.BacklogReport():
                night = nights[line.device, line.night]
                night.usable = max(0, line.total - line.position) + saved[line.device, line.night]
                night.called, night.line_counts, night.feedback = True, line.lines, line.feedback
                night.cluster, night.excuse = line.cluster or night.cluster, line.excuse or night.excuse
            case lines.Leg():
                night = night_of_update[f"u{line.leg}"] = nights[line.device, line.night]
                night.called, night.last_leg = True, line
                night.cluster = night.cluster if line.is_rehearsal else line.cluster
            case lines.Update():
                night = nights[line.device, line.trained_for]
                night.finished_at = line.t
                saved[line.device, line.trained_for] += line.examples
                if line.update in in_a_version:
                    night.merged_by_cluster[line.cluster] += line.examples
            case lines.Refusal() if line.update in night_of_update:
                night_of_update[line.update].setback = f"refused: {line.reason}"
    return nights
