"""Asks servers how they are, as any probe would."""

import asyncio
from collections.abc import Iterable
from typing import NamedTuple

import aiohttp

from fleettune.ops.launch.deployment import LOOPBACK, Server

_PATIENCE = aiohttp.ClientTimeout(5)


class Health(NamedTuple):
    pid: int | None
    trouble: str | None


async def health_of(server: Server, is_local: bool) -> Health:
    """`host` names this machine, which may not be able to reach itself by the name that others use."""
    host = LOOPBACK if is_local and server.listen_host == "0.0.0.0" else server.host
    try:
        async with aiohttp.request("GET", f"http://{host}:{server.monitor_port}/health", timeout=_PATIENCE) as reply:
            answer = await reply.json()
        if (answer.get("cores", server.cores), answer.get("worker", server.worker)) != (server.cores, server.worker):
            return Health(answer["pid"], "it still has an earlier share of the machine's cores")
        return Health(answer["pid"], answer["trouble"])
    except (aiohttp.ClientError, OSError, ValueError, KeyError):
        return Health(None, "it does not answer")


async def reported_troubles(servers: Iterable[Server]) -> dict[str, str]:
    """Each unhealthy server's trouble, leaving out those that do not answer: a firewall may block their monitors."""
    asked = {server.name: asyncio.create_task(health_of(server, is_local=False)) for server in servers}
    answers = {name: await answer for name, answer in asked.items()}
    return {name: trouble for name, (pid, trouble) in answers.items() if pid and trouble}


async def troubles(servers: Iterable[Server], host: str) -> dict[str, str]:
    """Each server's trouble by name, for those that have one. `host` is this machine."""
    asked = {server.name: asyncio.create_task(health_of(server, server.host == host)) for server in servers}
    return {name: trouble for name, answer in asked.items() if (trouble := (await answer).trouble)}
