"""Asks devices to try other clusters' adapters, and proposes a union where one adapter will do for two.

Coordinators tell each other what their callers have found, and keep it only in memory.
"""

import asyncio
import logging
import math
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import permutations
from typing import NamedTuple, NoReturn

import msgspec
import numpy as np

from fleettune.coordinator.clusters import usefulness
from fleettune.coordinator.clusters.usefulness import ClusterFindings, ClusterProgress, TrialLosses, TrialResult
from fleettune.coordinator.fleet_view import FleetView
from fleettune.coordinator.releases.evaluation import evaluation_ticket
from fleettune.ledger.records import Union
from fleettune.ledger.state import State, Version
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.fingerprint import FORM, SAME_FORM, decode_centres, squared_distances

log = logging.getLogger(__name__)

SUBJECT = "trials"
RIVALS = 12
"""The most other clusters that a device tries at once, the nearest first."""
DRAWN = 100
"""About how many of a cluster's devices may be asked in a night."""
PATIENCE_S = 10.0
GROWTH = 1.5
"""Trials are repeated once the smaller cluster has learnt this many times as much; hopeless ones half as often."""
JUDGE_EVERY_S = 0.2


class _TrialRequest(NamedTuple):
    cluster: str
    rivals: list[str]
    standings: dict[str, ClusterProgress]
    at: float


class _TrialReport(NamedTuple):
    device: str
    cluster: str
    standings: dict[str, ClusterProgress]
    findings: dict[str, TrialResult]


class UnionTrials:
    def __init__(self, context: Context, view: FleetView) -> None:
        self._context, self._view, self._ledger = context, view, view.ledger
        self._standings: dict[str, ClusterProgress] = {}
        """The progress of each cluster that is ready for trials."""
        self._distances: dict[tuple[str, str], float] = {}
        self._evidence: dict[tuple[str, str], ClusterFindings] = {}
        self._asked: dict[str, _TrialRequest] = {}
        self._unshared: list[_TrialReport] = []
        self._tried_at: dict[str, int] = {}
        """Each device's position at its last trial. It has one a leg at most, so that none is kept from training."""

    def answer(self, device: str, request: pb.CheckInRequest) -> pb.CheckInReply | None:
        """Takes the losses that a check-in brings, and may ask the device for a trial before it goes on."""
        if asked := self._asked.pop(device, None):
            findings = _findings(asked.rivals, request.trial_losses)
            self._unshared.append(_TrialReport(device, asked.cluster, asked.standings, findings))
        own, position = request.cluster, request.backlog.position
        is_current = request.grouping == self._ledger.state.grouping
        if not is_current or own not in self._standings or self._tried_at.get(device) == position:
            return None
        if not self._is_drawn(device, own):
            return None
        rivals = [other for other in self._standings if other != own and self._is_wanted(own, other, device)]
        rivals = sorted(rivals, key=lambda other: self._distances[own, other])[:RIVALS]
        versions = [Version(0, 0), *(self._ledger.state.clusters[name].head for name in (own, *rivals))]
        if not rivals or not (ticket := evaluation_ticket(self._context, self._view, device, versions)):
            return None
        self._asked[device], self._tried_at[device] = (
            _TrialRequest(own, rivals, self._standings, self._ledger.now()),
            position,
        )
        return pb.CheckInReply(trial=ticket)

    async def run(self, leads: Callable[[], bool]) -> NoReturn:
        state, bus, night, grouping = self._ledger.state, self._context.store.bus, 0, 0
        pause_s = JUDGE_EVERY_S
        await bus.subscribe(SUBJECT, lambda data: self._hear(msgspec.msgpack.decode(data, type=_TrialReport)))
        while True:
            while self._unshared:
                await bus.publish(SUBJECT, msgspec.msgpack.encode(self._unshared.pop()))
            await asyncio.sleep(pause_s)
            if state.round.number != night:
                night, self._evidence, self._asked, self._tried_at = state.round.number, {}, {}, {}
            if state.grouping != grouping:
                grouping, self._distances = state.grouping, _distances(state)
            started = time.thread_time()
            self._standings = _standings(state) if state.round.open else {}
            pause_s = max(JUDGE_EVERY_S, 50 * (time.thread_time() - started))  # it reads every leg
            self._evidence = {pair: each for pair, each in self._evidence.items() if self._holds(pair, each)}
            pairs = sorted(self._evidence, key=self._distances.__getitem__) if leads() else []
            for union in filter(None, map(self._union, pairs)):
                log.info("%s joins %s: %s", union.cluster, union.heir, union.why)
                with suppress(StoreUnavailable):
                    await self._ledger.propose(union)

    def _hear(self, report: _TrialReport) -> None:
        for name, finding in report.findings.items():
            if {report.cluster, name} <= self._standings.keys():
                fresh = ClusterFindings(report.standings[report.cluster], report.standings[name], {})
                log.debug("%s of %s tried %s: %s", report.device, report.cluster, name, finding)
                self._evidence.setdefault((report.cluster, name), fresh).findings[report.device] = finding

    def _is_wanted(self, own: str, other: str, device: str) -> bool:
        """One device tries first, and others only if that is promising."""
        evidence, reverse = self._evidence.get((own, other)), self._evidence.get((other, own))
        findings = evidence.findings if evidence else {}
        is_promising = any(each and each.is_promising(self._fleet_examples) for each in (evidence, reverse))
        wanted = max(self._standings[own].quorum, 2) if is_promising else not reverse
        since = self._ledger.now() - PATIENCE_S
        coming = sum(each.cluster == own and other in each.rivals and each.at > since for each in self._asked.values())
        return device not in findings and len(findings) + coming < wanted

    def _holds(self, pair: tuple[str, str], evidence: ClusterFindings) -> bool:
        if not set(pair) <= self._standings.keys():
            return False
        growth = min(self._standings[name].age for name in pair) / min(evidence.own.age, evidence.other.age)
        return growth < (GROWTH if evidence.is_promising(self._fleet_examples) else GROWTH**2)

    def _union(self, pair: tuple[str, str]) -> Union | None:
        state, (smaller, larger) = self._ledger.state, sorted(pair, key=self._standings.__getitem__)
        if not set(pair) <= state.centres.keys() or state.clusters[smaller].to_absorb:
            return None
        evidence = [self._evidence[each] for each in permutations(pair) if each in self._evidence]
        if not (why := usefulness.why_unite(evidence, self._fleet_examples, self._distances[pair] < SAME_FORM)):
            return None
        one, other = self._standings[smaller], self._standings[larger]
        united = ClusterProgress(one.learnt + other.learnt, one.examples + other.examples)
        self._standings = self._standings | {larger: united}
        return Union(smaller, larger, one.learnt / united.learnt, why)

    def _is_drawn(self, device: str, cluster: str) -> bool:
        """Devices are chosen at random, so that a few which call often cannot make a quorum."""
        state = self._ledger.state
        members = len(state.devices) * self._standings[cluster].examples / max(self._fleet_examples, 1)
        return random.Random(f"{device} {state.round.opened_at}").random() * members < DRAWN

    @property
    def _fleet_examples(self) -> float:
        return sum(self._view.census.examples.values())


def _findings(rivals: list[str], losses: Sequence[float]) -> dict[str, TrialResult]:
    if len(losses) != 2 * (2 + len(rivals)) or not all(map(math.isfinite, losses)):
        return {}
    base, own, *others = map(TrialLosses, losses[::2], losses[1::2])
    return {name: TrialResult.of(base, own, other) for name, other in zip(rivals, others, strict=True)}


def _standings(state: State) -> dict[str, ClusterProgress]:
    """The progress of each cluster that is ready for trials. An earlier night counts as much as tonight."""
    in_flight: Counter[str] = Counter()
    for leg in state.legs.values():
        in_flight[leg.assignment.cluster] += leg.stored_examples
    ready = {}
    for name, centres in state.centres.items():
        cluster = state.clusters[name]
        learnt = cluster.trained + in_flight[name] + cluster.earlier_nights * max(cluster.examples, usefulness.READY)
        standing = ClusterProgress(learnt, cluster.examples)
        if (
            centres
            and cluster.head.generation
            and standing.age >= max(min(usefulness.READY, 0.7 * cluster.examples), 1)
        ):
            ready[name] = standing
    return ready


def _distances(state: State) -> dict[tuple[str, str], float]:
    """For each two clusters, the distance in form between their nearest centres."""
    forms = {name: decode_centres(own)[:, FORM] for name, own in state.centres.items() if own}
    squares = {(one, other): squared_distances(forms[one], forms[other]) for one, other in permutations(forms, 2)}
    return {pair: float(np.sqrt(np.abs(squares_CC.min()))) for pair, squares_CC in squares.items()}
