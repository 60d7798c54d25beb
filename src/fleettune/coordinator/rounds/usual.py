"""What is usual for a cluster's devices in this round: the least that each median can come to, once all have called.

A median of those that have called so far would make the first caller its own measure. It would also fall as others
call, and so take back an allowance that honest devices had begun to spend.
"""

from collections import defaultdict
from itertools import islice
from operator import attrgetter
from typing import NamedTuple

from fleettune.ledger.state import Device, State

MOST_MOVERS = 16
"""So many unfinished devices of other clusters are taken to be able to join each one, with a second task."""


class Usual(NamedTuple):
    examples: float = 100
    """A device's examples in this round."""
    answer_tokens: float = 4.0
    """The scored tokens in one of them."""


UNKNOWN = Usual()
"""Stands for a device that has not said. Its examples are also the fewest that count as usual."""


def usual_in(state: State) -> dict[str, Usual]:
    members: dict[str, list[Device]] = defaultdict(list)
    unfinished = [device for device in state.devices.values() if not device.done]
    unfinished.sort(key=attrgetter("backlog"))
    for device in state.devices.values():
        if not device.revoked:
            for name in device.pulls:
                members[name].append(device)
            if device.cluster and device.cluster not in device.pulls and not device.done:
                members[device.cluster].append(device)
    unplaced = [device for device in unfinished if device.cluster is None]
    unplaced[:0] = (Device() for name in _invited(state) if name not in state.devices)
    sizes, answers = [device.backlog for device in unplaced], sorted(map(_answer_tokens, unplaced))
    usual = {}
    for name, own in members.items():
        movers = (each.backlog for each in unfinished if each.cluster not in (None, name) and name not in each.pulls)
        examples = _least_median([each.backlog for each in own], [*sizes[: len(own)], *islice(movers, MOST_MOVERS)])
        answer_tokens = _least_median([*map(_answer_tokens, own)], answers[: len(own)])
        usual[name] = Usual(max(examples, UNKNOWN.examples), answer_tokens)
    return usual


def _invited(state: State) -> set[str]:
    return {each.name for each in state.invitations.values() if not each.is_depot}


def _least_median(sure: list[float], possible: list[float]) -> float:
    """The least lower median of the sure values with any of the possible ones.

    It is the first value at which those up to it, of both kinds, are as many as the sure ones above it.
    """
    return sorted(2 * sure + possible)[len(sure) - 1]


def _answer_tokens(device: Device) -> float:
    return device.mean_answer or UNKNOWN.answer_tokens
