"""Gives waiting devices to the split servers that want legs: proposes each assignment, and signs the ticket."""

import asyncio
import random
import time
from bisect import insort
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.admission import legs
from fleettune.coordinator.admission.pacing import rehearsal_length, rehearsal_turn
from fleettune.coordinator.admission.replies import call_again
from fleettune.coordinator.admission.vacancies import Vacancies
from fleettune.coordinator.admission.wait_queue import WaitingDevice, WaitQueue
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.rounds.company import Company, slots_for_rehearsal
from fleettune.ledger import privacy, replay
from fleettune.ledger.allowance import LEAST_WEIGHT
from fleettune.ledger.panel import may_be_asked
from fleettune.ledger.records import Assignment, Republish
from fleettune.ledger.rules import BEHIND, Rejected, Verdict
from fleettune.ledger.state import Leg
from fleettune.model.recipe import Recipe
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import Member
from fleettune.wire import fleet_pb2 as pb

EVERY_S = 0.05
TICKET_S = 120.0
VOTERS_AWAY_S = 40.0
"""A device that may be drawn to vote is back within this, since the round may be closed at any time."""


def place(
    waiting: Sequence[WaitingDevice], room: Counter[str], workers: Mapping[str, int], unreached: Collection[str] = ()
) -> Iterator[tuple[WaitingDevice, str]]:
    """Each device, in order, goes to the server with the most room. `workers` has each server's.

    One whose last leg failed is kept from that worker if there is another, and else from that server likewise.

    Where nobody has been arriving, devices are drawn by lot: those that claim the most may be the ones that never come.
    """
    if room and all(name in unreached for name in room):
        waiting = random.sample(waiting, len(waiting))
    roomiest_last = sorted((free, random.random(), name) for name, free in room.items() if free > 0)
    homes: Mapping[str, object] = workers if len({*workers.values()}) > 1 else {name: name for name in workers}
    for device in waiting:
        if not roomiest_last:
            return
        failed = device.request.avoid
        others = (at for at in reversed(range(len(roomiest_last))) if homes[roomiest_last[at][2]] != homes.get(failed))
        if device.cluster and (at := next(others, None) if len(workers) > 1 else -1) is not None:
            free, lot, name = roomiest_last.pop(at)
            if free > 1:
                insort(roomiest_last, (free - 1, lot, name))
            yield device, name


class Scheduler:
    def __init__(self, context: Context, view: FleetView, queue: WaitQueue) -> None:
        self._context = context
        self._view = view
        self._ledger = view.ledger
        self._queue = queue
        self.vacancies = Vacancies()

    async def run(self) -> NoReturn:
        state, grouping = self._ledger.state, 0
        while True:
            started, now = time.thread_time(), self._ledger.now()
            if state.grouping != grouping or not state.round.open or now >= state.round.last_call:
                grouping = state.grouping
                is_over = not state.round.open or now >= state.round.last_call
                again = call_again(EVERY_S, "the clusters have changed")
                for waiting in self._queue.empty():
                    waiting.answer(pb.CheckInReply(finished="the round has closed") if is_over else again)
            servers = {server.name: server for server in self._view.fit_servers()}
            room = self.vacancies.count(state, list(servers.values()), now)
            workers = {name: server.worker for name, server in servers.items()}
            placements = list(place(self._admissible(), room, workers, self.vacancies.unreached))
            for waiting, _ in placements:
                self._queue.leave(waiting)
            resting = asyncio.sleep(max(EVERY_S, 30 * (time.thread_time() - started)))
            await asyncio.gather(resting, *(self._assign(waiting, servers[name]) for waiting, name in placements))

    def _admissible(self) -> Sequence[WaitingDevice]:
        """Legs begin only as fast as their updates are taken in. A rehearsal has none, and other legs may need it."""
        queued = self._queue.in_order
        return [each for each in queued if each.request.rehearses] if self._view.is_intake_behind() else queued

    def retry_after_s(self, waiting: WaitingDevice) -> float:
        """How long a device that finds the queue full should stay away."""
        census, state, now = self._view.census, self._ledger.state, self._ledger.now()
        elapsed_s, left_s = now - state.round.opened_at, state.round.last_call - now
        remaining = sum(census.remaining(state, name) for name in state.centres)
        trained = sum(cluster.trained for cluster in state.clusters.values())
        away_s = legs.longest_away_s(
            waiting=census.unfinished - len(state.legs),
            legs_per_s=self.vacancies.legs_tonight / max(elapsed_s, 1.0),
            elapsed_s=elapsed_s,
            left_s=left_s,
            size=waiting.urgency / max(remaining / max(census.unfinished, 1), 1.0),
            work_s=elapsed_s * remaining / max(trained, 1),
        )
        if any(may_be_asked(state, waiting.name, cluster) for cluster in state.clusters.values()):
            away_s = min(away_s, VOTERS_AWAY_S)
        return 1 + random.uniform(0, away_s)

    async def _assign(self, waiting: WaitingDevice, server: Member) -> None:
        assert waiting.cluster
        state, request, backlog = self._ledger.state, waiting.request, waiting.request.backlog
        device, left = state.devices[waiting.name], backlog.total - backlog.position
        usual, pull = self._view.usual(waiting.cluster), device.pulls.get(waiting.cluster, 0.0)
        here = max(1, left - request.for_other_clusters) if request.cluster == waiting.cluster else left
        allowance, cores = self._view.allowance(waiting.cluster), self._view.cores
        epochs = self._view.load(waiting.cluster, self._context.recipe).epochs
        company = self._view.company(waiting.cluster) or Company()
        rehearsers = company.rehearsers_wanted(self._view.slots)
        answer_tokens = min(usual.answer_tokens, self._context.token_limit)
        size = 1 if state.is_private else waiting.pass_examples or waiting.plan.batch
        passes = 0
        if request.rehearses:
            answer_tokens *= rehearsal_length(company.ever_late, device.backlog, device.rehearsed)
            share = legs.rehearsal_share(device, waiting.cluster, allowance)
            examples = rehearsal_turn(device.backlog, rehearsers, company.reserve)
        elif request.replays:
            taught = replay.taught_by(device, request.taught.leg)
            examples, epochs, weight = taught.unsaved, 1, min(max(taught.weight, LEAST_WEIGHT), 1.0)
            share = legs.Share(weight=weight, most_examples=examples, allowance=0.0)
        else:
            share = legs.device_share(device, waiting.cluster, here, allowance, is_in_last_part=company.is_in_last_part)
            batch = min(size, waiting.largest_pass or size)
            planned = Recipe.batch if state.is_private else batch  # or there would be 16 times the legs
            examples = legs.leg_examples(left, planned, cores, is_first=not pull, epochs=epochs)
            passes = legs.leg_passes(examples, batch)
        if not share.most_examples:
            return waiting.answer(call_again(EVERY_S, "its allowance has changed"))
        most_rehearsals = rehearsers, max(1, slots_for_rehearsal(server.slots))
        assignment = Assignment(
            device=waiting.name,
            round=request.round,
            cluster=waiting.cluster,
            position=backlog.position,
            floor=request.highest_version,
            plan=waiting.plan,
            server=server.name,
            server_boot=server.boot,
            coordinator=self._context.name,
            seen=state.sequence,
            weight=share.weight,
            answer_tokens=answer_tokens,
            examples=min(examples, share.most_examples),
            allowance=share.allowance,
            quorum=waiting.admission.quorum,
            least_rehearsers=waiting.admission.least_rehearsers,
            lacks_company=waiting.admission.lacks_company,
            lacks_rehearsers=waiting.admission.lacks_rehearsers,
            largest_pass=waiting.largest_pass,
            is_rehearsal=bool(request.rehearses),
            epochs=epochs,
            is_replay=request.replays,
            replayed=request.taught.leg * request.replays,
            is_late=waiting.is_late,
            most_rehearsals=most_rehearsals if request.rehearses else None,
            mark=[*request.mark] or None,
            rows=request.rows,
            folder_term=request.folder_term,
        )
        if state.is_private:
            assignment = privacy.fitted(assignment)
        verdict: Verdict = None
        with suppress(StoreUnavailable):
            verdict = await self._ledger.propose(assignment)
            if verdict == BEHIND:
                await self._ledger.propose(Republish(waiting.cluster, state.clusters[waiting.cluster].head.number))
        why = verdict.why if isinstance(verdict, Rejected) else "the store is unavailable"
        if isinstance(verdict, Leg):
            waiting.answer(self._ticket(verdict, server, size, passes=passes, haste=waiting.haste))
        else:
            waiting.answer(call_again(EVERY_S, why))

    def _ticket(self, leg: Leg, server: Member, pass_examples: float, *, passes: int, haste: float) -> pb.CheckInReply:
        assignment, plan, state = leg.assignment, leg.assignment.plan, self._ledger.state
        ticket = pb.Ticket(
            leg=leg.number,
            device=assignment.device,
            cluster=assignment.cluster,
            version=leg.version.number,
            weights=leg.version.weights,
            version_rank=leg.version.rank or self._context.recipe.version_rank,
            server=server.name,
            server_address=server.address,
            server_boot=server.boot,
            cut=plan.cut,
            rank=plan.rank,
            batch=plan.batch,
            pass_examples=pass_examples,
            haste=haste,
            is_slow=state.devices[assignment.device].is_slow,
            max_positions=plan.max_positions,
            codec=plan.codec,
            skips=plan.skips,
            weight=assignment.replica_weight,
            is_replay=assignment.is_replay,
            is_private=state.is_private,
            max_examples=assignment.examples,
            passes=passes,
            epochs=assignment.epochs,
            is_rehearsal=assignment.is_rehearsal,
            seconds=max(0.0, state.round.last_call - self._ledger.now()),
            expires_at=leg.assigned_at + TICKET_S,
            revocations=self._view.revocations,
            replaced_keys=state.devices[assignment.device].keys[:-1],
        )
        aggregators = self._view.aggregator_addresses(state.clusters[assignment.cluster].owner)
        return pb.CheckInReply(ticket=self._context.seal.sign(ticket), aggregators=aggregators, why=plan.why)
