"""Where the start gate cannot tell a safe start from an unsafe one. README.md lists these under "Known issues"."""

import asyncio
from contextlib import suppress
from dataclasses import replace

import pytest

from fleettune.store.gate_rules import Report, Step, decide
from fleettune.store.identity import identity_of, mark_disk
from fleettune.store.link import Link, NoAnswer
from fleettune.store.server import running_server, write_configuration
from fleettune.store.tls import tls_context
from tests.store.test_gate_rules import starters, stopped
from tests.support.store import running_trio

SOUND = {"log": (9, 9, 0), "blobs": (9, 9, 0)}


@pytest.mark.xfail(strict=True, reason="A node cannot tell its own disk from an old copy without both peers.")
def test_a_node_with_a_sound_disk_restarts_while_one_peer_is_down():
    assert decide(stopped(0, **SOUND), [Report(1, "b", is_running=True), None], 2).step is not Step.WAIT


@pytest.mark.xfail(
    strict=True, reason="Neither disk has all committed messages as such, and Raft logs are not spliced."
)
def test_a_node_can_lead_after_the_leaders_disk_is_lost_during_a_catch_up():
    behind, fetching = stopped(1, blobs=(6, 3, 0), log=(1, 0, 0)), stopped(2, blobs=(9, 1, 4), log=(1, 0, 0))
    if decide(fetching, [stopped(0), behind], 2).step is not Step.COPY:
        newest = max(starters([stopped(0), behind, fetching]), key=lambda each: each.position("blobs"))
        assert newest.holdings["blobs"].is_whole


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only its own gate stops it, and that must ask first.")
async def test_the_peers_of_a_replaced_node_do_not_hear_it_when_it_wakes(tmp_path):
    """Its server runs alone here, as it does from waking until its gate has an answer."""
    async with running_trio(tmp_path) as trio:
        await trio.wait_until_level()
        stray = replace(trio.nodes[2], folder=tmp_path / "given up", listen_host="127.0.0.2")
        stray.folder.mkdir()
        mark_disk(stray.data_folder, identity_of(trio.nodes[2].data_folder))
        write_configuration(stray)
        peer, own = (Link(node.local_address, tls_context(trio.credentials_folder)) for node in (trio.nodes[0], stray))
        await peer.listen("awake", (heard := []).append)
        with (stray.folder / "lock").open("ab") as lock, suppress(TimeoutError):
            async with running_server(stray, lock), asyncio.timeout(120):
                while not heard:
                    with suppress(NoAnswer):
                        await own.send("awake", b"")
                    await asyncio.sleep(0.05)
        await asyncio.gather(peer.close(), own.close())
    assert not heard
