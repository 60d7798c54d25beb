"""Promise 3 for slow lanes: a step that others overtook was taken by a replica of its own, which was not too old."""

from collections import defaultdict

from fleettune.lab.audit.evidence import Breach, Checked, Evidence, Findings
from fleettune.ops.transcript import lines

MOST_AGE = 2048


def check_run(evidence: Evidence) -> Findings:
    latest: dict[tuple[str, int], int] = {}
    seen: dict[tuple[str, int], set[int]] = defaultdict(set)  # a step that is named twice breaks promise 1
    replays = {number for number, leg in evidence.legs.items() if leg.is_replay}  # their passes move no weights
    for update in evidence.ledger.of(lines.ReplicaUpdate):
        steps = {step for leg in update.legs if leg.leg not in replays or leg.pull for step in leg.steps}
        key = update.cluster, update.replica
        quick = steps - {each.step for each in update.slow_steps} - seen[key]
        seen[key] |= steps
        if quick and min(quick) < latest.get(key, -1):
            yield Breach(f"{update.update} applies a gradient to later weights than had produced it", [update])
        if not all(0 <= each.merged_after - each.began_after <= MOST_AGE for each in update.slow_steps):
            yield Breach(f"{update.update} merges a slow replica that is over {MOST_AGE} steps old", [update])
        latest[key] = max([latest.get(key, -1), *quick])
        if update.slow_steps:
            yield Checked("steps of slow replicas", len(update.slow_steps))
