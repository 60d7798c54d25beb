"""Promise 1 in the weights: work that a version names has moved it, and what a replica was ahead by is never dropped.

The limits are those that `docs/learning.md` states. They are repeated, so that no change of the code moves them.
"""

import numpy as np
from numpy.linalg import norm

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.ops.transcript import lines

LEAST_SHARE = 0.25
SPEED, LONGEST_STEP = 0.1, 0.01
MOVED_FACTORS = 0.5
"""A factor has no gradient while its partner is zero, so a first step moves only half of the values."""
ROUNDING, STORED_ROUNDING = 1e-4, 1e-3

_NO_LEAD = np.zeros(1)


def check_run(evidence: Evidence) -> Findings:
    leads: dict[tuple[str, int] | None, np.ndarray] = {None: _NO_LEAD}
    ranks: dict[tuple[str, int] | None, int] = {}
    cuts: dict[tuple[str, int] | None, int] = {}
    for line in evidence.ledger.of(lines.Version):
        inherited, ranks[line.cluster, line.version] = leads.get(line.origin), line.rank
        if 0 < ranks.get(line.origin, 0) < line.rank:
            inherited = None
            yield Unchecked("the lead that was carried to a higher rank: its probe depends on the rank")
        update = next(filter(None, map(evidence.replica_updates.get, line.updates)), None)
        earlier_cut = cuts.get(line.origin, 0)
        cuts[line.cluster, line.version] = _cut_of(evidence, update) or earlier_cut
        if earlier_cut not in (0, cuts[line.cluster, line.version]):
            inherited = None
            yield Unchecked("the lead that was carried to another cut: its probe depends on the cut")
        if update:
            yield from _check_trace(evidence, update)
            yield from _check_steps(line, update, inherited)
            inherited = np.array(update.lead.after, float) if update.lead else None
        if inherited is not None:
            leads[line.cluster, line.version] = inherited
        if line.arithmetic:
            yield from _check_devices_layers(evidence, line, line.arithmetic)


def _cut_of(evidence: Evidence, update: lines.ReplicaUpdate | None) -> int:
    """Returns the cut at which its steps were taken, or 0 if none of its legs is known."""
    legs = (evidence.legs.get(each.leg) for each in (update.legs if update else ()))
    return next((leg.cut for leg in legs if leg), 0)


def _check_trace(evidence: Evidence, update: lines.ReplicaUpdate) -> Findings:
    if all((leg := evidence.legs.get(each.leg)) and leg.is_replay for each in update.legs) and update.legs:
        return
    if update.lead and not update.lead.had_gradient:
        yield Unchecked("steps whose gradients are said to have been zero, as only a faulty device's are")
    elif not np.frombuffer(update.probe, "<f4").any():
        yield Breach(f"{update.update} names steps, and leaves no trace in its version", [update])


def _check_steps(line: lines.Version, update: lines.ReplicaUpdate, inherited: np.ndarray | None) -> Findings:
    if (lead := update.lead) is None:
        yield Breach(f"{update.update} does not say how much of its steps is in its version", [update])
        return
    before, after = np.array(lead.before, float), np.array(lead.after, float)
    if inherited is not None and not norm(before - inherited) <= STORED_ROUNDING * (1 + norm(inherited)):
        yield Breach(
            f"{update.update} does not go on from the weights that were acknowledged before it", [line, update]
        )
    withheld, travelled = norm(after - (lead.kept or 0) * before), lead.travelled or 0
    if not withheld <= (1 - LEAST_SHARE) * travelled + ROUNDING * (1 + norm(before)):
        yield Breach(f"{update.update} has less than {LEAST_SHARE:.0%} of its steps in its version", [update])
    yield Checked("shares of steps in their versions", 1)


def _check_devices_layers(evidence: Evidence, line: lines.Version, sums: lines.Arithmetic) -> Findings:
    """An example has at least one token."""
    pull = 0.0
    for name, weight in zip(line.updates, line.weights, strict=False):
        if weight and (saved := evidence.updates.get(name)) and (stored := evidence.stored_steps.get(saved.leg)):
            pull += saved.examples * stored[0][1].pull / max(stored[0][1].examples, 1)
    due = MOVED_FACTORS * min(SPEED * (sums.rate or 0) * pull, LONGEST_STEP)
    if pull and not (sums.distance or 0) >= due > 0:
        yield Breach(f"version {line.version} of {line.cluster} moves less than its devices' updates are worth", [line])
