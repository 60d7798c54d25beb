"""Promise 1 in company: a step has as many devices as its legs' tickets said."""

from collections import Counter, defaultdict

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings
from fleettune.ops.transcript import lines

SLOW_LANES = 3
"""Each may have a step that was company for the quick lane's, and is in no version yet."""


def check_run(evidence: Evidence) -> Findings:
    """A step of the quick lane may be short of its quorum once for each step of a slow lane."""
    credit = Counter[tuple[str, int]]()
    for update in evidence.ledger.of(lines.ReplicaUpdate):
        passes, slow = defaultdict(list), {each.step for each in update.slow_steps}
        for each in update.legs:
            for turn in each.steps:
                passes[turn].append(each)
        for turns in update.turns:
            own = [each for turn in turns for each in passes[turn]]
            quorum = max((evidence.legs[each.leg].quorum for each in own if each.leg in evidence.legs), default=0)
            if slow.intersection(turns):
                credit[update.cluster, update.replica] += 1
            elif len({each.device for each in own}) < quorum:
                credit[update.cluster, update.replica] -= 1
                if credit[update.cluster, update.replica] == -SLOW_LANES - 1:
                    yield Breach(f"{update.update} has steps of fewer devices than their quorum", [update])
        if update.turns:
            yield Checked("steps' quorums", len(update.turns))
