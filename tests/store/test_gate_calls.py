"""A gate's calls to its peers, on the event loop that servers use."""

import asyncio
import gc
import itertools
import socket
import threading
import time
from contextlib import suppress
from dataclasses import replace
from types import SimpleNamespace

import uvloop

from fleettune.store import segments
from fleettune.store.blobs.calls import Peer, Request, Status, tls_for
from fleettune.store.blobs.node import running_blob_node
from fleettune.store.generation import Generation
from fleettune.store.node import listening
from fleettune.store.replica import Disk
from fleettune.store.startup import gate as gates
from fleettune.store.startup.gate import Gate
from fleettune.store.startup.rules import Report, Step, decide
from tests.support.store import Trio


def test_a_peer_that_hangs_up_as_the_call_is_given_up_leaves_no_traceback(tmp_path):
    trio, complaints = Trio(tmp_path, 1 << 30, 0, False, None), []
    gate, peer = Gate(trio.nodes[0], Disk(trio.nodes[0])), trio.nodes[1].address

    async def call_at_every_turn() -> None:
        asyncio.get_running_loop().set_exception_handler(lambda _, complaint: complaints.append(complaint["message"]))
        for hangs_up, gives_up in itertools.product(range(6), repeat=2):
            call = asyncio.create_task(gate._ask(gate._peers[0]))
            for turn in range(10):
                if turn == gives_up:
                    call.cancel()
                if turn >= hangs_up:
                    with suppress(BlockingIOError):
                        listener.accept()[0].close()
                await asyncio.sleep(0)
                time.sleep(0.001)
            await asyncio.wait([call])
        del call
        gc.collect()

    with trio.claims, socket.create_server((peer.host, peer.port)) as listener:
        listener.setblocking(False)
        uvloop.run(call_at_every_turn())
    assert not complaints


def test_a_node_that_stops_while_it_answers_a_peer_leaves_no_traceback(tmp_path):
    trio, complaints = Trio(tmp_path, 1 << 30, 0, False, None), []
    (node := trio.nodes[0]).folder.mkdir()
    peer = Peer(node.address, tls_for(trio.credentials_folder))

    async def stop_in_mid_answer() -> None:
        asyncio.get_running_loop().set_exception_handler(lambda _, complaint: complaints.append(complaint["message"]))
        async with running_blob_node(replace(node, blobs="folder")) as blobs, listening(node, blobs):
            assert (await peer.call(Request("report"))).status is Status.OK
            for task in (others := asyncio.all_tasks() - {asyncio.current_task()}):
                task.cancel()  # as at the end of `run`
            await asyncio.wait(others)

    with trio.claims:
        uvloop.run(stop_in_mid_answer())
    assert not complaints


async def test_peers_wait_for_a_node_that_is_checking_its_disk_and_pair_without_one_whose_disk_hangs(
    tmp_path, monkeypatch
):
    """Bug 2470: the first of a pair to check its disk took the other for gone, and paired with the third, for ever."""
    trio, clock = Trio(tmp_path, 1 << 30, 0, False, None), SimpleNamespace(now=0.0)
    (node := trio.nodes[0]).data_folder.mkdir(parents=True)
    for _ in range(3):
        segments.Segments(node.data_folder).write()
    await (disk := Disk(node)).open()
    gate = Gate(node, disk)
    gate._me = Report(0, "ran", generation=Generation(1, 0, members=(0, 1)))
    is_reading, may_go_on, contents = threading.Semaphore(0), threading.Semaphore(0), segments._contents

    def slowly(path):
        if path.suffix == ".log":
            is_reading.release()
            may_go_on.acquire(timeout=60)
        return contents(path)

    def what_the_quicker_does() -> Step:
        return decide(Report(1, "quicker", has_run=True), [gate.report(), Report(2, "third", has_run=True)]).step

    monkeypatch.setattr(segments, "_contents", slowly)
    monkeypatch.setattr(gates, "time", SimpleNamespace(monotonic=lambda: clock.now, time_ns=time.time_ns))
    with trio.claims:
        gate.keep_answering()
        waiting, steps = asyncio.create_task(gate.wait_for_leave_to_start()), []
        for file_takes_s in (5, 5, 7):
            await asyncio.to_thread(is_reading.acquire)
            clock.now += file_takes_s
            steps.append(what_the_quicker_does())
            may_go_on.release()
        waiting.cancel()
    assert steps == [Step.WAIT, Step.WAIT, Step.FOUND]
