"""After a round closes, has devices measure each cluster's last version, and records whether it is released."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from fleettune.coordinator.releases import judging
from fleettune.coordinator.settings import Settings
from fleettune.ledger.records import Reviewed
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger

log = logging.getLogger(__name__)


async def review_nights(ledger: Ledger, settings: Settings, leads: Callable[[], bool]) -> NoReturn:
    state = ledger.state
    began_at: dict[tuple[str, int], float] = {}
    while True:
        await asyncio.sleep(0.1)
        ready = [
            name for name, cluster in state.clusters.items() if cluster.measuring and not state.is_unfinished(cluster)
        ]
        now, night = ledger.now(), state.round.number
        began_at = {(name, night): began_at.get((name, night), now) for name in ready}
        for name in ready if leads() else ():
            if (measuring := state.clusters[name].measuring) and judging.has_heard_enough(
                measuring, began_at[name, night], now, settings.measure_s
            ):
                review = judging.review(state, name, [report for _, report in measuring.reports], settings)
                log.info("version %d of %s is %s: %s", review.version, name, review.outcome, review.why)
                with suppress(StoreUnavailable):
                    await ledger.propose(Reviewed(review))
