"""Declared tasks, and a device's record of choosing among them."""

import json
from pathlib import Path

from tests.support.fleets import declaration


def chats(count: int, first: int = 0) -> list[tuple[str, str]]:
    return [(f"Is van {n} late?", f"No, van {n} is at the gate and leaves soon.") for n in range(first, first + count)]


async def declare(servers, label: str, pairs: list, cluster: str | None = None) -> None:
    await servers.ledger.propose(declaration(servers.ledger.state, label, pairs, cluster))


def history(folder: Path) -> list[dict]:
    return [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
