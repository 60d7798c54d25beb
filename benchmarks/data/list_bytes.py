"""What a device's list costs on its link and in the store, if it writes a file each day and keeps the latest few.

    python -m benchmarks.data.list_bytes [--nights 100] [--lines 3000] [--kept 30]

The servers are a stand-in, and the pages are real. Each line of output is for a tenth of the nights.
"""

import json
import logging
import tempfile
from pathlib import Path
from statistics import mean

import click

from tests.support.examples import Machine


@click.command()
@click.option("--nights", default=100)
@click.option("--lines", default=3000, help="In each day's file.")
@click.option("--kept", default=30, help="How many files stay in the folder.")
def main(nights: int, lines: int, kept: int) -> None:
    logging.disable()
    with tempfile.TemporaryDirectory() as folder:
        machine, sent, rooms = Machine(Path(folder), held_back=8, leg_size=1000), list[int](), list[int]()
        for night in range(1, nights + 1):
            machine.write(f"{night}.jsonl", range(night * lines, (night + 1) * lines))
            (machine.data / f"{night - kept}.jsonl").unlink(missing_ok=True)
            before = machine.ledger.lines.sent_bytes
            machine.night()
            sent.append(machine.ledger.lines.sent_bytes - before)
            rooms.append(sum(map(len, machine.ledger.lines.pages)))
            if 10 * len(sent) >= nights:
                figures = {
                    "night": night,
                    "mean_bytes_a_line": round(mean(sent) / lines, 1),
                    "most_bytes_a_line": round(max(sent) / lines, 1),
                    "most_stored_mb": round(max(rooms) / 2**20, 2),
                    "database_mb": round((machine.state / "examples.db").stat().st_size / 2**20, 1),
                }
                click.echo(json.dumps(figures))
                sent, rooms = [], []


if __name__ == "__main__":
    main()
