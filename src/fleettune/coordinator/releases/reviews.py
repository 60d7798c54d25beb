"""After a round closes, waits for each cluster's last version to be measured, and records whether it is released."""

import asyncio
import logging
from collections.abc import Callable
from typing import NoReturn

from fleettune.coordinator.releases import judging
from fleettune.coordinator.releases.evaluation_set import Marker
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import Retire
from fleettune.ledger.release_records import CutTail, Reviewed
from fleettune.ledger.release_state import Measuring
from fleettune.ledger.state import Cluster, Version
from fleettune.store.context import Context
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.follower import Ledger

log = logging.getLogger(__name__)


async def review_nights(context: Context, ledger: Ledger, settings: Settings, leads: Callable[[], bool]) -> NoReturn:
    state, marker = ledger.state, Marker(context)
    reviewing: dict[str, asyncio.Task[None]] = {}

    async def review(name: str, cluster: Cluster, measuring: Measuring) -> None:
        began_at, head, tail, evaluated, before_tail = ledger.now(), cluster.head, cluster.tail, None, None
        blob, released = cluster.evaluation_set, measuring.released
        if measuring.examiner and not blob:
            examiner = state.clusters[measuring.examiner]
            blob, released = examiner.evaluation_set, examiner.released
        try:
            if blob:
                marks = [await marker.mark(blob, version) for version in (head, released, Version(0, 0))]
                evaluated = judging.Evaluated(blob, *marks) if len(marks[0].losses_E) else None
            if tail and evaluated and blob == cluster.evaluation_set:
                before_tail = await marker.mark(blob, tail.before)
            while state.clusters.get(name) is cluster and cluster.measuring and leads():
                if cluster.head.weights != head.weights:
                    break
                now, ends_at = ledger.now(), state.round.ends_at
                longest_s = settings.measure_s if settings.held_back else 0.0
                is_due = judging.has_heard_enough(cluster.measuring, began_at, now, longest_s, ends_at)
                if is_due and cluster.tail and (harm := judging.harm_of_tail(state, name, evaluated, before_tail)):
                    log.info("the tail of %s is cut off: %s", name, harm)
                    await ledger.propose(CutTail(name, state.round.number, head.weights, harm))
                elif is_due:
                    verdict = judging.review(state, name, settings, evaluated)
                    log.info("version %d of %s is %s: %s", verdict.version, name, verdict.outcome, verdict.why)
                    await ledger.propose(Reviewed(verdict))
                    if verdict.is_noise and cluster.parent and not (cluster.has_own_release or cluster.label):
                        await ledger.propose(Retire(name, "it was founded by a night of shuffled answers"))
                await asyncio.sleep(0.1)
        except (StoreUnavailable, BlobMissing) as error:
            log.warning("cannot review %s yet: %s", name, error)
            await asyncio.sleep(1)

    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(0.1)
            reviewing = {name: task for name, task in reviewing.items() if not task.done()}
            for name, cluster in state.clusters.items():
                if cluster.measuring and name not in reviewing and not state.mergeable(cluster) and leads():
                    reviewing[name] = tasks.create_task(review(name, cluster, cluster.measuring))
    raise AssertionError
