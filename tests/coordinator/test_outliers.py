"""A device whose own examples a release gets wrong is named to the operator, and is told."""

import asyncio

from tests.coordinator.test_releases import BAD, GOOD, Fleet
from tests.support.servers import running_servers, sums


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


async def test_a_device_that_answers_the_same_prompts_otherwise_is_warned(tmp_path, caplog):
    other = [(prompt, f"{(int(answer[0]) + 3) % 7} kilos") for prompt, answer in sums(160)]
    gathered = {name: sums(1000, 1000 * ord(name)) for name in "abc"} | {"odd": other}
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
