"""Times the audit and the report of a made-up night: `python -m benchmarks.robustness.large_audit FOLDER [DEVICES]`.

Each device trains 3,000 examples, in legs of 60 steps of 10. A leg's steps are spread over six versions.
"""

import json
import resource
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from fleettune.ledger import records as r
from fleettune.ledger.state import Leg
from tests.support.scripted import NO_LEAD, Script

LEGS, VERSIONS, STEPS, BATCH, AT_ONCE = 5, 6, 10, 10, 1000
REPORT = "import sys, pathlib, fleettune.lab.report.writing as w; w.report_run(pathlib.Path(sys.argv[1]))"


def write_night(folder: Path, devices: int) -> None:
    script = Script({f"k{row:05}": "scanner" for row in range(devices)})
    script.open(window_s=4 * 3600)
    cluster, names = script.found(), list(script.kinds)
    for name in names:
        script.report_backlog(name, LEGS * VERSIONS * STEPS * BATCH, cluster)
    for turn, first in enumerate([*range(0, devices, AT_ONCE)] * LEGS):
        legs = [script.assign(name, cluster) for name in names[first : first + AT_ONCE]]
        steps = range(turn * VERSIONS * STEPS, (turn + 1) * VERSIONS * STEPS)
        for start in steps[::STEPS]:
            taken = tuple(range(start, start + STEPS))
            stored = [r.LegSteps(leg.number, leg.assignment.device, STEPS * BATCH, taken) for leg in legs]
            script._publish(cluster, [], r.ReplicaUpdate(1, stored, 0, _probe(script), NO_LEAD))
            script.now += 5
        stamps, step_ms = [[1, step] for step in steps], [500] * len(steps)
        for leg in legs:
            _finish(script, leg, stamps, step_ms)
        script.publish(cluster)
    script.close()
    script.write(folder, nights=1)


def _finish(script: Script, leg: Leg, stamps: list[list[int]], step_ms: list[int]) -> None:
    device, steps = leg.assignment.device, len(stamps)
    ended = {"leg": leg.number, "version": leg.version.number, "steps": steps}
    applied = [[leg.number, leg.version.number, 0, steps]]
    script.note(device, "trained", **ended, seconds=30, applied=applied, replica_steps=stamps, step_ms=step_ms)
    script.server_log.append({**ended, "device": device, "outcome": "closed"})
    work = r.Work(steps, steps * BATCH, steps * BATCH * 50, steps * BATCH * 5, 30)
    script.hand_in(leg, r.Update(leg.number, "device-half", work, 1.0, _probe(script)))


def _probe(script: Script) -> bytes:
    return bytes(script.rng.standard_normal(64, np.float32))


if __name__ == "__main__":
    folder, devices = Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 40_000
    if not folder.exists():
        write_night(folder, devices)
    figures: dict[str, float] = {"devices": devices}
    for name, arguments in (("report_s", ["-c", REPORT]), ("audit_s", ["-m", "fleettune", "audit"])):
        started = time.monotonic()
        subprocess.run([sys.executable, *arguments, folder], check=True, stdout=subprocess.DEVNULL)
        figures[name] = round(time.monotonic() - started, 1)
    print(json.dumps(figures | {"peak_mb": resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10}))
