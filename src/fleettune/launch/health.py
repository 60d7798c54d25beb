"""Asks servers how they are, as any probe would."""

import asyncio
import json
from collections.abc import Iterable
from typing import NamedTuple

from fleettune.launch.cluster import LOOPBACK, Server

_PATIENCE_S = 5


class Health(NamedTuple):
    pid: int | None
    trouble: str | None


async def health_of(server: Server, is_local: bool) -> Health:
    """This machine may not be able to reach itself by the name that others use."""
    host = LOOPBACK if is_local and server.listen_host == "0.0.0.0" else server.host
    try:
        async with asyncio.timeout(_PATIENCE_S):
            reader, writer = await asyncio.open_connection(host, server.monitor_port)
            try:
                writer.write(b"GET /health HTTP/1.0\r\n\r\n")
                answer = json.loads((await reader.read()).partition(b"\r\n\r\n")[2])
            finally:
                writer.close()
        return Health(answer["pid"], answer["trouble"])
    except (OSError, ValueError, KeyError):
        return Health(None, "it does not answer")


async def troubles(servers: Iterable[Server], host: str) -> dict[str, str]:
    """By name, for those that have one. `host` is this machine."""
    asked = {server.name: asyncio.create_task(health_of(server, server.host == host)) for server in servers}
    return {name: trouble for name, answer in asked.items() if (trouble := (await answer).trouble)}
