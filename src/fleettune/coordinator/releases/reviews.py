"""After a round closes, waits for each cluster's last version to be measured, and records whether it is released."""

import asyncio
import logging
import math
from collections.abc import Callable
from typing import NoReturn

from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.evaluation_set import EvaluationSets
from fleettune.coordinator.releases.measurements import LONGEST_WAIT_S
from fleettune.coordinator.releases.polls import Votes
from fleettune.coordinator.releases.verdict import UNUSABLE_SET, Verdict
from fleettune.coordinator.settings import Settings
from fleettune.ledger.release_records import Reviewed
from fleettune.ledger.release_state import Measuring
from fleettune.ledger.state import Cluster, State
from fleettune.store.context import Context
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.follower import Ledger

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.25
CALL_S = 3 * LONGEST_WAIT_S
"""Voters call until they have a ticket. Once none has come for so long, the rest are taken not to be coming."""
COUNTING_REST = 3
"""Clusters' votes are counted in turn, with rests of so many times as long, since voters need the coordinator too."""
LEAST_S = 10.0
"""What voters get even if the window ends sooner: from the first ticket, and again from each vote."""


def deadline(
    measuring: Measuring, *, began_at: float, voted_at: float, ends_at: float, measure_s: float, votes_decide: bool
) -> float:
    """Returns when the verdict comes at the latest: `measure_s` after the first ticket, and within the window.

    Votes that decide go on past the window while they keep coming, the last at `voted_at`. If an outage has used up
    the window, they get all of `measure_s`.
    """
    start = min(measuring.tickets.values(), default=began_at)
    if not votes_decide:
        return min(start + measure_s, ends_at - 1)
    if start >= ends_at:
        return start + measure_s
    return min(start + measure_s, max(ends_at - 1, max(start, voted_at) + LEAST_S))


def still_expected(state: State, measuring: Measuring, began_at: float, now: float) -> list[str]:
    """Returns the voters that may yet vote. One that holds a ticket may, even if that is another cluster's."""
    if not measuring.tickets or now < max(began_at, *measuring.tickets.values()) + CALL_S:
        return list(measuring.awaited)
    everywhere = [each.measuring for each in state.clusters.values() if each.measuring]
    busy = {device for each in everywhere for device in each.awaited if device in each.tickets}
    return [device for device in measuring.awaited if device in busy]


def _votes_in(state: State) -> int:
    """Of all clusters that await a verdict, since their voters queue at the same servers."""
    return sum(len(each.measuring.reports) for each in state.clusters.values() if each.measuring)


async def review_nights(
    context: Context,
    ledger: Ledger,
    settings: Settings,
    evaluation_sets: EvaluationSets,
    leads: Callable[[], bool],
) -> NoReturn:
    """While this coordinator leads, gives each verdict once no missing vote could change it, or at the deadline."""
    state = ledger.state
    measure_s = settings.measure_s if settings.devices_vote else 0.0
    reviewing: dict[str, asyncio.Task[None]] = {}
    counting = asyncio.Lock()

    async def review(name: str, cluster: Cluster, measuring: Measuring) -> None:
        def subject() -> tuple[str, str, str]:
            return cluster.head.weights, cluster.baseline.weights, cluster.evaluation_set

        def is_wanted() -> bool:
            is_same = state.clusters.get(name) is cluster and cluster.measuring is measuring and subject() == judged
            return is_same and leads()

        began_at, judged, counted = ledger.now(), subject(), None
        votes, voted_at = _votes_in(state), -math.inf
        try:
            by_set = await evaluation_sets.judge(name)
            votes_decide = by_set in (None, UNUSABLE_SET)
            while True:
                await ledger.latest()
                now, sequence = ledger.now(), state.sequence
                if not is_wanted():
                    return
                if _votes_in(state) > votes:
                    voted_at = now
                votes = _votes_in(state)
                latest = deadline(
                    measuring,
                    began_at=began_at,
                    voted_at=voted_at,
                    ends_at=state.round.ends_at,
                    measure_s=measure_s,
                    votes_decide=votes_decide,
                )
                if now >= latest:
                    break
                async with counting:
                    if not is_wanted():
                        return
                    started = ledger.now()
                    to_count = Votes.of(state, name), still_expected(state, measuring, began_at, started)
                    if to_count != counted and not await asyncio.to_thread(judging.could_change, *to_count):
                        break
                    counted = to_count
                    if took_s := ledger.now() - started:
                        await asyncio.sleep(COUNTING_REST * took_s)
                await ledger.changed(sequence, LOOK_EVERY_S)
            if is_wanted():
                await record(name, by_set)
        except (StoreUnavailable, BlobMissing) as error:
            log.warning("cannot review %s yet: %s", name, error)
            await asyncio.sleep(1)

    async def record(name: str, by_set: Verdict | None) -> None:
        verdict = judging.review(
            state,
            name,
            by_set,
            is_gated=settings.devices_vote,
            needs_approval=context.needs_approval,
            token_limit=context.token_limit,
        )
        log.info("version %d of %s is %s: %s", verdict.version, name, verdict.name, verdict.why)
        await ledger.propose(Reviewed(verdict))

    async with asyncio.TaskGroup() as tasks:
        while True:
            await ledger.changed(state.sequence, LOOK_EVERY_S)
            reviewing = {name: task for name, task in reviewing.items() if not task.done()}
            for name, cluster in state.clusters.items():
                if cluster.measuring and not state.is_unfinished(cluster) and name not in reviewing and leads():
                    reviewing[name] = tasks.create_task(review(name, cluster, cluster.measuring))
    raise AssertionError
