"""A measurement that is making progress comes to an end, however often its tickets do."""

import asyncio
from unittest.mock import Mock

import pytest

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.training import measuring
from fleettune.model.codec import Codec
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from tests.split.test_leg import bench  # noqa: F401
from tests.support.gate import HeldBack
from tests.support.models import random_examples
from tests.support.split_bench import Bench

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def test_a_measurement_goes_on_where_anothers_revocation_stopped_it(bench: Bench, tmp_path):  # noqa: F811
    servers, split, rank = bench.servers, bench.split, bench.servers.recipe.version_rank
    versions = [pb.FixedVersion(number=n, weights=key, rank=rank) for n, key in [(7, bench.weights), (0, ""), (0, "")]]
    place = {"server": split.name, "server_address": split.address, "codec": Codec.INT8}
    ticket = pb.EvaluationTicket(device="slow", versions=versions, expires_at=servers.ledger.now() + 900, **place)
    asked = pb.MeasureReply(ticket=servers.seal.sign(ticket), cluster="c1", fresh=[pb.HeldBack(night=1, cluster="c1")])
    disk, link = Mock(held_back=HeldBack(), notes=Mock(model="m")), servers.link("slow")
    disk.held_back.nights.append(Mock(number=1, cluster="c1", examples=random_examples(servers.base.config, 24)))

    def report(passes_a_ticket: int) -> pb.MeasureRequest:
        passes, requests = [], []

        def call(address, call, request, timeout_s):
            passes.extend([request] * (call is calls.PREDICT))
            if len(passes) > passes_a_ticket:
                raise Refused(Reason.NO_SLOT, "this device is evaluating no version here")
            return link.call(address, call, request, timeout_s)

        def measure(request: pb.MeasureRequest) -> pb.MeasureReply:
            passes.clear(), requests.append(request)
            assert len(requests) < 100
            return pb.MeasureReply() if request.losses else asked

        limits = Mock(traffic=Mock(report=dict))
        (folder := tmp_path / str(passes_a_ticket)).mkdir()
        measurer = measuring.Measurer(Mock(call=call), servers.base, disk, AdapterFolder(folder), limits, 192)
        measuring.vote(Mock(measure=measure), measurer, disk, 1, limits)
        return requests[-1]

    assert await asyncio.to_thread(report, 1) == await asyncio.to_thread(report, 1000)
