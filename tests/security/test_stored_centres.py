"""No device's fingerprint reaches the store."""

import asyncio

import pytest

from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.coordinator.clusters.proposing import centre_of
from fleettune.coordinator.clusters.stored_centres import CentreCache, noisier
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.fingerprint import Fingerprints
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from tests.support.fleets import ENCODER, SKETCHER, Fleet, noised
from tests.support.placing import chats
from tests.support.servers import running_servers


async def first_night(servers, names):
    await servers.open_round(names)
    await asyncio.gather(*(asyncio.to_thread(servers.device(name, chats(40, ord(name))).night) for name in names))
    await servers.until(lambda: all(servers.ledger.state.devices[name].position == 40 for name in names))


@pytest.mark.parametrize("names", ["a", "abc"])
async def test_a_census_writes_no_devices_fingerprint_to_the_store(tmp_path, names):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await first_night(servers, [*names])
        stored = b"".join(path.read_bytes() for path in tmp_path.glob("store?/data/**/*") if path.is_file())
        assert servers.ledger.state.centres["c1"][0] in stored
    for name in names:
        sent = Fingerprints(SKETCHER, tmp_path / name / "fingerprint").last()
        assert wire.decode([sent]).means_ND[0, wire.FORM].astype("<f2").tobytes() not in stored


async def test_a_census_begins_again_if_no_coordinator_has_its_centres(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.ledger.propose(records.Regroup(0, {}, [], "by a coordinator that has died", [bytes(16)]))
        await first_night(servers, ["a"])


async def test_a_coordinator_that_does_not_lead_hands_out_the_proposed_centres(tmp_path, monkeypatch):
    monkeypatch.setattr("fleettune.coordinator.clusters.regrouping.HEARING_S", 3600)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.start("coordinator", "last", held_back=0, quorum=1)
        await servers.open_round(["a"])
        with monkeypatch.context() as patch:
            patch.setattr(servers, "contexts", {"last": servers.contexts["last"]})
            device = servers.device("a", chats(40))
        await asyncio.to_thread(device.night)
        await servers.until(lambda: servers.ledger.state.devices["a"].position == 40)


@pytest.mark.parametrize("discovers", [None, True], ids=["by default", "with discover_tasks"])
def test_a_small_fleet_shows_devices_one_anothers_fingerprints_only_if_it_is_told_to_discover(discovers):
    fleet = Fleet(discovers)
    sent = {name: noised(Examples.of(chats(40), ENCODER).some(0, 40), ord(name)) for name in "abc"}
    fleet.begin_night(sent)
    for name, fingerprint in sent.items():
        fleet.stray(name, fingerprint)
    fleet.regroup()
    shown = centres_message(fleet.state).centres
    assert bool({centre_of(wire.decode([sent[name]])) for name in "bc"} & {*shown}) == bool(discovers)


def lone(count, seed=0):
    return wire.decode([noised(Examples.of(chats(count), ENCODER).some(0, count), seed)])


@pytest.mark.parametrize("count", [16, 120, 500])
def test_a_stored_centre_has_as_much_noise_again_as_the_fingerprint_that_it_is_made_of(count):
    sent = lone(count)
    added_D = ((wire.decode_centres([noisier(centre_of(sent))]) - sent.means_ND) / sent.noise_ND)[0]
    assert 0.8 < added_D[: wire.LABELS.stop].std() < 1.3 and added_D[wire.LABELS.stop :].std() > 0.8


def test_a_centre_is_stored_in_one_form_only_since_several_could_be_averaged():
    fleet, cache, (first, second) = Fleet(), CentreCache(), (centre_of(lone(40, seed)) for seed in range(2))
    fleet.write(cache.to_store(records.Regroup(0, {}, [records.NewCluster(first, None, [])], ""), fleet.state))
    assert cache.restored(fleet.state).centres == {"c1": [first]}
    for each in cache, CentreCache():
        record = records.Regroup(1, {"c1": [*each.restored(fleet.state).centres["c1"], second]}, [], "")
        assert each.to_store(record, fleet.state).kept == {"c1": [*fleet.state.centres["c1"], noisier(second)]}
