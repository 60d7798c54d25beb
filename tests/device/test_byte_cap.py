"""Nothing that a device repeats takes it past its cap."""

import asyncio
import datetime
import shutil
from unittest.mock import Mock

import pytest

from fleettune.device import adapter
from fleettune.device import servers as servers_module
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.disk import Disk, PendingUpdate
from fleettune.device.limits import DAY_S, Limits, Stopped
from fleettune.device.program import Device
from fleettune.device.servers import Servers
from fleettune.device.trainer import Trainer
from fleettune.ledger import records
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority, Credentials
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.downloads import Coordinator
from tests.support.limited import CAP, limited
from tests.support.nights import history, night
from tests.support.servers import running_servers, sums
from tests.support.site import running_site


def within_the_cap(traffic) -> None:
    assert traffic.up + traffic.down <= CAP


async def test_an_unanswered_update_waits_for_the_next_rounds_cap_and_is_saved_once(tmp_path, monkeypatch):
    def lose_the_answer(call, reply):
        within_the_cap(traffic)
        if call is calls.HAND_IN:
            raise TryAgain("lost")
        return reply

    monkeypatch.setattr(servers_module, "pause_s", lambda _: 0)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        device, traffic = limited(servers, "a", 8, lose_the_answer, bytes_a_night=CAP)
        await night(device)
        device, again = limited(servers, "a", 8, bytes_a_night=CAP)
        await night(device)
        assert not history(servers, "a", "acked") and again.up + again.down < CAP / 10

        await servers.ledger.propose(records.CloseRound(1, ""))
        await servers.open_round([])
        await night(device, after=1)
        assert history(servers, "a", "acked") and servers.ledger.state.devices["a"].position == 8
        assert device.progress["examples"] == (8, 8)


async def test_a_second_call_of_train_at_the_cap_waits_for_the_next_round_unless_it_is_raised(tmp_path, monkeypatch):
    def train(count: int, mb: float) -> int:
        with Trainer(tmp_path / "a", mb_a_night=mb) as trainer:
            return trainer.train("sums", sums(count), measure=False).acknowledged

    monkeypatch.setattr(Device, "_prepare", begin_to_wait := Mock(side_effect=Stopped))
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        addresses = servers.device("a", [])._servers._coordinators
        (tmp_path / "a/coordinators").write_text("\n".join(addresses))
        servers.trio.authority.issue("device", "a").save(tmp_path / "a/keys")
        assert await asyncio.to_thread(train, 8, 1000) == 8  # which downloads the model
        cap = 1 + Disk(tmp_path / "a").notes.spending[1] / 2**20
        assert await asyncio.to_thread(train, 200, cap) < 200 and not begin_to_wait.called
        await asyncio.to_thread(train, 200, cap)
        assert begin_to_wait.call_count == 1
        assert await asyncio.to_thread(train, 200, 1000) == 200


async def test_a_restore_that_brings_the_capped_rounds_number_again_does_not_make_it_wait(tmp_path):
    (disk := Disk(tmp_path / "a")).notes.spending, disk.notes.capped = (3, 1 << 30), (1, 1 << 30)
    disk.save_notes()
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        device = servers.device("a", sums(8), limits=Limits(bytes_a_night=1 << 30))
        device._waits_at_cap, device._prepare = True, Mock(side_effect=Stopped)
        assert await asyncio.to_thread(device.night) == 1


async def test_steps_that_are_taken_again_keep_to_the_cap(tmp_path):
    def lose_the_first_step(call, reply):
        within_the_cap(traffic)
        if call is calls.FORWARD and reply.stamp.step:
            return pb.ForwardReply(stamp=pb.Stamp(leg=reply.stamp.leg, version=reply.stamp.version, step=0))
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        device, traffic = limited(servers, "a", 400, lose_the_first_step, bytes_a_night=CAP)
        link, first_step = device._link.link, {}

        def answer_the_first_step_as_before(address, call, request, timeout_s, ask=link.call):
            if call in (calls.FORWARD, calls.BACKWARD) and not request.stamp.step:
                key = call.name, request.stamp.leg
                return first_step.get(key) or first_step.setdefault(key, ask(address, call, request, timeout_s))
            return ask(address, call, request, timeout_s)

        link.call = answer_the_first_step_as_before
        await night(device)
        assert history(servers, "a", "finished")[0]["why"] == "byte_cap"


async def test_a_device_that_waits_for_a_slot_keeps_to_the_cap(tmp_path):
    def tell_it_to_wait(call, reply):
        within_the_cap(traffic)
        if call is calls.CHECK_IN:
            traffic.down += 5000  # a new connection's handshake
            return pb.CheckInReply(call_again_s=0)
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        device, traffic = limited(servers, "a", 0, tell_it_to_wait, bytes_a_night=CAP)
        await night(device)
        assert history(servers, "a", "finished")[0]["why"] == "byte_cap"


@pytest.mark.parametrize(
    "coordinator", ["answers", "loses its replies", "has a schedule", "has a schedule and goes away"]
)
async def test_a_device_that_waits_a_day_for_the_next_round_keeps_to_the_cap(tmp_path, coordinator):
    def until_tomorrow(call, reply):
        if call is calls.HELLO:
            within_the_cap(traffic)
            if sum(slept_s) >= DAY_S:
                raise Stopped
            if coordinator == "loses its replies" or ("away" in coordinator and any(slept_s)):
                raise TryAgain("lost")
            reply.call_again_s, reply.next_round_s = 10, (DAY_S + 1 - sum(slept_s)) * ("schedule" in coordinator)
        return reply

    slept_s = []
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        device, traffic = limited(servers, "a", 400, bytes_a_night=CAP)
        await night(device)
        assert history(servers, "a", "finished")[0]["why"] == "byte_cap"
        device._link.after, device._limits.sleep = until_tomorrow, slept_s.append
        with pytest.raises(Stopped):
            await night(device, after=1)
    assert sum(slept_s) < DAY_S + (20 if "schedule" in coordinator else 5 * 3600)


async def test_what_the_application_fetches_is_counted(tmp_path, monkeypatch):
    def link_that_carries_a_whole_cap(_credentials, traffic=None):
        (traffic or Mock(down=0)).down += CAP
        return Mock()

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a", "keeps-it-open"])
        await night(limited(servers, "a", 0, bytes_a_night=CAP)[0])
        coordinator = Coordinator(state := tmp_path / "a")
        coordinator.release("c1", 5), coordinator.pretend_to_be_called(monkeypatch)
        monkeypatch.setattr(adapter, "GrpcLink", link_that_carries_a_whole_cap)
        assert (await asyncio.to_thread(adapter.fetch_adapter, state)).version == 5
        await night(limited(servers, "a", 8, bytes_a_night=CAP)[0])
        assert not history(servers, "a", "trained") and history(servers, "a", "finished")[-1]["why"] == "byte_cap"


def test_a_coordinator_with_a_schedule_says_when_a_device_at_its_cap_must_wake(tmp_path):
    opens_at = datetime.datetime.now() + datetime.timedelta(hours=10)
    with running_site(tmp_path, f"coordinator.opens_at={opens_at:%T}") as site:
        Trainer(tmp_path / "van", site.run("enroll", "van")).close()
        link = GrpcLink(Credentials.load(tmp_path / "van/keys"))
        hello = link.call(site.deployment.of_role("coordinator")[0].address, calls.HELLO, pb.HelloRequest(), 60)
        link.hang_up()
    assert hello.call_again_s < 3700 and 8.5 < hello.next_round_s / 3600 < 11.5  # the clocks may change meanwhile


def until_tomorrow(limits: Limits) -> None:
    """Its waits take no time, and it is stopped once they add up to a day."""
    waited_s = []
    limits.stopping = Mock(is_set=lambda: sum(waited_s) >= DAY_S)
    limits.stopping.wait = lambda seconds: waited_s.append(seconds) or limits.stopping.is_set()


@pytest.mark.parametrize("piece", [pb.FetchRequest(), pb.AdapterRequest(sha256=b"x")], ids=["model", "adapter"])
def test_a_download_on_a_link_that_drops_keeps_to_the_cap(piece):
    def drop(_address, call, *_):
        if call is calls.HELLO:
            return pb.HelloReply(protocol=calls.PROTOCOL)
        limits.traffic.down += 230_000
        within_the_cap(limits.traffic)
        raise TryAgain("dropped")

    until_tomorrow(limits := Limits(bytes_a_night=CAP))
    servers = Servers(Mock(call=drop), ["one", "two", "three"], "a", limits)
    with pytest.raises(Refused, match="its cap"):
        servers.fetch(piece) if isinstance(piece, pb.FetchRequest) else servers.adapter(piece)


@pytest.mark.parametrize(("lost_bytes", "is_repeated"), [(100, True), (230_000, False)])
def test_a_link_repeats_no_costly_call_by_itself(tmp_path, monkeypatch, lost_bytes, is_repeated):
    def drop(*_):
        limits.traffic.down += lost_bytes
        raise ConnectionError("dropped")

    link = GrpcLink(Authority.create(tmp_path).issue("device", "a"), (limits := Limits()).traffic)
    link._connections["coordinator"] = Mock(address="one", call=drop)
    monkeypatch.setattr("fleettune.wire.link.Connection", dial := Mock(side_effect=OSError))
    with pytest.raises(TryAgain):
        link.call("one", calls.FETCH, pb.FetchRequest(), 60)
    assert dial.called == is_repeated


@pytest.mark.parametrize("dropped", [calls.OPEN, calls.FORWARD, calls.BACKWARD], ids=lambda call: call.name)
async def test_a_legs_calls_on_a_link_that_drops_keep_to_the_cap(tmp_path, dropped):
    def drop(call, reply):
        within_the_cap(traffic)
        if call is dropped:
            traffic.down += max(CAP // 25, int(0.94 * CAP) - traffic.up - traffic.down)
            raise TryAgain("dropped")
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        device, traffic = limited(servers, "a", 40, drop, bytes_a_night=CAP)
        device._limits.sleep = Mock()
        await night(device)
        assert history(servers, "a", "finished")[0]["why"] == "byte_cap"


def test_a_device_with_no_room_for_the_model_keeps_to_the_cap_all_day(tmp_path, monkeypatch):
    def answer(_address, call, *_):
        trainer._limits.traffic.down += 2500
        within_the_cap(trainer._limits.traffic)
        if call is calls.HELLO:
            return pb.HelloReply(protocol=calls.PROTOCOL, call_again_s=10)
        return pb.CatalogueReply(hashes=[bytes(32)], sizes=[1000])

    Authority.create(tmp_path / "authority").issue("device", "a").save(tmp_path / "a/keys")
    (tmp_path / "a/coordinators").write_text("one")
    monkeypatch.setattr("fleettune.device.trainer.GrpcLink", lambda *_: Mock(call=answer))
    monkeypatch.setattr("os.fsync", lambda _: None)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: (1 << 30, 0, 4 << 20))
    with Trainer(tmp_path / "a", mb_a_night=CAP / 2**20) as trainer:
        until_tomorrow(trainer._limits)
        trainer.train_nightly()
    assert trainer._limits.traffic.down > CAP / 2


@pytest.mark.parametrize("pauses", [True, False])
def test_a_download_that_outlasts_a_round_keeps_to_the_next_rounds_cap(tmp_path, pauses):
    cap, by_round = 30 << 20, [0]

    def pause_over_the_opening() -> bool:
        if is_paused := len(by_round) == 1 and by_round[0] > cap / 10:
            by_round.append(0)
        return is_paused and pauses

    def answer(_address, call, *_):
        if call is calls.HELLO:
            return pb.HelloReply(protocol=calls.PROTOCOL, round=len(by_round), open=True)
        if call is calls.CATALOGUE:
            return pb.CatalogueReply(hashes=[bytes(32)], sizes=[3 * cap])
        if call is calls.FETCH:
            limits.traffic.down += calls.PIECE_BYTES
            by_round[-1] += calls.PIECE_BYTES
            return pb.FetchReply(data=bytes(calls.PIECE_BYTES), round=len(by_round))
        return pb.CheckInReply()

    limits = Limits(bytes_a_night=cap, not_now=pause_over_the_opening)
    (keys := Mock(bookmark_key=bytes(32), key_pem=b"key")).name = "a"
    device = Device(keys, ["coordinator"], tmp_path, None, lambda _: [], 1 << 25, "scanner", Mock(call=answer), limits)
    if device.night() == 1:
        device.night(after=1)
    assert cap / 2 < by_round[1] <= cap


async def test_a_fetch_counts_against_the_latest_round_though_the_device_has_not_heard_of_it(tmp_path):
    def spent_after(ask) -> int:
        with adapter.calling(tmp_path / "a") as (own, *_):
            ask(own)
        return AdapterFolder(tmp_path / "a").spent_by_fetch(1)

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        addresses = servers.device("a", [])._servers._coordinators
        (tmp_path / "a/coordinators").write_text("\n".join(addresses))
        servers.trio.authority.issue("device", "a").save(tmp_path / "a/keys")
        shutil.copytree(servers.base.folder, tmp_path / "a/model")
        first = await asyncio.to_thread(spent_after, lambda own: own.fetch(pb.FetchRequest()))
        assert 0 < first < await asyncio.to_thread(spent_after, lambda own: own.adapter(pb.AdapterRequest()))


def test_a_download_keeps_to_the_cap_on_a_link_that_drops_its_hellos_too():
    def drop(_address, call, *_):
        limits.traffic.down += 5_000 if call is calls.HELLO else 230_000
        assert limits.traffic.down <= CAP
        raise TryAgain("dropped")

    def sleep_until_tomorrow(seconds):
        slept_s.append(seconds)
        if sum(slept_s) >= DAY_S:
            raise Stopped

    limits, slept_s = Limits(bytes_a_night=CAP), []
    limits.sleep = sleep_until_tomorrow
    with pytest.raises((Refused, Stopped)):
        Servers(Mock(call=drop), ["one", "two", "three"], "a", limits).fetch(pb.FetchRequest())


def capped_device(folder, answer) -> Device:
    (keys := Mock(bookmark_key=bytes(32), key_pem=b"key")).name = "a"
    limits = Limits(bytes_a_night=CAP)
    return Device(keys, ["coordinator"], folder, None, lambda _: [], 1 << 25, "scanner", Mock(call=answer), limits)


@pytest.mark.parametrize(("epoch", "spent"), [(0, 1000), (1, 0)], ids=["lagging", "restored"])
def test_word_of_the_former_round_starts_the_count_again_only_after_a_restore(tmp_path, epoch, spent):
    said = [pb.HelloReply(protocol=calls.PROTOCOL, epoch=its, round=x) for its, x in ((0, 2), (epoch, 1), (epoch, 2))]
    device = capped_device(tmp_path, Mock(side_effect=said))
    device._servers.hello(), device._disk.note_round(0, 2)
    device._limits.traffic.up += 1000
    device._servers.hello(), device._servers.hello()
    assert device._limits.spending == (2, spent)


def test_an_update_that_has_waited_over_a_restart_counts_against_the_round_in_which_it_is_sent(tmp_path):
    def answer(_address, call, *_):
        if call is calls.HAND_IN:
            raise Stopped
        return pb.HelloReply(protocol=calls.PROTOCOL, round=2)

    device = capped_device(tmp_path, answer)
    device._limits.count_from(1)
    device._disk.put_pending(PendingUpdate(1, "c1", 0, ["aggregator"], pb.HandInRequest()))
    with pytest.raises(Stopped):
        device.night()
    assert device._limits.spending[0] == 2
