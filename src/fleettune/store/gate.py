"""The start gate: it tells its peers where this node stands, and holds the server back until it is safe to start.

It elects nobody, and never changes a Raft log that holds anything. The reasoning is in `gate_rules`.
"""

import asyncio
import logging
import os
import shutil
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from fleettune.errors import UserError
from fleettune.store.absences import absent, first_lost, subjects_in
from fleettune.store.blobs.calls import PIECE_BYTES, PROTOCOL
from fleettune.store.blocks import drop_misleading_indexes
from fleettune.store.damage import find_damage, unbroken_holdings
from fleettune.store.disk_probe import DiskProbe
from fleettune.store.errors import StoreUnavailable
from fleettune.store.gaps import Gaps
from fleettune.store.gate_rules import (
    SLOW_SYNC_S,
    Copy,
    Decision,
    Doubt,
    Report,
    Step,
    decide,
    has_every_log,
    has_stalled,
    holds_a_peer_back,
    is_slow_alone,
    must_stop,
    ought_to_serve,
)
from fleettune.store.identity import identity_of, mark_disk, new_stamp, replaced_by
from fleettune.store.layout import READ_PREFIX, Address
from fleettune.store.link import Link, NoAnswer
from fleettune.store.positions import Holding, raft_path, read_holdings, read_positions, stream_path
from fleettune.store.replay import replay
from fleettune.store.routes import Routes
from fleettune.store.server import BLOBS_VOUCHED_FILE, DATA_FOLDER, StoreNode
from fleettune.store.shortening import find_shortened, mark_end
from fleettune.store.stream import Stream
from fleettune.store.tls import STORE_NAME, tls_context
from fleettune.store.transfer import put_in_place, receive_folder, send_folder
from fleettune.store.wholeness import keep_marks, was_whole
from fleettune.wire.door import Door

logger = logging.getLogger(__name__)

Handler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]

_VOUCHED_FILE = "vouched"
_VOUCHED = "the operator vouches for this disk"
_NO_LOG = "vouching cannot help, as this disk lacks a stream's log; start an empty node in the lost one's place"
_MARKED = "it has lost messages, or NATS has found a corrupt file"
_SYNC_TIME = "sync time"
_SPELL_OF = "spell of "
_SUBJECTS_OF = "subjects of "
_REPLACED = "its peers reach another node at its address; stop one of the two for good"
_QUICKEST_POLL_S, _SLOWEST_POLL_S = 0.1, 1.0
_LEAST_PATIENCE_S, _MOST_PATIENCE_S = 2.0, 6.0
_REQUEST_S = 10.0
_LISTING_S = 300.0
_MAX_STRANGERS = 32
_LEADER_ANSWERS_S = 3.0
_GAPS_POLL_S = 3.0


def vouch_for_disk(folder: Path) -> None:
    """Records the operator's assurance that this node's disk has lost nothing. The node may then start once,
    unchecked."""
    if not read_positions(folder / DATA_FOLDER):
        raise UserError(f"{folder} holds no streams: vouch only for a node that still has its own disk.")
    (folder / BLOBS_VOUCHED_FILE).touch()
    (folder / _VOUCHED_FILE).touch()


class Gate:
    def __init__(self, node: StoreNode, disk: DiskProbe) -> None:
        self._node = node
        self._disk = disk
        self._tls = tls_context(node.credentials_folder)
        self.routes = Routes(node.credentials_folder)
        self._vouched = node.folder / _VOUCHED_FILE
        self._gaps = Gaps(node, self._tls)
        self._report: Report | None = None
        self._patience_s = _LEAST_PATIENCE_S  # for a peer's answer; it grows, since the peer may only be busy
        self._stalls = 0  # since the server last worked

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

    async def wait_for_leave_to_start(self) -> None:
        """Call while the server is stopped. On return the peers are told that it runs."""
        self._report = me = await asyncio.to_thread(self._read_disk)
        reason, pause, self._patience_s = "", _QUICKEST_POLL_S, _LEAST_PATIENCE_S
        while True:
            decision = await self._consult(me)
            if decision.reason != reason:
                reason, pause = decision.reason, _QUICKEST_POLL_S
                logger.info("%s: %s: %s", self._node.name, decision.step.value, reason)
            may_start = decision.step is Step.START or (
                decision.step is Step.START_AFTER_BARRIER and await self._barrier(self._node.peers, self._patience_s)
            )
            keeps_disk = decision.identity == me.identity or decision.reason == _VOUCHED
            if may_start and keeps_disk and decision.step is Step.START_AFTER_BARRIER:
                may_start = await self._has_lost_nothing()
            if may_start and (keeps_disk or self._join(decision.identity)):
                me = replace(me, identity=decision.identity, damage=me.damage if keeps_disk else "")
                self._report = replace(me, is_running=True, invited=decision.invited)
                if me.damage:
                    self._node.damage_mark.unlink(missing_ok=True)
                self._vouched.unlink(missing_ok=True)
                return
            if decision.copy is not None:
                await self._copy(decision.copy)
            if decision.end is not None:
                await self._mark_end(decision.end)
            if decision.doubt is not None and await self._accounts_for(me, decision.doubt):
                self._report = me = replace(me, doubts=tuple(set(me.doubts) - {decision.doubt.group}))
            if decision.copy or decision.end or (self._node.damage_mark.exists() and not me.damage):
                self._report = me = await asyncio.to_thread(self._read_disk)
            await asyncio.sleep(pause)
            pause = min(1.2 * pause, _SLOWEST_POLL_S)

    async def wait_for_call_to_stop(self) -> None:
        assert self._report is not None
        not_served = set(self._node.streams)
        async with asyncio.TaskGroup() as tasks:
            reading = tasks.create_task(self._strike_off_once_served(not_served))
            duties = [self._watch(not_served), self._watch_disk(), self._watch_place()]
            if not self._report.damage:  # or the operator has chosen to go on with it
                duties += [self._watch_mark(), self._watch_gaps(), keep_marks(self._node.data_folder)]
            watches = list(map(tasks.create_task, duties))
            reason = await next(asyncio.as_completed(watches))
            logger.warning("%s: stopping the server, because %s", self._node.name, reason)
            for task in (reading, *watches):
                task.cancel()

    def fall_silent(self) -> None:
        """Call when the server has stopped."""
        self._report = None

    def _read_disk(self) -> Report:
        data = self._node.data_folder
        me = Report(self._node.index, new_stamp(), positions=read_positions(data), holdings=unbroken_holdings(data))
        me = replace(me, route_certificate=self.routes.certificate, shortened=find_shortened(data))
        if damage := _MARKED if self._node.damage_mark.exists() else find_damage(data):
            logger.error("%s: its disk is damaged: %s", self._node.name, damage)
            return replace(me, damage=damage)
        drop_misleading_indexes(data)
        doubts = tuple(group for group, holding in me.holdings.items() if absent(data, group, holding))
        whole = tuple(group for group, holding in me.holdings.items() if was_whole(data, group, holding))
        return replace(me, identity=identity_of(data), replaces=replaced_by(data), once_whole=whole, doubts=doubts)

    async def _accounts_for(self, me: Report, doubt: Doubt) -> bool:
        """Whether the log deletes each absent message that a peer has. It marks the disk if not."""
        data, holding = self._node.data_folder, me.holdings[doubt.group]
        gaps = await asyncio.to_thread(absent, data, doubt.group, holding)
        try:
            for peer in doubt.witnesses if gaps else ():
                subjects = await self._ask_subjects(peer, holding.stream, range(gaps[0].start, gaps[-1].stop))
                if lost := await asyncio.to_thread(first_lost, data, doubt.group, holding, gaps, subjects):
                    logger.error("%s: it has lost message %d of %s", self._node.name, lost, holding.stream)
                    self._node.damage_mark.touch()
                    return False
        except (OSError, ValueError, EOFError) as error:
            logger.error("%s: the account failed, and will be tried again: %r", self._node.name, error)
            return False
        return True

    async def _has_lost_nothing(self) -> bool:
        """Call after the barrier, which shows who really leads. It marks the disk if it has."""
        try:
            if loss := await self._gaps.find_loss(self._patience_s):
                logger.error("%s: %s", self._node.name, loss)
                self._node.damage_mark.touch()
            return not loss
        except (StoreUnavailable, OSError):
            self._be_more_patient()
            return False

    def _join(self, identity: str) -> bool:
        """Makes this a disk of that store, and returns whether it could. What it holds now is kept aside."""
        data_folder = self._node.data_folder
        try:
            if data_folder.exists():
                aside = data_folder.rename(data_folder.with_name(f"aside-{new_stamp()}"))
                logger.warning("%s: its data was damaged, or another store's, and is now in %s", self._node.name, aside)
            mark_disk(data_folder, identity)
        except OSError as error:
            logger.error("%s: the disk takes no writes (%s); mend %s", self._node.name, error.strerror, data_folder)
            return False
        return True

    async def _consult(self, me: Report) -> Decision:
        if self._vouched.exists():
            if me.damage or has_every_log(me, len(self._node.streams)):
                return Decision(Step.START, _VOUCHED, identity=identity_of(self._node.data_folder))
            logger.error("%s: %s", self._node.name, _NO_LOG)
            self._vouched.unlink(missing_ok=True)
        peers = await self._ask_peers()
        # Two equal answers from each peer prove that there was one moment at which all of them were true.
        while peers != (again := await self._ask_peers()):
            peers = again
        decision = decide(me, peers, len(self._node.streams))
        if decision.step is not Step.WAIT and await self._is_replaced(me):
            return Decision(Step.WAIT, _REPLACED)
        return decision

    async def _watch(self, not_served: set[str]) -> str:
        """Returns when there is a reason to stop the server."""
        assert self._report is not None
        stuck_since = None
        while not must_stop(self._report, peers := await self._ask_peers()):
            self._vouched.unlink(missing_ok=True)  # a word given now says nothing of a later start
            began = time.monotonic()
            if (trouble := await self._trouble(peers, not_served)) is None:
                stuck_since = None
                if not not_served:
                    self._stalls = 0
            elif stuck_since is None:
                stuck_since = began
            elif has_stalled(time.monotonic() - stuck_since, self._stalls):
                self._stalls += 1
                return trouble
            await asyncio.sleep(_SLOWEST_POLL_S)
        return "both peers wait to compare disks, or belong to another store"

    async def _watch_mark(self) -> str:
        while not self._node.damage_mark.exists():
            await asyncio.sleep(_QUICKEST_POLL_S)
        return "it has found a corrupt file"

    async def _watch_gaps(self) -> str:
        """Returns once a message stays missing that the leader holds, if the peers can go on alone.

        The next start makes sure. A node that leads first hands the lead to a peer that has the message.
        """
        before = None
        while True:
            await asyncio.sleep(_GAPS_POLL_S)
            with suppress(StoreUnavailable, OSError):
                if (loss := await self._gaps.find_loss(_MOST_PATIENCE_S)) and loss == before:
                    if loss.leader == self._node.index:
                        logger.warning("%s: giving up the lead, because %s", self._node.name, loss)
                        await self._gaps.hand_over(loss)
                    elif all(peer is not None and peer.is_running for peer in await self._ask_peers()):
                        return str(loss)
                before = loss

    async def _watch_place(self) -> str:
        assert self._report is not None
        while not await self._is_replaced(self._report):
            await asyncio.sleep(_SLOWEST_POLL_S)
        return _REPLACED

    async def _is_replaced(self, me: Report) -> bool:
        """A machine that was given up may wake. NATS would let it vote and acknowledge beside its successor."""
        spells = await asyncio.gather(*map(self._ask_own_spell, self._node.peers))
        return any(spell not in ("", me.spell) for spell in spells)

    async def _watch_disk(self) -> str:
        """Returns once the server leads on a slow disk. NATS would keep the lead, and every write would wait.

        The node starts again once its peers have committed without it, and so as a follower.
        """
        while True:
            await asyncio.sleep(_SLOWEST_POLL_S)
            if await self._is_slow_alone() and not await self._peers_lead() and await self._is_slow_alone():
                return f"a sync takes {self._disk.quickest_s:.2f} s on its disk, and a peer should lead"

    async def _is_slow_alone(self) -> bool:
        if (sync_s := self._disk.quickest_s) <= SLOW_SYNC_S:
            return False
        return is_slow_alone(sync_s, await asyncio.gather(*map(self._ask_sync_time, self._node.peers)))

    async def _peers_lead(self) -> bool:
        """Whether peers lead the streams. Only a leader answers, and one on a slow disk may be too busy to."""
        links = [Link(address, self._tls) for address in self._node.peers]
        try:
            async with asyncio.timeout(_LEADER_ANSWERS_S):
                leaders = [await Stream(name, links, _LEAST_PATIENCE_S).leader() for name in self._node.streams]
            return self._node.index not in leaders
        except (StoreUnavailable, TimeoutError):
            return False
        finally:
            await asyncio.gather(*(link.close() for link in links))

    async def _trouble(self, peers: Sequence[Report | None], not_served: set[str]) -> str | None:
        everyone = [self._node.local_address, *self._node.peers]
        if holds_a_peer_back(peers) and not await self._barrier(everyone, _MOST_PATIENCE_S):
            still_waits = holds_a_peer_back(await self._ask_peers())  # its own try may have come after an election
            return "it cannot commit, and a peer waits for that" if still_waits else None
        # A server that starts in the middle of a fetch and finds no leader does finish it, but then never serves reads.
        holdings = await asyncio.to_thread(read_holdings, self._node.data_folder) if not_served else {}
        if any(ought_to_serve(stream, holdings.values(), peers) for stream in not_served):
            return "it has caught up but serves no reads"
        return None

    async def _strike_off_once_served(self, streams: set[str]) -> None:
        link = Link(self._node.local_address, self._tls)
        try:
            while streams:
                await asyncio.sleep(_SLOWEST_POLL_S)
                for stream in list(streams):
                    with suppress(NoAnswer):
                        await link.request(f"{READ_PREFIX}.{stream}", b'{"seq": 1}', _MOST_PATIENCE_S)
                        streams.remove(stream)
        finally:
            await link.close()

    async def _barrier(self, addresses: Sequence[Address], patience_s: float) -> bool:
        """A write that commits while this node is stopped proves that both peers hold every earlier one."""
        links = [Link(address, self._tls) for address in addresses]
        try:
            for name in self._node.streams:
                await Stream(name, links, patience_s).barrier(patience_s)
        except StoreUnavailable:
            self._be_more_patient()
            return False
        finally:
            await asyncio.gather(*(link.close() for link in links))
        return True

    async def _copy(self, copy: Copy) -> None:
        source, data_folder = Address.parse(self._node.addresses[copy.source.index]), self._node.data_folder
        shutil.rmtree(scratch := self._node.scratch_folder, ignore_errors=True)
        try:
            for path in copy.paths:
                async with self._call(source) as (report, reader, writer):
                    if report != copy.source:
                        return
                    writer.write(path.encode() + b"\n")
                    await receive_folder(reader, scratch / "copied" / path)
            folders = {path: scratch / "copied" / path for path in copy.paths}
            if copy.replay:
                folders = {copy.paths[0]: await replay(self._node, scratch / "copied", copy.replay)}
            for path, folder in folders.items():
                await asyncio.to_thread(put_in_place, folder, data_folder / path)
        except (OSError, ValueError, EOFError, StoreUnavailable) as error:
            logger.error("%s: the copy failed, and will be tried again: %r", self._node.name, error)
        finally:
            shutil.rmtree(scratch, ignore_errors=True)

    async def _mark_end(self, holding: Holding) -> None:
        try:
            await asyncio.to_thread(mark_end, self._node.data_folder, holding)
        except OSError as error:
            logger.error("%s: the note failed, and will be tried again: %r", self._node.name, error)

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

    async def _ask_sync_time(self, peer: Address) -> float | None:
        """A peer's time for a sync, or None unless its server runs."""
        with suppress(OSError, ValueError):
            async with asyncio.timeout(_MOST_PATIENCE_S), self._call(peer) as (report, reader, writer):
                writer.write(_SYNC_TIME.encode() + b"\n")
                return float(await reader.readline()) if report.is_running else None
        return None

    async def _ask_own_spell(self, peer: Address) -> str:
        """The spell of the gate that a peer reaches at this node's address, if it reaches any."""
        with suppress(OSError, ValueError):
            async with asyncio.timeout(_LEAST_PATIENCE_S), self._call(peer) as (_, reader, writer):
                writer.write(f"{_SPELL_OF}{self._node.index}\n".encode())
                return (await reader.readline()).decode().strip()
        return ""

    async def _ask_subjects(self, peer: Report, stream: str, span: range) -> dict[int, str]:
        address = Address.parse(self._node.addresses[peer.index])
        async with asyncio.timeout(_LISTING_S), self._call(address) as (report, reader, writer):
            if report.spell != peer.spell:
                raise ValueError(f"node {peer.index} has begun anew")
            writer.write(f"{_SUBJECTS_OF}{stream} {span.start} {span.stop}\n".encode())
            return msgspec.json.decode(await reader.readexactly(int(await reader.readline())), type=dict[int, str])

    def _be_more_patient(self) -> None:
        self._patience_s = min(1.5 * self._patience_s, _MOST_PATIENCE_S)

    @asynccontextmanager
    async def _call(self, peer: Address) -> AsyncIterator[tuple[Report, asyncio.StreamReader, asyncio.StreamWriter]]:
        async with asyncio.timeout(self._patience_s) as timeout:
            reader, writer = await asyncio.open_connection(peer.host, peer.gate_port)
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
        """Answers with this node's report. The caller may then name a folder to copy, or ask one question."""
        with closing(writer), suppress(OSError, RuntimeError, ValueError):  # the peer has hung up, or is no gate
            if (report := self._report) is not None:
                writer.write(msgspec.json.encode(report) + b"\n")
                path = (await asyncio.wait_for(reader.readline(), _REQUEST_S)).decode().strip()
                offered = [*map(stream_path, self._node.streams), *map(raft_path, report.positions)]
                if path == _SYNC_TIME:
                    writer.write(f"{self._disk.slowest_s}\n".encode())
                elif path.startswith(_SPELL_OF):
                    heard = await self._ask(Address.parse(self._node.addresses[int(path.removeprefix(_SPELL_OF))]))
                    writer.write(f"{heard.spell if heard else ''}\n".encode())
                elif path.startswith(_SUBJECTS_OF):
                    stream, start, stop = path.removeprefix(_SUBJECTS_OF).split()
                    span = range(int(start), int(stop))
                    subjects = await asyncio.to_thread(subjects_in, self._node.data_folder, stream, span)
                    writer.write(b"%d\n%b" % (len(listing := msgspec.json.encode(subjects)), listing))
                    await asyncio.wait_for(writer.drain(), _LISTING_S)
                elif path in offered and not report.is_running:
                    await send_folder(writer, self._node.data_folder / path, lambda: self._report is report)
