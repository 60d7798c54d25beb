"""The start gate: it tells its peers where this node stands, and holds the server back until it is safe to start.

It elects nobody and orders nothing. The reasoning is in `rules`.
"""

import asyncio
import logging
import os
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.store.blobs.calls import PIECE_BYTES, PROTOCOL
from fleettune.store.errors import StoreUnavailable
from fleettune.store.generation import Generation
from fleettune.store.identity import identity_of, new_stamp
from fleettune.store.layout import Address
from fleettune.store.log import status_of_node
from fleettune.store.replica import Disk, Replica
from fleettune.store.segments import Marks
from fleettune.store.server import BLOBS_VOUCHED_FILE, DATA_FOLDER, StoreNode
from fleettune.store.startup.routes import Routes
from fleettune.store.startup.rules import Decision, Report, Step, decide, entering, has_stalled, may_pair, must_stop
from fleettune.store.stream import Stream, open_stream
from fleettune.store.tls import STORE_NAME, tls_context
from fleettune.wire.door import Door

logger = logging.getLogger(__name__)

Handler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]

_VOUCHED_FILE = "vouched"
_REPLACED = "its peers reach another node at its address; stop one of the two for good"
_QUICKEST_POLL_S, _SLOWEST_POLL_S = 0.1, 1.0
_LEAST_PATIENCE_S, _MOST_PATIENCE_S = 2.0, 6.0
_REQUEST_S = 10.0
_MAX_STRANGERS = 32
_LARGEST_REPORT = 16 << 20


def vouch_for_disk(folder: Path) -> None:
    """Records the operator's word that this node's disk has lost nothing. It holds for one start."""
    if not identity_of(folder / DATA_FOLDER):
        raise UserError(f"{folder} holds no store: vouch only for a node that still has its own disk.")
    (folder / BLOBS_VOUCHED_FILE).touch()
    (folder / _VOUCHED_FILE).touch()


class Gate:
    def __init__(self, node: StoreNode, disk: Disk) -> None:
        self._node = node
        self._disk = disk
        self._tls = tls_context(node.credentials_folder)
        self.routes = Routes(node.credentials_folder)
        self._vouched = node.folder / _VOUCHED_FILE
        self._may_pair = False  # it has just run on this disk, beside a peer for which the operator vouches
        self._report: Report | None = None
        self._patience_s = _LEAST_PATIENCE_S  # for a peer's answer; it grows, since the peer may only be busy
        self._answering = 0  # peers, at the last look while the server ran
        self._stalls = 0  # since the log last worked

    @asynccontextmanager
    async def listening(self, serve_blobs: Handler | None = None) -> AsyncIterator[None]:
        """The port is shared: a caller that names the blobs' protocol in its handshake goes to `serve_blobs`."""
        tls, door = tls_context(self._node.credentials_folder, listening=True), Door(_MAX_STRANGERS)
        tls.set_alpn_protocols([PROTOCOL])

        async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            door.trust(os.fsdecode(writer.get_extra_info("peername") or ""))
            with suppress(asyncio.CancelledError):  # Python 3.11 logs a traceback for a handler that ends so
                wants_blobs = writer.get_extra_info("ssl_object").selected_alpn_protocol() == PROTOCOL
                await (serve_blobs if wants_blobs and serve_blobs else self._answer)(reader, writer)

        (inside := socket.socket(socket.AF_UNIX)).bind(f"\0{door.inside}")
        server = await asyncio.start_unix_server(answer, sock=inside, ssl=tls, limit=PIECE_BYTES)
        with closing(server), closing(door), door.open(f"{self._node.listen_host}:{self._node.address.gate_port}"):
            yield

    async def wait_for_leave_to_start(self) -> tuple[Generation, bool]:
        """Returns the generation to run in, and whether this node is one of its founders.

        Call it while the server is stopped. On return the peers are told that it runs. Raises `OSError` if the disk
        cannot be used.
        """
        await self._disk.open()
        me = Report(
            index=self._node.index,
            spell=new_stamp(),
            since_ns=time.time_ns(),
            identity=identity_of(self._node.data_folder),
            marks=self._disk.segments.marks,
            holes=self._disk.segments.holes,
            route_certificate=self.routes.certificate,
        )
        reason, pause, self._patience_s = "", _QUICKEST_POLL_S, _LEAST_PATIENCE_S
        while True:
            self._report = me = replace(me, is_vouched=self._may_pair or self._vouched.exists())
            decision = await self._consult(me)
            if decision.reason != reason:
                reason, pause = decision.reason, _QUICKEST_POLL_S
                logger.info("%s: %s: %s", self._node.name, decision.step.value, reason)
            if (generation := decision.generation) and (decision.invited or await self._peers_hold_all(generation)):
                await self._enter(me, decision, generation)
                return generation, bool(decision.invited)
            await asyncio.sleep(pause)
            pause = min(1.2 * pause, _SLOWEST_POLL_S)

    async def wait_for_call_to_stop(self, replica: Replica) -> None:
        async with asyncio.TaskGroup() as tasks:
            watches = [tasks.create_task(each) for each in (self._watch_peers(), self._watch_log(replica))]
            reason = await next(asyncio.as_completed(watches))
            logger.warning("%s: stopping the server, because %s", self._node.name, reason)
            for task in watches:
                task.cancel()

    def fall_silent(self) -> None:
        """Call when the server has stopped."""
        self._report = None

    async def _consult(self, me: Report) -> Decision:
        peers = await self._ask_peers()
        # Two equal answers from each peer prove that there was one moment at which all of them were true.
        while peers != (again := await self._ask_peers()):
            peers = again
        decision = decide(me, peers)
        if decision.step is not Step.WAIT and await self._is_replaced(me):
            return Decision(Step.WAIT, _REPLACED)
        return decision

    async def _peers_hold_all(self, generation: Generation) -> bool:
        """A write that commits while this node is stopped shows where the log ends. Both disks must reach there."""
        try:
            async with open_stream(self._node.peers, self._tls, self._patience_s) as stream:
                end = await stream.end(self._patience_s)
                for link in stream.links:
                    async with asyncio.timeout(self._patience_s):
                        while (peer := await status_of_node(link, self._patience_s)).confirmed < end:
                            await asyncio.sleep(_QUICKEST_POLL_S)
                    if peer.generation != generation.number:
                        return False
        except (StoreUnavailable, TimeoutError):
            self._be_more_patient()
            return False
        return True

    async def _enter(self, me: Report, decision: Decision, generation: Generation) -> None:
        keeps_its_entries, marks = entering(me, decision)
        if not keeps_its_entries:
            await self._disk.start_empty(decision.identity)
        await self._disk.run(self._disk.segments.write, (), marks)
        self._vouched.unlink(missing_ok=True)
        self._may_pair = False
        self._report = replace(
            me,
            identity=decision.identity,
            marks=self._disk.segments.marks,
            is_vouched=False,
            generation=generation,
            invited=decision.invited,
        )

    async def _watch_peers(self) -> str:
        me = self._report
        assert me is not None and me.generation is not None
        while not await self._is_replaced(me):
            peers = await self._ask_peers()
            self._answering = sum(peer is not None for peer in peers)
            if reason := must_stop(me, peers):
                self._may_pair = may_pair(replace(me, marks=self._marks), peers)
                return reason
            self._vouched.unlink(missing_ok=True)  # a word given now says nothing of a later start
            await asyncio.sleep(_SLOWEST_POLL_S)
        return _REPLACED

    async def _watch_log(self, replica: Replica) -> str:
        """Returns once the log has stood still for long, if every member is there to begin a new generation."""
        generation = self._report.generation if self._report else None
        assert generation is not None
        stuck_s, progress = 0.0, replica.progress
        async with open_stream([self._node.local_address, *self._node.peers], self._tls, _LEAST_PATIENCE_S) as stream:
            while not has_stalled(stuck_s, self._stalls):
                await asyncio.sleep(_SLOWEST_POLL_S)
                began = time.monotonic()
                if replica.progress != progress:
                    stuck_s, progress, self._stalls = 0.0, replica.progress, 0
                elif self._answering < len(generation.members) - 1:
                    stuck_s = 0.0  # and it writes nothing: a cut-off leader takes seconds to undo each write
                elif await _is_idle(stream, replica):
                    stuck_s, self._stalls = 0.0, 0
                else:  # if the look took longer, it was this process that stood still
                    stuck_s += _SLOWEST_POLL_S + min(time.monotonic() - began, _MOST_PATIENCE_S)
        self._stalls += 1
        self._may_pair = generation.is_pair and self._marks.level == generation.number
        return "nothing is confirmed"

    @property
    def _marks(self) -> Marks:
        return self._disk.segments.marks

    async def _is_replaced(self, me: Report) -> bool:
        """A machine that was given up may wake. NATS would let it vote and acknowledge beside its successor."""
        spells = await asyncio.gather(*map(self._ask_own_spell, self._node.peers))
        return any(spell not in ("", me.spell) for spell in spells)

    async def _ask_peers(self) -> Sequence[Report | None]:
        return await asyncio.gather(*map(self._ask, self._node.peers))

    async def _ask(self, peer: Address) -> Report | None:
        try:
            async with self._call(peer) as (report, _, _):
                return report
        except (OSError, ValueError) as error:
            if isinstance(error, TimeoutError):
                self._be_more_patient()
            return None

    async def _ask_own_spell(self, peer: Address) -> str:
        """The spell of the gate that a peer reaches at this node's address, if it reaches any."""
        with suppress(OSError, ValueError):
            async with asyncio.timeout(_LEAST_PATIENCE_S), self._call(peer) as (_, reader, writer):
                writer.write(b"%d\n" % self._node.index)
                return (await reader.readline()).decode().strip()
        return ""

    def _be_more_patient(self) -> None:
        self._patience_s = min(1.5 * self._patience_s, _MOST_PATIENCE_S)

    @asynccontextmanager
    async def _call(self, peer: Address) -> AsyncIterator[tuple[Report, asyncio.StreamReader, asyncio.StreamWriter]]:
        async with asyncio.timeout(self._patience_s) as timeout:
            reader, writer = await asyncio.open_connection(peer.host, peer.gate_port, limit=_LARGEST_REPORT)
            try:
                # Apart, since uvloop logs a traceback if a call that does both is cancelled as the peer hangs up.
                await writer.start_tls(self._tls, server_hostname=STORE_NAME)
                report = msgspec.json.decode(await reader.readline(), type=Report)
                self.routes.trust(report.index, report.route_certificate)
                timeout.reschedule(None)
                yield report, reader, writer
            finally:
                writer.transport.abort()

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Answers with this node's report. The caller may then name a node, and is told the spell heard from it."""
        with closing(writer), suppress(OSError, RuntimeError, ValueError, IndexError):  # it has hung up, or is no gate
            if (report := self._report) is not None:
                report = replace(report, marks=self._marks) if report.generation else report
                writer.write(msgspec.json.encode(report) + b"\n")
                index = int(await asyncio.wait_for(reader.readline(), _REQUEST_S))
                heard = await self._ask(Address.parse(self._node.addresses[index]))
                writer.write(f"{heard.spell if heard else ''}\n".encode())


async def _is_idle(stream: Stream, replica: Replica) -> bool:
    """Whether the stream commits, and all that it holds is confirmed."""
    with suppress(StoreUnavailable):
        return await stream.end(_LEAST_PATIENCE_S) == replica.confirmed
    return False
