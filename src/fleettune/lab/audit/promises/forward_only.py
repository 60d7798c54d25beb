"""Promise 2, as the ledger tells it and as each device saw it, across clusters, nights and restarts."""

from collections.abc import Sequence

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.lab.runs.history import Event
from fleettune.ops.transcript import lines
from fleettune.wire.refusals import Reason

PROMISE = "Versions only move forward, and no device is handed one older than it has had."


def check_run(evidence: Evidence) -> Findings:
    heads: dict[str, lines.Version] = {}
    highest: dict[str, lines.Leg] = {}
    verdicts: dict[tuple[str, str], lines.Review] = {}
    for line in evidence.ledger.lines:
        if isinstance(line, lines.Version):
            if (head := heads.get(line.cluster)) and line.version <= head.version:
                yield Breach(f"{line.cluster} went from version {head.version} to {line.version}", [head, line])
            heads[line.cluster] = line
        elif isinstance(line, lines.Review):
            if reviewed := evidence.versions.get((line.cluster, line.version)):
                verdicts[line.cluster, reviewed.blob] = line
        elif isinstance(line, lines.Released):
            if (verdict := verdicts.get((line.cluster, line.blob))) and verdict.outcome == "held":
                yield Breach(
                    f"version {line.version} of {line.cluster} releases weights that are held", [verdict, line]
                )
        elif isinstance(line, lines.Leg):
            if line.version < (earlier := highest.get(line.device, line)).version:
                yield Breach(f"leg {line.leg} was started on an older version", [earlier, line], line.device)
            else:
                highest[line.device] = line
    yield Checked("versions", len(evidence.versions))


def check_device(evidence: Evidence, device: str, history: Sequence[Event]) -> Findings:
    handed = [event for event in history if event.event == "handed"]
    latest: dict[str | None, Event] = {}  # its highest ticket under None, and its highest fetch of each cluster
    for event in handed:
        named = event.cluster, event.version
        if named not in evidence.versions and not (event.to_use and named in evidence.renumbered):
            yield Breach(f"it was handed version {event.version} of {event.cluster}, which never existed", [event])
        # An application may fetch its tasks' releases in any order.
        earlier = (each for key, each in latest.items() if not event.to_use or key in (None, event.cluster))
        highest = max(earlier, key=lambda each: each.version or 0, default=event)
        if (event.version or 0) < (highest.version or 0):
            yield Breach(f"it was handed version {event.version} after {highest.version}", [highest, event])
        else:
            latest[event.cluster if event.to_use else None] = event
        if not event.to_use or named in evidence.releases:
            continue
        if evidence.may_be_released_unseen(event.cluster, event.version or 0):
            yield Unchecked("fetched versions whose verdict is not at hand")
        else:
            yield Breach(f"it fetched version {event.version} of {event.cluster}, which was not released", [event])
    for event in history:
        if event.event == "refused" and event.reason == Reason.OLDER_VERSION:
            yield Breach("it had to turn down an older version", [event])
    yield Checked("versions handed to devices", len(handed))
    yield Checked("of them fetched to use", sum(event.to_use for event in handed))
