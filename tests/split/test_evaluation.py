"""Forward passes through a real split server: they give the whole model's losses, and only to a ticket's bearer."""

import asyncio

import numpy as np

from fleettune.device.training.evaluation import losses_under
from fleettune.model.adapter import VERSION_CODEC, initial_adapter, pack, unpack
from fleettune.model.codec import Codec, encode
from fleettune.model.inference import Inference
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.support.models import random_adapter, random_examples
from tests.support.servers import running_servers


async def test_each_version_gives_its_own_losses_and_nothing_else_gets_through(tmp_path):
    async with running_servers(tmp_path) as servers:
        _, split = await asyncio.gather(servers.start("coordinator", "coordinator"), servers.start("split", "split"))
        base, rank = servers.base, servers.recipe.version_rank
        packed = pack(random_adapter(base.config, rank), VERSION_CODEC)
        adapters = (
            unpack(packed, base.config, range(base.config.layers), rank, VERSION_CODEC),
            initial_adapter(base.config, rank),
        )
        blobs = {7: await servers.store.blobs.put("test.0", packed), 0: ""}

        def ticket(lifetime_s: float = 600) -> pb.Sealed:
            versions = [pb.FixedVersion(number=number, weights=key, rank=rank) for number, key in blobs.items()]
            place = {"server": split.name, "server_address": split.address, "codec": Codec.INT8}
            expires_at = servers.ledger.now() + lifetime_s
            return servers.seal.sign(pb.EvaluationTicket(device="a", versions=versions, expires_at=expires_at, **place))

        async def answer(device: str, call, request) -> Reason | None:
            try:
                await asyncio.to_thread(servers.link(device).call, split.address, call, request, 30)
            except Refused as refusal:
                return refusal.reason

        def predict(version: int = 7, length: int = 3) -> pb.PredictRequest:
            hidden = encode(np.ones((3, base.config.width), np.float32), Codec.INT8)
            return pb.PredictRequest(version=version, lengths=[length], answers=[1], hidden=hidden)

        examples = random_examples(base.config, 6)
        losses = await asyncio.to_thread(losses_under, servers.link("a"), base, ticket(), examples)
        expected = np.array([[Inference(base, adapter).loss([each]) for each in examples] for adapter in adapters])
        assert np.abs(losses - expected).mean() < np.abs(expected[0] - expected[1]).mean() / 5
        assert await asyncio.to_thread(losses_under, servers.link("a"), base, ticket(), examples) == losses

        opening = {"ticket": ticket(), "version": 7, "examples": 1}
        for device, call, request, reason in [
            ("a", calls.PREDICT, predict(), Reason.NO_SLOT),
            ("b", calls.EVALUATE, pb.EvaluateRequest(**opening), Reason.NOT_YOURS),
            ("a", calls.EVALUATE, pb.EvaluateRequest(**opening | {"ticket": ticket(-60)}), Reason.EXPIRED),
            ("a", calls.EVALUATE, pb.EvaluateRequest(**opening | {"version": 8}), Reason.OVER_TICKET),
            ("a", calls.EVALUATE, pb.EvaluateRequest(**opening), None),
            ("a", calls.PREDICT, predict(version=0), Reason.STALE_STAMP),
            ("a", calls.PREDICT, predict(length=4), Reason.MALFORMED),
            ("a", calls.PREDICT, predict(), None),
            ("a", calls.PREDICT, predict(), Reason.NO_SLOT),
        ]:
            assert await answer(device, call, request) == reason
