"""The rules that bound one device's pull on a cluster in a round, and keep every leg's weight from nearing zero.

A pull is examples times their leg's weight. Rehearsal counts towards it, and later epochs do not. A coordinator chooses
each leg's terms, and these rules hold it to them. `roll_call.py` fixes the allowance.
"""

from fleettune.ledger import replay
from fleettune.ledger.answers import Answer
from fleettune.ledger.records import Assignment, LegSteps
from fleettune.ledger.state import Cluster, Device, State
from fleettune.wire.refusals import Reason

LEAST_WEIGHT = 0.01
"""Examples that would count for less are given no leg. They stay on their device for a later round."""
MOST_LOST_LEGS = 8
"""So many legs in a row that move a replica end a device's night, unless the last is handed in."""


def note_assignment(device: Device, cluster: Cluster, record: Assignment) -> None:
    """A leg may lower its device's allowance for new examples, and no later one of the round can raise it."""
    device.pulls.setdefault(record.cluster, 0.0)
    if not record.is_replay and record.allowance < cluster.allowance:
        device.allowances[record.cluster] = record.allowance


def why_not_assign(device: Device, cluster: Cluster, record: Assignment) -> str | None:
    if not LEAST_WEIGHT <= record.weight <= 1:
        return f"a leg's weight is from {LEAST_WEIGHT} to 1"
    own = None if record.is_rehearsal else device.allowances.get(record.cluster)
    if 0 < (own or cluster.allowance) < record.allowance:
        return "the roll call or an earlier leg has fixed a smaller allowance"
    if overdraws(record, device.pulls.get(record.cluster, 0.0)):
        return "the leg would take the device past its allowance"
    return None


def forgive_lost_legs(device: Device) -> None:
    """Called when its leg is saved, or is ended by no doing of its own."""
    device.lost_legs = 0
    if device.excuse == Reason.LEGS_LOST:
        device.excuse = None


def count_stored(state: State, cluster: str, steps: LegSteps) -> None:
    """A device answers for its steps whether or not it hands them in, and even if they come after their leg's end."""
    if (device := state.devices.get(steps.device)) is None:
        return
    device.pulls[cluster], device.is_slow = device.pulls.get(cluster, 0.0) + steps.pull, steps.is_slow
    if steps.is_rehearsal:
        device.rehearsed += steps.examples
    elif steps.leg > device.last_stored_leg:
        device.last_stored_leg, device.lost_legs = steps.leg, device.lost_legs + 1
        if device.lost_legs >= MOST_LOST_LEGS:
            device.excuse = Reason.LEGS_LOST
    replay.count_stored(device, cluster, steps)
    if (leg := state.legs.get(device.leg or 0)) is None:
        return
    if leg.number == steps.leg:
        leg.stored_steps += len(steps.steps)
        leg.stored_examples += steps.examples
        leg.stored_tokens += steps.tokens
        leg.stored_answer_tokens += steps.answer_tokens
        leg.last_stored_pass = steps.last_pass if steps.steps else leg.last_stored_pass
        leg.heard_at = state.time
    elif device.excuse == Reason.LEGS_LOST or overdraws(
        leg.assignment, device.pulls.get(leg.assignment.cluster, 0.0), leg.stored_examples
    ):
        state.void_leg(device)
        why = "the last steps of the device's earlier leg have left no room for this one"
        state.answers[leg.number] = Answer(state.round.number, reason=Reason.LEG_VOID, why=why)


def overdraws(assignment: Assignment, pull: float, trained: int = 0) -> bool:
    """Whether the rest of a leg would pass the allowance. `pull` includes its `trained` examples."""
    return (
        not assignment.is_replay and pull + assignment.weight * (assignment.examples - trained) > assignment.allowance
    )
