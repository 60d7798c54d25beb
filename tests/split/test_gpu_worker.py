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
from fleettune.split import server
from fleettune.split.settings import Settings
from fleettune.split.worker.engine import Engine, Setup
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused
from tests.support.emulation import calm_workload, start, succeed
from tests.support.models import random_examples
from tests.support.servers import running_servers


@pytest.fixture
def cpu_as_gpu(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "support/cpu_as_gpu"), prepend=os.pathsep)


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
    assert 0 < 4 * server.pool_for(context, Settings(gpu=True)).budget_bytes <= psutil.virtual_memory().total


async def test_no_memory_for_a_prediction_refuses_only_that_call(tmp_path, monkeypatch, cpu_as_gpu):
    monkeypatch.setenv("NO_MEMORY", str(no_memory := tmp_path / "no memory"))
    async with running_servers(tmp_path) as servers:
        await servers.start("coordinator", "coordinator")
        split = await servers.start("split", "split", gpu=True)
        await servers.until(lambda: split.vitals.member)
        ticket = pb.EvaluationTicket(
            device="a",
            versions=[pb.FixedVersion(rank=servers.recipe.version_rank)],
            expires_at=servers.ledger.now() + 600,
            server=split.name,
            server_address=split.address,
            codec=Codec.INT8,
        )
        given = servers.link("a"), servers.base, servers.seal.sign(ticket), random_examples(servers.base.config, 2)
        losses, worker = await asyncio.to_thread(losses_under, *given), split.vitals.member.worker
        no_memory.touch()
        with pytest.raises(Refused, match="no memory"):
            await asyncio.to_thread(losses_under, *given)
        no_memory.unlink()
        assert await asyncio.to_thread(losses_under, *given) == losses
        said = split.vitals.member
        await servers.until(lambda: split.vitals.member is not said)
        assert split.vitals.member.worker == worker


def test_a_night_on_two_gpus_learns_and_passes_its_audit(tmp_path, cpu_as_gpu):
    workload, run = calm_workload(tmp_path / "workload", devices=6, examples=96, nights=1), tmp_path / "run"
    servers = "--split-servers", 2, "--aggregators", 1, "--coordinators", 1
    succeed(start("emulate", workload, "--out", run, *servers, "--set", "split.gpu=true"))
    verdicts = json.loads(succeed(start("audit", run, "--json")))
    assert [verdict["outcome"] for verdict in verdicts] == ["held"] * 5
    succeed(start("score", run, "--losses-only"))
    score = json.loads((run / "score.json").read_text())["nights"][0]["tasks"]["damage"]
    assert score["loss"] < score["base_loss"] / 4
