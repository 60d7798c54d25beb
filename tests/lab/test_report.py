import json

import pytest

from fleettune.lab.emulator.busy import BusyTime
from fleettune.lab.report.writing import report_run
from fleettune.ledger import records as r
from fleettune.store.presence import Member
from fleettune.wire.refusals import Reason
from tests.support.scripted import START, TOKENS_EACH, Script


@pytest.fixture
def nights(tmp_path):
    script = Script(dict.fromkeys(("whole", "late", "tiny", "broken", "empty", "absent"), "scanner"))
    script.open()
    cluster = script.found()
    for name, usable in {"whole": 40, "late": 30, "broken": 20, "empty": 0}.items():
        script.report_backlog(name, usable, cluster)
    script.report_backlog("tiny", 10, excuse=Reason.TOO_SMALL)
    twice = script.assign("whole", cluster)
    broken = script.assign("broken", cluster)
    script.now += 2
    update = script.train(twice, 24)
    script.hand_in(twice, update)
    script.hand_in(twice, update)
    script.hand_in(broken, script.train(broken, 20), r.Refusal(broken.number, Reason.NOT_FINITE, "NaN"))
    script.fault("aggregator", "kill", "aggregator0")
    script.now += 4
    script.propose(r.Takeover(cluster, "aggregator1", 2))
    script.now += 2
    script.leg("whole", cluster, 16)
    script.leg("late", cluster, 10)
    late = script.assign("late", cluster)
    late_update = script.train(late, 20)
    script.close()
    script.now += 0.5
    script.publish(cluster)
    script.now += 100
    script.hand_in(late, late_update)

    script.open()
    script.report_backlog("whole", 8, cluster)
    script.leg("whole", cluster, 8)
    script.publish(cluster)
    script.close()
    report_run(script.write(tmp_path, nights=2, slow=frozenset({"late"})))
    return json.loads((tmp_path / "report.json").read_text())["nights"]


def test_a_night_ends_at_its_last_version_and_counts_each_example_once(nights):
    assert (nights[0]["seconds"], nights[0]["examples_merged"]) == (10.5, 50)
    assert nights[0]["tokens_merged"] == 50 * TOKENS_EACH


def test_carried_work_counts_for_its_device_but_for_neither_night(nights):
    assert nights[0]["carried_out"]["examples"] == nights[1]["carried_in"]["examples"] == 20
    assert nights[1]["examples_merged"] == 8
    assert [night["devices"]["late"]["examples_merged"] for night in nights] == [30, 0]


def test_every_device_has_an_outcome(nights):
    assert {name: device["outcome"] for name, device in nights[0]["devices"].items()} == {
        "whole": "merged",
        "late": "merged",
        "tiny": "too_small",
        "broken": "refused: not_finite",
        "empty": "none of its lines could be used",
        "absent": "did not call while the round was open",
    }
    whole = {"cluster": "c1", "cut": 1, "rank": 4, "examples_usable": 40, "examples_merged": 40, "finished_s": 9.0}
    assert nights[0]["devices"]["whole"] == whole | {
        "outcome": "merged",
        "examples_held_back": 0,
        "examples_by_cluster": {"c1": 40},
        "bytes_up": 0,
        "bytes_down": 0,
    }
    coverage = nights[0]["coverage"]
    assert (coverage["normal_in_full"], coverage["slow_in_part"], coverage["examples"]) == (0.25, 1.0, 0.7)


def test_an_idle_split_server_still_counts_as_a_core(nights):
    assert nights[0]["tokens_per_s_per_server_core"] == pytest.approx(2500 / (10.5 + 1), abs=0.1)
    assert nights[0]["tokens_per_server_cpu_s"] == 2500 / 4


def test_pauses_and_concurrency(nights):
    assert [(fault["at_s"], fault["pause_s"]) for fault in nights[0]["faults"]] == [(2.0, 7.0)]
    assert nights[0]["faults"][0]["pauses_s"]["taking_over"] == 4.0
    assert nights[0]["most_training_at_once"] == 2


@pytest.mark.parametrize(
    ("clusters", "accuracy"), [("1122", 1.0), ("2211", 1.0), ("1111", 0.5), ("1234", 0.5), ("1112", 0.75)]
)
def test_neither_lumping_nor_splitting_passes_for_accuracy(tmp_path, clusters, accuracy):
    script = Script(dict.fromkeys("abcd", "box"))
    script.open()
    for _ in range(4):
        script.found()
    for name, number in zip("abcd", clusters, strict=True):
        script.report_backlog(name, 20, f"c{number}")
    script.write(tmp_path, nights=1)
    rows = "".join(f"{name},1,chat,{task}\n" for name, task in zip("abcd", "xxyy", strict=True))
    (tmp_path / "workload/truth.csv").write_text("id,night,first_task,last_task\n" + rows)
    assert report_run(tmp_path)["nights"][0]["clustering"]["accuracy"] == accuracy


def test_the_bulk_the_tail_and_the_busy_share(tmp_path):
    script = Script(dict.fromkeys(("big", "last", "slow"), "box"))
    script.open()
    cluster = script.found()
    for name, examples, wait_s in ("big", 96, 5), ("last", 2, 1), ("slow", 2, 1):
        script.report_backlog(name, examples, cluster)
        script.now += wait_s
        script.leg(name, cluster, examples)
    script.publish(cluster)
    script.note("big", "handed", cluster=cluster, version=1, to_use=True)
    emulation = script.write(tmp_path, nights=1, slow=frozenset({"slow"})) / "emulation.json"
    measured = json.loads(emulation.read_text())
    measured["nights"][0]["split_busy"] = [(4, 4, 8), (8, 11, 16), (10, 11, 20)]
    emulation.write_text(json.dumps(measured))
    (night,) = report_run(tmp_path)["nights"]
    assert (night["seconds"], night["seconds_to_95"], night["tail_share"]) == (10, 6, 0.2)
    assert (night["split_busy_share"], night["coordinator_cpu_share"]) == (7.5 / 12, 1 / 16)
    assert (night["latency_ms"]["slot"]["count"], night["latency_ms"]["slot"]["longest"]) == (2, 5000)


def test_busy_time_outlasts_lost_heartbeats_and_restarts():
    def beat(boot: int, busy_s: float) -> Member:
        return Member("split", "split-1", "", boot, busy_s=busy_s)

    busy = BusyTime([beat(1, 100.0)])
    busy.hear(1, [stale := beat(1, 100.5)])
    busy.hear(2, [stale])
    busy.hear(4, [beat(1, 103.0)])
    busy.hear(20, [beat(2, 0.25)])
    busy.hear(21, [beat(2, 1.25)])
    assert busy.samples == [(1, 0.5, 1), (2, 0.5, 1), (4, 3, 4), (20, 3, 4), (21, 4, 5)]


@pytest.mark.parametrize(("comes_back", "at_work_s"), [(True, 13.02), (False, 41)])
def test_a_lost_leg_is_a_stall_until_the_next_step_or_the_close(tmp_path, comes_back, at_work_s):
    script = Script(dict.fromkeys(("struck", "queued"), "box"))
    script.open()
    cluster = script.found()
    for name in script.kinds:
        script.report_backlog(name, 16, cluster)
    lost = script.assign("struck", cluster)
    script.now += 2
    script.fault("split", "pause", "split0")
    script.now += 10
    script.note("struck", "trained", leg=lost.number, step_ms=[1500.0])
    script.note("struck", "abandoned", leg=lost.number)
    script.now += 3
    if comes_back:
        script.leg("struck", cluster, 16)
    script.now = START + 42
    script.leg("queued", cluster, 16)
    script.publish(cluster)
    script.close()
    (fault,) = report_run(script.write(tmp_path, nights=1))["nights"][0]["faults"]
    worst = {"seconds": 40, "device": "queued"} if comes_back else {"seconds": 41, "device": "struck"}
    assert fault["without_progress"] == worst | {"at_work_s": at_work_s}
    assert fault["without_progress_before"] == {"seconds": 2, "device": "queued", "at_work_s": 1.5}
