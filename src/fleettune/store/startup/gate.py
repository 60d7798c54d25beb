"""The start gate: it tells its peers where this node stands, and holds the server back until it is safe to start.

It elects nobody and orders nothing. The reasoning is in `rules`.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.store.blobs.calls import Peer, Request, Status, tls_for
from fleettune.store.errors import StoreUnavailable
from fleettune.store.generation import Generation
from fleettune.store.identity import identity_of, new_stamp
from fleettune.store.log import status_of_node
from fleettune.store.replica import Disk
from fleettune.store.segments import Marks
from fleettune.store.server import BLOBS_VOUCHED_FILE, DATA_FOLDER, LOG_VOUCHED_FILE, StoreNode
from fleettune.store.startup.routes import Routes
from fleettune.store.startup.rules import Decision, Report, decide, entering, has_stalled, must_stop, started
from fleettune.store.stream import open_stream
from fleettune.store.tls import tls_context

logger = logging.getLogger(__name__)

_QUICKEST_POLL_S, _SLOWEST_POLL_S = 0.1, 1.0
_LEAST_PATIENCE_S, _MOST_PATIENCE_S = 2.0, 6.0
_decode_report: Callable[[str], Report | None] = msgspec.json.Decoder(Report | None).decode


def vouch_for_disk(folder: Path) -> None:
    """Records the operator's word that this node's disk has lost nothing. It holds for one start."""
    if not identity_of(folder / DATA_FOLDER):
        raise UserError(f"{folder} holds no store: vouch only for a node that still has its own disk.")
    (folder / LOG_VOUCHED_FILE).touch()
    (folder / BLOBS_VOUCHED_FILE).touch()


class Gate:
    def __init__(self, node: StoreNode, disk: Disk) -> None:
        self.routes = Routes(node.credentials_folder)
        self._node, self._disk, self._vouched = node, disk, node.folder / LOG_VOUCHED_FILE
        self._peers = [Peer(address, tls_for(node.credentials_folder)) for address in node.peers]
        self._me: Report | None = None
        self._patience_s = _LEAST_PATIENCE_S  # for a peer's answer; it grows, since the peer may only be busy
        self._has_run, self._stalls = False, 0
        self._silent_at = math.inf

    def report(self) -> Report | None:
        """None before the node has first checked its disk, and while that has failed or hangs."""
        if self._me is None or time.monotonic() > self._silent_at:
            return None
        marks = self._disk.segments.marks if self._me.generation else self._me.marks
        return replace(self._me, marks=marks, reached=self.routes.peers)

    async def wait_for_leave_to_start(self) -> tuple[Generation, bool]:
        """Returns the generation to run in, and whether this node is one of its founders.

        Call it while the server is stopped. On return the peers are told that it runs. Raises `OSError` if the disk
        cannot be used.
        """
        has_run, self._has_run = self._has_run, False
        before = self._disk.segments.marks if has_run else Marks()
        await self._disk.open(self.keep_answering)
        waiting = Report(
            index=self._node.index,
            spell=new_stamp(),
            since_ns=time.time_ns(),
            identity=self._disk.segments.identity,
            marks=(marks := self._disk.segments.marks),
            holes=self._disk.segments.holes,
            has_run=has_run and marks.merged(before) == marks,
            route_certificate=self.routes.certificate,
        )
        reason, pause = "", _QUICKEST_POLL_S
        while True:
            self._me = me = replace(waiting, is_vouched=self._vouched.exists())
            self._silent_at = math.inf
            decision = decide(me, await self._peers_at_one_moment())
            if decision.reason != reason:
                reason, pause = decision.reason, _QUICKEST_POLL_S
                logger.info("%s: %s: %s", self._node.name, decision.step.value, reason)
            if (generation := decision.generation) and (decision.invited or await self._peers_hold_all(generation)):
                await self._enter(me, decision)
                return generation, bool(decision.invited)
            await asyncio.sleep(pause)
            pause, self._patience_s = min(1.2 * pause, _SLOWEST_POLL_S), min(1.2 * self._patience_s, _MOST_PATIENCE_S)

    async def wait_for_call_to_stop(self, is_idle: Callable[[], Awaitable[bool]]) -> None:
        """`is_idle` says whether the log would take an entry, and has confirmed all that it has taken."""
        stuck_s, progress = 0.0, -1
        while True:
            began, peers, me = time.monotonic(), await self._ask_peers(), self.report()
            assert me is not None
            if reason := must_stop(me, peers):
                break
            lasts = [each.marks.last for each in peers if each and each.generation == me.generation]
            before, progress = progress, max(progress, sorted([0, me.marks.last, *lasts])[-2])
            if not lasts and None in peers:
                stuck_s = 0.0  # and it writes nothing: a cut-off leader takes seconds to undo each write
            elif 0 <= before < progress or await is_idle():
                stuck_s, self._stalls = 0.0, 0
            else:  # if the look took longer, it was this process that stood still
                stuck_s += _SLOWEST_POLL_S + min(time.monotonic() - began, _MOST_PATIENCE_S)
                if has_stalled(stuck_s, self._stalls, is_a_peer_silent=None in peers):
                    reason, self._stalls = "nothing is confirmed", self._stalls + 1
                    break
            self._vouched.unlink(missing_ok=True)  # a word given now says nothing of a later start
            await asyncio.sleep(_SLOWEST_POLL_S)
        logger.warning("%s: stopping the server, because %s", self._node.name, reason)
        self._has_run = me.is_level or me.has_run

    def keep_answering(self) -> None:
        """Call when the server has stopped, and whenever the check of the disk gets further.

        The peers hear its last report meanwhile, and so wait for it. Silence would let them go on as a pair.
        """
        self._silent_at = time.monotonic() + _MOST_PATIENCE_S

    def fall_silent(self) -> None:
        """Call when the disk has failed."""
        self._me = None

    async def _peers_hold_all(self, generation: Generation) -> bool:
        """A write that commits while this node is stopped shows where the log ends. Both disks must reach there."""
        with suppress(StoreUnavailable, TimeoutError):
            tls = tls_context(self._node.credentials_folder)
            async with open_stream(self._node.peers, tls, self._patience_s) as stream:
                end = await stream.end(self._patience_s)
                for link in stream.links:
                    async with asyncio.timeout(self._patience_s):
                        while (peer := await status_of_node(link, self._patience_s)).confirmed < end:
                            await asyncio.sleep(_QUICKEST_POLL_S)
                    if peer.generation != generation.number:
                        return False
            return True
        return False

    async def _enter(self, me: Report, decision: Decision) -> None:
        keeps_its_entries, marks = entering(me, decision)
        if not keeps_its_entries:
            await self._disk.start_empty(decision.identity)
        await self._disk.run(self._disk.segments.write, (), marks)
        self._vouched.unlink(missing_ok=True)
        self._me, self._patience_s = started(me, decision), _LEAST_PATIENCE_S

    async def _peers_at_one_moment(self) -> Sequence[Report | None]:
        """Two like answers from each peer prove that there was one moment at which all of them were true."""
        before, peers = None, await self._ask_peers()
        while all(peers) and before != (before := [each and (each.spell, each.generation) for each in peers]):
            peers = await self._ask_peers()
        return peers

    async def _ask_peers(self) -> Sequence[Report | None]:
        return await asyncio.gather(*map(self._ask, self._peers))

    async def _ask(self, peer: Peer) -> Report | None:
        reply = await peer.call(Request("report"), silence_s=self._patience_s)
        if reply.status is Status.OK and (report := _decode_report(reply.text)):
            self.routes.trust(report.index, report.route_certificate)
            return report
        return None
