"""Open bugs of backups, restores and a device's own guards. Each test asserts what is right, and fails today."""

import os
from unittest.mock import Mock

import pytest

from fleettune.device.limits import Limits
from fleettune.device.program import Device
from fleettune.errors import UserError
from fleettune.ops.operator import recovery
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from tests.support.backups import Night
from tests.support.site import restore, running_site
from tests.support.store import running_trio


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 915")
def test_a_device_that_is_paused_in_mid_download_keeps_to_the_next_rounds_cap(tmp_path):
    cap, by_round = 30 << 20, [0]

    def pause_over_the_opening() -> bool:
        if is_paused := len(by_round) == 1 and by_round[0] > cap / 10:
            by_round.append(0)
        return is_paused

    def answer(_address, call, *_):
        if call is calls.HELLO:
            return pb.HelloReply(protocol=calls.PROTOCOL, round=len(by_round), open=True)
        if call is calls.CATALOGUE:
            return pb.CatalogueReply(hashes=[bytes(32)], sizes=[3 * cap])
        if call is calls.FETCH:
            limits.traffic.down += calls.PIECE_BYTES
            by_round[-1] += calls.PIECE_BYTES
            return pb.FetchReply(data=bytes(calls.PIECE_BYTES))
        return pb.CheckInReply()

    limits = Limits(bytes_a_night=cap, not_now=pause_over_the_opening)
    (keys := Mock(bookmark_key=bytes(32), key_pem=b"key")).name = "a"
    device = Device(keys, ["coordinator"], tmp_path, None, lambda _: [], 1 << 25, "scanner", Mock(call=answer), limits)
    if device.night() == 1:
        device.night(after=1)
    assert by_round[1] <= cap


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 921")
def test_a_night_that_was_rolled_back_is_not_trained_again_after_a_restore(tmp_path):
    with running_site(tmp_path) as site:
        site.write("a/monday.jsonl", 40)
        site.device("a")
        site.run("open", "--wait")
        monday = site.json("versions")[-1]["version"]
        site.run("backup", "monday")
        site.write("a/tuesday.jsonl", 24)
        site.run("open", "--wait")
        site.run("rollback", "c1", monday)

        restore(site, "monday")
        if again := site.json("open", "--wait")["examples"]:
            pytest.fail(f"{again} examples were trained again")  # a command that fails is an AssertionError


@pytest.mark.xfail(strict=True, raises=UserError, reason="bug 945")
async def test_a_log_that_has_gone_back_within_a_night_is_backed_up(tmp_path):
    """The blobs are ahead of the log: they hold a later version, and the log's own head has been swept."""
    async with running_trio(tmp_path) as trio:
        await (night := Night(store := await trio.connect())).new_version()
        head = await night.new_version()
        await store.blobs.put(f"version-c1.{night.state.clusters['c1'].head.generation + 50}", os.urandom(30_000))
        await store.blobs.delete(head)
        assert (await recovery.back_up(store, tmp_path / "backup")).lost_versions
