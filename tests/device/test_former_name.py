"""A device that loses its state folder does not become a second device."""

import shutil

import pytest

from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.wire.identity import Credentials
from tests.support.servers import sums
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


def test_a_machine_that_loses_every_note_trains_only_its_new_queue_under_its_next_name(tmp_path):
    state = tmp_path / "machine/state"

    def saved_of(examples: list[tuple[str, str]]) -> int:
        """On a machine that is set up afresh."""
        shutil.rmtree(state.parent, ignore_errors=True)
        with Trainer(state, depot) as trainer:
            trainer.queue.add(examples)
            return trainer.train("none", [], measure=False).acknowledged

    with running_site(tmp_path, "coordinator.discover_tasks=false") as site:
        depot = site.run("enroll", "north", "--depot", 9)
        with Trainer(tmp_path / "idle", depot):  # it keeps the round open
            server = site.deployment.keys_of(site.deployment.of_role("split")[0])
            assert Credentials.load(tmp_path / "idle/keys").knock == Credentials.load(server).knock
        site.run("open")
        assert [saved_of(sums(40)), saved_of(sums(30, seed=40))] == [40, 30]
