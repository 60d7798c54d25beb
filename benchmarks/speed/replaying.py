"""Devices that replay recorded tensors through the real protocol, from `Hello` to acknowledgement, many to a process.

    python -m benchmarks.speed.replaying RECORDING HISTORIES --token TOKEN --devices N --examples N --task NAME ...

Each joins with the depot's TOKEN, has its own key and connections, rehearses when asked, and writes the history that
`fleettune audit` reads. It needs no model, so any machine that has the RECORDING can run some. It computes nothing,
holds nothing back and fetches no release, and what it teaches is worthless. `replayed_night.py` runs a whole night.

Each has a link as `fleettune workload` draws them. A leg's calls take its round trip and their bytes' time, and its
passes are fitted to their deadline by the real devices' code.
"""

import asyncio
import json
import math
import pickle
import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import click
import numpy as np

from fleettune.coordinator.admission.planning import Planner, smallest_plan_bytes
from fleettune.device.joining import join
from fleettune.device.limits import Limits
from fleettune.device.recounting import recount
from fleettune.device.rehearsal import all_epochs
from fleettune.device.servers import Servers, pause_s
from fleettune.device.training.fitting import PassFitter
from fleettune.device.training.leg import Leg
from fleettune.lab.workloads.fleet import KINDS
from fleettune.model.adapter import initial_adapter, pack
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.codec import Codec, encode, encode_activations
from fleettune.model.halves import DeviceHalf
from fleettune.model.heap import keep_freed_memory
from fleettune.model.prediction import MeanRow
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.device_kinds import LINKS, SIZE_SPREAD, SLOWDOWN
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import read_token
from fleettune.wire.fingerprint import BLANK
from fleettune.wire.link import GrpcLink, Link
from fleettune.wire.refusals import Refused, TryAgain
from fleettune.wire.tensors import SHORT_EXAMPLE, check_stamp

JOINING_AT_ONCE = 8
TOKENS, ANSWER = 80, 16
LENGTHS = {"mean_positions": TOKENS - 1, "mean_answer": ANSWER, "longest": TOKENS}
DELAY_SPREAD = 0.2
"""Of the logarithm of a call's delay."""
SILENT_S, SILENT_WITHIN_PASSES = 30.0, 16


class Recording(NamedTuple):
    memory_bytes: int
    width: int
    example: Tokens
    passes: dict[tuple[int, int], tuple[bytes, bytes, bytes]]
    """For each codec and number of examples: the activations, their columns, and the gradient."""
    factors: bytes


def record(base: BaseModel, recipe: Recipe) -> Recording:
    """What a scanner's half makes of random examples, given a blank prediction, and noise for a gradient at the cut."""
    random, memory_bytes = np.random.default_rng(0), smallest_plan_bytes(base.config, recipe, SHORT_EXAMPLE)
    planner = Planner(base.config, recipe, SHORT_EXAMPLE, Codec.INT8)
    plan = planner.plan(memory_bytes, pb.Backlog(**LENGTHS), recipe.batch, is_slow=False)
    count = plan.max_positions // (TOKENS - 1)
    examples = [(random.integers(base.config.vocab, size=TOKENS), ANSWER) for _ in range(count)]
    half = DeviceHalf(base, initial_adapter(base.config, recipe.version_rank), plan.cut, plan.rank, exact=False)
    hidden_TD = half.forward(Batch.of(examples))
    blank_AD = np.zeros((count * ANSWER, base.config.width), np.float32)
    errors_AD = count * half.gradient(MeanRow(blank_AD, blank_AD[:, 0]), blank_AD)
    passes = {
        (codec, n): (
            *encode_activations(hidden_TD[: n * (TOKENS - 1)], codec),
            encode(errors_AD[: n * ANSWER] / n, codec),
        )
        for codec in (Codec.INT8, Codec.INT4)
        for n in range(1, count + 1)
    }
    half.backward(1e-4 * random.standard_normal(hidden_TD.shape, np.float32))
    return Recording(memory_bytes, base.config.width, examples[0], passes, pack(half.change(), Codec.INT8))


class Fleet(NamedTuple):
    """What a process's devices have in common."""

    recording: Recording
    histories: Path
    token: pb.Token
    examples: int
    spread: float
    has_links: bool
    slow: float
    silent: float


class DelayedLink:
    """A link of a kind of device that is drawn at random. A silent one freezes once, between a pass's two trips."""

    def __init__(self, inner: Link, fleet: Fleet, random: Random) -> None:
        [kind] = random.choices([*KINDS], [*KINDS.values()])
        self.is_slow = kind == "scanner" and random.random() < fleet.slow
        slowdown = SLOWDOWN if self.is_slow else 1
        round_trip_ms, mbit_s = (usual * random.uniform(0.6, 1.4) for usual in LINKS[kind])
        self._round_trip_s, self._byte_s = slowdown * round_trip_ms / 1e3, slowdown * 8 / (mbit_s * 1e6)
        self._gradients_to_silence = math.inf
        if random.random() < fleet.silent:
            self._gradients_to_silence = random.randint(1, SILENT_WITHIN_PASSES)
        self._inner, self._random = inner, random

    def call(self, address: str, call: calls.Call, request: Any, timeout_s: float) -> Any:
        if call is calls.BACKWARD:
            self._gradients_to_silence -= 1
            if self._gradients_to_silence == 0:
                time.sleep(SILENT_S)
        self._cross(request)
        reply = self._inner.call(address, call, request, timeout_s)
        self._cross(reply)
        return reply

    def hang_up(self, role: str | None = None) -> None:
        self._inner.hang_up(role)

    def _cross(self, message: Any) -> None:
        usual_s = self._round_trip_s / 2 + message.ByteSize() * self._byte_s
        time.sleep(usual_s * self._random.lognormvariate(-(DELAY_SPREAD**2) / 2, DELAY_SPREAD))


class ReplayedLeg(Leg):
    """A real device's leg, with the recording in place of its half of the model."""

    def __init__(self, link: Link, ticket: pb.Sealed, recording: Recording, fitter: PassFitter) -> None:
        super().__init__(link, None, ticket, fitter=fitter)
        self._recording = recording
        self.passes: list[tuple[float, int]] = []
        """For each of its steps, when it was taken and its tokens."""

    def replay(self, examples: int, aggregators: list[str]) -> pb.Sealed | None:
        """Returns its receipt, if any step is stored."""
        try:
            self._ends_at = time.monotonic() + self.ticket.seconds
            check_stamp(self._call(calls.OPEN, pb.OpenRequest(ticket=self._sealed_ticket)).stamp, self._stamp)
            self._train(None, all_epochs([self._recording.example] * examples, self.ticket, self._fitter), None)
            self.close()
        except (Refused, TryAgain) as failure:
            self.failure = failure.with_traceback(None)
            if not self.ticket.is_rehearsal:
                self._recount(lambda *asked: recount(self._link, aggregators, Limits(), 0, *asked))
        return self._receipt

    def step(self, half: None, batch: Batch, before_try: None) -> None:
        started = time.monotonic()
        self._until_in_time(lambda: self._replay_pass(batch))
        self.step_s.append(time.monotonic() - started)

    def _replay_pass(self, batch: Batch) -> None:
        hidden, columns, gradient = self._recording.passes[self.ticket.codec, len(batch.layout.lengths)]
        own = {"lengths": batch.layout.lengths, "answers": batch.layout.answers, "is_repeat": batch.is_repeat}
        forward = self._call(calls.FORWARD, pb.ForwardRequest(stamp=self._stamp, hidden=hidden, columns=columns, **own))
        if not forward.prediction:
            self.steps = forward.stamp.step
            return
        backward = self._call(calls.BACKWARD, pb.BackwardRequest(stamp=forward.stamp, gradient=gradient))
        check_stamp(backward.stamp, forward.stamp)
        self.passes[self.steps :] = [(round(time.time(), 2), batch.layout.tokens)]
        self._count_pass(batch, backward)


class Replayer:
    def __init__(self, fleet: Fleet, task: str, random: Random) -> None:
        with tempfile.TemporaryDirectory() as keys:
            credentials = join(fleet.token, Path(keys))
        self._fleet, self._task, self._link = fleet, task, GrpcLink(credentials)
        self._leg_link: Link = self._link
        self._is_slow = False
        if fleet.has_links:
            self._leg_link = DelayedLink(self._link, fleet, random)
            self._is_slow = self._leg_link.is_slow
        self._fitter = PassFitter()
        self._fitter.width = fleet.recording.width
        self._servers = Servers(self._link, fleet.token.coordinators, credentials.name)
        self._history = fleet.histories / credentials.name / "history.jsonl"
        self._history.parent.mkdir(parents=True)
        self._request = pb.CheckInRequest(kind="replayer", memory_bytes=fleet.recording.memory_bytes, grouping=0)
        examples = math.ceil(fleet.examples * random.lognormvariate(-(fleet.spread**2) / 2, fleet.spread))
        self._request.backlog.CopyFrom(pb.Backlog(total=examples, **LENGTHS))
        self._request.fingerprint, self._request.lines.usable, self._failed_legs = BLANK, examples, 0

    def take_turn(self) -> float | None:
        """Makes one call, and trains any leg that it gets. Returns the time until the next, or None once it is done."""
        try:
            if (rest_s := self._check_in() if self._request.round else self._wait_for_round()) is not None:
                self._servers.leave_for(rest_s)
                return rest_s
        except Refused as refusal:
            self._record("refused", reason=refusal.reason, why=refusal.why)
        return self._link.hang_up()

    def _wait_for_round(self) -> float:
        if not (hello := self._servers.hello()).open:
            return hello.call_again_s
        self._request.round, self._servers.era = hello.round, hello.era
        self._record("read", position=0, usable=self._request.backlog.total, is_slow=self._is_slow)
        return 0.0

    def _check_in(self) -> float | None:
        started, reply = time.monotonic(), self._servers.check_in(request := self._request)
        match reply.WhichOneof("answer"):
            case "ticket":
                return self._train(reply, time.monotonic() - started)
            case "centres":
                request.grouping, request.cluster = reply.centres.grouping, reply.centres.labels[self._task]
            case "position":
                request.backlog.position = reply.position
            case "finished" if request.rehearses or not request.backlog.position:
                return None
            case "finished":
                self._record("finished", why=reply.finished)
                request.rehearses.append(request.cluster)
            case "call_again_s" | "stray_wait_s":
                return reply.call_again_s or reply.stray_wait_s
            case answer:
                raise NotImplementedError(f"a replaying device was told {answer}")
        return 0.0

    def _train(self, reply: pb.CheckInReply, waited_s: float) -> float:
        leg = ReplayedLeg(self._leg_link, reply.ticket, self._fleet.recording, self._fitter)
        request, ticket, backlog = self._request, leg.ticket, self._request.backlog
        handed = {name: getattr(ticket, name) for name in ("cluster", "version", "leg", "cut", "rank", "batch")}
        self._record("handed", **handed, why=reply.why, check_in_ms=round(1000 * waited_s, 1))
        request.highest_version = max(request.highest_version, ticket.version)
        left = ticket.max_examples if ticket.is_rehearsal else backlog.total - backlog.position
        self._link.hang_up()
        receipt = leg.replay(min(left, ticket.max_examples), [*reply.aggregators])
        self._link.hang_up()
        self._record("rehearsed" if ticket.is_rehearsal else "trained", **leg.summary(), why=str(leg.failure or ""))
        request.avoid = ticket.server if leg.failure else ""
        request.fitting_answers = self._fitter.fitting_answers()
        if receipt and not ticket.is_rehearsal:
            self._hand_in(receipt, leg, [*reply.aggregators])
        self._failed_legs = 0 if receipt else self._failed_legs + 1
        return 0.0 if receipt else pause_s(self._failed_legs)

    def _hand_in(self, sealed: pb.Sealed, leg: ReplayedLeg, aggregators: list[str]) -> None:
        receipt, backlog, started = pb.Receipt.FromString(sealed.body), self._request.backlog, time.monotonic()
        work = {"examples": receipt.examples, "tokens": receipt.tokens, "steps": receipt.steps}
        update, passes = f"u{receipt.leg}", leg.passes[: receipt.steps]
        self._record(
            "sent", update=update, cluster=leg.ticket.cluster, position=backlog.position, passes=passes, **work
        )
        request = pb.HandInRequest(receipt=sealed, factors=self._fleet.recording.factors, loss=1)
        try:
            carried = self._servers.hand_in(request, aggregators).carried
        except Refused as refusal:
            return self._record("refused", update=update, reason=refusal.reason, why=refusal.why)
        self._record("acked", update=update, carried=carried, ms=round(1000 * (time.monotonic() - started), 1))
        backlog.position += receipt.examples

    def _record(self, event: str, **fields: object) -> None:
        with self._history.open("a") as history:
            print(json.dumps({"t": time.time(), "night": self._request.round, "event": event} | fields), file=history)


async def replay(fleet: Fleet, tasks: list[str], at_once: int, seed: int) -> None:
    """Takes a device for each of `tasks` through the next round. One that is resting has no thread."""

    async def live(number: int, task: str) -> None:
        async with joining:
            device = await asyncio.to_thread(Replayer, fleet, task, Random(f"{seed}/{number}"))
        while (rest_s := await asyncio.to_thread(device.take_turn)) is not None:
            await asyncio.sleep(rest_s)

    joining = asyncio.Semaphore(JOINING_AT_ONCE)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(at_once))
    await asyncio.gather(*(live(number, task) for number, task in enumerate(tasks)))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("recording", type=click.Path(exists=True, path_type=Path))
@click.argument("histories", type=click.Path(path_type=Path))
@click.option("--token", required=True)
@click.option("--task", "tasks", multiple=True, required=True, help="A declared task. Devices take them in turn.")
@click.option("--devices", default=1000)
@click.option("--examples", default=3000, help=f"Each device's, of {TOKENS} tokens.")
@click.option("--spread", default=0.0, help=f"Of the logarithm of that. A workload has {SIZE_SPREAD}.")
@click.option("--links", default=True, type=bool, help="Without them, no device is slow or silent either.")
@click.option("--slow", default=0.15, help=f"The share of scanners whose links are {SLOWDOWN} times slower.")
@click.option("--silent", default=0.02, help=f"The share of devices that freeze in mid-step for {SILENT_S:g} s.")
@click.option("--seed", default=0)
@click.option("--at-once", default=2000, help="The most devices that are in a call or a leg. Others that are due wait.")
def main(
    recording: Path,
    histories: Path,
    token: str,
    tasks: tuple[str, ...],
    devices: int,
    examples: int,
    spread: float,
    links: bool,
    slow: float,
    silent: float,
    seed: int,
    at_once: int,
) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    keep_freed_memory()
    fleet = Fleet(
        recording=Recording(*pickle.loads(recording.read_bytes())),
        histories=histories,
        token=read_token(token),
        examples=examples,
        spread=spread,
        has_links=links,
        slow=slow,
        silent=silent,
    )
    asyncio.run(replay(fleet, [tasks[at % len(tasks)] for at in range(devices)], at_once, seed))


if __name__ == "__main__":
    main()
