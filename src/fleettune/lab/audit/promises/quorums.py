"""Promise 1 in company: a step has as many devices as its legs' tickets said."""

from collections import defaultdict

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings, Unchecked
from fleettune.ops.transcript import lines


def check_run(evidence: Evidence) -> Findings:
    updates = [*evidence.ledger.of(lines.ReplicaUpdate)]
    with_lanes = {(update.cluster, update.replica) for update in updates if update.slow_steps}
    for update in (each for each in updates if each.turns):
        if (update.cluster, update.replica) in with_lanes:
            yield Unchecked("quorums from before release 0.4.0, when a slow device's step was company for the next")
            continue
        passes = defaultdict(list)
        for each in update.legs:
            for turn in each.steps:
                passes[turn].append(each)
        steps = ([each for turn in turns for each in passes[turn]] for turns in update.turns)
        if not all(_has_quorum(evidence, step) for step in steps):
            yield Breach(f"{update.update} has steps of fewer devices than their quorum", [update])
        yield Checked("steps' quorums", len(update.turns))


def _has_quorum(evidence: Evidence, step: list[lines.LegSteps]) -> bool:
    quorum = max((evidence.legs[each.leg].quorum for each in step if each.leg in evidence.legs), default=0)
    return len({each.device for each in step}) >= quorum
