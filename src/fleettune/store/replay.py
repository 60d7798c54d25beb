"""Gets a stream's messages out of a copy of a peer's Raft log, where they wait for word that they are committed.

Only NATS can write message files, and it applies a log only with a quorum. So two servers run on copies of the log, on
private ports. The log is first cut at an entry that is known to be committed, so they apply nothing that is not.
"""

import asyncio
import shutil
import socket
from collections.abc import Iterator
from contextlib import AsyncExitStack, ExitStack, contextmanager, suppress
from dataclasses import replace
from pathlib import Path

from fleettune.store.identity import mark_disk, new_stamp
from fleettune.store.link import Link
from fleettune.store.positions import cut_log, raft_path, read_holdings, stream_path
from fleettune.store.server import StoreNode, running_server, write_configuration
from fleettune.store.stream import Stream
from fleettune.store.tls import tls_context

_HOST = "127.0.0.1"
_ATTEMPT_S, _PATIENCE_S = 2.0, 300.0


async def replay(node: StoreNode, copied: Path, group: str) -> Path:
    """`copied` has a peer's stream and log. Returns the stream's folder, as of this node's snapshot."""
    stream, _, needed, committed = read_holdings(node.data_folder)[group]
    with _private_addresses() as addresses:
        pair = [
            replace(node, folder=copied.with_name(str(index)), index=index, addresses=addresses, listen_host=_HOST)
            for index in (0, 1)
        ]
        cut_log(copied / raft_path(group), committed)
        mark_disk(copied, new_stamp())
        await asyncio.to_thread(shutil.copytree, node.data_folder / raft_path("_meta_"), copied / raft_path("_meta_"))
        await asyncio.to_thread(shutil.copytree, copied, pair[0].data_folder)
        pair[1].folder.mkdir()
        copied.rename(pair[1].data_folder)
        await _run_until_applied(pair, stream)
    for each in pair:
        if (holding := read_holdings(each.data_folder).get(group)) and holding.last == needed:
            return each.data_folder / stream_path(stream)
    raise ValueError(f"the peer's log of {stream} does not end at message {needed}")


async def _run_until_applied(pair: list[StoreNode], stream: str) -> None:
    async with AsyncExitStack() as stack:
        links = []
        for each in pair:
            write_configuration(each)
            lock = stack.enter_context((each.folder / "lock").open("ab"))
            await stack.enter_async_context(running_server(each, lock))
            links.append(link := Link(each.local_address, tls_context(each.credentials_folder)))
            stack.push_async_callback(link.close)
        await Stream(stream, links, _ATTEMPT_S).barrier(_PATIENCE_S)


@contextmanager
def _private_addresses() -> Iterator[tuple[str, str, str]]:
    """Each is a port, with the next for routes. They are held, or the kernel could give one to a new connection."""
    addresses: list[str] = []
    with ExitStack() as held:
        while len(addresses) < 3:
            port = _hold(held.enter_context(socket.socket()), 0)
            with suppress(OSError, OverflowError):
                _hold(held.enter_context(socket.socket()), port + 1)
                addresses.append(f"{_HOST}:{port}")
        yield addresses[0], addresses[1], addresses[2]


def _hold(holder: socket.socket, port: int) -> int:
    holder.bind((_HOST, port))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # only now: nobody had it, and a server may listen
    return int(holder.getsockname()[1])
