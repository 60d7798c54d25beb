"""A gate's calls to its peers, on the event loop that servers use."""

import asyncio
import gc
import itertools
import socket
import time
from contextlib import suppress

import uvloop

from fleettune.store.replica import Disk
from fleettune.store.startup.gate import Gate
from fleettune.store.startup.rules import Report
from tests.support.store import Trio


def test_a_peer_that_hangs_up_as_the_call_is_given_up_leaves_no_traceback(tmp_path):
    trio, complaints = Trio(tmp_path, 1 << 30, 0, False, None), []
    gate, peer = Gate(trio.nodes[0], Disk(trio.nodes[0])), trio.nodes[1].address

    async def call_at_every_turn() -> None:
        asyncio.get_running_loop().set_exception_handler(lambda _, complaint: complaints.append(complaint["message"]))
        for hangs_up, gives_up in itertools.product(range(6), repeat=2):
            call = asyncio.create_task(gate._ask(peer))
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

    with trio.claims, socket.create_server((peer.host, peer.gate_port)) as listener:
        listener.setblocking(False)
        uvloop.run(call_at_every_turn())
    assert not complaints


def test_a_node_that_stops_while_it_answers_a_peer_leaves_no_traceback(tmp_path):
    trio, complaints = Trio(tmp_path, 1 << 30, 0, False, None), []
    gate, peer = (Gate(node, Disk(node)) for node in trio.nodes[:2])
    gate._report = Report(0, "spell")

    async def stop_in_mid_answer() -> None:
        asyncio.get_running_loop().set_exception_handler(lambda _, complaint: complaints.append(complaint["message"]))
        async with gate.listening(), peer._call(trio.nodes[0].address):
            for task in (others := asyncio.all_tasks() - {asyncio.current_task()}):
                task.cancel()  # as at the end of `run`
            await asyncio.wait(others)

    with trio.claims:
        uvloop.run(stop_in_mid_answer())
    assert not complaints
