"""Saved examples that cannot be read on the night that a device's notes are lost are not trained when they return."""

import shutil

import pytest

from fleettune.device.examples.sources import Source
from fleettune.ledger import records
from tests.support.nights import night
from tests.support.servers import running_servers, sums

EXAMPLES = [{"prompt": prompt, "completion": answer, "id": n} for n, (prompt, answer) in enumerate(sums(40))]


def unreadable():
    raise PermissionError


@pytest.mark.parametrize("is_mounted", [True, False])
async def test_lines_that_cannot_be_read_on_the_night_of_a_loss_are_still_known_as_saved(tmp_path, is_mounted):
    old, new = Source("old", lambda: EXAMPLES[:20]), Source("new", lambda: EXAMPLES[20:30])
    away = [Source("old", unreadable), new] if is_mounted else []
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        for number, sources in enumerate([[old], away, away, [old, new, Source("last", lambda: EXAMPLES[30:])]], 1):
            await servers.open_round(["a", "keeps-it-open"] if number == 1 else [])
            if number == 2:
                shutil.rmtree(tmp_path / "a")
            device = servers.device("a", [])
            device._sources = lambda _, sources=sources: sources
            await night(device, after=number - 1)
            await servers.ledger.propose(records.CloseRound(number, ""))
        assert servers.ledger.state.devices["a"].position == 40
        assert [tuple(each) for each in device.progress.values()] == [(20, 20), (10, 10), (10, 10)]
