import itertools
import json
import os
import re

import numpy as np
import pytest

from fleettune.aggregator.absorbing import weighted_mean
from fleettune.aggregator.lowrank import product
from fleettune.coordinator.clusters.usefulness import (
    ClusterFindings,
    ClusterProgress,
    TrialLosses,
    TrialResult,
    why_unite,
)
from fleettune.model.adapter import Factors
from tests.support.emulation import calm_workload, start, succeed

SAME, OTHER, TWIN = TrialResult(0.85, 2, 1, 1.5), TrialResult(0.3, 9, 0, 1.5), TrialResult(0.95, 1, -0.8, 1.5)
UNREAD, TAUGHT_BY_DRIFTERS = TrialResult(0.95, 1, 0, 0), TrialResult(0.88, 6, 0, 1.5)
FLEET = 60_000


def test_transfer_is_the_share_of_the_own_adapters_gain_and_none_if_that_has_gained_nothing():
    assert TrialResult.of(TrialLosses(30, 30), TrialLosses(12, 14), TrialLosses(21, 21.5)) == (0.5, 8, 0.5, 2)
    assert TrialResult.of(TrialLosses(7, 7), TrialLosses(7, 7), TrialLosses(4, 4)).transfer == 0


def found(learnt: float, *findings: TrialResult, examples: float = 2000) -> ClusterFindings:
    by_device = {f"device {index}": finding for index, finding in enumerate(findings)}
    return ClusterFindings(ClusterProgress(learnt, examples), ClusterProgress(learnt, examples), by_device)


@pytest.mark.parametrize(
    ("evidence", "are_twins", "unites"),
    [
        ([found(300, SAME), found(9000, SAME, SAME, SAME)], False, True),
        ([found(300, SAME), found(9000, SAME, SAME)], False, False),
        ([found(300, SAME), found(300, SAME)], False, False),
        ([found(300, SAME, SAME)], False, False),
        ([found(2000, SAME, SAME)], False, True),
        ([found(2000, SAME)], False, False),
        ([found(2000, SAME, SAME), found(900, OTHER)], False, False),
        ([found(300, SAME), found(9000, TrialResult(1, 0, 9, 0), OTHER, OTHER)], False, False),
        ([found(2000, TWIN)] * 2, False, False),
        ([found(2000, SAME)] * 2, True, True),
        ([found(2000, UNREAD)] * 2, True, False),
        ([found(2000, TAUGHT_BY_DRIFTERS)] * 2, False, False),
        ([found(2000, TrialResult(0.9, 2, 0.1, 8))] * 2, False, False),
        ([found(3000, SAME, examples=20_000)] * 2, False, False),
        ([found(3000, UNREAD._replace(excess=0.2), examples=20_000)] * 2, False, True),
        ([found(1000, UNREAD._replace(excess=0.2), examples=20_000)] * 2, False, False),
    ],
)
def test_clusters_unite_only_on_enough_devices_word_that_one_adapter_will_do(evidence, are_twins, unites):
    assert bool(why_unite(evidence, FLEET, are_twins)) == unites


def test_two_large_tasks_stay_apart_although_drifters_have_taught_each_the_others_form():
    def unite(excess: float) -> str | None:
        return why_unite([found(30_000, *[TrialResult(0.98, excess, 1, 1.5)] * 7, examples=80_000)] * 2, 280_000, False)

    assert unite(0.0) and not unite(0.7)


def test_a_cluster_with_more_to_lose_needs_more_devices():
    assert [ClusterProgress(learnt, 0).quorum for learnt in (1, 1e3, 1e4, 1e5, 1e9)] == [1, 1, 3, 5, 7]


def test_the_mean_of_two_adapters_is_that_of_their_products():
    rng = np.random.default_rng(0)
    used_R1 = np.float32(np.arange(8) < 4)[:, None]
    one, other = (Factors(*rng.standard_normal((2, 8, 40), np.float32) * used_R1) for _ in range(2))
    mean, dropped = weighted_mean({(0, "q"): one}, {(0, "q"): other}, share=0.25)
    np.testing.assert_allclose(product(mean[0, "q"]), 0.75 * product(one) + 0.25 * product(other), atol=1e-3)
    assert dropped < 0.01


SHORT_LEGS = "--set", "recipe.leg_steps=4"
"""A device tries other adapters only between legs, so a short night needs short ones."""
LENGTH_COUNTS_MORE = """
import numpy as np
from fleettune.wire import fingerprint

fingerprint._NORMS = 0.55, 0.5, 0.4, 0.35, 0.7
fingerprint.NORMS_D[:] = np.repeat(fingerprint._NORMS, fingerprint._WIDTHS)
"""


def test_real_devices_that_were_wrongly_parted_are_united_and_another_task_is_not(tmp_path, monkeypatch):
    """Half of one task's devices put a note before most prompts and half before few. Fingerprints are made to mind."""
    (tmp_path / "sitecustomize.py").write_text(LENGTH_COUNTS_MORE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    workload = calm_workload(tmp_path / "workload", devices=24, examples=600, nights=2, tasks={"damage": 2, "chat": 1})
    rows = [line.split(",") for line in (workload / "truth.csv").read_text().splitlines()[1:]]
    damage = sorted({device for device, _, task, _ in rows if task == "damage"})
    for (index, device), night in itertools.product(enumerate(damage), (1, 2)):
        path = workload / "data" / device / f"night-{night}.jsonl"
        lines, noted = path.read_text().splitlines(keepends=True), '{"prompt": "' + "Please read this note. " * 14
        has_note = [(at % 8 > 0) == index % 2 for at in range(len(lines))]
        path.write_text(
            "".join(line.replace('{"prompt": "', noted, note) for line, note in zip(lines, has_note, strict=True))
        )
    succeed(start("emulate", workload, "--out", run := tmp_path / "run", "--split-servers=1", *SHORT_LEGS))
    assert re.search("[1-9] unions redone", succeed(start("audit", run)))
    devices = json.loads((run / "report.json").read_text())["nights"][-1]["devices"]
    assert {each["outcome"] for each in devices.values()} == {"merged"}
    assert len({devices[name]["cluster"] for name in damage}) == 1
    assert len({each["cluster"] for each in devices.values()}) == 2
