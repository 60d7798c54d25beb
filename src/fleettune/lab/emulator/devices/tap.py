"""The process that is shown everything which a machine's devices send, and has the audit search it as it passes.

Keeping it all would take a terabyte for a full night. The devices themselves never learn what is searched for.
"""

import asyncio
import signal
import socket
import struct
import sys
import time
from collections.abc import Callable
from contextlib import suppress

from fleettune.lab.emulator.share import Share

_HEADER = struct.Struct("<64s16sI")
_FLUSH_S = 5.0


def listen() -> socket.socket:
    """Listens on an abstract address that the kernel picks, which leaves no file behind."""
    listener = socket.socket(socket.AF_UNIX)
    listener.bind("")
    listener.listen(socket.SOMAXCONN)
    return listener


def sender(listener: int, device: str) -> Callable[[str, bytes], None]:
    connection = socket.socket(socket.AF_UNIX)
    with socket.socket(fileno=listener) as inherited:
        connection.connect(inherited.getsockname())
    return lambda call, data: connection.sendall(_HEADER.pack(device.encode(), call.encode(), len(data)) + data)


async def _search(share: Share, listener: socket.socket) -> None:
    from fleettune.lab.audit.capture import Tap  # not for the devices, which import this module too

    tap = Tap(
        share.workload.folder, share.deployment.model_folder, share.captures / f"{share.host}-{time.time():.0f}.json"
    )

    async def watch(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                device, call, size = _HEADER.unpack(await reader.readexactly(_HEADER.size))
                tap.see(device.rstrip(b"\0").decode(), call.rstrip(b"\0").decode(), await reader.readexactly(size))
        writer.close()

    stopping = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopping.set)
    await asyncio.start_unix_server(watch, sock=listener, backlog=socket.SOMAXCONN, limit=1 << 20)
    while not stopping.is_set():
        with suppress(TimeoutError):
            await asyncio.wait_for(stopping.wait(), _FLUSH_S)
        tap.flush()
    if not share.is_controller:  # the audit will not have these disks
        tap.search_folder(share.deployment.data)
        tap.flush()


if __name__ == "__main__":
    asyncio.run(_search(Share.from_arguments(*sys.argv[1:4]), socket.socket(fileno=int(sys.argv[4]))))
