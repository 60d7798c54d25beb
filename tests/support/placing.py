"""Declared tasks, and a device's record of choosing among them."""

import json
from pathlib import Path

from fleettune.device.examples.encoding import Examples
from fleettune.ledger import records
from fleettune.wire import fingerprint as wire
from tests.support.fleets import ENCODER, SKETCHER


def chats(count: int, first: int = 0) -> list[tuple[str, str]]:
    return [(f"Is van {n} late?", f"No, van {n} is at the gate and leaves soon.") for n in range(first, first + count)]


async def declare(servers, label: str, pairs: list) -> None:
    centre = wire.encode_centre(SKETCHER.mean(Examples.of(pairs, ENCODER).some(0, len(pairs))))
    await servers.ledger.propose(records.Declare(servers.ledger.state.grouping, label, centre, None))


def history(folder: Path) -> list[dict]:
    return [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
