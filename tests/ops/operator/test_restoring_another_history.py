"""A restored ledger's position may count other examples than the device's own does."""

import shutil
from functools import partial

import pytest

from fleettune.device.adapter_files import Facts
from tests.support.site import restore, running_site, until


def examples_of_a_night(site) -> int:
    nights = len(site.history("van", "finished"))
    examples = site.json("open", "--wait")["examples"]
    until(lambda: len(site.history("van", "finished")) > nights)
    return examples


def rebase(site, backup: str) -> None:
    site.stop("up")
    site.up("--only", "store")
    site.edit("version_rank = 32", "version_rank = 24")
    site.run("rebase", backup, "--from-round", 1)
    site.stop("up")
    site.up()


def test_examples_that_were_trained_only_after_a_rebase_are_trained_again_when_it_is_undone(tmp_path):
    with running_site(tmp_path) as site:
        night = partial(examples_of_a_night, site)
        site.write("van/monday.jsonl", 40)
        site.device("van")
        assert night() == 40
        site.write("van/tuesday.jsonl", 40)
        (tmp_path / "van/monday.jsonl").unlink()
        rebase(site, "before")
        assert night() == 40

        site.edit("version_rank = 24", "version_rank = 32")
        restore(site, "before")
        assert night() == 40
        assert night() == 0


def test_a_state_folder_from_before_a_restore_trains_nothing_that_was_saved_after_it(tmp_path):
    def start_the_van() -> None:
        site.start("van", "device", "--data", "van")
        site.wait_for("van", "Waiting for a round")

    with running_site(tmp_path) as site:
        night = partial(examples_of_a_night, site)
        site.write("van/monday.jsonl", 40)
        site.device("van")
        assert night() == 40
        site.run("backup", "monday")
        site.write("van/tuesday.jsonl", 40)
        assert night() == 40
        site.stop("van")
        shutil.copytree(state := next(tmp_path.rglob("examples.db")).parent, tmp_path / "copy", symlinks=True)
        site.write("van/wednesday.jsonl", 30)
        (tmp_path / "van/tuesday.jsonl").unlink()
        restore(site, "monday")
        start_the_van()
        assert night() == 30

        site.stop("van")
        shutil.rmtree(state)
        (tmp_path / "copy").rename(state)
        start_the_van()
        assert night() == 0


@pytest.mark.parametrize(("backup", "trained_again"), [("sunday", 40), ("monday", 0), (None, 40)])
def test_a_night_that_was_rolled_back_waits_for_the_devices_user_while_the_others_are_trained_again(
    tmp_path, backup, trained_again
):
    with running_site(tmp_path) as site:
        night = partial(examples_of_a_night, site)
        site.write("van/monday.jsonl", 40)
        site.device("van")
        site.run("backup", "sunday")
        assert night() == 40
        monday = site.json("versions")[-1]["version"]
        site.run("backup", "monday")
        site.write("van/tuesday.jsonl", 24)
        assert night() == 24
        site.run("rollback", "c1", monday)

        restore(site, backup) if backup else rebase(site, "before")
        assert night() == trained_again
        site.run("queue", "train", "--state", next(tmp_path.rglob("examples.db")).parent)
        assert night() == 24


def test_a_cluster_that_a_restore_undid_gets_another_id_and_its_device_the_new_adapter(tmp_path):
    def in_use() -> str:
        return getattr(Facts.read(tmp_path / "van/.fleettune/adapter"), "cluster", "")

    with running_site(tmp_path) as site:
        site.write("van/monday.jsonl", 40)
        site.device("van")
        site.run("backup", "sunday")
        assert examples_of_a_night(site) == 40
        until(lambda: in_use() == "c1")
        restore(site, "sunday")
        assert examples_of_a_night(site) == 40
        [cluster] = {each["cluster"] for each in site.json("versions")}
        assert cluster != "c1" and cluster in site.run("export", "c1", "gone", code=1)
        until(lambda: in_use() == cluster)
        site.run("audit")
