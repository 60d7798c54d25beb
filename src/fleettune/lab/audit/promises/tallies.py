"""Compares the passes that a replica's update names with the engines' own account of what each layer was stepped on."""

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.ops.transcript import lines
from fleettune.wire.steps import WEIGHT_UNITS, Tally, mark_of


def check_run(evidence: Evidence) -> Findings:
    """Promise 1."""
    batch = min((each.settings.get("recipe.batch", 1) for each in evidence.ledger.of(lines.Settings)), default=1)
    for update in evidence.replica_updates.values():
        if not update.tallies:
            if update.turns:
                yield Unchecked("updates of replicas from before engines kept a tally of their sums")
            continue
        idle, tallies = {*update.idle_turns}, [*map(Tally._make, update.tallies)]
        weights = {each.leg: _most_weight(evidence.legs.get(each.leg), each, batch) for each in update.legs}
        named = [(each.leg, at) for each in update.legs if weights[each.leg] for at in each.steps if at not in idle]
        marks, most = sum(map(mark_of, named)), WEIGHT_UNITS * sum(weights.values()) + len(named)
        if wrong := [each for each in tallies if (each.passes, each.marks) != (len(named), marks)]:
            counts = f"{len(named)}, where a layer has {wrong[0].passes}"
            yield Breach(f"{update.update} names other passes than its engines summed: {counts}", [update])
        elif any(each.weight > most for each in tallies):
            yield Breach(f"the passes of {update.update} weigh more than their legs allow", [update])
        yield Checked("passes in the engines' tallies", len(named))


def check_weights_met(evidence: Evidence) -> Findings:
    """Promise 3."""
    for update in evidence.replica_updates.values():
        if any(Tally(*each).drift for each in update.tallies):
            yield Breach(f"a pass of {update.update} went through other weights than its step's", [update])


def _most_weight(leg: lines.Leg | None, steps: lines.LegSteps, batch: int) -> float:
    """The square of a pass's weight grows with its examples, up to a batch. A later epoch's are not recorded."""
    if leg is None:
        return len(steps.steps)
    return leg.weight**2 * (len(steps.steps) if leg.epochs > 1 else min(len(steps.steps), steps.examples / batch))
