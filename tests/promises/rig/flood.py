"""A stranger on the rig's LAN who holds connections to every port that devices call."""

import random
import resource
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress

from tests.promises.rig.network import FIRST_PORT, HOSTS, HUBS

EACH, RENEWED_S = 300, 5
ADDRESSES = [(host, FIRST_PORT + above) for host in HOSTS for above in ((30, 40, 60) if host in HUBS else [60])]
HANDSHAKE_BEGINS = bytes.fromhex("1603010200010001fc0303")


def hoard(is_over: Callable[[], bool], dice: random.Random) -> int:
    """Each connection says nothing, begins a handshake or sends garbage. Returns how many were made."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    made = 0
    while not is_over():
        with ExitStack() as held:
            for address in EACH * ADDRESSES:
                with suppress(OSError):
                    connection = held.enter_context(socket.create_connection(address, timeout=0.05))
                    connection.sendall(dice.choice([b"", HANDSHAKE_BEGINS, dice.randbytes(600)]))
                    made += 1
            time.sleep(RENEWED_S)
    return made
