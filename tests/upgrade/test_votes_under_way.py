"""An upgrade from 0.3.0 in the middle of a vote."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import asdict

from fleettune.coordinator.releases.polls import Votes
from fleettune.ledger.release_records import Measurement
from fleettune.upgrade import from_rules_6
from fleettune.upgrade.frozen import RELEASES
from tests.upgrade.fixture import unpack


def test_the_votes_that_were_cast_before_an_upgrade_count_and_the_others_are_awaited(tmp_path):
    folder = unpack("0.3.0", tmp_path)
    old = asyncio.run(RELEASES["0.3.0"].final_state(folder / "backup", folder / "state"))
    heard, awaited, *_ = old.devices
    cast = Measurement("c1", 2, "weights", heard, "box", False, [2], [3], [0.5], [0.7], [4.0])
    panel = {"trainers": [heard, awaited], "voters": [], "awaited": [awaited]}
    old.clusters["c1"].measuring = SimpleNamespace(**panel, reports=[[17.0, SimpleNamespace(**asdict(cast))]])
    votes = Votes.of(from_rules_6.convert(old), "c1")
    assert votes.reports == [cast] and votes.awaited == {awaited}
