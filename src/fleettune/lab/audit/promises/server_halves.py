"""Promise 1 for the server half: a saved leg stands on steps of a replica that were saved before it, each once."""

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings
from fleettune.ops.transcript import lines


def check_run(evidence: Evidence) -> Findings:
    for number, stored in evidence.stored_steps.items():
        steps = [(update.replica, step) for update, each in stored for step in each.steps]
        if len(set(steps)) < len(steps):
            yield Breach(f"a step of leg {number} is in more than one update of a replica", [u for u, _ in stored])
        leg = evidence.legs.get(number)
        for update, each in stored:
            if leg and (leg.device, leg.cluster, leg.server) != (each.device, update.cluster, update.server):
                yield Breach(f"{update.update} names a leg of another device, cluster or server", [leg, update])
    for saved in evidence.updates.values():
        yield from _check_stored_first(evidence, saved)
    yield from _check_steps_rise(evidence)
    yield Checked("updates of replicas", len(evidence.replica_updates))
    lost = [stored for number, stored in evidence.stored_steps.items() if f"u{number}" not in evidence.updates]
    if examples := sum(each.examples for stored in lost for _, each in stored):
        yield Checked("examples that moved a server half in lost legs, and were not counted there", examples)


def _check_stored_first(evidence: Evidence, saved: lines.Update) -> Findings:
    before = [each for update, each in evidence.stored_steps.get(saved.leg, []) if update.sequence < saved.sequence]
    steps, examples = sum(len(each.steps) for each in before), sum(each.examples for each in before)
    if (steps, examples) != (saved.steps, saved.examples):
        what = f"{saved.update} was saved when {steps} of its {saved.steps} steps were in replicas' updates"
        yield Breach(what, [saved], saved.device)


def _check_steps_rise(evidence: Evidence) -> Findings:
    """A step changes the weights once, so all its legs are in one update."""
    latest: dict[int, tuple[int, lines.ReplicaUpdate]] = {}
    for update in evidence.ledger.of(lines.ReplicaUpdate):
        if not (steps := [step for each in update.legs for step in each.steps]):
            yield Breach(f"{update.update} changes the server half, and names no step", [update])
            continue
        if (earlier := latest.get(update.replica)) and min(steps) <= earlier[0]:
            yield Breach(f"{update.update} goes over steps that its replica had saved already", [earlier[1], update])
        latest[update.replica] = max(steps), update
