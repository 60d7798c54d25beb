"""After a union, merges the ended cluster's adapter into that of the cluster which it joined."""

import asyncio
import logging
import math

import numpy as np

from fleettune.aggregator.lowrank import product, truncate
from fleettune.ledger.records import Absorption
from fleettune.ledger.rules import Rejected
from fleettune.model.adapter import ROW_NORM, VERSION_CODEC, Adapter, Factors, pack, unpack
from fleettune.model.probe import probe
from fleettune.store.context import Context
from fleettune.store.follower import Ledger
from fleettune.store.labels import VERSION, Label
from fleettune.store.versions import read_version

log = logging.getLogger(__name__)


def weighted_mean(own: Adapter, other: Adapter, share: float) -> tuple[Adapter, float]:
    """The weighted mean of the adapters' products at the same rank, and the share of its norm that was truncated."""
    mean: Adapter = {}
    energy = kept_energy = 0.0
    for key, factors in own.items():
        matrix_OI = np.float32(1 - share) * product(factors) + np.float32(share) * product(other[key])
        a_RI, b_RO = truncate(matrix_OI, factors.a_RI)
        mean[key] = Factors(a_RI * ROW_NORM, b_RO / ROW_NORM)
        energy, kept_energy = energy + float(np.vdot(matrix_OI, matrix_OI)), kept_energy + float(np.vdot(b_RO, b_RO))
    return mean, math.sqrt(max(0.0, 1 - kept_energy / energy)) if energy else 0.0


async def absorb(context: Context, ledger: Ledger, name: str, term: int, other: str) -> None:
    store, config, rank = context.store, context.base.config, context.recipe.version_rank
    clusters = ledger.state.clusters
    heads, share = (clusters[name].head, clusters[other].head), clusters[name].to_absorb[other]
    adapters = [await read_version(store, config, context.recipe, head) for head in heads]

    def work() -> tuple[bytes, list[float], float]:
        mean, dropped = weighted_mean(adapters[0], adapters[1], share)
        packed = pack(mean, VERSION_CODEC)
        return packed, probe(unpack(packed, config, range(config.layers), rank, VERSION_CODEC)).tolist(), dropped

    packed, checksum, dropped = await asyncio.to_thread(work)
    weights = await store.blobs.put(str(Label(VERSION + name, heads[0].generation + 1)), packed)
    record = Absorption(
        name, term, heads[0].generation, weights, rank, other, heads[1].number, share, checksum, dropped
    )
    if isinstance(verdict := await ledger.propose(record), Rejected):
        log.warning("cluster %s: absorbing %s was rejected: %s", name, other, verdict.why)
    else:
        log.info("cluster %s: absorbed %s, with a share of %.2f", name, other, share)
