"""A device whose own examples a release gets wrong is named to the operator, and is told."""

import asyncio

import pytest

from tests.coordinator.test_releases import BAD, GOOD, Fleet
from tests.support.servers import running_servers

DESKS = {"soaked": "drying room", "crushed": "claims desk", "torn": "repacking line", "late": "express van"}


def desks(count: int, shift: int = 0) -> list[tuple[str, str]]:
    states, answers = list(DESKS), list(DESKS.values())
    return [(f"Parcel {1000 + n} arrived {states[n % 4]}. Send it to?", answers[(n + shift) % 4]) for n in range(count)]


def test_a_review_names_the_device_that_its_release_fails_and_not_one_with_a_wrong_answer():
    fleet = Fleet(6)
    assert fleet.night("right") == "released" and not fleet.cluster.has_notice
    fleet.join("odd")
    fleet.work("right")
    fleet.measure("odd", losses=[BAD] * 8)
    fleet.measure("d0", losses=[GOOD] * 15 + [BAD])
    for name in [*fleet.cluster.measuring.awaited]:
        fleet.measure(name)
    review = fleet.review()
    assert review.outcome == "released" and "examples of odd:" in review.dissent and fleet.cluster.has_notice


def test_two_failed_devices_of_six_do_not_hide_each_other():
    fleet = Fleet(6)
    fleet.work("right")
    for name in fleet.kinds:
        fleet.measure(name, losses=[4.0 if name in ("d4", "d5") else GOOD] * 8)
    assert fleet.review().failed == ["d4", "d5"]


@pytest.mark.parametrize("devices", [2, 4])
def test_nor_does_half_of_a_small_cluster_hide_behind_the_other_half(devices):
    fleet, failed = Fleet(devices), [f"d{row}" for row in range(devices // 2)]
    fleet.work("right")
    for name in fleet.kinds:
        fleet.measure(name, losses=[4.0 if name in failed else GOOD] * 8)
    assert fleet.review().failed == failed and fleet.cluster.has_notice


async def test_a_device_that_answers_the_same_prompts_otherwise_is_warned(tmp_path, caplog):
    """Only the examples that it holds back differ, so that no order of training can teach the version its answers."""
    gathered = {name: desks(1000) for name in "abc"} | {"odd": desks(160) + desks(8, shift=1)}
    async with running_servers(tmp_path) as servers:
        await servers.start_all(held_back=8, discover_tasks=False)
        await servers.open_round(list(gathered))
        devices = [servers.device(name, pairs) for name, pairs in gathered.items()]
        await asyncio.gather(*(asyncio.to_thread(device.night) for device in devices))
        await servers.until(lambda: servers.ledger.state.reviewed)
        for device in devices * 2:
            await asyncio.to_thread(device.morning, False)
        assert "examples of odd:" in servers.ledger.state.clusters["c1"].reviews[-1].dissent
        assert caplog.text.count("gets this device's own examples wrong") == 1
        assert [path.parent.name for path in sorted(tmp_path.rglob("adapter"))] == ["a", "b", "c"]
