"""A hoarder of connections competes only with callers at its own address."""

import asyncio
import socket
from contextlib import ExitStack

import pytest

from fleettune.wire.lobby import Arrival, Lobby
from tests.wire.test_door import client_hello

ROOM = 16
KNOCK = "0123456789abcdef"
HELLO, KNOCKING = client_hello(), client_hello(KNOCK)


async def honest_among_the_first(places: int, hoarder: str, hellos: list[bytes], may_be_proxied: bool = False) -> int:
    """The hoarder calls first, and then four devices that share an address."""
    lobby, callers = Lobby(lambda: None, ROOM, may_be_proxied, KNOCK), []
    with ExitStack() as sockets:
        for host, hello in [*((hoarder, each) for each in hellos), *[("10.0.0.7", KNOCKING)] * 4]:
            near, far = map(sockets.enter_context, socket.socketpair())
            far.sendall(hello)
            callers.append(Arrival(near, host))
            lobby.enter(callers[-1])
            while not callers[-1].hello:
                await asyncio.sleep(0)
        return sum(lobby.take() in callers[-4:] for _ in range(places))


async def test_devices_that_share_an_address_find_room_in_a_lobby_that_another_has_filled():
    assert await honest_among_the_first(8, "10.0.0.66", [KNOCKING] * 3 * ROOM) == 4


async def test_a_stranger_cannot_pose_as_a_proxy_where_there_is_none():
    hellos = [f"PROXY TCP4 203.0.113.{each} 10.0.0.1 1 443\r\n".encode() + KNOCKING for each in range(3 * ROOM)]
    assert await honest_among_the_first(8, "10.0.0.66", hellos) == 4


async def test_a_stranger_at_the_devices_own_address_keeps_none_of_them_out():
    assert await honest_among_the_first(4, "10.0.0.7", [HELLO] * 3 * ROOM) == 4


async def test_a_stranger_who_gets_round_the_proxy_keeps_none_of_them_out():
    hellos = [f"PROXY TCP4 203.0.113.{each} 10.0.0.1 1 443\r\n".encode() + HELLO for each in range(3 * ROOM)]
    assert await honest_among_the_first(4, "10.0.0.66", hellos, may_be_proxied=True) == 4


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the whole fleet has one knock, which is sent in the clear"
)
async def test_one_who_knows_the_knock_and_is_at_the_devices_own_address_keeps_none_of_them_out():
    assert await honest_among_the_first(ROOM, "10.0.0.7", [KNOCKING] * 3 * ROOM)
