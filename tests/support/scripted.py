"""A run's folder without any processes: a script plays every role, through the real rules and the real export."""

import json
import math
import random
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from fleettune.ledger import records as r
from fleettune.ledger.answers import Answer
from fleettune.ledger.rules import BEHIND
from fleettune.ledger.state import Leg, State
from fleettune.ops.transcript.export import transcribe
from fleettune.wire import fingerprint

NO_LEAD = r.Lead([0.0], [0.0], 1.0, 1.0)
PLAN = r.Plan(cut=1, rank=4, batch=8, max_positions=512, codec=2, why="it fits")
TOKENS_EACH = 50
START = 1_800_000_000.0


class Script:
    def __init__(self, devices: dict[str, str]) -> None:
        """`devices` gives each one's kind."""
        self.kinds = devices
        self.state = State()
        self.now = START
        self.lines: list = []
        self.histories: dict[str, list[dict]] = defaultdict(list)
        self.server_log: list[dict] = []
        self.faults: dict[int, list[dict]] = defaultdict(list)
        self.rng = np.random.default_rng(0)
        self._merged: dict[str, np.ndarray] = defaultdict(lambda: np.zeros(64))  # each blob's probe
        self.propose(r.Enroll(list(devices)))

    def propose(self, record: r.AnyRecord) -> list:
        envelope = r.decode(r.encode(r.Envelope(record, 0, self.now)))
        written = transcribe(self.state, self.state.sequence + 1, self.now, envelope)
        self.lines += written
        return written

    def note(self, device: str, event: str, **fields) -> None:
        self.histories[device].append({"t": self.now, "night": self.state.round.number, "event": event, **fields})

    def open(self, window_s: float = 900) -> None:
        self.propose(r.OpenRound(self.state.round.number + 1, window_s))

    def close(self) -> None:
        self.propose(r.CloseRound(self.state.round.number, "every device is done"))

    def found(self, parent: str | None = None) -> str:
        centre = fingerprint.encode_centre(self.rng.normal(0, 0.05, fingerprint.WIDTH))
        self.propose(r.Regroup(self.state.grouping, {}, [r.NewCluster(centre, parent)], "a new task has appeared"))
        name = f"c{len(self.state.clusters)}"
        self.propose(r.Takeover(name, "aggregator0", 1))
        return name

    def report_backlog(self, device: str, usable: int, cluster: str | None = None, excuse=None, **more) -> None:
        night, position = self.state.round.number, self.state.devices[device].position
        self.note(device, "read", position=position, usable=usable, broken=1, skipped=0, trimmed=0)
        self.propose(r.BacklogReport(device, night, self.kinds[device], position + usable, cluster, excuse, **more))

    def assign(self, device: str, cluster: str, server: str = "split0") -> Leg:
        state, night = self.state, self.state.round.number
        position = state.devices[device].position
        most = state.clusters[cluster].allowance or math.inf
        assignment = r.Assignment(device, night, cluster, position, 0, PLAN, server, 1, "k", 1 << 60, allowance=most)
        if getattr(self.propose(assignment)[0], "why", None) == BEHIND.why:
            self.propose(r.Republish(cluster, state.clusters[cluster].head.number))
            self.propose(assignment)
        leg = state.legs[state.number]
        self.note(device, "handed", cluster=cluster, version=leg.version.number, leg=leg.number, check_in_ms=7.0)
        return leg

    def train(self, leg: Leg, examples: int, loss: float = 1.0, step_ms: float = 20.0) -> r.Update:
        assignment, steps, seconds = leg.assignment, -(-examples // PLAN.batch), self.now - leg.assigned_at
        ended = {"leg": leg.number, "version": leg.version.number, "steps": steps}
        stamps = [[self.state.number, step] for step in range(steps)]
        applied = [[leg.number, leg.version.number, 0, steps]]
        self.note(
            assignment.device,
            "trained",
            **ended,
            seconds=seconds,
            applied=applied,
            replica_steps=stamps,
            step_ms=[step_ms] * steps,
        )
        self.server_log.append({**ended, "device": assignment.device, "outcome": "closed"})
        work = r.Work(steps, examples, examples * TOKENS_EACH, examples * 5, seconds)
        shared, own = (self.rng.standard_normal(64, np.float32).tobytes() for _ in range(2))
        stored = [r.LegSteps(leg.number, assignment.device, examples, tuple(range(steps)), examples)]
        replica = r.ReplicaUpdate(self.state.number, stored, 0, shared, NO_LEAD)
        self._publish(assignment.cluster, [], replica)
        return r.Update(leg.number, "device-half", work, loss, own)

    def hand_in(self, leg: Leg, record: r.Update, refusal: r.Refusal | None = None, ms: float = 12.0) -> Answer:
        assignment, name = leg.assignment, leg.update_id
        sent = {"cluster": assignment.cluster, "position": assignment.position}
        self.note(
            assignment.device, "sent", update=name, examples=record.work.examples, steps=record.work.steps, **sent
        )
        self.propose(refusal or record)
        if (answer := self.state.answers.get(leg.number)).reason:
            self.note(assignment.device, "refused", update=name, reason=answer.reason)
        else:
            self.note(assignment.device, "acked", update=name, carried=answer.carried, ms=ms)
        return answer

    def leg(self, device: str, cluster: str, examples: int) -> Leg:
        leg = self.assign(device, cluster)
        self.now += 1
        self.hand_in(leg, self.train(leg, examples))
        return leg

    def publish(self, name: str) -> None:
        if waiting := self.state.mergeable(self.state.clusters[name]):
            self._publish(name, waiting, None)

    def _publish(self, name: str, waiting: list, replica: r.ReplicaUpdate | None) -> None:
        cluster, blob = self.state.clusters[name], f"version.{self.state.number}"
        weights = {saved.number: 1 / len(waiting) for saved in waiting}
        total = sum((np.frombuffer(saved.update.probe, "<f4") / len(waiting) for saved in waiting), np.zeros(64))
        upper = np.frombuffer(replica.probe, "<f4") if replica else 0
        version = self._merged[blob] = self._merged[cluster.head.weights] + total / 2 + upper
        along = float(total @ total / 2 / 64), 0.0
        sums = r.Arithmetic(total.tolist(), (total / 2).tolist(), version.tolist(), 1e-4, 1e-5, 1e-5, 0.01, along)
        self.propose(r.Publish(name, cluster.term, cluster.head.generation, blob, 32, weights, sums, replica))

    def fault(self, role: str, action: str, node: str, for_s: float | None = 5) -> None:
        fault = {"t": self.now, "role": role, "action": action, "nodes": [node], "for_s": for_s}
        self.faults[self.state.round.number].append(fault)

    def write(self, run: Path, nights: int, slow: frozenset[str] = frozenset()) -> Path:
        (run / "workload").mkdir(parents=True, exist_ok=True)
        (run / "ledger.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(self.lines))
        _write_lines(run / "servers/split0/server.log", self.server_log)
        for device, history in self.histories.items():
            _write_lines(run / "devices" / device / "history.jsonl", history)
        cpu = {"device": 4.0, "split": 3.0, "aggregator": 0.5, "coordinator": 0.25, "store": 0.25}
        peak = {"split": 210.0, "aggregator": 140.0, "coordinator": 80.0, "store": 95.0}
        emulation = {
            "workload": str(run / "workload"),
            "name": "scripted",
            "cores": 8,
            "devices": {
                name: {"kind": kind, "normal": name not in slow, "slow": name in slow}
                for name, kind in self.kinds.items()
            },
            "nights": [
                {"night": night, "cpu_seconds": cpu, "peak_mb": peak, "faults": self.faults[night]}
                for night in range(1, nights + 1)
            ],
        }
        (run / "emulation.json").write_text(json.dumps(emulation))
        return run


def busy_night(devices: int, cycles: int, close: bool = True) -> Script:
    """Three tasks, a few devices that change theirs, and a fault."""
    rng = random.Random(0)
    kinds = rng.choices(["scanner", "tablet", "box"], [75, 20, 5], k=devices)
    script = Script({f"k{row:05}": kind for row, kind in enumerate(kinds)})
    script.open(window_s=cycles * 10)
    clusters = [script.found() for _ in range(3)]
    homes = {name: rng.choices(clusters, [5, 3, 2])[0] for name in script.kinds}
    for name, home in homes.items():
        script.report_backlog(name, 64 * rng.randint(cycles // 4 + 1, cycles + 2), home)
    for cycle in range(cycles):
        if cycle == cycles // 3:
            script.fault("split", "kill", "split1")
        if cycle == cycles // 2:
            homes |= dict.fromkeys(rng.sample(sorted(homes), devices // 20), clusters[2])
        waiting = [name for name in homes if script.state.devices[name].remaining]
        legs = [script.assign(name, homes[name], f"split{row % 4}") for row, name in enumerate(waiting)]
        script.now += 5
        for leg in legs:
            loss = int(leg.assignment.cluster[1:]) * 0.3 + 4 / (1 + cycle) + rng.random() / 5
            script.hand_in(leg, script.train(leg, 64, loss, rng.lognormvariate(3, 0.5)))
        for name in clusters:
            script.publish(name)
    if close:
        script.close()
    return script


def _write_lines(path: Path, lines: list[dict]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.json.Encoder().encode_lines(lines))
