"""Holds a run to every promise in PROMISES.md."""

from tests.promises import liveness, safety
from tests.promises.record import Record

CHECKS = (
    safety.updates_once,
    safety.examples_once,
    safety.nothing_spoilt_is_saved,
    safety.sums_add_up,
    safety.versions_forward,
    safety.stamps,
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
