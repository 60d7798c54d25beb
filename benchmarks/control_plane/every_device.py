"""The processor time of each walk over all devices, in the middle of a night.

python -m benchmarks.control_plane.every_device
"""

import json
import time
from collections.abc import Callable

import click
import msgspec

from benchmarks.control_plane import made_up_nights
from benchmarks.control_plane.year import pass_by
from fleettune.coordinator.clusters.fingerprints import FingerprintCache, Report
from fleettune.coordinator.clusters.regrouping import Regrouper
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.ledger import records, rules
from fleettune.ledger.state import State
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.progress import progress
from tests.support.light import fingerprint_of


def measure(devices: int) -> dict[str, float]:
    names, state, cache = made_up_nights.device_names(devices), State(), FingerprintCache()
    pass_by(state, made_up_nights.enrollment(names))
    state.invitations, digest = {}, Digest(state)
    for batch in made_up_nights.night(state, names, cycles_a_leg=1):
        for record in batch:
            digest.apply(state, state.sequence + 1, state.sequence / 1000, records.Envelope(record, 0, state.time))
        if state.legs and state.devices[names[-1]].position:
            break
    for index, name in enumerate(names):
        cache.note(name, Report(fingerprint_of(index % 64)))
    reports = cache.of_enrolled(state)
    closing, opening = records.CloseRound(1, "by hand"), records.OpenRound(2, 3600)
    walks: dict[str, Callable[[], object]] = {
        "census": lambda: FleetCensus.of(state),
        "status_on_the_loop": digest.steady_copy,
        "status_on_a_thread": lambda: progress(digest, state.time + 1000, 1.0),
        "regrouping_on_the_loop": lambda: (cache.of_enrolled(state), state.steady_copy()),
        "regrouping_on_a_thread": lambda: Regrouper().next_record(state, reports, state.time),
        "snapshot": lambda: msgspec.msgpack.encode(state),
        "closing": lambda: rules.apply(state, state.sequence + 1, 0, records.Envelope(closing, 0, state.time)),
        "opening": lambda: rules.apply(state, state.sequence + 1, 0, records.Envelope(opening, 0, state.time)),
    }
    figures: dict[str, float] = {"devices": devices}
    for name, walk in walks.items():
        started = time.process_time()
        walk()
        figures[f"{name}_s"] = round(time.process_time() - started, 3)
    return figures


@click.command(help=__doc__)
def main() -> None:
    for devices in (40_000, 400_000):
        print(json.dumps(measure(devices)), flush=True)


if __name__ == "__main__":
    main()
