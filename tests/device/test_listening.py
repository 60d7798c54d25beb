"""A device at its byte cap hears of a round that is opened by hand, on a line that carries nothing meanwhile."""

import asyncio
import socket
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.coordinator import listeners
from fleettune.device import servers as servers_module
from fleettune.device.disk import Disk
from fleettune.device.limits import DAY_S, Limits
from fleettune.device.servers import Servers
from fleettune.device.trainer import Trainer
from fleettune.ledger import records
from fleettune.wire import calls, connection
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import TryAgain
from tests.support.servers import running_servers, sums
from tests.support.site import until

CAP_MB = 4
CALL_BYTES = 5700


@asynccontextmanager
async def resting_at_its_cap(tmp_path, monkeypatch):
    """Yields the servers, the trainer, its call of `train`, and its link's bytes in each second of its listening."""

    def listen(link, request, each_second):
        servers.idle_line = link._connections["coordinator"]._socket
        return real(link, request, lambda: (quiet.append(link._connections["coordinator"]._meter.sent), each_second()))

    real, quiet = GrpcLink.listen, []
    monkeypatch.setattr(GrpcLink, "listen", listen)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        await servers.ledger.propose(records.CloseRound(1, ""))
        (disk := Disk(tmp_path / "a")).notes.spending, disk.notes.capped = (1, CAP_MB << 20), (1, CAP_MB << 20)
        disk.save_notes()
        (tmp_path / "a/coordinators").write_text("\n".join(servers.device("b", [])._servers._coordinators))
        servers.trio.authority.issue("device", "a").save(tmp_path / "a/keys")
        with Trainer(tmp_path / "a", mb_a_night=CAP_MB) as trainer:
            training = asyncio.create_task(asyncio.to_thread(trainer.train, "sums", sums(8), measure=False))
            try:
                await asyncio.to_thread(until, lambda: quiet, 60)
                yield servers, trainer, training, quiet
            finally:
                trainer.stop()
                await training


async def test_a_device_at_its_cap_trains_in_a_round_that_is_opened_by_hand(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "SILENCE_S", 4)
    async with resting_at_its_cap(tmp_path, monkeypatch) as (servers, _, training, quiet):
        await asyncio.to_thread(until, lambda: len(quiet) > connection.SILENCE_S, 60)
        await servers.open_round([])
        assert (await asyncio.wait_for(asyncio.shield(training), 120)).acknowledged == 8
        assert len(set(quiet)) == 1


async def test_a_device_whose_idle_line_breaks_dials_again_and_trains_in_the_next_round(tmp_path, monkeypatch):
    monkeypatch.setattr(servers_module, "CAPPED_PAUSE_S", 0.1)
    async with resting_at_its_cap(tmp_path, monkeypatch) as (servers, _, training, _):
        assert servers.idle_line.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        socket.socket.shutdown(servers.idle_line, socket.SHUT_RDWR)
        await servers.open_round([])
        assert (await asyncio.wait_for(asyncio.shield(training), 120)).acknowledged == 8


def call_through_an_outage(outage_s: float) -> list[tuple[float, int]]:
    """Returns the time of each try of a device that has spent its cap of 1 MB, and its bytes by then."""
    slept_s, tries, limits = [], [], Limits(bytes_a_night=1 << 20)

    def call(*_):
        limits.traffic.down += CALL_BYTES
        tries.append((sum(slept_s), limits.spending[1]))
        if sum(slept_s) < outage_s:
            raise TryAgain("this server cannot reach the store")
        return pb.HelloReply(protocol=calls.PROTOCOL)

    limits.sleep = slept_s.append
    while not limits.rest_owed_s(DAY_S):
        limits.traffic.down += 100
    Servers(Mock(call=call), ["a:1"], "van", limits).hello()
    return tries


@pytest.mark.parametrize("outage_s", [1, 300, 1800])
def test_a_device_at_its_cap_calls_again_soon_after_an_outage(outage_s):
    answered_at, _ = call_through_an_outage(outage_s)[-1]
    assert answered_at <= 2 * outage_s + servers_module.CAPPED_PAUSE_S


def test_a_device_at_its_cap_keeps_to_it_through_an_outage_of_a_day():
    assert max(spent for at, spent in call_through_an_outage(DAY_S)) <= 1 << 20


async def test_a_device_that_listens_can_be_stopped(tmp_path, monkeypatch):
    async with resting_at_its_cap(tmp_path, monkeypatch) as (_, trainer, training, _):
        trainer.stop()
        assert (await asyncio.wait_for(asyncio.shield(training), 60)).acknowledged == 0


async def test_a_coordinator_holds_one_call_for_each_name_and_only_so_many_until_it_stops(monkeypatch):
    monkeypatch.setattr(listeners, "MOST_LISTENERS", 2)
    service = listeners.Listeners(Mock(round=Mock(number=1)), AsyncMock(), stopping := asyncio.Event())
    request = pb.ListenRequest(round=1, seconds=3600)
    first, other, again, extra = (asyncio.create_task(service.listen(name, request)) for name in "abac")
    await asyncio.wait_for(asyncio.gather(first, extra), 60)
    assert not (other.done() or again.done())
    stopping.set()
    assert [reply.round for reply in await asyncio.wait_for(asyncio.gather(other, again), 60)] == [1, 1]
