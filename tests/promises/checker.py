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
    liveness.coverage,
    liveness.true_report,
    liveness.rounds_close_on_time,
    liveness.no_seat_leaks,
    liveness.short_pauses,
)


def breaches(record: Record, window_allows: bool = True) -> list[str]:
    checks = [check for check in CHECKS if window_allows or check is not liveness.coverage]
    return [f"{check.__name__}: {breach}" for check in checks for breach in check(record)]
