"""After a round closes, waits for each cluster's last version to be measured, and records whether it is released."""

import asyncio
import logging
from collections.abc import Callable
from typing import NoReturn

from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.evaluation_set import EvaluationSets
from fleettune.coordinator.releases.verdict import UNUSABLE_SET
from fleettune.coordinator.settings import Settings
from fleettune.ledger.release_records import Reviewed
from fleettune.ledger.state import Cluster
from fleettune.store.context import Context
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.presence import LOST_AFTER_S

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.25


async def review_nights(
    context: Context,
    ledger: Ledger,
    settings: Settings,
    evaluation_sets: EvaluationSets,
    leads: Callable[[], bool],
    troubled_at: Callable[[], float],
) -> NoReturn:
    state = ledger.state
    longest_s = settings.measure_s if settings.held_back else 0.0
    reviewing: dict[str, asyncio.Task[None]] = {}
    unready_at: dict[str, float] = {}  # when each cluster last had nothing to vote on, whoever led then

    async def review(name: str, cluster: Cluster) -> None:
        def subject() -> tuple[str, str, str]:
            return cluster.head.weights, cluster.baseline.weights, cluster.evaluation_set

        began_at, stalled_at, judged = ledger.now(), 0.0, subject()
        try:
            by_set = await evaluation_sets.judge(name)
            while True:
                looked_at = ledger.now()
                await ledger.latest()
                if ledger.now() > looked_at + LOST_AFTER_S:  # no vote could be recorded meanwhile
                    stalled_at = ledger.now()
                if not (state.clusters.get(name) is cluster and cluster.measuring and subject() == judged and leads()):
                    return
                if judging.has_heard_enough(
                    cluster.measuring,
                    began_at,
                    ledger.now(),
                    longest_s,
                    state.round.ends_at,
                    max(troubled_at(), stalled_at) if by_set in (None, UNUSABLE_SET) else None,
                    asked_at=max(state.round.closed_at, unready_at.get(name, 0.0)),
                ):
                    verdict = judging.review(
                        state,
                        name,
                        by_set,
                        is_gated=bool(settings.held_back),
                        needs_approval=context.needs_approval,
                        token_limit=context.token_limit,
                    )
                    log.info("version %d of %s is %s: %s", verdict.version, name, verdict.outcome, verdict.why)
                    await ledger.propose(Reviewed(verdict))
                await ledger.changed(state.sequence, LOOK_EVERY_S)
        except (StoreUnavailable, BlobMissing) as error:
            log.warning("cannot review %s yet: %s", name, error)
            await asyncio.sleep(1)

    async with asyncio.TaskGroup() as tasks:
        while True:
            await ledger.changed(state.sequence, LOOK_EVERY_S)
            reviewing = {name: task for name, task in reviewing.items() if not task.done()}
            for name, cluster in state.clusters.items():
                if not cluster.measuring or state.is_unfinished(cluster):
                    unready_at[name] = ledger.now()
                elif name not in reviewing and leads():
                    reviewing[name] = tasks.create_task(review(name, cluster))
    raise AssertionError
