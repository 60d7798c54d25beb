"""What `rebase` asks of the operator before it does anything: how far back to train, and devices that do not fit."""

from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.admission.planning import Planner
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.codec import Codec
from fleettune.model.parts import identity_of
from fleettune.model.recipe import Recipe
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import rebasing
from fleettune.ops.operator.new_deployment import machines
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from fleettune.wire.tensors import SHORT_EXAMPLE
from tests.support.set_aside import Fleet

BASE = BaseModel(SMALL_MODEL)
TERMS = r.Terms(identity_of(BASE), Recipe.version_rank)


@pytest.fixture
def fleet() -> Fleet:
    """Its second night was released, and its third held."""
    fleet = Fleet()
    fleet.legs = []
    for outcome in "released", "held":
        fleet.legs.append(fleet.night(8)[0])
        fleet.judge(outcome)
    return fleet


@pytest.fixture
def rebase(fleet, tmp_path, monkeypatch):
    async def enact(fleet, record, _advice):
        fleet.propose(record)

    def change(cut: int = 1, **choices):
        settings = {"machines": machines(["localhost"], 7400, 2), "recipe": {"cut": cut}}
        deployment = Deployment.of(settings, tmp_path, "The test's settings")
        store = SimpleNamespace(blobs=AsyncMock(keys=AsyncMock(return_value=[])))
        return rebasing.change_model(deployment, store, fleet, tmp_path, **choices)

    monkeypatch.setattr(rebasing, "enact", enact)
    monkeypatch.setattr(rebasing, "running_servers", AsyncMock(return_value=[]))
    monkeypatch.setattr(rebasing, "_is_backed_up", AsyncMock(return_value=True))
    return change


async def test_a_plain_rebase_keeps_each_devices_place_and_says_how_to_train_more(fleet, rebase):
    positions = {name: device.position for name, device in fleet.state.devices.items()}
    assert "Only new examples are trained" in await rebase()
    assert {name: device.position for name, device in fleet.state.devices.items()} == positions
    assert any(positions.values()) and not fleet.state.clusters


async def test_a_rebase_from_a_round_sends_devices_back_and_still_leaves_a_held_night_out(fleet, rebase):
    assert "those of round 2 and later" in await rebase(from_round=2)
    assert fleet.state.from_round == 2 and not any(device.position for device in fleet.state.devices.values())
    is_left_out = [any(each.start <= leg.number < each.stop for each in fleet.state.left_out) for leg in fleet.legs]
    assert is_left_out == [False, True]


@pytest.mark.parametrize(("terms", "from_round", "why"), [(None, 4, "no round 4"), (TERMS, 1, "keeps every adapter")])
async def test_a_round_that_cannot_be_trained_again_is_refused(fleet, rebase, terms, from_round, why):
    fleet.state.terms = terms
    with pytest.raises(UserError, match=f"Nothing was done, since .*{why}"):
        await rebase(cut=2, from_round=from_round)
    assert fleet.state.clusters and fleet.state.terms == terms


def least_memory(cut: int) -> int:
    """The least with which a coordinator gives a device a plan."""
    planner = Planner(BASE.config, Recipe(cut=cut), SHORT_EXAMPLE, Codec.INT8)
    plan = partial(planner.plan, backlog=pb.Backlog(longest=SHORT_EXAMPLE), examples=1, is_slow=False)
    too_little, enough = 0, 1 << 32
    while enough - too_little > 1:
        try:
            plan(middle := (too_little + enough) // 2)
            enough = middle
        except Refused:
            too_little = middle
    return enough


async def test_a_new_cut_first_names_the_devices_that_it_would_not_fit_and_then_keeps_every_adapter(fleet, rebase):
    fleet.state.terms = TERMS
    fleet.propose(r.Enroll(["scanner", "tablet", "newcomer"]))
    fleet.open()
    for name, memory in ("scanner", least_memory(2) - 1), ("tablet", least_memory(2)):
        fleet.propose(r.BacklogReport(name, fleet.state.round.number, name, 0, None, memory_bytes=memory))
    fleet.close()
    released, era = fleet.cluster.released, fleet.state.era
    with pytest.raises(UserError, match=r"Nothing was done.* 1 device last had: scanner\. .*--allow-unfit"):
        await rebase(cut=2)
    assert fleet.state.terms == TERMS
    said = await rebase(cut=2, allows_unfit=True)
    assert "every adapter is kept" in said and "had: scanner." in said and "newcomer" in said
    assert (fleet.state.terms, fleet.cluster.released, fleet.state.era) == (replace(TERMS, cut=2), released, era)
