"""Small, late and stolen devices in real nights: what is acknowledged was trained in company, and is taught."""

import asyncio
import random
from collections import Counter
from dataclasses import replace

import pytest

from fleettune.aggregator.stepper import Stepper
from fleettune.coordinator.rounds import company
from fleettune.ledger import records
from fleettune.model.marking import Marker
from fleettune.model.tokens import Encoder
from fleettune.store.versions import read_version
from fleettune.wire.refusals import Reason
from tests.support.servers import Servers, running_servers

COMMON = {"soaked": "drying room", "crushed": "claims desk", "torn": "repacking line", "late": "express van"}
OWN = {"frozen": "warm store", "leaking": "spill bay"}
FLEET = "ann", "bob", "cat"


def notes(desks: dict[str, str], count: int, seed: int) -> list[tuple[str, str]]:
    dice = random.Random(seed)
    states = dice.choices(list(desks), k=count)
    return [(f"Parcel {dice.randrange(9999)} arrived {state}. Send it to?", desks[state]) for state in states]


def start(servers: Servers, name: str, examples: list[tuple[str, str]], after: int = 0) -> asyncio.Future:
    return asyncio.ensure_future(asyncio.to_thread(servers.device(name, examples).night, after))


async def share_right(servers: Servers, desks: dict[str, str]) -> float:
    [cluster] = servers.ledger.state.clusters.values()
    version = await read_version(servers.store, servers.base.config, servers.recipe, cluster.head)
    model, encoder = Marker(servers.base, version), Encoder(servers.base.folder)
    examples = [encoder.encode(*each) for each in notes(desks, 32, 99)]
    return sum(model.answer(ids[:-answer], 8) == ids[-answer:-1] for ids, answer, *_ in examples) / len(examples)


@pytest.fixture
def steps(monkeypatch) -> list[set[str]]:
    """The devices in each step that a replica takes. No device is called slow, however busy the machine is."""
    taken, move = [], Stepper._take_step

    async def noting(stepper, *rest):
        taken.append({each.device for each in stepper._open.assignments})
        await move(stepper, *rest)

    monkeypatch.setattr(Stepper, "_take_step", noting)
    monkeypatch.setattr("fleettune.aggregator.pace.Pace.is_slow", lambda *_: False)
    return taken


@pytest.mark.parametrize("is_late", [True, False], ids=["late", "early"])
async def test_a_small_device_that_keeps_other_hours_is_taught_its_own_labels_in_company(tmp_path, steps, is_late):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8, discover_tasks=False, quorum=3)
        await servers.open_round(["small", *FLEET], window_s=36_000)
        work = {name: notes(COMMON, 400, seed) for seed, name in enumerate(FLEET)}
        work["small"], devices = notes(COMMON | OWN, 160, 7), servers.ledger.state.devices
        nights = [start(servers, name, work[name]) for name in (FLEET if is_late else ["small"])]
        await servers.until(lambda: all(devices[each].done for each in FLEET) or devices["small"].waiting_since)
        nights += [start(servers, name, work[name]) for name in (["small"] if is_late else FLEET)]
        await asyncio.gather(*nights)
        assert {name: device.position for name, device in devices.items()} == dict.fromkeys(FLEET, 392) | {"small": 152}
        assert min(map(len, steps)) >= 2
        assert await share_right(servers, OWN) >= 0.75 and await share_right(servers, COMMON) >= 0.75


async def test_the_smaller_of_a_pair_keeps_its_labels_though_the_larger_begins_after_it_has_finished(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8, discover_tasks=False, quorum=3)
        await servers.open_round(["small", "large"])
        small = start(servers, "small", notes(OWN, 300, 7))
        await servers.until(lambda: servers.ledger.state.devices["small"].done)
        await asyncio.gather(small, start(servers, "large", notes(COMMON, 1200, 1)))
        assert await share_right(servers, OWN) >= 0.75 and await share_right(servers, COMMON) >= 0.75


async def test_a_device_that_comes_after_the_fleet_has_gone_is_refused_and_trains_in_its_next_round(
    tmp_path, steps, monkeypatch
):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(discover_tasks=False, quorum=3)
        state, late = servers.ledger.state, notes(OWN, 48, 7)
        for night in 1, 2:
            await servers.open_round(["late", *FLEET])
            monkeypatch.setattr(company, "SUMMONS_S", 30)
            await asyncio.gather(*(start(servers, name, notes(COMMON, 60 * night, 0), night - 1) for name in FLEET))
            monkeypatch.setattr(company, "SUMMONS_S", 0)
            await start(servers, "late", late, night - 1)
            await servers.until(lambda: state.reviewed)
            if night == 1:
                assert (state.devices["late"].excuse, state.devices["late"].unsaved) == (Reason.TOO_LATE, 48)
                assert not any("late" in each for each in steps)
        assert state.devices["late"].position == 48


async def test_two_late_devices_that_were_refused_train_when_a_third_comes(tmp_path, steps, monkeypatch):
    async with running_servers(tmp_path) as servers:
        await servers.start_all(discover_tasks=False, quorum=3)
        devices, late = servers.ledger.state.devices, ("dan", "eve", "fay")
        await servers.open_round([*FLEET, *late], window_s=36_000)
        await asyncio.gather(*(start(servers, name, notes(COMMON, 60, 0)) for name in FLEET))
        with monkeypatch.context() as impatient:
            impatient.setattr(company, "SUMMONS_S", 0)
            impatient.setattr("fleettune.coordinator.admission.companions.LONGEST_WAIT_SHARE", 0)
            nights = [start(servers, name, notes(OWN, 48, 7)) for name in late[:2]]
            await servers.until(lambda: all(devices[name].excuse == Reason.NO_COMPANY for name in late[:2]))
        await asyncio.gather(*nights, start(servers, late[2], notes(OWN, 48, 8)))
        assert [devices[name].position for name in late] == [48] * 3 and min(map(len, steps)) >= 3


async def test_steps_keep_their_quorum_and_nothing_is_lost_though_servers_die_on_time_and_under_a_latecomer(
    tmp_path, steps
):
    settings = {"held_back": 8, "discover_tasks": False, "quorum": 3, "idle_call_s": 0.2}
    async with running_servers(tmp_path) as servers:
        standbys = (servers.start("aggregator", name) for name in ("second", "third"))
        await asyncio.gather(
            servers.start_all(**settings), servers.start("coordinator", "spare", **settings), *standbys
        )
        await servers.open_round([*(fleet := (*FLEET, "dan")), "late"], window_s=36_000)
        state = servers.ledger.state
        nights = [start(servers, name, notes(COMMON, 300, seed)) for seed, name in enumerate(fleet)]
        await servers.until(lambda: state.devices["ann"].pull)
        [cluster] = state.clusters.values()
        servers.tasks[cluster.owner].cancel()
        await servers.until(lambda: all(state.devices[each].done for each in fleet))
        nights.append(start(servers, "late", notes(COMMON | OWN, 300, 7)))
        await servers.until(lambda: state.devices["late"].pull)
        servers.tasks[cluster.owner].cancel(), servers.tasks["coordinator"].cancel()
        await asyncio.gather(*nights)
    assert {device.position for device in state.devices.values()} == {292} and cluster.term >= 3
    assert min(map(len, steps)) >= 3


async def test_the_rehearsal_of_a_small_fleet_lasts_for_all_of_a_latecomers_epochs(tmp_path, steps):
    async with running_servers(tmp_path) as servers:
        servers.recipe = replace(servers.recipe, epochs=3)
        await servers.start_all(held_back=8, discover_tasks=False, quorum=3)
        await servers.open_round(["late", *FLEET], window_s=36_000)
        devices = servers.ledger.state.devices
        nights = [start(servers, name, notes(COMMON, 60, seed)) for seed, name in enumerate(FLEET)]
        await servers.until(lambda: all(devices[each].done for each in FLEET))
        await asyncio.gather(*nights, start(servers, "late", notes(OWN, 60, 7)))
    assert {device.position for device in devices.values()} == {57}
    assert sum("late" in each for each in steps) >= sum("ann" in each and "late" not in each for each in steps) / 2


async def test_each_epoch_is_trained_and_an_example_is_acknowledged_and_counted_once(tmp_path, monkeypatch):
    passed, move = Counter(), Stepper._take_step

    async def counting(stepper, *rest):
        for _, counted, _ in stepper._open.passes:
            passed.update(examples=counted.examples, repeats=counted.repeats, tokens=counted.tokens)
        await move(stepper, *rest)

    monkeypatch.setattr(Stepper, "_take_step", counting)
    async with running_servers(tmp_path) as servers:
        servers.recipe = replace(servers.recipe, epochs=2)
        await servers.start_all(discover_tasks=False, codec="exact")
        state, encoder, work = servers.ledger.state, Encoder(servers.base.folder), notes(COMMON, 240, 0)
        for night, epochs in (1, 2), (2, 3):
            await servers.open_round(["ann"])
            await start(servers, "ann", work[: 120 * night], night - 1)
            await servers.until(lambda: state.reviewed)
            tokens = sum(len(encoder.encode(*each).ids) for each in work[120 * (night - 1) : 120 * night])
            assert passed == {"examples": 120, "repeats": 120 * (epochs - 1), "tokens": tokens}
            assert state.devices["ann"].position == 120 * night
            assert await servers.ledger.propose(records.SetEpochs(*state.clusters, 3)) is None
            passed.clear()


async def test_a_slow_device_of_a_small_cluster_is_taught_its_own_labels(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "fleettune.split.slot.Slot.turnaround_s", property(lambda slot: 1.0 if slot.ticket.device == "slow" else 0.01)
    )
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8, discover_tasks=False, quorum=3)
        await servers.open_round(["slow", *FLEET], window_s=36_000)
        nights = [start(servers, name, notes(COMMON, 300, seed)) for seed, name in enumerate(FLEET)]
        await asyncio.gather(start(servers, "slow", notes(COMMON | OWN, 160, 7)), *nights)
        share = await share_right(servers, OWN)
    assert share >= 0.75


async def test_a_slow_device_of_a_larger_cluster_is_taught_its_own_labels(tmp_path, monkeypatch):
    """Bug 2170. The device is called slow, and is never late, so it could finish long before the others."""
    monkeypatch.setattr(
        "fleettune.split.slot.Slot.turnaround_s", property(lambda slot: 1.0 if slot.ticket.device == "slow" else 0.01)
    )
    quick = [f"quick{number}" for number in range(9)]
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8, discover_tasks=False, quorum=3)
        await servers.open_round(["slow", *quick], window_s=36_000)
        nights = [start(servers, name, notes(COMMON, 200, seed)) for seed, name in enumerate(quick)]
        await asyncio.gather(start(servers, "slow", notes(COMMON | OWN, 200, 17)), *nights)
        share = await share_right(servers, OWN)
        assert servers.ledger.state.devices["slow"].is_slow
    assert share >= 0.75
