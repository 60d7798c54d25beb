"""A key has one name, and a device that knows its name takes no second one."""

import random
import shutil

import pytest

from fleettune.device.joining import join
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.enrollment import NEEDS_A_NEW_KEY, UNKNOWN_KEY, name_keys, why_not_join
from fleettune.ledger.state import Device, State
from fleettune.wire.enrollment import read_token
from tests.ledger.test_tokens import write
from tests.support.site import restore, running_site


@pytest.mark.parametrize("seed", range(20))
def test_no_order_of_joins_revocations_and_restores_gives_a_key_two_names_or_admits_a_revoked_one(seed):
    dice, state, first_names = random.Random(seed), State(), {}
    for turn in range(60):
        name, key = f"van-{dice.randrange(6)}", f"key-{dice.randrange(12)}"
        devices = state.devices
        revoked = {key for device in devices.values() if device.revoked for key in device.keys}
        write(state, r.Invite(f"token-{turn}", name, False, 1, 1000))
        if write(state, r.Join(f"token-{turn}", name, key)) is None:
            assert key not in revoked and first_names.setdefault(key, name) == name
        if dice.random() < 0.05:
            write(state, r.Revoke(name))
        if dice.random() < 0.1:
            state.names = {}  # as in a ledger of release 0.2.0
            write(state, r.Restored(state.epoch + 1, enrolled_again=[name]))
    assert state.names == first_names and UNKNOWN_KEY not in first_names


@pytest.mark.parametrize("is_revoked_before_the_upgrade", [True, False])
def test_a_revoked_key_that_took_a_second_name_under_an_earlier_release_is_shut_out(is_revoked_before_the_upgrade):
    first = Device(keys=("lost", "key"), joined=1, revoked=is_revoked_before_the_upgrade)
    state = State(devices={"first": first, "second": (second := Device(keys=("key",), joined=2))})
    name_keys(state, {})
    if not is_revoked_before_the_upgrade:
        assert not second.is_shut_out("key")
        write(state, r.Revoke("first"))
    assert second.is_shut_out("key")
    write(state, r.Invite("token", "second", False, 1, 1000))
    assert write(state, r.Join("token", "second", "key")) and not write(state, r.Join("token", "second", "new"))


@pytest.mark.parametrize(("kept", "spare"), [("first", "second"), ("second", "first")])
def test_a_device_whose_spare_name_was_revoked_is_asked_for_a_new_key_under_its_other(kept, spare):
    state = State(devices={"first": Device(keys=("key",), joined=1), "second": Device(keys=("key",), joined=2)})
    state.devices[spare].revoked = True
    name_keys(state, {})
    write(state, r.Invite("token", kept, False, 1, 1000))
    assert why_not_join(state, r.Join("token", kept, "key"), state.time) == NEEDS_A_NEW_KEY


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


def depot(site, name="north") -> str:
    return site.run("enroll", name, "--depot", 9)


def name_of(state, token) -> str:
    with Trainer(state, token) as trainer:
        return trainer.name


def wipe_and_enroll_again(site, state, name) -> None:
    shutil.rmtree(state)
    assert name_of(state, site.run("enroll", name)) == name


def test_a_failed_join_does_not_make_a_wiped_device_forget_its_name(site, tmp_path):
    name = name_of(state := tmp_path / "state", depot(site))
    shutil.rmtree(state)
    withdrawn = depot(site)
    site.run("revoke", "north")
    with pytest.raises(UserError, match="withdrawn"):
        Trainer(state, withdrawn)
    for token in depot(site), depot(site, "south"), site.run("enroll", "van"):
        with pytest.raises(UserError, match=f"fleettune enroll {name}"):
            Trainer(state, token)
    assert name_of(state, site.run("enroll", name)) == name


def test_a_clone_refuses_a_token_for_another_name_and_says_how_to_part_it(site, tmp_path):
    name_of(tmp_path / "first/state", site.run("enroll", "first"))
    state = shutil.copytree(tmp_path / "first", tmp_path / "second") / "state"
    token = site.run("enroll", "second")
    with pytest.raises(UserError, match="also give it `--name SERIAL`"):
        Trainer(state, token)
    with Trainer(state, token, name="SN-2") as parted:
        assert parted.name == "second"
    assert name_of(state, token) == "second"


def test_a_restore_frees_no_revoked_key_and_gives_no_device_a_second_name(site, tmp_path):
    stolen, honest = tmp_path / "stolen", tmp_path / "honest"
    names = {state: name_of(state, depot(site)) for state in (stolen, honest)}
    site.run("backup", "before-wipes")
    for state, name in names.items():
        wipe_and_enroll_again(site, state, name)
    site.run("revoke", names[stolen])

    def the_revoked_key_is_refused() -> None:
        for token in depot(site), depot(site, "south"), site.run("enroll", "thief"):
            with pytest.raises(UserError, match=f"{names[stolen]} has been revoked"):
                join(read_token(token), stolen / "keys")

    the_revoked_key_is_refused()
    restore(site, "before-wipes")
    the_revoked_key_is_refused()
    with Trainer(honest, depot(site)) as trainer, pytest.raises(UserError, match=f"fleettune enroll {names[honest]}"):
        trainer.train("none", [])


def test_after_a_rekey_a_depots_devices_keep_their_names(site, tmp_path):
    wiped_before, wiped_after = tmp_path / "before", tmp_path / "after"
    names = {state: name_of(state, depot(site)) for state in (wiped_before, wiped_after)}
    wipe_and_enroll_again(site, wiped_before, names[wiped_before])
    site.run("backup", "before-rekey")
    restore(site, "before-rekey", rekey=True)
    (wiped_before / "keys/certificate.pem").unlink()
    assert name_of(wiped_before, depot(site)) == names[wiped_before]
    shutil.rmtree(wiped_after)
    with pytest.raises(UserError, match=f"fleettune enroll {names[wiped_after]}"):
        Trainer(wiped_after, depot(site))
