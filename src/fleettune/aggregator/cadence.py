"""When a cluster's next version is due. Pure: the caller gives the time.

Versions are paid for from a budget of bytes a second. Some of it is always saved up, for the moments when a device is
waiting for its receipt. The figures are in journal/versions-by-a-budget.md.
"""

from fleettune.wire.steps import FEW_ONE_IN, LONGEST_UNSTORED_S

SAVED_VERSIONS = 3
LEAST_STEPS = 3
"""Legs that began together end over a few steps, so a short wait lets them share a version."""
SHORTEST_REST_S, LONGEST_REST_S = 0.5, 5.0
REST_TIMES = 8
"""An owner's rest between two versions, as a multiple of the time that the last took. So a loaded store gets fewer."""
LEGS_A_SECOND = 5000
"""A version's record names each leg that has stepped, and every reader replays it. So a vast cluster rests longer."""


class Cadence:
    def __init__(self, bytes_per_s: float) -> None:
        self._bytes_per_s = bytes_per_s
        self._began_at = self._ended_at = self._earlier_took_s = 0.0
        self._version_bytes, self._saved_bytes, self._rest_s = 0, 0.0, 0.0

    def begin(self, now: float, size: int) -> None:
        """A replica has begun from the head, and its versions will have about that size."""
        self._began_at = self._ended_at = now
        self._version_bytes, self._saved_bytes, self._rest_s = size, (SAVED_VERSIONS - 1) * size, 0.0

    def is_due(self, now: float, stepped: int, waiting: int, steps: int) -> bool:
        """`stepped` legs have passes that are in no version, and `waiting` of those can do nothing until they are.

        The replica has taken `steps` since the last version.
        """
        rested_s = now - self._ended_at
        earned_bytes, has_rested = self._bytes_per_s * rested_s, rested_s >= self._rest_s
        if self.is_overdue(now):
            return True
        if not waiting:
            return has_rested and earned_bytes >= SAVED_VERSIONS * self._version_bytes
        if stepped - waiting < FEW_ONE_IN or (steps >= LEAST_STEPS and (waiting + 1) * FEW_ONE_IN >= stepped):
            # A loaded store slows every version, and an election only one.
            return rested_s >= min(self._ended_at - self._began_at, self._earlier_took_s)
        return has_rested and (self._saved(now) if steps >= LEAST_STEPS else earned_bytes) >= self._version_bytes

    def is_overdue(self, now: float) -> bool:
        return now >= self._began_at + LONGEST_UNSTORED_S

    def note_version(self, began_at: float, now: float, size: int, legs: int) -> None:
        """A version that came before its budget leaves no debt."""
        self._saved_bytes = max(min(self._saved(now), SAVED_VERSIONS * size) - size, 0)
        self._earlier_took_s = self._ended_at - self._began_at or now - began_at
        self._began_at, self._ended_at, self._version_bytes = began_at, now, size
        self._rest_s = min(max(REST_TIMES * (now - began_at), legs / LEGS_A_SECOND, SHORTEST_REST_S), LONGEST_REST_S)

    def _saved(self, now: float) -> float:
        return self._saved_bytes + self._bytes_per_s * (now - self._ended_at)
