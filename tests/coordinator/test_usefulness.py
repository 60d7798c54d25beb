import json

import numpy as np
import pytest

from fleettune.aggregator.absorbing import weighted_mean
from fleettune.aggregator.lowrank import product
from fleettune.coordinator.usefulness import Evidence, Finding, Losses, quorum, why_unite
from fleettune.model.adapter import Factors
from tests.support.emulation import calm_workload, start, succeed

SAME, OTHER, TWIN = Finding(0.85, 0.3, 0.4), Finding(0.3, 0.0, 0.4), Finding(0.95, -0.2, 0.4)


def test_transfer_is_the_share_of_the_own_adapters_gain_and_none_if_that_has_gained_nothing():
    assert Finding.of(Losses(7, 7), Losses(1, 3), Losses(4, 4.5)) == (0.5, 0.5, 2)
    assert Finding.of(Losses(7, 7), Losses(7, 7), Losses(4, 4)).transfer == 0


def found(learnt: float, *findings: Finding) -> Evidence:
    return Evidence(learnt, 0, {f"device {index}": finding for index, finding in enumerate(findings)})


@pytest.mark.parametrize(
    ("one", "other", "are_twins", "unites"),
    [
        (found(300, SAME), found(9000, SAME, SAME, SAME), False, True),
        (found(300, SAME), found(9000, SAME, SAME), False, False),
        (found(300, SAME), found(300, SAME), False, False),
        (found(300, SAME, SAME), found(9000), False, False),
        (found(2000, SAME, SAME), found(9000), False, True),
        (found(2000, SAME), found(9000), False, False),
        (found(2000, SAME, SAME), found(900, OTHER), False, False),
        (found(300, SAME), found(9000, Finding(1.0, 9, 0), OTHER, OTHER), False, False),
        (found(2000, TWIN, TWIN), found(2000, TWIN), False, False),
        (found(2000, SAME), found(2000, SAME), True, True),
        (found(2000, Finding(0.95, 0, 0)), found(2000, Finding(0.95, 0, 0)), True, False),
    ],
)
def test_clusters_unite_only_on_enough_devices_word_that_one_adapter_will_do(one, other, are_twins, unites):
    assert bool(why_unite(one, other, are_twins)) == unites


def test_a_cluster_with_more_to_lose_needs_more_devices():
    assert [quorum(learnt) for learnt in (1, 1e3, 1e4, 1e5, 1e9)] == [1, 1, 3, 5, 7]


def test_the_mean_of_two_adapters_is_that_of_their_products():
    rng = np.random.default_rng(0)
    used_R1 = np.float32(np.arange(8) < 4)[:, None]
    one, other = (Factors(*rng.standard_normal((2, 8, 40), np.float32) * used_R1) for _ in range(2))
    mean, dropped = weighted_mean({(0, "q"): one}, {(0, "q"): other}, share=0.25)
    np.testing.assert_allclose(product(mean[0, "q"]), 0.75 * product(one) + 0.25 * product(other), atol=1e-3)
    assert dropped < 0.01


def test_real_devices_that_were_wrongly_parted_are_united_and_another_task_is_not(tmp_path):
    """Half of one task's devices put a long note before each prompt, which changes the form of their fingerprints."""
    workload = calm_workload(tmp_path / "workload", devices=24, examples=600, tasks={"damage": 2, "chat": 1})
    rows = [line.split(",") for line in (workload / "truth.csv").read_text().splitlines()[1:]]
    damage = [device for device, _, task, _ in rows if task == "damage"]
    for path in (workload / "data" / device / "night-1.jsonl" for device in damage[::2]):
        path.write_text(path.read_text().replace('{"prompt": "', '{"prompt": "' + "Please read this note. " * 14))
    succeed(start("emulate", workload, "--out", run := tmp_path / "run", "--split-servers=1"))
    assert "1 unions redone" in succeed(start("audit", run))
    devices = json.loads((run / "report.json").read_text())["nights"][0]["devices"]
    assert {each["outcome"] for each in devices.values()} == {"merged"}
    assert len({devices[name]["cluster"] for name in damage}) == 1
    assert len({each["cluster"] for each in devices.values()}) == 2
