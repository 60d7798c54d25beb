"""Runs every check over a run or a deployment, and says of each promise whether it held and on what evidence."""

from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.lab.audit.promises import forward_only, late_updates, no_text, saved_once, stamps
from fleettune.lab.audit.sources import Sources
from fleettune.lab.runs.history import histories

BREACHES_SHOWN = 10
RECORD_WIDTH = 400

_WITNESSED_BY_DEVICES = (saved_once, forward_only, stamps, late_updates)
_PROMISES = (*_WITNESSED_BY_DEVICES, no_text)


class Verdict(msgspec.Struct):
    promise: int
    words: str
    breaches: list[Breach] = []
    checked: Counter[str] = msgspec.field(default_factory=Counter)
    unchecked: Counter[str] = msgspec.field(default_factory=Counter)

    @property
    def outcome(self) -> str:
        if self.breaches:
            return "BROKEN"
        if not self.checked.total():
            return "NOT CHECKED"
        return "held, as far as it could be checked" if self.unchecked else "held"

    def add(self, evidence: Evidence, findings: Findings, device: str | None = None) -> None:
        for finding in findings:
            match finding:
                case Breach() if evidence.rests_on_a_gap(finding):
                    self.unchecked["work that began in records of the ledger which are not at hand"] += 1
                case Breach():
                    finding.device = finding.device or device
                    self.breaches.append(finding)
                case Checked(what, count):
                    self.checked[what] += count
                case Unchecked(what):
                    self.unchecked[what] += 1


def audit_run(folder: Path, servers: Path | None = None, devices: Path | None = None) -> list[Verdict]:
    """The folder is an emulated run's, or a deployment's archive."""
    evidence = Evidence(sources := Sources.of(folder, servers, devices))
    verdicts = {checks: Verdict(number, checks.PROMISE) for number, checks in enumerate(_PROMISES, 1)}
    for checks, verdict in verdicts.items():
        verdict.add(evidence, checks.check_run(evidence))
    for path in sources.unreadable:
        verdicts[saved_once].unchecked[f"the records in {path}, which cannot be read"] += 1
    for _ in sources.undone:
        verdicts[saved_once].unchecked["restores, each of which undid whatever was saved after its backup"] += 1
    assigned, witnesses = {leg.device for leg in evidence.legs.values()}, set()
    for device, history in histories(sources.devices) if sources.devices else ():
        if not sources.emulation and device not in assigned:
            verdicts[saved_once].unchecked["histories in folders not named as a device that was given a slot"] += 1
            continue
        witnesses.add(device)
        for checks in _WITNESSED_BY_DEVICES:
            verdicts[checks].add(evidence, checks.check_device(evidence, device, history), device)
    for _ in assigned - witnesses:
        for checks in _WITNESSED_BY_DEVICES:
            verdicts[checks].unchecked["devices that were given a slot, and whose history is not at hand"] += 1
    return list(verdicts.values())


def without_records() -> list[Verdict]:
    unchecked = Counter(["any record, since the store is new or just trimmed: name an archive"])
    return [Verdict(number, checks.PROMISE, unchecked=unchecked) for number, checks in enumerate(_PROMISES, 1)]


def describe(verdicts: Sequence[Verdict]) -> Iterator[str]:
    for verdict in verdicts:
        yield f"Promise {verdict.promise} {verdict.outcome}. {verdict.words}"
        if verdict.checked.total():
            yield "  checked: " + ", ".join(f"{count:,} {what}" for what, count in verdict.checked.items())
        for what, count in verdict.unchecked.items():
            yield f"  not checked: {what}" + (f" ({count:,})" if count > 1 else "")
        for breach in verdict.breaches[:BREACHES_SHOWN]:
            yield "  breach: " + (f"device {breach.device}: " if breach.device else "") + breach.what
            for record in breach.records:
                text = msgspec.json.encode(record).decode()
                yield f"    {text[:RECORD_WIDTH]}{'...' if len(text) > RECORD_WIDTH else ''}"
        if (more := len(verdict.breaches) - BREACHES_SHOWN) > 0:
            yield f"  and {more:,} more breaches, which --json lists"
