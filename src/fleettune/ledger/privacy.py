"""The rules by which, under `privacy.epsilon`, no example is in two passes that versions hold.

A device is given a leg only once it has heard of every stored pass of its last, and no more of those can then be
stored. The device does the rest: see `device/examples/spent.py`.
"""

import math

from msgspec.structs import replace

from fleettune.ledger.records import Assignment, PrivacyWish, ReplicaUpdate, Terms
from fleettune.ledger.replay import mark_of
from fleettune.ledger.state import Device, State

SKIPS = 7
"""The passes that bring down no loss, after each that does."""


def fitted(assignment: Assignment) -> Assignment:
    """The leg as it must be. A pass is one example, so that each is bounded alone, and counts as one token."""
    plan = replace(assignment.plan, batch=1, skips=SKIPS)
    return replace(assignment, plan=plan, answer_tokens=1.0, epochs=1, is_rehearsal=False)


def why_not_assign(state: State, device: Device, record: Assignment) -> str | None:
    if not state.is_private:
        return None
    if record != fitted(record):
        return "privacy.epsilon allows one pass over each example, alone"
    return None if record.mark == mark_of(device) else "the device may not know of all its passes"


def why_not_publish(state: State, replica: ReplicaUpdate) -> str | None:
    if state.is_private and any(x.pull and x.leg != state.devices[x.device].latest_leg for x in replica.legs):
        return "it has passes whose examples a later leg may train again"
    return None


def note_wish(state: State, wish: PrivacyWish) -> None:
    state.wishes[wish.coordinator] = wish
    if not (wish.guarantee or wish.replace):
        del state.wishes[wish.coordinator]


def is_in_force(guarantee: tuple[float, float] | None, terms: Terms | None) -> bool:
    """Whether the terms give this guarantee, or a stronger one."""
    if not (guarantee and terms):
        return True
    return (terms.epsilon or math.inf) <= guarantee[0] and (terms.delta or math.inf) <= guarantee[1]


def why_not_open(state: State, *unrecorded: PrivacyWish) -> str:
    for wish in (*unrecorded, *state.wishes.values()):
        if not is_in_force(wish.guarantee, state.terms):
            return f"the privacy.epsilon and delta in the file of {wish.coordinator} are not in force"
    return ""
