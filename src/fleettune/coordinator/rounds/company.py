"""Who is at hand to train beside a device, and so whether it trains, waits or is refused. Pure functions.

No server can tell a thief from the only device that knows something, so no device steps alone. Where too few have new
examples, finished devices *rehearse*: they pass over tonight's examples again. `docs/learning.md` has the rules.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from fleettune.coordinator.admission.pacing import LAST_PART, rehearsal_left
from fleettune.coordinator.rounds.waits import awaits_founders, comes_after
from fleettune.ledger.company import HERE_IN_A_LEG_S, HERE_S
from fleettune.ledger.release_state import lot
from fleettune.ledger.state import Device, State
from fleettune.model.recipe import MIXED_DEVICES, Recipe
from fleettune.wire.refusals import WANT_OF_COMPANY, Reason, Refused

SUMMONS_S = 30.0
"""How long a device waits for finished ones to rehearse."""
RESERVE = 64
"""About so many of a cluster's devices stand by to rehearse, once they have finished."""
LAST_FEW_ONE_IN = 50
"""Fewer than this share of a cluster wait for rehearsers before they train together: they could all be stolen."""
REHEARSERS_EACH = 3
"""So many finished devices are called on for each latecomer."""


@dataclass
class Company:
    """A count of one cluster's devices in this round."""

    members: int = 0
    """Those that have work in it, had, or may have. Slow ones are left out, since they miss most steps."""
    trained: int = 0
    finished: int = 0
    unfinished: int = 0
    advanced: int = 0
    """Those of both kinds that have at most a third of their examples left to train."""
    working: int = 0
    """The unfinished ones that are present."""
    marked_late: int = 0
    """Those of them that have had a latecomer's leg."""
    behind: int = 0
    """The others of them that are not slow, and have most of their examples left and none stored."""
    ever_late: int = 0
    """All that have had a latecomer's leg in this round, finished or not."""
    rehearsing: int = 0
    summoned: int = 0
    """Called on to rehearse by this coordinator, since this count."""
    needed: int = 0
    """The most rehearsers that any leg's steps must have."""
    stored: int = 0
    """The new examples that are in the replica, of legs that go on."""
    spent: int = 0
    """They have rehearsed nearly all that they may."""
    awaited: int = 0
    """Not present, and may yet come: silent, paused, or at work in another cluster."""
    elsewhere: int = 0
    """Those of them that get on in another cluster, and will then be back to train or to rehearse."""
    gone: int = 0
    """They have trained, and are neither working nor rehearsing."""
    refused: int = 0
    """They were refused for want of company, and are still asking."""
    lacks_rehearsers: bool = False
    """Whether any that is working has waited for rehearsers in vain, and gone on with the quorum that it found."""
    most_passes: float = 0.0
    """The most that any of those working needs for its night's examples, unless it is slow."""
    slow_passes: float = 0.0
    """The most that any slow one needs."""

    @classmethod
    def of(cls, state: State, cluster: str, devices: Iterable[Device], unplaced: int) -> "Company":
        """`unplaced` devices have no cluster yet, and may come to any."""
        count = cls(members=unplaced, awaited=unplaced)
        for device in devices:
            leg, has_trained = state.legs.get(device.leg or 0), bool(device.pulls.get(cluster))
            has_moved_on = leg and leg.assignment.cluster != device.cluster and device.waiting_since is not None
            has_leg = bool(leg and state.time < leg.heard_at + HERE_IN_A_LEG_S and not has_moved_on)
            is_in_leg = bool(leg and has_leg and leg.assignment.cluster == cluster)
            is_rehearsing = bool(leg and is_in_leg and leg.assignment.is_rehearsal)
            is_stray = awaits_founders(state, device)
            is_unfinished = device.cluster == cluster and device.remaining > 0 and not is_stray
            is_paused = bool(device.backlog_report and device.backlog_report.pause)
            is_here = not is_paused and (has_leg or state.time < device.heard_at + HERE_S)
            is_working = is_unfinished and is_here and has_leg == is_in_leg
            is_elsewhere = is_here and device.remaining > 0 and not (is_working or is_rehearsing)
            is_waiting = is_stray or (is_elsewhere and device.waiting_since is not None)
            is_stuck = is_waiting and comes_after(state, device, cluster)
            count.members += not device.is_slow
            count.trained += has_trained
            count.unfinished += is_unfinished
            count.working += is_working
            count.marked_late += is_working and device.is_late
            count.ever_late += device.is_late
            count.behind += is_working and not device.is_late and _is_behind(device) and not (leg and leg.stored_steps)
            count.finished += has_trained and not is_unfinished
            count.rehearsing += is_rehearsing
            count.needed = max(count.needed, leg.assignment.least_rehearsers if leg and is_in_leg else 0)
            count.stored += (stored := leg.stored_examples if leg and is_in_leg and not is_rehearsing else 0)
            count.advanced += has_trained and is_unfinished * (device.remaining - stored) <= LAST_PART * device.backlog
            count.spent += not is_rehearsing and rehearsal_left(device.backlog, device.rehearsed) < device.rehearsed / 8
            count.awaited += not (is_working or is_rehearsing or is_stuck or device.done)
            count.elsewhere += is_elsewhere and not is_stuck
            count.gone += has_trained and not (is_working or is_rehearsing)
            if is_here and device.excuse in WANT_OF_COMPANY and device.cluster == cluster and not is_rehearsing:
                count.refused += 1
            if is_working and device.lacks_rehearsers:
                count.lacks_rehearsers = True
            passes = device.backlog / (device.largest_pass or Recipe.batch) if is_working else 0.0
            if device.is_slow:
                count.slow_passes = max(count.slow_passes, passes)
            else:
                count.most_passes = max(count.most_passes, passes)
        return count

    def quorum(self, most: int) -> int:
        """The fewest devices in a step: half of the members, up to `most`."""
        return max(1, min(most, math.ceil(self.members / 2)))

    def can_make_quorum(self, most: int) -> bool:
        """Whether enough devices are present for a step, if those that were refused come back."""
        return self.working + self.rehearsing + self.refused >= self.quorum(most)

    @property
    def has_last_few(self) -> bool:
        return self.unfinished * LAST_FEW_ONE_IN < self.trained

    @property
    def is_in_last_part(self) -> bool:
        """By the median device, which no claim can move."""
        return 2 * self.advanced > self.finished + self.unfinished

    @property
    def is_crowded(self) -> bool:
        """Whether those at work outnumber both the reserve and the last few. They are then one another's company."""
        return self.working > max(RESERVE, self.trained / LAST_FEW_ONE_IN)

    @property
    def is_ending(self) -> bool:
        """Whether enough have finished to outweigh all the rest by rehearsing."""
        return self.finished >= REHEARSERS_EACH * max(self.unfinished, 1) and not self.is_crowded

    @property
    def latecomers(self) -> int:
        return self.marked_late + self.behind if self.is_ending else 0

    @property
    def reserve(self) -> int:
        return min(self.finished, RESERVE)

    def is_late(self, device: Device) -> bool:
        return self.is_ending and not device.is_slow and (device.is_late or _is_behind(device))

    def rehearsers_wanted(self, slots: int) -> int:
        mixing = min(self.working, MIXED_DEVICES // 2) if self.has_last_few else self.working
        wanted = max(MIXED_DEVICES - mixing, REHEARSERS_EACH * self.latecomers, 2 * self.needed)
        return min(wanted, slots_for_rehearsal(slots)) if self.working else 0

    def latecomers_in_a_step(self, slots: int) -> int:
        return max(1, min(self.latecomers, slots - self.rehearsers_wanted(slots)))

    def wants_rehearsal(self, slots: int) -> bool:
        return self.rehearsing + self.summoned < self.rehearsers_wanted(slots)


def slots_for_rehearsal(slots: int) -> int:
    """A quarter is always left for new work."""
    return 3 * slots // 4


def _is_behind(device: Device) -> bool:
    return not device.is_slow and 2 * device.remaining > device.backlog


class Admission(NamedTuple):
    quorum: int = 1
    """The fewest devices in each step of its leg."""
    lacks_company: bool = False
    """Whether that is fewer than its cluster should have."""
    least_rehearsers: int = 0
    lacks_rehearsers: bool = False


def waited_s(device: Device, now: float) -> float:
    """How long it has waited for company without a break."""
    return 0.0 if device.waiting_since is None or now > device.heard_at + HERE_S else now - device.waiting_since


def admit(
    company: Company, device: Device, most: int, waited_s: float, longest_s: float, slots: int
) -> Admission | None:
    """None if the device must wait. Raises `Refused` if it has waited for company long enough, and may not do without.

    It waits `longest_s` for members that are absent. A latecomer's steps also need half of the rehearsers that it can
    expect, and its leg begins only with more, since a few may fail to come. Once one latecomer has waited for those in
    vain, any quorum will do, for it and for those that train beside it.
    """
    quorum = company.quorum(most)
    present = company.rehearsing + (1 if company.has_last_few else max(company.working, 1))
    expected = min(company.rehearsing + company.spent, company.rehearsers_wanted(slots))
    expected *= quorum > 1 and company.is_late(device)
    if present >= quorum and company.rehearsing >= 2 * expected // 3:
        return Admission(quorum, least_rehearsers=expected // 2)
    has_waited_for_rehearsers = waited_s >= SUMMONS_S or company.lacks_rehearsers
    if has_waited_for_rehearsers and company.working + company.rehearsing >= quorum:
        return Admission(quorum, lacks_rehearsers=True)
    may_do_without = device.was_left_out or not company.gone
    has_waited = waited_s >= max(SUMMONS_S, longest_s if company.awaited else 0)
    if may_do_without and (has_waited or device.lacks_company):
        return Admission(min(present, quorum), lacks_company=True)
    if not has_waited or company.can_make_quorum(most):
        return None
    raise refusal(Reason.NO_COMPANY if company.awaited else Reason.TOO_LATE, device.remaining)


def refusal(reason: Reason, left: int) -> Refused:
    """For want of company, to a device that has so many examples left."""
    if reason == Reason.NO_COMPANY:
        cause = "too few of its cluster's devices are switched on to train with"
    else:
        cause = "its cluster's other devices have finished and can rehearse no more"
    return Refused(reason, f"{cause}, so it keeps {left:,} examples until more come, or for the next round")


def is_in_reserve(name: str, company: Company, secret: int) -> bool:
    """Drawn by the round's secret, so that no device can put itself forward.

    The next in the draw relieve those that are spent, but only so many for each latecomer, or one could use up all.
    """
    relief = min(company.spent, RESERVE * (company.ever_late + company.behind))
    return lot(secret, name) * company.members < RESERVE + relief
