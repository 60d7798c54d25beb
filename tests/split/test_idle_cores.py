"""A real worker lends its idle engine's core to the busy one."""

import asyncio
import os

import pytest

from fleettune.device.training.evaluation import losses_under
from fleettune.model import kernels
from fleettune.model.adapter import initial_adapter
from fleettune.model.codec import Codec
from fleettune.model.inference import Inference
from fleettune.model.recipe import Recipe
from fleettune.split.worker.idle_cores import useful_cores
from fleettune.wire import fleet_pb2 as pb
from tests.support.models import model_with_a_tokenizer, random_examples
from tests.support.servers import running_servers


@pytest.mark.skipif(not kernels.int8_build or len(os.sched_getaffinity(0)) < 2, reason="needs int8 and two cores")
async def test_an_engine_with_an_idle_ones_core_gives_the_whole_models_losses(tmp_path):
    base = model_with_a_tokenizer(tmp_path / "model", hidden_size=1024, intermediate_size=4608, num_hidden_layers=2)
    assert useful_cores(base.config) == 2
    examples = random_examples(base.config, 8)
    async with running_servers(tmp_path, base.folder) as servers:
        starts = servers.start("coordinator", "coordinator"), servers.start("split", "split", cores=2)
        _, split = await asyncio.gather(*starts)
        ticket = pb.EvaluationTicket(
            device="a",
            versions=[pb.FixedVersion(rank=Recipe.version_rank)],
            expires_at=servers.ledger.now() + 600,
            server=split.name,
            server_address=split.address,
            codec=Codec.INT8,
        )
        given = servers.link("a"), base, servers.seal.sign(ticket), examples
        [losses] = await asyncio.to_thread(losses_under, *given)
    whole = Inference(base, initial_adapter(base.config, Recipe.version_rank))
    assert losses == pytest.approx([whole.loss([each]) for each in examples], rel=0.02)
