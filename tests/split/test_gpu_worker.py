"""A worker with `split.gpu` never falls back to a core, trains a night, and outlasts running out of memory."""

import asyncio
import json
import os
import secrets
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
import torch

from fleettune.device.training.evaluation import losses_under
from fleettune.errors import UserError
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.codec import Codec
from fleettune.model.gpu import claim
from fleettune.model.recipe import Recipe
from fleettune.ops.launch.deployment import split_servers_for
from fleettune.split import server, slot
from fleettune.split.settings import Settings
from fleettune.split.worker.engine import Engine, Setup
from fleettune.split.worker.engines import GPU_DEPTH
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.emulation import calm_workload, start, succeed
from tests.support.mishaps import Mishaps
from tests.support.models import random_examples
from tests.support.servers import running_servers
from tests.support.split_bench import running_bench
from tests.support.worker_cluster import DEVICES, ROUNDING, Cluster


@pytest.fixture
def cpu_as_gpu(tmp_path, monkeypatch):
    mishaps = Mishaps(tmp_path, monkeypatch)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "support/cpu_as_gpu"), prepend=os.pathsep)
    return mishaps


def begin_with(monkeypatch, *addresses):
    monkeypatch.setattr(claim, "_bus_addresses", lambda: list(addresses))
    Engine(Setup(model=str(SMALL_MODEL), rank=32, cut=1, gpu=True, graphs_bytes=None, longest_piece_s=1)).begin(True)


@pytest.mark.parametrize("addresses", [(), (None,)], ids=["none", "too old"])
def test_no_gpu_is_an_error(monkeypatch, addresses):
    with pytest.raises(UserError, match="no GPU with bfloat16"):
        begin_with(monkeypatch, *addresses)


@pytest.mark.skipif(torch.cuda.is_available(), reason="needs a PyTorch that cannot use a GPU")
def test_an_unusable_or_taken_gpu_is_an_error(monkeypatch):
    address = secrets.token_hex(8).encode()
    with pytest.raises(UserError, match="PyTorch cannot use cuda:0"):
        begin_with(monkeypatch, address)
    with pytest.raises(UserError, match="every GPU is taken"):
        begin_with(monkeypatch, address)


def test_the_slots_of_all_gpus_fit_the_host(monkeypatch):
    monkeypatch.setattr(server, "count_gpus", lambda: 4)
    context = SimpleNamespace(base=BaseModel(SMALL_MODEL), recipe=Recipe(), token_limit=192, cores=1)
    servers = split_servers_for(4, settings := Settings(gpu=True))
    assert 0 < servers * server.pool_for(context, settings).budget_bytes <= psutil.virtual_memory().total


def measuring(servers, split, device):
    """The arguments of `losses_under`."""
    ticket = pb.EvaluationTicket(
        device=device,
        versions=[pb.FixedVersion(rank=servers.recipe.version_rank)],
        expires_at=servers.ledger.now() + 600,
        server=split.name,
        server_address=split.address,
        codec=Codec.INT8,
    )
    return servers.link(device), servers.base, servers.seal.sign(ticket), random_examples(servers.base.config, 2)


async def test_no_memory_for_a_prediction_refuses_only_that_call(tmp_path, monkeypatch, cpu_as_gpu):
    monkeypatch.setenv("NO_MEMORY", str(no_memory := tmp_path / "no memory"))
    async with running_servers(tmp_path) as servers:
        await servers.start("coordinator", "coordinator")
        split = await servers.start("split", "split", gpu=True)
        await servers.until(lambda: split.vitals.member)
        given = measuring(servers, split, "a")
        losses, worker = await asyncio.to_thread(losses_under, *given), split.vitals.member.worker
        no_memory.touch()
        with pytest.raises(Refused, match="no memory"):
            await asyncio.to_thread(losses_under, *given)
        no_memory.unlink()
        assert await asyncio.to_thread(losses_under, *given) == losses
        said = split.vitals.member
        await servers.until(lambda: split.vitals.member is not said)
        assert split.vitals.member.worker == worker


async def test_steps_on_two_gpus_equal_peft_whichever_engine_is_lost(tmp_path, monkeypatch, cpu_as_gpu):
    monkeypatch.setattr(slot, "UNLISTED_S", 600)  # a real owner calls the roll while both GPUs are beginning
    async with running_bench(tmp_path) as bench:
        await bench.servers.start("split", "gpus", "with gpus", cores=2, gpu=True)
        assert await (cluster := Cluster(bench, "gpus")).step() == await cluster.step() == DEVICES
        assert await cluster.error() < ROUNDING
        plans = ("applying", "paused"), ("forward", "killed"), ("backward", "paused"), ("write_sum", "killed")
        for plan in *plans, ("backward", "fails"):
            cluster = Cluster(bench, "gpus", "split")
            cpu_as_gpu.plan(*plan)
            passes = await cluster.step()
            assert not cpu_as_gpu.to_come and (passes < DEVICES or plan[0] != "write_sum")
            assert await cluster.step() == DEVICES and await cluster.error() < ROUNDING


async def test_no_call_waits_for_a_gpu_that_is_slow_to_begin(tmp_path, monkeypatch, cpu_as_gpu, capfd):
    monkeypatch.setenv("MISHAPS_STUCK_S", "5")
    async with running_bench(tmp_path) as bench:
        cpu_as_gpu.plan("claiming", "waits", seconds=7)
        cpu_as_gpu.plan("beginning", "waits", seconds=7)
        gpu = await bench.servers.start("split", "gpu", "with a gpu", gpu=True)
        assert "an engine has ended" not in capfd.readouterr().err
        cpu_as_gpu.plan("beginning", "waits")
        given = [measuring(bench.servers, gpu, f"d{at}") for at in range(GPU_DEPTH + 2)]
        cpu_as_gpu.plan("predict", "paused")
        for some in given, given[:1]:
            calls = (asyncio.to_thread(losses_under, *each) for each in some)
            errors = await asyncio.gather(*calls, return_exceptions=True)
            assert {*map(str, errors)} == {f"split at {gpu.address}: an engine was lost"}


def test_a_night_on_two_gpus_learns_and_passes_its_audit(tmp_path, cpu_as_gpu):
    workload, run = calm_workload(tmp_path / "workload", devices=6, examples=96, nights=1), tmp_path / "run"
    servers = "--split-servers", 2, "--aggregators", 1, "--coordinators", 1
    succeed(start("emulate", workload, "--out", run, *servers, "--set", "split.gpu=true"))
    verdicts = json.loads(succeed(start("audit", run, "--json")))
    assert [verdict["outcome"] for verdict in verdicts] == ["held"] * 5
    succeed(start("score", run, "--losses-only"))
    score = json.loads((run / "score.json").read_text())["nights"][0]["tasks"]["damage"]
    assert score["loss"] < score["base_loss"] / 4
