"""What the ledger has accepted, every owner in turn must merge. So none of it may crash one, or swell an adapter."""

import asyncio
import itertools

import numpy as np

from fleettune.aggregator.merge import LONGEST_STEP
from fleettune.aggregator.updates import LARGEST_FACTOR
from fleettune.ledger import records
from fleettune.model.adapter import Factors, initial_adapter, of_layers, pack
from fleettune.model.recipe import update_rank
from fleettune.store.labels import HALF, Label
from fleettune.store.versions import read_version
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.tensors import update_codec
from tests.security.scene import NAMES, with_rig
from tests.support.light import CONFIG, GRADIENT, Leg, check_in

HUGE = 0.95 * LARGEST_FACTOR
SIZES = [(HUGE, HUGE), (HUGE, 1e-38), (1e-38, HUGE), (1e-15, 1e-15), (1e-44, 1e-44), (0, HUGE), (0, 0)]
"""Of the two factors."""
PATTERNS = [
    lambda rows, columns: 1 + 0 * (rows + columns),
    lambda rows, columns: 1 - 2 * (columns % 2) + 0 * rows,
    lambda rows, columns: 1 - 2 * (rows % 2) + 0 * columns,  # against constant rows, these cancel
    lambda rows, columns: (rows + columns) == 0,
]


def odd_update(leg: Leg, receipt: pb.Sealed, sizes: tuple[float, float], pattern) -> pb.HandInRequest:
    shapes = of_layers(initial_adapter(CONFIG, update_rank(leg.ticket.rank)), range(leg.ticket.cut))
    half = {
        key: Factors(np.full_like(a_RI, sizes[0]), np.float32(sizes[1] * pattern(*np.indices(b_RO.shape))))
        for key, (a_RI, b_RO) in shapes.items()
    }
    return pb.HandInRequest(receipt=receipt, factors=pack(half, update_codec(leg.ticket.codec)), loss=1.0)


async def largest_move(rig) -> float:
    recipe = rig.deployment.recipe
    version = await read_version(rig.store, CONFIG, recipe, rig.ledger.state.clusters["c1"].head)
    first = initial_adapter(CONFIG, recipe.version_rank)
    moves = (now - then for key in version for now, then in zip(version[key], first[key], strict=True))
    return max(float(np.sqrt(np.mean(np.square(move)))) for move in moves)


@with_rig
async def test_no_finite_update_moves_a_version_further_than_a_step(rig):
    async def attack(name: str, pattern, gradient: float) -> None:
        device = rig.light(name)
        for position, sizes in enumerate(SIZES * 2):
            leg = await device.get_ticket(check_in(total=10**7, position=position, memory_bytes=1 << 34))
            leg.examples = leg.positions = leg.answer = 1
            await leg.hand_in(odd_update(leg, await leg.train(gradient=gradient), sizes, pattern))

    state, gradients = rig.ledger.state, itertools.cycle((0.0, 1e-30, GRADIENT))
    await asyncio.gather(*map(attack, NAMES[2:], PATTERNS, gradients))
    await rig.ledger.propose(records.CloseRound(1, "by hand"))
    await rig.until(lambda: state.settled or rig.trouble())
    cluster = state.clusters["c1"]
    assert cluster.trained == 2 * len(SIZES) * len(PATTERNS) and not cluster.pending
    assert 0 < await largest_move(rig) <= LONGEST_STEP * cluster.head.generation


@with_rig
async def test_an_owner_survives_whatever_the_operator_does_while_updates_wait(rig):
    """Each command lands when one update is waiting for an aggregator that is paused, and another leg is open."""
    state, cluster, names = rig.ledger.state, rig.ledger.state.clusters["c1"], iter(NAMES[2:])

    async def leg_of(name: str) -> tuple[Leg, pb.HandInRequest]:
        leg = await rig.light(name).get_ticket(check_in(state.round.number))
        return leg, leg.update(await leg.train())

    def next_round() -> list[records.AnyRecord]:
        return [records.CloseRound(state.round.number, "by hand"), records.OpenRound(state.round.number + 1, 3600)]

    commands = [
        next_round,
        lambda: [records.Republish("c1", cluster.head.number)],
        lambda: [records.Takeover("c1", "gone", cluster.term + 1)],
        lambda: [records.Revoke(waiting.ticket.device)],
        lambda: [next_round()[0], records.Rollback("c1", cluster.kept[1].number), next_round()[1]],
        lambda: [records.Restored(1)],
        lambda: [records.Regroup(state.grouping, {}, [records.NewCluster(cluster.centres[0], "c1")], "by hand")],
        lambda: [records.Retire("c1", "by hand")],
    ]
    for command in commands:
        (waiting, update), _ = await asyncio.gather(leg_of(next(names)), leg_of(next(names)))
        with rig.paused("aggregator-1"):
            factors = await rig.store.blobs.put(str(Label(HALF, waiting.ticket.leg)), update.factors)
            saved = records.Update(waiting.ticket.leg, factors, records.Work(1, 1, 1, 1, 0.0), 1.0, b"")
            assert (await rig.ledger.propose(saved)).reason is None
            for record in command():
                assert await rig.ledger.propose(record) is None, record
        await rig.until(lambda: not any(each.pending for each in state.clusters.values()) or rig.trouble())
        assert not rig.trouble()
    await leg_of("ann")
    assert 0 < await largest_move(rig) <= LONGEST_STEP * cluster.head.generation
