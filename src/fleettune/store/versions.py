"""A version's weights in the store.

Every leg needs the layers below the cut and no others, so those are also stored by themselves. That copy's key is the
whole's label, so the ledger names both with one key. It is only a short cut: without it, the whole is read.
"""

import asyncio

from fleettune.ledger.state import Version
from fleettune.model.adapter import VERSION_CODEC, Adapter, initial_bytes, unpack
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.store.blobs import key_of
from fleettune.store.client import Store
from fleettune.store.labels import Label


async def write_version(store: Store, label: Label, lower: bytes, *upper: bytes) -> str:
    """Takes the packed layers below and above the cut, and returns the whole's key."""
    whole = b"".join((lower, *upper))
    writes = store.blobs.put(str(label), lower), store.blobs.put(await key_of(str(label), lower), whole)
    return (await asyncio.gather(*writes))[1]


def lower_key(weights: str) -> str:
    """The key of the layers below the cut, or the whole's own if they were never stored apart."""
    label = weights.rpartition(".")[0]
    return label if label.count(".") > 1 else weights


async def read_version(store: Store, config: ModelConfig, recipe: Recipe, version: Version) -> Adapter:
    """The initial adapter has no blob, but is rounded as if it had: that is how legs are given it."""
    rank = version.rank or recipe.version_rank
    if version.weights:
        packed = await store.blobs.get(version.weights)
    else:
        packed = await asyncio.to_thread(initial_bytes, config, rank, range(config.layers))
    return await asyncio.to_thread(unpack, packed, config, range(config.layers), rank, VERSION_CODEC)
