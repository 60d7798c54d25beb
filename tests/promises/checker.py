"""Holds a run to every promise in PROMISES.md."""

import sys
from pathlib import Path

import click

from tests.promises.histories import lineages, liveness, merges, passes, safety
from tests.promises.record import Record

CHECKS = (
    safety.updates_once,
    safety.examples_once,
    safety.nothing_spoilt_is_saved,
    passes.server_halves_first,
    passes.retraining_is_bounded,
    passes.pull_is_bounded,
    passes.one_replica,
    safety.retired_clusters_rest,
    lineages.set_aside_is_counted,
    lineages.revocations_end_replicas,
    merges.sums_add_up,
    merges.updates_have_their_share,
    merges.versions_follow_their_updates,
    merges.steps_follow_their_sums,
    merges.steps_enter_their_versions,
    merges.updates_move_their_versions,
    safety.versions_forward,
    safety.holds_hold,
    passes.stamps,
    passes.gradients_meet_their_weights,
    passes.slow_steps_have_their_own_replicas,
    safety.answers,
    safety.no_raw_text,
    safety.no_raw_text_sent,
    liveness.coverage,
    liveness.devices_live_on,
    liveness.true_report,
    liveness.rounds_close_on_time,
    liveness.no_slot_leaks,
    liveness.short_pauses,
)
OF_THE_EMULATOR = (safety.no_raw_text_sent, liveness.true_report)
"""Only it captures requests, and writes a report."""


def breaches(record: Record, window_allows: bool = True, emulated: bool = True) -> list[str]:
    left_out = [*(() if window_allows else [liveness.coverage]), *(() if emulated else OF_THE_EMULATOR)]
    checks = [check for check in CHECKS if check not in left_out]
    return [f"{check.__name__}: {breach}" for check in checks for breach in check(record)]


@click.command()
@click.argument("workload", type=click.Path(exists=True, path_type=Path))
@click.argument("run", type=click.Path(exists=True, path_type=Path))
@click.option("--short-window", is_flag=True, help="The window was too short on purpose: do not ask for coverage.")
def main(workload: Path, run: Path, short_window: bool) -> None:
    """Checks any emulated RUN. WORKLOAD must hold every device's data, so write it with no --shard."""
    record = Record(workload, run)
    found = breaches(record, not short_window)
    print(*found, f"{len(record.faults)} faults, {len(record.updates())} updates, {len(found)} breaches", sep="\n")
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
