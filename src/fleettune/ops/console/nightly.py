"""Writes the reports of nights that have ended, and runs `on_night` for each. A coordinator starts it as a process."""

import asyncio
import json
import sys
from collections.abc import AsyncIterator
from contextlib import aclosing
from pathlib import Path
from subprocess import SubprocessError

from fleettune.hooks import run_hook
from fleettune.ledger import records
from fleettune.ops.console.figures import Nights
from fleettune.ops.console.report import write_night
from fleettune.ops.console.tonight import Tonight
from fleettune.ops.launch.recording import LAST_FILE
from fleettune.ops.transcript.export import transcribe
from fleettune.store.client import Store
from fleettune.store.snapshots import newest_first, starting_state
from fleettune.wire.files import replace_file


async def read_nights(store: Store, first: int, last: int) -> AsyncIterator[tuple[int, Nights]]:
    """Each of those nights that the store still has whole. A night ends with its verdicts, or as the next one opens."""
    state = await starting_state(store, lambda kept: [*newest_first([x for x in kept if x.round < first]), *kept])
    tonight, done = Tonight(), state.round.number
    async with aclosing(store.log.follow(state.sequence)) as entries:
        while done < last:
            entry = await anext(entries)
            envelope, number = records.decode(entry.data), state.round.number
            before = tonight.as_nights(state) if isinstance(envelope.record, records.OpenRound) else None
            for line in transcribe(state, entry.sequence, entry.time, envelope):
                tonight.hear(line)
            if number > done and (state.reviewed or state.round.number > number) and (done := number) >= first:
                yield number, (before or tonight.as_nights(state))()


async def report(addresses: list[list[str]], keys: Path, reports: Path, *, command: str, last: int) -> int:
    """Returns for how many nights the command failed, or had no report. It is not run again for those."""
    store, failures = await Store.connect(addresses, keys), 0
    try:
        unreported = set(range(first := int((reports / LAST_FILE).read_text()) + 1, last + 1))
        async for number, nights in read_nights(store, first, last):
            unreported.discard(number)
            path = write_night(reports, nights, number) / "report.json"
            try:
                await asyncio.to_thread(run_hook, command, report=path, night=number)
            except SubprocessError as error:
                failures += 1
                print(f"Night {number}: {error} Its report is {path}", flush=True)
            replace_file(reports / LAST_FILE, b"%d" % number)
        for number in sorted(unreported):
            print(f"Night {number}: the store no longer has all of its records, so it has no report.", flush=True)
        replace_file(reports / LAST_FILE, b"%d" % last)
    finally:
        await store.close()
    return failures + len(unreported)


if __name__ == "__main__":
    addresses, keys, reports, command, last = sys.argv[1:]
    sys.exit(asyncio.run(report(json.loads(addresses), Path(keys), Path(reports), command=command, last=int(last))))
