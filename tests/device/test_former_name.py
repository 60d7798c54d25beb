"""A device that loses its state folder does not become a second device."""

import json
import shutil

import pytest

from fleettune.device.joining import MayBeWiped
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


def test_a_depots_device_with_no_serial_is_refused_before_it_could_train_its_files_under_a_second_name(tmp_path):
    state, card = tmp_path / "machine/state", tmp_path / "card"

    def night(token: str, folder=state, data=card, **options) -> str:
        site.write(f"{data.name}/day.jsonl", 8)
        with Trainer(folder, token, **options) as trainer:
            site.run("open")
            trainer.train_nightly(data, nights=1)
        return trainer.name

    with running_site(tmp_path, "coordinator.held_back=0") as site:
        depot = site.run("enroll", "north", "--depot", 2)
        name = night(depot)
        shutil.rmtree(state.parent)
        refusal = site.run("device", "--join", depot, "--data", card, "--state", state, "--nights", 1, code=1)
        assert "fleettune enroll north-DIGITS" in refusal
        until(lambda: not site.json("status")["open"])
        assert night(site.run("enroll", name)) == name
        assert site.json("status", "--device", name)["examples_saved"] == 16
        until(lambda: not site.json("status")["open"])

        with Trainer(other := tmp_path / "other", depot) as trainer:  # the refusal has used up nothing of the token
            with pytest.raises(MayBeWiped):
                trainer.train_nightly(card, nights=1)
            with pytest.raises(MayBeWiped):
                trainer.train("day", sums(12))
        assert night(depot, other, tmp_path / "other card", name="SN-2") == trainer.name
        assert site.json("status", "--device", trainer.name)["examples_saved"] == 8


def test_a_machine_that_loses_every_note_trains_nothing_twice_if_it_gives_its_serial(tmp_path):
    state, days = tmp_path / "machine/state", sums(100)

    def saved_of(examples: list[tuple[str, str]], folder=state, serial="SN-1") -> int:
        """On a machine that is set up afresh."""
        shutil.rmtree(folder.parent, ignore_errors=True)
        with Trainer(folder, depot, name=serial) as trainer:
            assert trainer.train("days", examples, measure=False) == (len(examples), len(examples))
        history = map(json.loads, (folder / "history.jsonl").read_text().splitlines())
        return sum(line["examples"] for line in history if line["event"] == "sent")

    with running_site(tmp_path, "coordinator.discover_tasks=false") as site:
        depot = site.run("enroll", "north", "--depot", 9)
        with Trainer(tmp_path / "idle", depot):  # it keeps the round open
            server = site.deployment.keys_of(site.deployment.of_role("split")[0])
            assert Credentials.load(tmp_path / "idle/keys").knock == Credentials.load(server).knock
        site.run("open")
        assert [saved_of(days[:count]) for count in (40, 40, 70, 100)] == [40, 0, 30, 30]
        assert saved_of(days[:40], tmp_path / "neighbour/state", "SN-2") == 40
        shutil.rmtree(state.parent)
        with Trainer(state, depot) as trainer:
            trainer.queue.add(sums(30, seed=400))
            assert trainer.train("none", [], measure=False) == (30, 30)


def test_a_serial_finds_the_name_of_a_device_that_joined_without_one_and_whose_small_files_have_all_grown(tmp_path):
    state = tmp_path / "machine/state"

    def night(**options) -> str:
        with Trainer(state, depot, **options) as trainer:
            trainer.train_nightly(tmp_path / "card", nights=1)
        return trainer.name

    def append(lines: int) -> None:
        for file in range(4):
            site.write(f"card/{file}.jsonl", lines)

    with running_site(tmp_path, "coordinator.held_back=0") as site:
        depot = site.run("enroll", "north", "--depot", 9)
        with Trainer(state, depot) as first:
            name = first.name
        append(5)
        site.run("open")
        assert night(name="SN-1") == name
        shutil.rmtree(state.parent)
        until(lambda: not site.json("status")["open"])
        append(1)
        site.run("open")
        assert night(name="SN-1") == name
        assert site.json("status", "--device", name)["examples_saved"] == 24
