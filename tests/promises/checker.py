"""Holds a run to every promise in PROMISES.md."""

from tests.promises import liveness, merges, safety
from tests.promises.record import Record

CHECKS = (
    safety.updates_once,
    safety.examples_once,
    safety.nothing_spoilt_is_saved,
    safety.server_halves_first,
    safety.retraining_is_bounded,
    merges.sums_add_up,
    merges.replicas_are_averaged,
    merges.versions_follow_their_updates,
    safety.versions_forward,
    safety.stamps,
    safety.gradients_meet_their_weights,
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
