"""A node's peers hear only the one that they reach at its address."""

import asyncio
import ssl
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fleettune.store.link import Link, NoAnswer
from fleettune.store.tls import tls_context
from tests.support.store import Trio, reserve_ports, running_trio


def start_a_successor(trio: Trio, index: int) -> None:
    """With the same credentials, on other ports, to which the node's address now leads."""
    node, port = trio.nodes[index], reserve_ports(trio.claims)
    addresses = [f"127.0.0.1:{port}" if each == index else text for each, text in enumerate(node.addresses)]
    trio.nodes[index] = replace(node, folder=trio.folder / "successor", addresses=addresses)
    for (_, target), relays in trio.relays.items():
        for offset, relay in enumerate(relays if target == index else ()):
            relay._target_port = port + offset
    trio.start(index)


def refusals(trio: Trio) -> int:
    return sum(node.server_log.read_bytes().count(b"TLS route handshake error") for node in trio.nodes[:2])


async def test_the_peers_of_a_replaced_node_do_not_hear_it_when_it_wakes(tmp_path):
    """Only its server wakes, as if its gate never had an answer."""
    async with running_trio(tmp_path, relayed=True) as trio:
        await trio.wait_until_level()
        stray, server, tls = trio.nodes[2], trio.server(2), tls_context(trio.credentials_folder)
        trio.pause(2)
        trio.processes[-1] = trio.processes[2]  # to be killed with the rest
        start_a_successor(trio, 2)
        await trio.wait_until_level()

        own, *peers = links = [Link(node.server_address, tls) for node in (stray, *trio.nodes)]
        heard, before = [], refusals(trio)
        for peer in peers:
            await peer.listen("awake", heard.append)
        server.resume()
        async with asyncio.timeout(120):
            while not heard and refusals(trio) < before + 12:
                with suppress(NoAnswer):
                    await own.send("awake", b"")
                await asyncio.sleep(0.05)
        await asyncio.gather(*(link.close() for link in links))
        assert not heard
        await (await trio.connect()).log.append(b"the store goes on")


async def test_only_a_peers_own_key_opens_a_route(tmp_path):
    async def greeting(*key_files: Path) -> bytes:
        tls = ssl.create_default_context(cafile=trio.nodes[0].folder / "route-peers.pem")
        if key_files:
            tls.load_cert_chain(*key_files)
        reader, writer = await asyncio.open_connection("127.0.0.1", trio.nodes[0].address.route_port, ssl=tls)
        try:
            return await reader.readline()
        except OSError:
            return b""
        finally:
            writer.transport.abort()

    async with running_trio(tmp_path) as trio:
        await trio.wait_until_level()
        assert await greeting(trio.nodes[1].folder / "route.pem") != b""
        assert await greeting() == b""
        for role in ("device", "store"):
            trio.authority.issue(role, "visitor").save(folder := tmp_path / role)
            assert await greeting(folder / "certificate.pem", folder / "key.pem") == b""
