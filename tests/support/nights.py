"""A device's night against servers in this process, with a link that can meddle in its calls."""

import asyncio
import json

from fleettune.device.program import Device
from tests.support.servers import Servers


def history(servers: Servers, name: str, *events: str) -> list[dict]:
    lines = map(json.loads, (servers.folder / name / "history.jsonl").read_text().splitlines())
    return [line for line in lines if line["event"] in events]


async def night(device: Device, after: int = 0) -> int:
    return await asyncio.to_thread(device.night, after)


class Meddler:
    """A link that calls `after` with each reply, before the device sees it."""

    def __init__(self, link, after):
        self.link, self.after, self.hang_up = link, after, link.hang_up

    def call(self, address, call, request, timeout_s):
        return self.after(call, self.link.call(address, call, request, timeout_s))
