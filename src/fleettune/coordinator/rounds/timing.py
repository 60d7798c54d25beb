"""Decisions on timing: when to open a round, how long to wait for the fleet, and when to close it."""

import datetime

from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.state import State

SPREAD_S = 30.0
"""Devices that wait for a round spread their next calls over this long."""
LONGEST_IDLE_S = 3600
LARGE_FLEET = 40_000
IDLE_CALLS_PER_S = 200
"""The most that a whole fleet makes to ask for an unscheduled round. Each is a handshake: together, about a core."""
LONGEST_WAIT_SHARE = 0.02
"""Of a round's window, for the devices that have yet to call."""


def crowding(devices: int) -> float:
    """Stretches devices' waits, so that no number of them calls more often in all than a large fleet does."""
    return max(1.0, devices / LARGE_FLEET)


def spread_s(settings: Settings, again_s: float, devices: int) -> float:
    """Idle devices that are due in `again_s` spread their calls over so much longer."""
    unscheduled_s = 0.0 if settings.opens_at else min(2 * devices / IDLE_CALLS_PER_S, settings.window_s / 10)
    return max(min(again_s, SPREAD_S * crowding(devices)), unscheduled_s)


def why_close(state: State, census: FleetCensus, now: float, settings: Settings) -> str | None:
    """Silence is never a reason: a device that is switched off looks the same as one whose carrier has failed."""
    this = state.round
    if not this.open:
        return None
    if now >= this.closes_at:
        return "its window is ending"
    done = census.enrolled - census.unfinished
    if census.round != this.number or (census.unfinished and done / census.enrolled < settings.close_at_share):
        return None
    if census.unable and not census.reported:  # all were outdated when they last called, and may be upgraded by now
        return None
    if census.maybe_upgraded >= max(census.reported, 1) and not any(census.largest.values()):
        return None  # likewise, though the first to be upgraded had nothing to train
    if not (census.unfinished or census.unable):
        return "every device is done"
    tally = f"{done - census.unable:,} of {census.enrolled:,} devices are done"
    tally += f", and {census.unable:,} cannot train" if census.unable else ""
    return f"{tally}, which meets close_at_share" if census.unfinished else tally


def local_now() -> datetime.datetime:
    """With its offset, so that the hour which comes twice in a year is two hours."""
    return datetime.datetime.now(datetime.UTC).astimezone()


def around_opening_time(opens_at: datetime.time, local: datetime.datetime) -> tuple[float, float]:
    """The seconds since the schedule last called for a round, and until it next does. They are real seconds, so they
    stay true on the nights when the clocks change."""
    days = (local.date() + datetime.timedelta(offset) for offset in (-2, -1, 0, 1))
    ago_s = [local.timestamp() - datetime.datetime.combine(day, opens_at).timestamp() for day in days]
    return min(each for each in ago_s if each >= 0), min(-each for each in ago_s if each < 0)


def due_at(settings: Settings, local: datetime.datetime) -> int:
    """Names the night. Unlike the time since it began, this is the same by a clock that is wrong, or has been set."""
    return round(local.timestamp() - around_opening_time(settings.opens_at, local)[0]) if settings.opens_at else 0


def window_to_open(state: State, settings: Settings, now: float, local: datetime.datetime) -> float | None:
    """What is left of tonight's window, if it has begun and has had no round yet."""
    if settings.opens_at is None:
        return None
    since_s, _ = around_opening_time(settings.opens_at, local)
    if since_s >= settings.window_s or state.round.open or state.round.due_at == due_at(settings, local):
        return None
    if any(cluster.measuring for cluster in state.clusters.values()):  # opening would cancel the verdict
        return None
    had_one = state.round.number > 0 and now - state.round.opened_at < since_s + 60
    return None if had_one else settings.window_s - since_s


def idle_call_s(settings: Settings, local: datetime.datetime, longest_s: float = LONGEST_IDLE_S) -> float:
    """When a device with nothing to do should ask again."""
    if settings.opens_at is None:
        return settings.idle_call_s
    since_s, until_s = around_opening_time(settings.opens_at, local)
    return settings.idle_call_s if since_s < settings.idle_call_s else min(until_s, longest_s)


def awaits_callers(state: State, census: FleetCensus, settings: Settings, now: float) -> bool:
    """Whether the census may lack a device that is switched on, and has not yet heard that the round is open.

    A large fleet is given no longer than a small one, since a fair sample of it has called by then.
    """
    if census.round == state.round.number and census.reported + census.unexpected == census.enrolled:
        return False
    this, call_s = state.round, settings.idle_call_s
    heard_after_s = call_s + spread_s(settings, call_s, devices=1)
    return now < this.opened_at + min(heard_after_s, LONGEST_WAIT_SHARE * this.window_s)
