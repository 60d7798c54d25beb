"""A real device replaces secrets, forgets, and stops when it is told to."""

import json
import shutil
import threading

import pytest

from fleettune.device.examples import backlog
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL
from fleettune.model.batch import Batch
from fleettune.model.tokens import Encoder
from tests.support.examples import held_back_in
from tests.support.servers import sums
from tests.support.site import running_site, until

TOKENS = Encoder(SMALL_MODEL)


@pytest.fixture
def site(tmp_path):
    """One for each test: their devices do different tasks, and a lone device cannot found a second cluster."""
    with running_site(tmp_path, 'privacy.replace=["phone"]', "coordinator.held_back=4") as site:
        yield site


def calls(count: int, first: int = 0) -> list[tuple[str, str]]:
    return [(f"Call {n}: Okafor, 555-0134", "555-0134") for n in range(first, first + count)]


def held_back(folder) -> list[str]:
    return [TOKENS.decode(ids) for night in held_back_in(folder) for ids, *_ in night.examples]


def night(site, trainer: Trainer, examples) -> tuple[int, int]:
    site.run("open")
    return trainer.train("day", examples)


def test_no_secret_is_computed_on_or_kept_and_a_revoked_device_keeps_nothing(site, monkeypatch):
    folder, computed, as_tree = site.folder / "desk", [], Batch.as_tree

    def spy(examples):
        computed.extend(TOKENS.decode(ids.tolist()) for ids, *_ in examples)
        return as_tree(examples)

    monkeypatch.setattr(Batch, "as_tree", spy)
    with Trainer(folder, site.run("enroll", "desk")) as trainer:
        assert night(site, trainer, calls(80)) == (76, 76)
    seen = computed + held_back(folder)
    assert len(set(seen)) == 80 and all("Okafor" in text and "555-0134" not in text for text in seen)

    computed.clear()
    with Trainer(folder, replace=[lambda text: {"Okafor"} & set(text.replace(",", "").split())]) as trainer:
        assert night(site, trainer, calls(120)) == (114, 114)
        seen = computed + held_back(folder)
        assert len(set(seen)) == 40 + 4 and not any("Okafor" in text or "555-0134" in text for text in seen)

        assert "Erased 6 " in site.run("forget", "--state", folder) and not held_back(folder)
        assert night(site, trainer, calls(160)) == (152, 152) and len(held_back(folder)) == 2

        site.run("revoke", "desk")
        twin = shutil.copytree(folder, site.folder / "twin", symlinks=True)
        assert "revoked" in site.run("fetch", "--state", twin, code=1) and not held_back(twin)
        with pytest.raises(UserError, match="revoked"):
            trainer.train("day", calls(160))
    assert not list(folder.glob("held-back*"))


def test_a_trainer_reports_progress_and_when_stopped_loses_and_repeats_nothing(site, monkeypatch):
    monkeypatch.setattr(backlog, "WINDOW_ROWS", 100)  # so that there are several legs
    folder, reports = site.folder / "stopper", []

    def on_progress(progress) -> None:
        reports.append(progress)
        if progress.acknowledged:
            trainer.stop()

    with Trainer(folder, site.run("enroll", "stopper"), on_progress=on_progress) as trainer:
        site.run("open")
        saved, usable = trainer.train("day", sums(400), measure=False)
        assert reports == [(0, 400), (saved, usable)] and 0 < saved < usable
        assert trainer.train("other", sums(7, seed=900)) == (0, 7)
    with Trainer(folder) as trainer:
        assert trainer.train("day", sums(400), measure=False) == (400, 400)
    until(lambda: json.loads(site.run("status", "--device", "stopper", "--json"))["examples_saved"] == 400)
    site.run("revoke", "stopper")


def test_a_device_that_is_waiting_stops_from_another_thread_and_on_sigterm(site):
    with Trainer(site.folder / "idle", site.run("enroll", "idle"), not_now=lambda: "battery") as trainer:
        threading.Timer(0.5, trainer.stop).start()
        assert trainer.train("day", sums(8)) == (0, 8)
    site.write("service/day.jsonl", 8)
    site.device("service", "--replace", r"KF-\d+", "--finder", "shlex:split")
    assert site.stop("service") == 0 and "Stopped" in site.log("service")


def test_a_trainer_with_a_new_rule_replaces_its_secrets_in_what_was_held_back_before(site):
    with Trainer(folder := site.folder / "desk", site.run("enroll", "desk")) as trainer:
        night(site, trainer, calls(80))
    before = held_back(folder)
    assert before and all("Okafor" in each for each in before)
    with Trainer(folder, replace=["(?:Okafor)"]) as trainer:
        night(site, trainer, calls(80, first=80))
    after = held_back(folder)
    assert len(after) > len(before) and not any("Okafor" in each for each in after)
