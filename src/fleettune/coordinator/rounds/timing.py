"""Pure decisions on timing: when to open a round, when to close it, and when to form the first clusters."""

import datetime

from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger.state import State

DAY_S = 86_400
ENOUGH_FINGERPRINTS = 2000
QUIET_S = 1.0
SPREAD_S = 30.0
"""Devices that wait for a round spread their next calls over this long."""
LONGEST_IDLE_S = 3600


def why_close(state: State, census: FleetCensus, now: float, busy_until: float, grace_s: float) -> str | None:
    """`busy_until` is the last time at which a device was waiting or expected, or the servers could not serve it."""
    this = state.round
    if not this.open:
        return None
    if now >= this.ends_at:
        return "its window has ended"
    if census.round != this.number:
        return None
    if census.unfinished == 0:
        return "every device is done"
    if census.outage:
        return None
    legs_end = max((leg.heard_at for leg in state.legs.values() if leg.assignment.round == this.number), default=0.0)
    if now >= max(this.heard_at, this.opened_at + this.at_least_s, legs_end, busy_until) + grace_s:
        return f"{census.unfinished} devices have been unheard for {grace_s:.0f} s"
    return None


def since_opening_time(settings: Settings, local: datetime.datetime) -> float | None:
    """Seconds since the schedule last called for a round, if there is a schedule."""
    if settings.opens_at is None:
        return None
    return (local - datetime.datetime.combine(local.date(), settings.opens_at)).total_seconds() % DAY_S


def window_to_open(state: State, settings: Settings, now: float, local: datetime.datetime) -> float | None:
    """What is left of tonight's window, if it has begun and has had no round yet."""
    since_s = since_opening_time(settings, local)
    if since_s is None or since_s >= settings.window_s or state.round.open:
        return None
    had_one = state.round.number > 0 and now - state.round.opened_at < since_s + 60
    return None if had_one else settings.window_s - since_s


def idle_call_s(settings: Settings, local: datetime.datetime) -> float:
    """When a device with nothing to do should ask again."""
    since_s = since_opening_time(settings, local)
    if since_s is None or since_s < settings.idle_call_s:
        return settings.idle_call_s
    return min(DAY_S - since_s, LONGEST_IDLE_S)


def waking_s(settings: Settings, by_hand: bool) -> float:
    """How long after a round opens the last waiting device calls."""
    asleep_s = LONGEST_IDLE_S if by_hand and settings.opens_at is not None else settings.idle_call_s
    return asleep_s + SPREAD_S


def may_regroup(state: State, census: FleetCensus, now: float) -> bool:
    """The first clusters wait until most of the fleet has called, or enough of it, or the calls have paused."""
    if state.centres:
        return True
    enough = census.reported >= min(0.9 * census.enrolled, ENOUGH_FINGERPRINTS)
    return census.round == state.round.number and (enough or now > state.round.heard_at + QUIET_S)
