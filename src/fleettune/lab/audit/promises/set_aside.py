"""Promise 1's other exception: a version that goes back counts exactly the acknowledged examples that it leaves."""

from collections import Counter

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.ops.transcript import lines


def check_run(evidence: Evidence) -> Findings:
    """An update's examples are in the versions that have its leg's first passes, however late it was handed in.

    A replay's are with those of the leg that was cut off.
    """
    taught_by: dict[str, int] = {}
    merges: dict[str, lines.Version] = {}
    heads: dict[str, str] = {}
    examples = Counter[tuple[str, str]]()
    given_up = {name: Counter[tuple[str, str]]() for name in evidence.unsaved}
    for line in evidence.ledger.lines:
        if isinstance(line, lines.Restored):
            for name in line.unsaved:
                examples.subtract(given_up[name])
        if isinstance(line, lines.ReplicaUpdate):
            for each in (each for each in line.legs if each.pull):
                if not ((leg := evidence.legs.get(each.leg)) and leg.is_rehearsal):
                    taught_by[each.device] = max(each.leg, taught_by.get(each.device, 0))
        if isinstance(line, lines.Update):
            rest, leg = line.examples, evidence.legs.get(line.leg)
            number = leg.replayed or taught_by.get(line.device, 0) if leg and leg.is_replay else line.leg
            for stored, steps in evidence.stored_steps.get(number, []):
                for home in evidence.merged_in.get(stored.update, [])[:1]:
                    examples[line.cluster, home.blob] += min(rest, steps.examples)
                    if line.update in given_up:
                        given_up[line.update][line.cluster, home.blob] += min(rest, steps.examples)
                rest -= min(rest, steps.examples)
        if not isinstance(line, lines.Version):
            continue
        if line.cause == "merge":
            merges.setdefault(line.blob, line)
        elif line.cause in ("hold", "cut", "rollback", "release", "revoke"):
            old, new = (_behind(evidence, merges, blob) for blob in (heads.get(line.cluster), line.blob))
            if not _is_at_hand(evidence, merges, old ^ new, line.night):
                yield Unchecked("counts of examples that were set aside, where some of their records are not at hand")
            elif line.set_aside != (
                left := sum(examples[line.cluster, b] * (1 if b in old else -1) for b in old ^ new)
            ):
                yield Breach(f"version {line.version} sets {left} examples aside, and says {line.set_aside}", [line])
            else:
                yield Checked("counts of examples that were set aside", 1)
        heads[line.cluster] = line.blob


def _behind(evidence: Evidence, merges: dict[str, lines.Version], blob: str | None) -> set[str]:
    """These weights, and all that they were built on. "?" stands for any whose record is missing."""
    blobs: set[str] = set()
    while blob and blob not in blobs:
        blobs.add(blob)
        origin = merges[blob].origin if blob in merges else None
        parent = origin and evidence.versions.get(evidence.renumbered.get(origin, origin))
        blob = parent.blob if parent else "?" if origin else ""
    return blobs if blob is not None else {"?"}


def _is_at_hand(evidence: Evidence, merges: dict[str, lines.Version], blobs: set[str], night: int) -> bool:
    if not blobs <= merges.keys():
        return False
    first = min((merges[blob].night for blob in blobs), default=night + 1)
    return all(map(evidence.has_whole_night, range(first, night + 1)))
