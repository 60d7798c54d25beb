"""Promise 1's exception: a revocation or a rollback mutes all the work that it should, and no other."""

from collections import defaultdict

from fleettune.lab.audit.evidence import Breach, Evidence, Findings
from fleettune.ops.transcript import lines


def check_run(evidence: Evidence) -> Findings:
    revoked: dict[str, lines.Revoked] = {}
    discarded_at: dict[str, lines.Version] = {}
    taught_by: dict[tuple[str, int], set[str]] = defaultdict(set)
    for line in evidence.ledger.lines:
        if isinstance(line, lines.Revoked):
            revoked[line.device] = line
        elif isinstance(line, lines.ReplicaUpdate):
            teachers = taught_by[line.cluster, line.replica]
            for device in revoked.keys() & teachers:
                yield Breach(
                    f"{line.update} is of a replica that a revoked device had trained", [revoked[device], line]
                )
            teachers.update(each.device for each in line.legs)
        elif isinstance(line, lines.Version):
            if line.cause == "rollback":
                discarded_at[line.cluster] = line
            for update in filter(None, map(evidence.all_updates.get, line.updates)):
                legs, discard = _legs_of(update), discarded_at.get(line.cluster)
                revocations = [revoked[device] for device in legs.values() if device in revoked]
                if line.cause in ("hold", "cut", "release"):
                    yield Breach(f"{update.update} was muted by a {line.cause}", [update, line])
                elif line.cause == "revoke" and not revocations:
                    yield Breach(f"{update.update} was muted, and holds no revoked device's work", [update, line])
                elif line.cause == "merge" and revocations:
                    yield Breach(f"{update.update} was merged with a revoked device's work", [*revocations, line])
                elif line.cause == "merge" and discard and any(leg < discard.version for leg in legs):
                    yield Breach(f"{update.update} was merged, though trained on discarded weights", [discard, line])


def _legs_of(update: lines.Update | lines.ReplicaUpdate) -> dict[int, str]:
    """The legs, with their devices. Legs and versions are both numbered by their place in the ledger."""
    if isinstance(update, lines.Update):
        return {update.leg: update.device}
    return {each.leg: each.device for each in update.legs}
