"""What needs no running deployment."""

import socket

import numpy as np
import pytest
from click.testing import CliRunner
from safetensors.numpy import load_file, save_file

from fleettune.cli import main
from fleettune.device import disk
from fleettune.device.memory import spare_bytes
from fleettune.ledger import recovery
from fleettune.ledger import state as ledger
from fleettune.ledger.review import Review
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.gpu import claim
from fleettune.model.parts import identity_of
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.heldout import is_worse


@pytest.mark.parametrize("count", [1, 2, 3, 5])
def test_init_spreads_the_store_and_writes_a_file_that_can_be_moved(tmp_path, count):
    hosts = [f"--host=m{index}.example.com" for index in range(count)]
    assert CliRunner().invoke(main, ["init", str(tmp_path / "here"), *hosts]).exit_code == 0
    deployment = Deployment.load((tmp_path / "here").rename(tmp_path / "there") / "cluster.toml")
    assert len({node.host for node in deployment.of_role("store")}) == min(count, 3)
    assert all(deployment.keys_of(server).is_dir() for server in deployment.servers.values())
    assert len({server.host for server in deployment.of_role("split")}) == count


def test_init_does_not_size_other_machines_by_its_own_cores(tmp_path, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(6))
    for name, options, counts in (("unsaid", [], [5, 1]), ("said", ["--cores=3"], [2, 2])):
        said = CliRunner().invoke(
            main, ["init", str(tmp_path / name), "--host", socket.gethostname(), "--host=far", *options]
        )
        servers = Deployment.load(tmp_path / name / "cluster.toml").of_role("split")
        assert [sum(x.cores for x in servers if x.host == host) for host in (socket.gethostname(), "far")] == counts
        assert ("one core each" in said.output) == (not options)


@pytest.fixture
def two_gpus(monkeypatch):
    monkeypatch.setattr(claim, "_bus_addresses", lambda: [b"first", None, b"third"])


def test_init_offers_the_gpus_that_it_finds_and_takes_them_when_asked(tmp_path, two_gpus):
    assert "`split = 2`" in CliRunner().invoke(main, ["init", str(tmp_path / "cores")]).output
    assert not Deployment.load(tmp_path / "cores/cluster.toml").split.gpu
    assert "its cores" not in CliRunner().invoke(main, ["init", str(tmp_path / "gpus"), "--gpus=2"]).output
    deployment = Deployment.load(tmp_path / "gpus/cluster.toml")
    assert deployment.split.gpu and sum(server.cores for server in deployment.of_role("split")) == 2


@pytest.mark.parametrize(("gpus", "compiler", "advice"), [(3, "sh", "2 of the 3"), (2, "no-such-cc", "C compiler")])
def test_init_refuses_gpus_that_could_not_compute(tmp_path, monkeypatch, two_gpus, gpus, compiler, advice):
    monkeypatch.setenv("CC", compiler)
    result = CliRunner().invoke(main, ["init", str(tmp_path), f"--gpus={gpus}"])
    assert result.exit_code == 1 and advice in result.stderr
    assert not (tmp_path / "authority").exists()


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        (["init", "--set", "split.slot=3"], "write slots"),
        (["init", "--set", "coordinator.opens_at=late"], "opens_at"),
        (["init", "--model", "nowhere"], "nowhere"),
        (["up"], "fleettune init"),
        (["device", "--data", "."], "give it a token"),
    ],
)
def test_a_mistake_gets_one_line_and_no_cluster(tmp_path, monkeypatch, arguments, advice):
    monkeypatch.chdir(tmp_path)
    result = CliRunner().invoke(main, arguments)
    assert result.exit_code == 1 and advice in result.stderr and result.stderr.count("\n") == 1
    assert not (tmp_path / "authority").exists()


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        (["ask", "task", "caf\udce9"], "not UTF-8"),
        (["revoke", "caf\udce9"], "not UTF-8"),
        (["status", "--device", "caf\udce9"], "not UTF-8"),
        (["enroll", "north", "--depot", str(2**64)], "not in the range"),
    ],
)
def test_an_argument_that_no_record_could_hold_is_refused(tmp_path, monkeypatch, arguments, advice):
    monkeypatch.chdir(tmp_path)
    result = CliRunner().invoke(main, arguments)
    assert result.exit_code == 2 and advice in result.stderr


def test_a_model_is_the_same_however_it_is_sharded(tmp_path):
    tensors = list(load_file(SMALL_MODEL / "model.safetensors").items())
    for shard in range(3):
        save_file(dict(tensors[shard::3]), tmp_path / f"{shard}.safetensors")
    for name in ("config.json", "tokenizer.json"):
        (tmp_path / name).symlink_to(SMALL_MODEL / name)
    assert identity_of(BaseModel(tmp_path)) == identity_of(BaseModel(SMALL_MODEL))


def test_a_device_takes_half_of_what_its_tightest_limit_leaves(tmp_path):
    def write(files: dict[str, str]) -> None:
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text)

    write({"proc/meminfo": "MemTotal: 8388608 kB\nMemAvailable: 4194304 kB\n"})
    assert spare_bytes(tmp_path) == 2 << 30
    write({"proc/self/cgroup": "0::/outer/inner\n"})
    for group, limit in {"outer": 640 << 20, "outer/inner": "max"}.items():
        write(
            {
                f"sys/fs/cgroup/{group}/memory.max": f"{limit}\n",
                f"sys/fs/cgroup/{group}/memory.stat": f"anon {128 << 20}\n",
            }
        )
    assert spare_bytes(tmp_path) == 256 << 20


def test_spare_memory_keeps_to_a_control_group_of_version_1(tmp_path):
    for name, text in {
        "proc/meminfo": "MemAvailable: 4194304 kB\n",
        "proc/self/cgroup": "5:cpu,cpuacct:/\n4:memory:/docker/abc\n0::/\n",
        "sys/fs/cgroup/memory/memory.limit_in_bytes": f"{640 << 20}\n",
        "sys/fs/cgroup/memory/memory.stat": f"rss 1\ntotal_rss {128 << 20}\n",
    }.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert spare_bytes(tmp_path) == 256 << 20


def test_a_device_s_history_stops_growing(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "HISTORY_BYTES", 1000)
    own = disk.Disk(tmp_path)
    for night in range(500):
        own.trim_history()
        own.record(night, "finished")
    assert 1000 < sum(path.stat().st_size for path in tmp_path.iterdir()) < 2300


def test_noise_is_not_worse_but_a_steady_rise_is():
    random = np.random.default_rng(0)
    old_E, noise_E = random.uniform(0, 3, 100), random.normal(0, 0.5, 100)
    assert not is_worse(old_E + noise_E - noise_E.mean() + 0.06, old_E)
    assert is_worse(old_E + 0.06, old_E) and is_worse(old_E + 0.02, old_E)


@pytest.mark.parametrize(("outcome", "weights"), [("released", "w2"), ("held", "w1")])
def test_a_newest_version_that_the_backup_lacks_gives_way_to_the_last_release_that_it_has(outcome, weights):
    kept = {night: ledger.Version(10 * night, night, f"w{night}", 32) for night in (1, 2, 3)}
    state = ledger.State(sequence=40, clusters={"c1": (cluster := ledger.Cluster(kept[3], kept=kept))})
    cluster.released = kept[3]
    for night, each in {1: "released", 2: outcome, 3: "released"}.items():
        cluster.reviews.append(Review("c1", night, 10 * night, f"w{night}", each, "", 1, {}))
    recovery.do_without(state, {"w3"})
    assert cluster.head == ledger.Version(40, 4, weights, 32)
    assert recovery.needed_blobs(state) == {"w1", "w2"}


@pytest.mark.parametrize(
    "command", ["plan --epsilon nan", "plan --store-mb-s inf", "release damage --share nan", "device --mb-a-night inf"]
)
def test_an_option_refuses_a_number_that_is_not_finite(command):
    result = CliRunner().invoke(main, command.split())
    assert result.exit_code == 2 and "is not a finite number" in result.output
