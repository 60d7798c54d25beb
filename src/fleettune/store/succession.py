"""Which of two processes has a server's name: the one with the later term. The other is not heard, and stops.

A machine keeps its part of the term in the server's folder, and renews it only if others reach it by its name. So
one that was replaced stays so even if it restarts, and one that is given the name back is the successor.
"""

import asyncio
import logging
import secrets
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from fleettune.errors import UserError
from fleettune.ledger.records import Envelope, ServerTerm, Tick, encode
from fleettune.ledger.state import EPOCH
from fleettune.store.client import Store
from fleettune.store.errors import StoreFull
from fleettune.store.follower import patiently
from fleettune.wire.files import replace_file

log = logging.getLogger(__name__)

TERM_FILE = "term"


class Replaced(UserError):
    """The server stays stopped while its successor runs and has the name: see `ops/launch/name_check.py`."""

    @classmethod
    def of(cls, name: str) -> "Replaced":
        return cls(f"Another machine has taken the name {name}: keep this one off, or stop the other first.")


def replaced_subject(boot: int) -> str:
    return f"replaced.{boot}"


async def take_term(store: Store, folder: Path, is_reached: bool) -> ServerTerm:
    """It is later than that of any process which has been heard, since each writes to the log before it beats.

    A restore takes the log back, so a machine's part also counts the stores that there have been.
    """
    sequence, file = await patiently(store.log.last_sequence), folder / TERM_FILE
    if not is_reached:
        with suppress(OSError, ValueError):
            return ServerTerm(int(file.read_bytes()), sequence)
    machine = len(await patiently(store.history)) * EPOCH + sequence
    try:
        folder.mkdir(parents=True, exist_ok=True)
        replace_file(file, b"%d\n" % machine)
    except OSError as error:
        log.warning("%s cannot be written (%s), so each start will count as a new machine's.", file, error.strerror)
    return ServerTerm(machine, sequence)


async def mark_start(store: Store) -> None:
    """For a server that does not read the ledger, once it knows that the ledger has its rules."""
    with suppress(StoreFull):
        await patiently(lambda: store.log.append(encode(Envelope(Tick(), secrets.randbits(63), None))))


async def stop_when_replaced(store: Store, name: str, boot: int) -> NoReturn:
    told = asyncio.Event()
    await store.bus.subscribe(replaced_subject(boot), lambda _: told.set())
    await told.wait()
    raise Replaced.of(name)
