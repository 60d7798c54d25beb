"""Devices that replay recorded tensors through the real protocol, from `Hello` to acknowledgement, many to a process.

    python -m benchmarks.speed.replaying RECORDING HISTORIES --token TOKEN --devices N --examples N --task NAME ...

Each joins with the depot's TOKEN, has its own key and connections, rehearses when asked, and writes the history that
`fleettune audit` reads. It needs no model, so any machine that has the RECORDING can run some. It computes nothing,
holds nothing back and fetches no release, and what it teaches is worthless. `replayed_night.py` runs a whole night.
"""

import asyncio
import json
import pickle
import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

from fleettune.coordinator.admission.planning import Planner, smallest_plan_bytes
from fleettune.device.joining import join
from fleettune.device.limits import Limits
from fleettune.device.recounting import recount
from fleettune.device.rehearsal import all_epochs
from fleettune.device.servers import Servers, pause_s
from fleettune.device.training.leg import MOST_LATE, Leg
from fleettune.model.adapter import initial_adapter, pack
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Tokens
from fleettune.model.codec import Codec, encode, encode_activations
from fleettune.model.halves import DeviceHalf
from fleettune.model.heap import keep_freed_memory
from fleettune.model.recipe import Recipe
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.enrollment import read_token
from fleettune.wire.fingerprint import BLANK
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.tensors import SHORT_EXAMPLE, check_stamp

JOINING_AT_ONCE = 8
TOKENS, ANSWER = 80, 16
LENGTHS = {"mean_positions": TOKENS - 1, "mean_answer": ANSWER, "longest": TOKENS}


class Recording(NamedTuple):
    memory_bytes: int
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
    errors_AD = count * half.gradient(np.zeros((count * ANSWER, base.config.width), np.float32))
    passes = {
        (codec, n): (
            *encode_activations(hidden_TD[: n * (TOKENS - 1)], codec),
            encode(errors_AD[: n * ANSWER] / n, codec),
        )
        for codec in (Codec.INT8, Codec.INT4)
        for n in range(1, count + 1)
    }
    half.backward(1e-4 * random.standard_normal(hidden_TD.shape, np.float32))
    return Recording(memory_bytes, examples[0], passes, pack(half.change(), Codec.INT8))


class ReplayedLeg(Leg):
    """A real device's leg, with the recording in place of its half of the model."""

    def __init__(self, link: GrpcLink, ticket: pb.Sealed, recording: Recording, turnaround_s: float) -> None:
        super().__init__(link, None, ticket)
        self._recording, self._turnaround_s = recording, turnaround_s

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
        for tries_left in reversed(range(MOST_LATE)):
            try:
                self._replay_pass(batch)
                break
            except Refused as refusal:
                if refusal.reason != Reason.LATE_GRADIENT or not tries_left:
                    raise
                self.late += 1
        self.step_s.append(time.monotonic() - started)

    def _replay_pass(self, batch: Batch) -> None:
        hidden, columns, gradient = self._recording.passes[self.ticket.codec, len(batch.layout.lengths)]
        own = {"lengths": batch.layout.lengths, "answers": batch.layout.answers, "is_repeat": batch.is_repeat}
        forward = self._call(calls.FORWARD, pb.ForwardRequest(stamp=self._stamp, hidden=hidden, columns=columns, **own))
        if not forward.mean_row:
            self.steps = forward.stamp.step
            return
        time.sleep(self._turnaround_s)
        backward = self._call(calls.BACKWARD, pb.BackwardRequest(stamp=forward.stamp, gradient=gradient))
        check_stamp(backward.stamp, forward.stamp)
        if backward.HasField("receipt"):
            self._keep_receipt(backward.receipt)
        self.applied.append(pb.Stamp.FromString(backward.stamp.SerializeToString()))
        self.steps, self._stepped_at = self.steps + 1, time.monotonic()


class Fleet(NamedTuple):
    """What a process's devices have in common."""

    recording: Recording
    histories: Path
    token: pb.Token
    examples: int
    turnaround_s: float


class Replayer:
    def __init__(self, fleet: Fleet, task: str) -> None:
        with tempfile.TemporaryDirectory() as keys:
            credentials = join(fleet.token, Path(keys))
        self._fleet, self._task, self._link = fleet, task, GrpcLink(credentials)
        self._servers = Servers(self._link, fleet.token.coordinators, credentials.name)
        self._history = fleet.histories / credentials.name / "history.jsonl"
        self._history.parent.mkdir(parents=True)
        self._request = pb.CheckInRequest(kind="replayer", memory_bytes=fleet.recording.memory_bytes, grouping=0)
        self._request.backlog.CopyFrom(pb.Backlog(total=fleet.examples, **LENGTHS))
        self._request.fingerprint, self._request.lines.usable, self._failed_legs = BLANK, fleet.examples, 0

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
        self._record("read", position=0, usable=self._fleet.examples)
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
        leg = ReplayedLeg(self._link, reply.ticket, self._fleet.recording, self._fleet.turnaround_s)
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
        if receipt and not ticket.is_rehearsal:
            self._hand_in(receipt, ticket.cluster, [*reply.aggregators])
        self._failed_legs = 0 if receipt else self._failed_legs + 1
        return 0.0 if receipt else pause_s(self._failed_legs)

    def _hand_in(self, sealed: pb.Sealed, cluster: str, aggregators: list[str]) -> None:
        receipt, backlog, started = pb.Receipt.FromString(sealed.body), self._request.backlog, time.monotonic()
        work = {"examples": receipt.examples, "tokens": receipt.tokens, "steps": receipt.steps}
        self._record("sent", update=(update := f"u{receipt.leg}"), cluster=cluster, position=backlog.position, **work)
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


async def replay(fleet: Fleet, tasks: list[str], at_once: int) -> None:
    """Takes a device for each of `tasks` through the next round. One that is resting has no thread."""

    async def live(task: str) -> None:
        async with joining:
            device = await asyncio.to_thread(Replayer, fleet, task)
        while (rest_s := await asyncio.to_thread(device.take_turn)) is not None:
            await asyncio.sleep(rest_s)

    joining = asyncio.Semaphore(JOINING_AT_ONCE)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(at_once))
    await asyncio.gather(*map(live, tasks))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("recording", type=click.Path(exists=True, path_type=Path))
@click.argument("histories", type=click.Path(path_type=Path))
@click.option("--token", required=True)
@click.option("--task", "tasks", multiple=True, required=True, help="A declared task. Devices take them in turn.")
@click.option("--devices", default=1000)
@click.option("--examples", default=3000, help=f"Each device's, of {TOKENS} tokens.")
@click.option("--turnaround", default=2.0, help="A device's seconds from a prediction to its gradient.")
@click.option("--at-once", default=2000, help="The most devices that are in a call or a leg. Others that are due wait.")
def main(
    recording: Path,
    histories: Path,
    token: str,
    tasks: tuple[str, ...],
    devices: int,
    examples: int,
    turnaround: float,
    at_once: int,
) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    keep_freed_memory()
    fleet = Fleet(
        recording=Recording(*pickle.loads(recording.read_bytes())),
        histories=histories,
        token=read_token(token),
        examples=examples,
        turnaround_s=turnaround,
    )
    asyncio.run(replay(fleet, [tasks[at % len(tasks)] for at in range(devices)], at_once))


if __name__ == "__main__":
    main()
