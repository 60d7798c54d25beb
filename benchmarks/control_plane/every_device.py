"""The processor time of each walk over all devices, in the middle of a night.

python -m benchmarks.control_plane.every_device
"""

import json
import time
from collections.abc import Callable

import click
import msgspec
import numpy as np

from benchmarks.control_plane import made_up_nights
from benchmarks.control_plane.year import pass_by
from fleettune.coordinator.clusters import founding
from fleettune.coordinator.clusters.fingerprints import FingerprintCache, Report, Sighting, Witness
from fleettune.coordinator.clusters.proposing import MOST_PROPOSED, centre_of, distinct, propose, quorum
from fleettune.coordinator.clusters.regrouping import Regrouper
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.ledger import records, rules
from fleettune.ledger.roll_call import Roll
from fleettune.ledger.state import State
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.progress import progress
from fleettune.store import snapshots
from fleettune.wire.fingerprint import encode_evidence
from tests.support.light import fingerprint_of


def strays(names: list[str]) -> dict[str, Witness]:
    """Each has a fingerprint of its own, and is sure of a third of 40 centres, as if there were three tasks."""
    evidence = [encode_evidence(np.where(np.arange(MOST_PROPOSED) % 3 == task, 6.0, -6.0)) for task in range(3)]
    witnesses = {}
    for index, name in enumerate(names):
        own, nearest = bytearray(fingerprint_of(index % 64)), index % MOST_PROPOSED
        own[-6::2] = index.to_bytes(3)
        witnesses[name] = Witness(bytes(own), Sighting(nearest, 64, evidence[nearest % 3]))
    return witnesses


def replay(snapshot: bytes, log: list[bytes]) -> None:
    state = snapshots.decode(snapshot)
    for data in log:
        rules.apply(state, state.sequence + 1, 0, records.decode(data))


def measure(devices: int) -> dict[str, float]:
    names, state, cache = made_up_nights.device_names(devices), State(), FingerprintCache()
    pass_by(state, made_up_nights.enrollment(names))
    state.invitations, digest = {}, Digest(state)
    at_dusk, log = msgspec.msgpack.encode(state), []
    for batch in made_up_nights.night(state, names, cycles_a_leg=1):
        for record in batch:
            log.append(records.encode(envelope := records.Envelope(record, 0, state.time)))
            digest.apply(state, state.sequence + 1, state.sequence / 1000, envelope)
        if state.legs and state.devices[names[-1]].position:
            break
    for index, name in enumerate(names):
        cache.note(name, Report(fingerprint_of(index % 64)))
    reports = cache.of_enrolled(state)
    witnesses = strays(names)
    fingerprints = [each.fingerprint for each in witnesses.values()]
    first_night = State(proposed=[centre_of(distinct([each])) for each in fingerprints[:MOST_PROPOSED]])
    closing, opening = records.CloseRound(1, "by hand"), records.OpenRound(2, 3600)
    walks: dict[str, Callable[[], object]] = {
        "census": lambda: FleetCensus.of(state),
        "roll_call": lambda: Roll.of(state).allowance("c1"),
        "proposing_centres": lambda: propose(fingerprints),
        "founding": lambda: founding.judge(first_night, witnesses, fingerprints, quorum(devices)),
        "replaying_a_leg_each": lambda: replay(at_dusk, log),
        "status_on_the_loop": digest.steady_copy,
        "status_on_a_thread": lambda: progress(digest, state.time + 1000, 1.0),
        "regrouping_on_the_loop": lambda: (cache.of_enrolled(state), state.steady_copy()),
        "regrouping_on_a_thread": lambda: Regrouper().next_record(state, reports, state.time),
        "snapshot": lambda: msgspec.msgpack.encode(state),
        "closing": lambda: rules.apply(state, state.sequence + 1, 0, records.Envelope(closing, 0, state.time)),
        "opening": lambda: rules.apply(state, state.sequence + 1, 0, records.Envelope(opening, 0, state.time)),
    }
    figures: dict[str, float] = {"devices": devices, "snapshot_mb": round(len(msgspec.msgpack.encode(state)) / 1e6, 1)}
    for name, walk in walks.items():
        started = time.process_time()
        walk()
        figures[f"{name}_s"] = round(time.process_time() - started, 3)
    return figures


@click.command(help=__doc__)
def main() -> None:
    for devices in (10_000, 30_000, 100_000):
        print(json.dumps(measure(devices)), flush=True)


if __name__ == "__main__":
    main()
