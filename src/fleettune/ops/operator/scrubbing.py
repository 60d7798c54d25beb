"""`fleettune scrub`: checks that every node holds all of the log, and every blob that the ledger needs."""

from fleettune.errors import UserError
from fleettune.ledger.recovery import needed_blobs
from fleettune.ops.launch.deployment import Deployment
from fleettune.store import snapshots
from fleettune.store.client import Store
from fleettune.store.errors import BlobMissing
from fleettune.store.layout import NODES_PER_GROUP


async def scrub(_: Deployment, store: Store) -> list[str]:
    if len(findings := await store.log.scrub()) == NODES_PER_GROUP:  # so the ledger may never be read to its end
        return [*findings, *await store.blobs.scrub()]
    try:
        state = await snapshots.latest_state(store)
    except (BlobMissing, UserError) as error:
        return [*findings, str(error), *await store.blobs.scrub()]

    async def needed() -> set[str]:
        await snapshots.catch_up(store, state)
        return needed_blobs(state) | {each.key for each in await snapshots.listed(store)}

    return [*findings, *await store.blobs.scrub(needed)]
