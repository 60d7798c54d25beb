"""Where the start gate cannot tell a safe start from an unsafe one. README.md lists these under "Known issues"."""

import asyncio
import signal

import pytest

from fleettune.store.damage import find_damage
from fleettune.store.gate import vouch_for_disk
from fleettune.store.gate_rules import Report, Step, decide
from tests.store.test_gate_rules import stopped
from tests.store.test_gate_stall import lose_stream
from tests.store.test_holes import blob_file, change, fill, stop
from tests.store.test_power_cut import EMPTY, OLD, restart, shortened, steps
from tests.support.store import NODES, running_trio

SOUND = {"log": (9, 9, 0), "blobs": (9, 9, 0)}


@pytest.mark.xfail(strict=True, reason="A node cannot tell its own disk from an old copy without both peers.")
def test_a_node_with_a_sound_disk_restarts_while_one_peer_is_down():
    assert decide(stopped(0, **SOUND), [Report(1, "b", is_running=True), None], 2).step is not Step.WAIT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One shortened disk may as well have lost a file.")
def test_the_store_starts_after_a_power_cut_that_only_one_disk_can_explain():
    fetching, behind = stopped(1, blobs=(9, 2, 8), log=(1, 0, 0)), stopped(2, blobs=(2, 3, 0), log=(1, 0, 0))
    assert Step.MARK_END in steps(shortened(0, 4, 8), fetching, behind)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Unmarked, both may have been fetching from the third.")
@pytest.mark.parametrize("third", [EMPTY, OLD], ids=["empty", "old"])
def test_so_it_does_if_two_can_but_are_not_yet_marked_whole_and_the_third_is_empty_or_behind(third):
    assert Step.MARK_END in steps(shortened(0, 4, 8), shortened(1, 4, 7), third)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a gate's next two looks show it.")
async def test_a_leader_that_loses_a_file_of_messages_while_it_runs_leads_no_more(tmp_path):
    async with running_trio(tmp_path) as trio:
        await fill(trio)
        await restart(trio, 0)
        await trio.make_leader(0)
        trio.processes[0].send_signal(signal.SIGSTOP)  # only the gate, which stays between two looks
        blob_file(trio, 0).unlink()
        assert await trio.leader("BLOBS") != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing tells a torn fetch from a damaged file.")
async def test_what_a_power_cut_tears_of_a_fetch_is_no_damage(tmp_path):
    async with running_trio(tmp_path) as trio:
        await fill(trio)
        stop(trio, *NODES)
        change(blob_file(trio, 0, 3), lambda data: data[:-5000] + bytes(5000))
        blob_file(trio, 0, 4).write_bytes(b"")
        blob_file(trio, 0).with_name("index.db").unlink()
        assert not find_damage(trio.nodes[0].data_folder)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A log is copied only when all three gates answer.")
async def test_a_vouched_pair_goes_on_alone_though_one_has_no_log_of_a_stream_yet(tmp_path, capfd):
    async with running_trio(tmp_path) as trio, asyncio.timeout(300):
        await fill(trio, 1)
        trio.kill(*NODES)
        lose_stream(trio.nodes[2], "LOG", keep_folders=False)
        for node in trio.nodes[1:]:
            vouch_for_disk(node.folder)
        trio.start(1, 2)
        said = ""
        while not trio.server(2):
            assert "vouching cannot help" not in (said := said + capfd.readouterr().err)
            await asyncio.sleep(0.1)
        await (await trio.connect()).log.append(b"after")
