"""A device that loses its state folder does not become a second device."""

import shutil
from contextlib import suppress

import pytest

from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from tests.support.site import running_site, until


def test_a_wiped_device_takes_only_a_token_for_its_own_name(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (tmp_path / ".unwritable.joined").mkdir()
    with running_site(tmp_path) as site:
        depot = site.run("enroll", "north", "--depot", 9)
        for state in tmp_path / "van/.fleettune", tmp_path / "unwritable":
            with Trainer(state, depot) as first:
                shutil.rmtree(state)
            for _ in range(2):
                with pytest.raises(UserError, match=f"fleettune enroll {first.name}"):
                    Trainer(state, depot)
            with Trainer(state, site.run("enroll", first.name)) as again:
                assert again.name == first.name
            Trainer(state, depot).close()


def test_a_machine_that_keeps_only_its_examples_finds_its_name_with_them(tmp_path):
    state, data = tmp_path / "machine/state", tmp_path / "card"
    data.mkdir()
    with running_site(tmp_path) as site:
        depot = site.run("enroll", "north", "--depot", 9)
        site.start("van", "device", "--join", depot, "--data", data, "--state", state)
        until(lambda: "Waiting for a round" in site.log("van"))
        site.processes["van"].terminate()
        site.processes["van"].wait()
        shutil.rmtree(state.parent)
        with pytest.raises(UserError, match="fleettune enroll north"):
            Trainer(state, depot, data=data)
        Trainer(tmp_path / "neighbour", depot, data=data).close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it from a new device of its depot")
def test_a_machine_that_loses_every_note_does_not_join_under_a_second_name(tmp_path):
    state = tmp_path / "machine/state"
    with running_site(tmp_path) as site:
        depot = site.run("enroll", "north", "--depot", 9)
        with Trainer(state, depot) as first:
            shutil.rmtree(state.parent)
        with suppress(UserError), Trainer(state, depot) as again:
            assert again.name == first.name
