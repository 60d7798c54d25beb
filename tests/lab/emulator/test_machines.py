"""Several machines, each with folders of its own, as addresses on loopback."""

import json
import shutil
import time
import zlib

import msgspec

from fleettune.lab.emulator.log_shipping import Piece, unpack
from fleettune.lab.emulator.sizing import free_ports
from fleettune.wire.identity import Authority
from tests.support.emulation import add_faults, calm_workload, start, succeed, trouble_devices

CLUSTER = """
[[machines]]
hosts = ["127.0.0.2"]
port = {port}
store = 3
coordinator = 1
aggregator = 1

[[machines]]
hosts = ["127.0.0.3", "127.0.0.4"]
port = {port}
split = 1
emulates_devices = true
"""


def test_one_report_covers_all_machines_though_one_is_restarted_with_an_empty_disk(tmp_path):
    Authority.create(tmp_path / "authority")
    for number, shard in ((2, 0), (3, 0), (4, 1)):
        workload = calm_workload(tmp_path / f"workload{number}", (shard, 2), devices=8, examples=60, nights=2)
        add_faults(workload, {"night": 2, "at": 0.2, "role": "split", "count": 2, "action": "kill", "for_s": 1})

    def machine(number: int):
        where = ["--cluster", tmp_path / "cluster.toml", "--machine", f"127.0.0.{number}"]
        return start("emulate", tmp_path / f"workload{number}", "--out", tmp_path / f"run{number}", *where)

    with free_ports() as port:
        (tmp_path / "cluster.toml").write_text(CLUSTER.format(port=port))
        machines = [machine(2), machine(3), machine(4)]
        try:
            assert any("fault: kill" in line for line in machines[0].stdout)
            time.sleep(0.5)
            machines[2].kill()
            machines[2].communicate()
            time.sleep(2)
            shutil.rmtree(tmp_path / "run4")
            machines[2] = machine(4)
            for each in machines:
                succeed(each)
        finally:
            for each in machines:
                each.kill()

    run = tmp_path / "run2"
    for night in json.loads((run / "report.json").read_text())["nights"]:
        assert [device["outcome"] for device in night["devices"].values()] == ["merged"] * 8
        assert min(night["cpu_seconds"].values()) > 0
    assert len(list(run.glob("servers/*split*/server.log"))) == 2
    succeed(start("audit", run))


def test_a_round_waits_for_another_machines_device_that_will_wake_and_not_for_one_that_will_not(tmp_path):
    Authority.create(tmp_path / "authority")
    workload = calm_workload(tmp_path / "workload", devices=6, examples=60, nights=1)
    for_good, for_now = trouble_devices(workload, [{"silent_at": 0.1}, {"silent_at": 0.1, "silent_for_s": 20}])
    with free_ports() as port:
        (cluster := tmp_path / "cluster.toml").write_text(CLUSTER.format(port=port))
        machines = [
            start("emulate", workload, "--out", tmp_path / f"run{n}", "--cluster", cluster, "--machine", f"127.0.0.{n}")
            for n in (2, 3, 4)
        ]
        try:
            for each in machines:
                succeed(each)
        finally:
            for each in machines:
                each.kill()

    (night,) = json.loads((tmp_path / "run2/report.json").read_text())["nights"]
    assert night["why_closed"] == "only devices that the emulator had silenced were left (1)"
    assert night["devices"][for_now]["outcome"] == "merged" != night["devices"][for_good]["outcome"]


def test_a_file_that_is_shipped_again_from_its_start_loses_and_doubles_nothing(tmp_path):
    shipped = [(0, b"a\nb\n"), (4, b"c\n"), (0, b"a\nb\nd\n"), (6, b"e\n"), (0, b"f\n")]
    unpack([zlib.compress(msgspec.msgpack.encode([Piece("d/history.jsonl", *each)])) for each in shipped], tmp_path)
    assert (tmp_path / "d/history.jsonl").read_bytes() == b"a\nb\nc\nd\ne\nf\n"
