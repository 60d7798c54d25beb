"""A change of the base model under a device that keeps running."""

import json
import shutil
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fleettune.ledger.recovery import needed_blobs
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft
from fleettune.ops.operator import session
from fleettune.ops.operator.rebasing import _is_backed_up
from fleettune.ops.operator.recovery import _replay
from fleettune.store import backup
from tests.support.other_model import other_model
from tests.support.servers import sums
from tests.support.set_aside import Fleet
from tests.support.site import running_site, until

EXAMPLES = 60


def test_devices_stay_enrolled_and_train_their_examples_again_on_the_new_model(tmp_path):
    def night(number):
        site.run("open", "--wait")
        until(lambda: any(line["night"] == number for line in site.history("van", "finished")) or van.poll())
        assert van.poll() is None, site.log("van")
        site.run("export", f"c{number}", f"night-{number}")
        sent = [line for line in site.history("van", "sent") if line["night"] == number]
        return sent[0]["position"], sum(line["examples"] for line in sent)

    model = other_model(tmp_path / "other")
    with running_site(tmp_path, "coordinator.held_back=3") as site:
        site.write("van/day.jsonl", EXAMPLES)
        site.device("van")
        van = site.processes["van"]
        assert night(1) == (0, EXAMPLES - 3)
        until((link := tmp_path / "van/.fleettune/adapter").exists)
        assert "is running" in site.run("rebase", "before", code=1)
        site.stop("up")
        site.up("--only", "store")
        assert "has this model already" in site.run("rebase", "before", code=1)
        site.edit("# model =", f'model = "{model}"')
        assert "1 devices stay enrolled" in site.run("rebase", "before", "--from-round", 1)
        keys = session.on_store(tmp_path / "cluster.toml", lambda _, store: store.blobs.keys())
        assert not [key for key in keys if key.startswith("version-")]
        site.stop("up")
        site.up()
        until(lambda: not link.exists(), 60)
        position, examples = night(2)
        assert position == 0 and examples >= EXAMPLES - 6
        assert not site.history("van", "refused", "abandoned") and "damaged" not in site.log("van")
        assert (tmp_path / "van/.fleettune/model/tokenizer.json").read_bytes() == (
            model / "tokenizer.json"
        ).read_bytes()
        shutil.copytree(tmp_path / "van/.fleettune", tmp_path / "devices/van")
        site.run("audit", "--devices", "devices", "--servers", "servers")
        site.run("status")
        [old] = _replay(tmp_path / "before", backup.verified(tmp_path / "before")).clusters.values()
        assert backup.blob_in(tmp_path / "before", old.released.weights)


def test_a_higher_rank_goes_on_from_the_adapter_and_from_the_devices_place(tmp_path):
    def night(number):
        site.write("van/day.jsonl", 200 if number == 1 else 20)
        site.run("open", "--wait")
        newest = site.json("versions")[-1]
        site.run("export", "c1", f"night-{number}", "--version", newest["version"])
        a_RI, b_RO = import_peft(tmp_path / f"night-{number}", BaseModel(SMALL_MODEL).config)[2, "down"]
        assert np.linalg.norm(b_RO, axis=1).all() and newest["review"]["losses"]
        return newest["version"], len(a_RI), b_RO.T @ a_RI

    with running_site(tmp_path, "coordinator.held_back=8", "recipe.version_rank=4") as site:
        (tmp_path / "van").mkdir()
        site.device("van")
        first, rank, learnt = night(1)
        answer = site.run("ask", "c1", "1 + 1")
        site.stop("up")
        site.edit("version_rank = 4", "version_rank = 12")
        site.up("--only", "store")
        assert "every adapter is kept" in site.run("rebase", "before")
        site.stop("up")
        site.up()
        assert rank == 4 and site.run("ask", "c1", "1 + 1") == answer
        for number in 2, 3:
            _, rank, product = night(number)
            assert rank == 12 and np.linalg.norm(product - learnt) < np.linalg.norm(learnt) / 2
            site.run("rollback", "c1", first)
        site.run("fetch", "--state", "van/.fleettune")
        assert json.loads((tmp_path / "van/.fleettune/adapter/adapter_config.json").read_text())["r"] == 4
        assert sum(line["examples"] for line in site.history("van", "sent")) <= 240
        assert not site.history("van", "refused", "abandoned")
        shutil.copytree(tmp_path / "van/.fleettune", tmp_path / "devices/van")
        site.run("audit", "--devices", "devices", "--servers", "servers")


def test_a_plain_rebase_trains_only_the_new_examples(tmp_path):
    with running_site(tmp_path, "coordinator.held_back=0") as site:
        site.write("van/monday.jsonl", EXAMPLES)
        site.device("van")
        site.run("open", "--wait")
        site.stop("up")
        site.up("--only", "store")
        site.edit("# model =", f'model = "{other_model(tmp_path / "other")}"')
        assert "Only new examples are trained" in site.run("rebase", "before")
        site.stop("up")
        site.up()
        site.write("van/tuesday.jsonl", sums(24, seed=1000))
        assert site.json("open", "--wait")["examples"] == 24
        shutil.copytree(tmp_path / "van/.fleettune", tmp_path / "devices/van")
        site.run("audit", "--devices", "devices", "--servers", "servers")


def test_another_cut_goes_on_from_the_adapter_and_leaves_the_devices_own_in_place(tmp_path):
    def night(number):
        site.write(f"van/{number}.jsonl", sums(200 if number == 1 else 20, seed=number))
        site.run("open", "--wait")
        site.run("export", "c1", f"night-{number}", "--version", site.json("versions")[-1]["version"])
        adapter = import_peft(tmp_path / f"night-{number}", BaseModel(SMALL_MODEL).config)
        return [b_RO.T @ a_RI for (_, projection), (a_RI, b_RO) in adapter.items() if projection == "down"]

    with running_site(tmp_path, "coordinator.held_back=8", "recipe.cut=1") as site:
        (tmp_path / "van").mkdir()
        site.device("van")
        learnt = night(1)
        until((link := tmp_path / "van/.fleettune/adapter").exists)
        for number, (old, new) in enumerate([(1, 2), (2, 1)], start=2):
            site.stop("up")
            site.edit(f"cut = {old}", f"cut = {new}")
            site.up("--only", "store")
            assert "every adapter is kept" in site.run("rebase", f"before-{number}")
            site.stop("up")
            site.up()
            for product, before in zip(night(number), learnt, strict=True):
                assert np.linalg.norm(product - before) < np.linalg.norm(before)
        assert link.exists() and "withdrawn" not in site.log("van")
        assert [line["cut"] for line in site.history("van", "handed") if "cut" in line][-2:] == [2, 1]
        assert sum(line["examples"] for line in site.history("van", "sent")) <= 240
        shutil.copytree(tmp_path / "van/.fleettune", tmp_path / "devices/van")
        site.run("audit", "--devices", "devices", "--servers", "servers")


def test_a_rebase_that_was_killed_after_its_backup_runs_again_unless_the_ledger_has_changed(tmp_path):
    with running_site(tmp_path, "recipe.version_rank=4") as site:
        site.stop("up")
        site.up("--only", "store")
        site.run("backup", "stale")
        site.run("enroll", "van")
        site.run("backup", "before")
        site.edit("version_rank = 4", "version_rank = 8")
        assert "already holds a backup" in site.run("rebase", "stale", code=1)
        assert "The rank is now 8" in site.run("rebase", "before")


@pytest.mark.parametrize("lacks", [0, 1])
async def test_a_rebase_keeps_an_earlier_backup_only_if_it_has_every_blob(monkeypatch, lacks):
    async def follow(after):
        yield

    (fleet := Fleet()).night(8)
    taken = backup.Backup(fleet.state.sequence, 0, "", sorted(needed_blobs(fleet.state))[lacks:], [], 1, "store")
    monkeypatch.setattr(backup, "verified", lambda folder: taken)
    store = Mock(identity="store", log=Mock(extent=AsyncMock(return_value=Mock(first=1)), follow=follow))
    assert await _is_backed_up(store, fleet.state, None) == (not lacks)
