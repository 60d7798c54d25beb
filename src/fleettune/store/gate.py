"""The start gate: it tells its peers where this node stands, and holds the server back until it is safe to start.

It replicates nothing and elects nobody. The reasoning is in `gate_rules`.
"""

import asyncio
import json
import logging
import secrets
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import asdict, replace
from pathlib import Path

from fleettune.errors import UserError
from fleettune.store.errors import StoreUnavailable
from fleettune.store.gate_rules import Decision, Report, Step, decide, must_stop
from fleettune.store.layout import Address
from fleettune.store.link import Link
from fleettune.store.positions import read_positions
from fleettune.store.server import DATA_FOLDER, StoreNode
from fleettune.store.stream import Stream
from fleettune.store.tls import STORE_NAME, tls_context

logger = logging.getLogger(__name__)

_VOUCHED_FILE = "vouched"
_QUICKEST_POLL_S, _SLOWEST_POLL_S = 0.1, 1.0
_ANSWER_S = 2.0
_BARRIER_S = 2.0


def vouch_for_disk(folder: Path) -> None:
    """The operator's word that this node's disk has forgotten nothing. It lets the node start once, unchecked."""
    if not read_positions(folder / DATA_FOLDER):
        raise UserError(f"{folder} holds no streams: vouch only for a node that still has its own disk.")
    (folder / _VOUCHED_FILE).touch()


class Gate:
    def __init__(self, node: StoreNode) -> None:
        self._node = node
        self._tls = tls_context(node.credentials_folder)
        self._vouched = node.folder / _VOUCHED_FILE
        self._report: Report | None = None

    async def listen(self) -> asyncio.Server:
        tls = tls_context(self._node.credentials_folder, listening=True)
        return await asyncio.start_server(self._answer, self._node.listen_host, self._node.address.gate_port, ssl=tls)

    async def wait_for_leave_to_start(self) -> None:
        """Call while the server is stopped. On return the peers are told that it runs."""
        positions = await asyncio.to_thread(read_positions, self._node.data_folder)
        self._report = me = Report(self._node.index, secrets.token_hex(8), positions=positions)
        reason, pause = "", _QUICKEST_POLL_S
        while True:
            decision = await self._consult(me)
            if decision.reason != reason:
                reason, pause = decision.reason, _QUICKEST_POLL_S
                logger.info("%s: %s: %s", self._node.name, decision.step.value, reason)
            if decision.step is Step.START or (decision.step is Step.START_AFTER_BARRIER and await self._barrier()):
                self._report = replace(me, is_running=True, invited=decision.invited)
                self._vouched.unlink(missing_ok=True)
                return
            await asyncio.sleep(pause)
            pause = min(1.2 * pause, _SLOWEST_POLL_S)

    async def wait_for_call_to_stop(self) -> None:
        assert self._report is not None
        while not must_stop(self._report, await self._ask_peers()):
            self._vouched.unlink(missing_ok=True)  # a word given now says nothing of a later start
            await asyncio.sleep(_SLOWEST_POLL_S)
        logger.warning("%s: stopping the server, because both peers wait to compare disks", self._node.name)

    def fall_silent(self) -> None:
        """Call when the server has stopped."""
        self._report = None

    async def _consult(self, me: Report) -> Decision:
        if self._vouched.exists():
            return Decision(Step.START, "the operator vouches for this disk")
        peers = await self._ask_peers()
        # Two equal answers from each peer prove that there was one moment at which all of them were true.
        while peers != (again := await self._ask_peers()):
            peers = again
        return decide(me, peers, len(self._node.streams))

    async def _barrier(self) -> bool:
        """A write that commits while this node is stopped proves that both peers hold every earlier one."""
        links = [Link(address, self._tls) for address in self._node.peers]
        try:
            for name in self._node.streams:
                await Stream(name, links, _BARRIER_S).barrier(_BARRIER_S)
        except StoreUnavailable:
            return False
        finally:
            await asyncio.gather(*(link.close() for link in links))
        return True

    async def _ask_peers(self) -> Sequence[Report | None]:
        return await asyncio.gather(*map(self._ask, self._node.peers))

    async def _ask(self, peer: Address) -> Report | None:
        try:
            async with asyncio.timeout(_ANSWER_S):
                reader, writer = await asyncio.open_connection(
                    peer.host, peer.gate_port, ssl=self._tls, server_hostname=STORE_NAME
                )
                try:
                    fields = json.loads(await reader.readline())
                finally:
                    writer.transport.abort()
        except (OSError, ValueError):
            return None
        positions = {group: (term, index) for group, (term, index) in fields["positions"].items()}
        return Report(**fields | {"positions": positions, "invited": tuple(fields["invited"])})

    async def _answer(self, _: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, RuntimeError):  # the peer has hung up
            if self._report is not None:
                writer.write(json.dumps(asdict(self._report)).encode() + b"\n")
        writer.close()
