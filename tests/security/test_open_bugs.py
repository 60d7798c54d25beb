"""Bugs that are still open. Each test asserts the right behaviour, and journal/bugs/ has its cause."""

import shutil

import pytest

from fleettune.ledger import records
from fleettune.model import noise
from fleettune.model.recipe import Recipe
from tests.device.test_queue import with_two_nights
from tests.security.test_differential_privacy import Killed, Watched
from tests.support.nights import history, night
from tests.support.servers import running_servers, sums


@pytest.mark.xfail(strict=True, reason="bug 805", raises=AssertionError)
async def test_under_epsilon_a_wipe_in_mid_leg_parks_none_of_the_next_days_examples(tmp_path):
    async with running_servers(tmp_path) as servers:
        servers.recipe, servers.guarantee = Recipe(batch=1), noise.Guarantee(4, 1e-8)
        await servers.start_all(codec="exact")
        await servers.open_round(["a"])
        await night(servers.device("a", sums(2)))
        await servers.until(lambda: servers.ledger.state.reviewed)
        await servers.open_round(["a"])
        with pytest.raises(Killed):
            await night(servers.device("a", sums(20), Watched(servers)), after=1)
        await servers.until(lambda: servers.ledger.state.devices["a"].taught.unsaved)
        shutil.rmtree(tmp_path / "a")
        await night(servers.device("a", sums(20)), after=1)
        await servers.ledger.propose(records.CloseRound(2, "it would wait for the first disk"))
        await servers.until(lambda: servers.ledger.state.reviewed)
        await servers.open_round(["a"])
        await night(servers.device("a", sums(24)), after=2)
        parked, saved = history(servers, "a", "read")[-1]["unsure"], servers.ledger.state.devices["a"].position
    assert (parked, saved) == (18, 2 + 4)


@pytest.mark.xfail(strict=True, reason="bug 834", raises=AssertionError)
def test_queue_counts_an_example_once_after_a_retrain(tmp_path):
    machine = with_two_nights(tmp_path, "queue")
    added = sum(each.total() for each in machine.queue.counts().values())
    machine.night()
    assert sum(each.total() for each in machine.queue.counts().values()) == added
