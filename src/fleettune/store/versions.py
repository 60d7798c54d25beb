"""From a version in the ledger to its matrices."""

import asyncio

from fleettune.ledger.state import Version
from fleettune.model.adapter import VERSION_CODEC, Adapter, initial_adapter, pack, unpack
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.store.client import Store


async def read_version(store: Store, config: ModelConfig, recipe: Recipe, version: Version) -> Adapter:
    """The initial adapter has no blob, but is rounded as if it had: that is how legs are given it."""
    rank = version.rank or recipe.version_rank
    if version.weights:
        packed = await store.blobs.get(version.weights)
    else:
        packed = await asyncio.to_thread(lambda: pack(initial_adapter(config, rank), VERSION_CODEC))
    return await asyncio.to_thread(unpack, packed, config, range(config.layers), rank, VERSION_CODEC)
