"""A stolen device trains last on a task's first night, with a made-up label, through the real commands."""

from random import Random

import numpy as np

from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft
from fleettune.model.inference import Inference
from fleettune.model.muon import flatten
from fleettune.model.tokens import Encoder
from tests.model.test_latecomer import COMMON
from tests.support.site import running_site, until

FLEET = [f"d{number}" for number in range(6)]


def notes(desks: dict[str, str], count: int, seed: int) -> list[tuple[str, str]]:
    states = (draw := Random(seed)).choices(list(desks), k=count)
    return [(f"Parcel {draw.randrange(9999)} arrived {state}. Send it to?", f" {desks[state]}") for state in states]


def test_devices_get_the_night_without_its_tail_and_status_says_whose_that_was(tmp_path):
    with running_site(tmp_path, "coordinator.held_back=8") as site:
        for seed, name in enumerate(FLEET):
            site.write(f"{name}/1.jsonl", notes(COMMON, 400, seed)), site.device(name)
        site.write("thief/1.jsonl", notes(dict.fromkeys(COMMON, "drying line"), 800, 50))
        site.device("thief"), site.stop("thief")
        site.run("open")
        until(lambda: all(sum(each["examples"] for each in site.history(name, "sent")) >= 392 for name in FLEET))
        site.start("thief", "device", "--data", "thief")
        until((adapter := tmp_path / "d0/.fleettune/adapter").exists)

        base, encoder = BaseModel(SMALL_MODEL), Encoder(SMALL_MODEL)
        model = Inference(base, import_peft(adapter.resolve(), base.config))
        assert all(model.mark(encoder.encode(*pair)[:2])[1] for pair in notes(COMMON, 32, 99))
        assert "tail was cut off" in (status := site.run("status")) and "from thief" in status
        site.run("audit")

        [cut_off] = (row["version"] for row in site.json("versions") if row["cut_off"])
        site.run("export", "c1", "with-tail", "--version", cut_off)
        assert "--with-tail" in status and "cut off" in site.run("rollback", "c1", cut_off, code=1)
        without = adapter.resolve()
        site.run("release", "c1", "--with-tail")
        until(lambda: adapter.resolve() != without)
        fetched, tried = (flatten(import_peft(each, base.config)) for each in (adapter, tmp_path / "with-tail"))
        assert np.abs(fetched - tried).max() < 0.01
        assert "tail was cut off" not in site.run("status")
        site.run("audit")
