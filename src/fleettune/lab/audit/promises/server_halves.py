"""Promise 1 for the server half: a saved leg stands on steps of a replica that were saved before it, each once."""

from collections.abc import Sequence

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings
from fleettune.lab.runs.history import Event
from fleettune.ops.transcript import lines


def check_run(evidence: Evidence) -> Findings:
    for number, stored in evidence.stored_steps.items():
        steps = [(update.replica, step) for update, each in stored for step in each.steps]
        if len(set(steps)) < len(steps):
            yield Breach(f"a step of leg {number} is in more than one update of a replica", [u for u, _ in stored])
        leg = evidence.legs.get(number)
        for update, each in stored:
            if leg and (leg.device, leg.cluster) != (each.device, update.cluster):
                yield Breach(f"{update.update} names a leg of another device or cluster", [leg, update])
    for saved in evidence.updates.values():
        yield from _check_stored_first(evidence, saved)
    yield from _check_steps_once(evidence)
    yield Checked("updates of replicas", len(evidence.replica_updates))
    rehearsals = {number for number, leg in evidence.legs.items() if leg.is_rehearsal}
    for saved in (saved for saved in evidence.updates.values() if saved.leg in rehearsals):
        yield Breach(f"{saved.update} acknowledges examples that were only rehearsed", [saved], saved.device)
    again = rehearsals | {number for number, leg in evidence.legs.items() if leg.is_replay}
    new = (stored for number, stored in evidence.stored_steps.items() if number not in again)
    stored_examples = sum(each.examples for stored in new for _, each in stored)
    if (examples := stored_examples - sum(saved.examples for saved in evidence.updates.values())) > 0:
        yield Checked("examples that moved a server half in lost legs, and were not counted there", examples)


def check_device(evidence: Evidence, history: Sequence[Event]) -> Findings:
    """A leg's stored steps are its device's first batches, in order, however often the device was sent back."""
    for event in (event for event in history if event.event in ("trained", "rehearsed")):
        batches = (batch for _, _, first, count in event.applied for batch in range(first, first + count))
        batch_of, stored = dict(zip(event.replica_steps, batches, strict=False)), evidence.stored_steps
        steps = [(update.replica, step) for update, each in stored.get(event.leg or 0, []) for step in each.steps]
        if any(batch_of.get(step, batch) != batch for batch, step in enumerate(steps)):
            yield Breach(f"a batch of leg {event.leg} is in the server half twice, or was passed over", [event])


def _check_stored_first(evidence: Evidence, saved: lines.Update) -> Findings:
    before = [each for update, each in evidence.stored_steps.get(saved.leg, []) if update.sequence < saved.sequence]
    steps, examples = sum(len(each.steps) for each in before), sum(each.examples for each in before)
    if steps < saved.steps or examples < saved.examples:
        what = f"{saved.update} was saved when {steps} of its {saved.steps} steps were in replicas' updates"
        yield Breach(what, [saved], saved.device)


def _check_steps_once(evidence: Evidence) -> Findings:
    """A step changes the weights once, so all its legs are in one update. A replay's passes take no part in it."""
    replays = {number for number, leg in evidence.legs.items() if leg.is_replay}
    seen: dict[tuple[str, int, int], lines.ReplicaUpdate] = {}
    latest: dict[str, lines.ReplicaUpdate] = {}
    for update in evidence.ledger.of(lines.ReplicaUpdate):
        taught = (step for each in update.legs if each.leg not in replays for step in each.steps)
        steps = {(update.cluster, update.replica, step) for step in taught}
        if not any(each.steps for each in update.legs):
            yield Breach(f"{update.update} changes the server half, and names no step", [update])
        if again := next((seen[step] for step in steps if step in seen), None):
            yield Breach(f"{update.update} goes over steps that its replica had saved already", [again, update])
        if (earlier := latest.get(update.cluster)) and earlier.replica > update.replica:
            yield Breach(f"{update.update} is of a replica that a later one had replaced", [earlier, update])
        seen |= dict.fromkeys(steps, update)
        latest[update.cluster] = update
