"""The converters of the ledger's state, on the state at the end of a backup that each earlier release took."""

import asyncio
import hashlib
import json
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from fleettune.errors import UserError
from fleettune.ledger.adapter_links import is_confirmed
from fleettune.ledger.rebasing import rebase
from fleettune.ledger.records import Rebase, Terms
from fleettune.ledger.recovery import needed_blobs
from fleettune.ledger.release_state import Stint
from fleettune.ledger.review import Review
from fleettune.ledger.state import Cluster, Device, State, Version
from fleettune.store import backup
from fleettune.upgrade import from_rules_4, from_rules_5, from_rules_6
from fleettune.upgrade.backups import in_this_format
from fleettune.upgrade.frozen import RELEASES
from tests.upgrade.fixture import DEVICES, unpack


@pytest.fixture(scope="module", params=RELEASES)
def release(request):
    return RELEASES[request.param]


@pytest.fixture(scope="module")
def folder(release, tmp_path_factory):
    return unpack(release.name, tmp_path_factory.mktemp("stored"))


@pytest.fixture
def old_state(release, folder, tmp_path):
    return lambda: asyncio.run(release.final_state(folder / "backup", tmp_path / "state"))


def differences(release, old, new, path="state"):
    """Each place where the converted state lacks what the old one had, or has something else."""
    if isinstance(old, SimpleNamespace) and isinstance(new, msgspec.Struct):
        converters = (from_rules_4, from_rules_5, from_rules_6)[release.rules - 4 :]
        for name in set(vars(old)).difference(*(each.NOT_COPIED.get(type(new).__name__, ()) for each in converters)):
            yield from differences(release, getattr(old, name), getattr(new, name, ...), f"{path}.{name}")
    elif isinstance(old, dict) and isinstance(new, dict) and old.keys() == new.keys():
        for key in old:
            yield from differences(release, old[key], new[key], f"{path}[{key!r}]")
    elif isinstance(old, list) and isinstance(new, list | tuple) and len(old) == len(new):
        for index, pair in enumerate(zip(old, new, strict=True)):
            yield from differences(release, *pair, f"{path}[{index}]")
    elif old != new:
        yield path


def test_every_old_field_is_carried_over_or_listed_as_not_copied(release, old_state):
    assert list(differences(release, old_state(), release.convert(old_state()))) == []


@pytest.mark.parametrize("release", ["0.1.0"], indirect=True)
def test_the_centres_keep_their_sketches_until_the_model_changes(old_state):
    state = from_rules_4.convert(old_state())
    assert state.old_sketches
    state.clusters = {}
    assert not rebase(state, Rebase(replace(state.terms, epsilon=2.0))) and state.old_sketches
    assert not rebase(state, Rebase(replace(state.terms, model="other"))) and not state.old_sketches


def test_a_dropped_field_is_noticed(release, old_state):
    new = release.convert(old_state())
    (old := old_state()).devices["van-1"].forgotten = 1
    assert list(differences(release, old, new)) == ["state.devices['van-1'].forgotten"]


def test_positions_revocations_releases_and_the_carried_update_are_as_the_release_reported(release, folder, old_state):
    state, facts = release.convert(old_state()), json.loads((folder / "facts.json").read_text())["backup"]
    assert {name: state.devices[name].position for name in DEVICES} == {
        name: facts["devices"][name]["examples_saved"] for name in DEVICES
    }
    assert [name for name, device in state.devices.items() if device.revoked] == ["stolen"]
    releases = {each.label: each.released.number for each in state.clusters.values()}
    assert releases == {each["title"]: each["released"] for each in facts["status"]["clusters"]}
    [carried] = [saved for cluster in state.clusters.values() for saved in cluster.pending.values()]
    assert (carried.device, carried.round) == ("van-2", 3)
    assert needed_blobs(state) <= set(backup.manifest_in(folder / "backup").blobs)


async def test_a_backup_is_converted_to_the_same_bytes_each_time_and_is_not_changed(folder):
    def contents(folder):
        return {path.name: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}

    before, conversions = contents(folder / "backup"), []
    for _ in range(2):
        async with in_this_format(folder / "backup") as converted:
            conversions.append(backup.verified(converted))
    assert conversions[0] == conversions[1] and contents(folder / "backup") == before


@pytest.mark.parametrize(("rules", "advice"), [(3, "docs/upgrading.md"), (99, "install the later release")])
async def test_a_backup_of_other_rules_is_refused(folder, tmp_path, rules, advice):
    manifest = json.loads((folder / "backup/manifest.json").read_text())
    (tmp_path / "manifest.json").write_text(json.dumps(manifest | {"blobs": [f"state.9.1.{rules}.100.{'0' * 64}"]}))
    with pytest.raises(UserError, match=f"rules version {rules}.*{advice}"):
        async with in_this_format(tmp_path):
            pass


async def test_a_damaged_backup_is_refused_with_the_name_of_the_file(folder, tmp_path):
    with (shutil.copytree(folder / "backup", tmp_path / "backup") / "log.bin").open("ab") as log:
        log.write(b"x")
    with pytest.raises(UserError, match=r"log\.bin is missing or damaged"):
        async with in_this_format(tmp_path / "backup"):
            pass


def test_the_frozen_release_is_the_pinned_one(release):
    assert hashlib.sha256(Path(release.environment["PYTHONPATH"]).read_bytes()).hexdigest() == release.sha256


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"], indirect=True)
def test_each_key_gets_its_name_and_each_token_a_date_on_which_it_ends(release, old_state):
    state = release.convert(old_state())
    assert state.names == {key: name for name, device in state.devices.items() for key in device.keys}
    assert "stolen" in state.names.values() or not state.devices["stolen"].keys
    assert state.invitations
    for each in state.invitations.values():
        assert each.ends_on - state.store_time == pytest.approx(each.expires_at - state.time)


def test_nights_that_were_set_aside_stay_left_out_though_the_old_rules_had_dropped_their_stints():
    outcomes = "held", "released", "unmeasured", "held", "unmeasured", "released", "withdrawn", "held", "unmeasured"
    reviews = [Review("c1", night, 10 * night, f"w{night}", each, "") for night, each in enumerate(outcomes, 1)]
    old = State(clusters={"c1": Cluster(Version(99, 9), reviews=reviews, stints=[Stint(71, 8), Stint(81, 9)])})
    left_out = from_rules_5.convert(old).left_out
    assert [(each.start, each.stop) for each in left_out] == [(0, 10), (20, 30), (30, 40), (60, 70)]


def test_a_rebase_does_not_train_a_held_night_of_which_the_old_ledger_has_no_trace():
    reviews = [Review("c1", n, 10 * n, f"w{n}", "held" if n == 2 else "released", "") for n in range(1, 41)]
    old = State(clusters={"c1": Cluster(Version(400, 40), reviews=reviews[-30:], stints=[Stint(391, 40)])})
    old.devices["van"] = Device(position=4000)
    state = from_rules_5.convert(old)
    assert not rebase(state, Rebase(Terms("another model", 32)))
    van = state.devices["van"]
    assert (van.position, van.era_positions) == (4000, {0: 4000})


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"], indirect=True)
def test_each_devices_last_report_becomes_its_link_and_a_cluster_in_doubt_stays_unconfirmed(release, old_state):
    old = old_state()
    in_use = {(name, own) for name, each in old.devices.items() for own, its in each.adapters.items() if its.is_in_use}
    first = min(cluster for _, cluster in in_use)
    old.clusters[first].label = old.clusters[first].evaluation_set = ""
    state = release.convert(old)
    assert {(name, each.linked_cluster) for name, each in state.devices.items() if each.linked_cluster} == in_use
    assert is_confirmed(state, first) and not any(each.linked_in for each in state.devices.values())
    old.clusters[first].is_late = True
    assert not is_confirmed(release.convert(old), first)


@pytest.mark.parametrize("release", ["0.3.0"], indirect=True)
def test_the_devices_that_have_clones_are_named(release, old_state, caplog):
    (old := old_state()).devices["van-1"].earlier_twins = 1
    release.convert(old)
    assert "each of these devices: van-1." in caplog.text


def test_a_device_keeps_the_kind_of_its_last_report(release, old_state):
    reported = {name: each.backlog_report.kind for name, each in old_state().devices.items() if each.backlog_report}
    devices = release.convert(old_state()).devices
    assert reported and reported == {name: devices[name].kind for name in reported}
