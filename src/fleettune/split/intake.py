"""Decides which waiting passes a split server takes into one step, in what order, and when it stops taking them.

It is told of each leg that stirs, so it looks at all the step's legs only once, as the step opens.
"""

import math
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Collection
from operator import attrgetter

from fleettune.split.slot import Exchange, Slot
from fleettune.wire.steps import FEW_ONE_IN, Step

LAST_CALL_SHARE = 1 / 16
"""How much of a window is left for its last few passes. Any that miss it are first in the next step."""


class Intake:
    """Slow passes go first, and then quick legs' first passes. Their further passes fill the wait for the slow ones."""

    def __init__(self, step: Step, slots: Collection[Slot]) -> None:
        self._step, self._quota = step, step.callees[0].quota
        self._opened_at = time.monotonic()
        self._closes_at = self._opened_at + step.window_s
        self.turns = Counter[Slot]()
        """How many passes it has taken of each leg."""
        self.kept_out: set[Slot] = set()
        """The legs that are too slow for this step."""
        self.fills_until = self._opened_at + step.fill_s
        self._slow_due_at = self.fills_until
        """When the slow passes should be back: those that the owner expects anywhere, and those that it has taken."""
        self._slow: deque[Slot] = deque()
        self._first: deque[Slot] = deque()
        self._further: deque[Slot] = deque()
        self._awaited: OrderedDict[Slot, float] = OrderedDict()
        """The quick legs whose first pass may be about to come, each with when that hope ends, soonest first."""
        self._unfinished: set[Slot] = set()
        """The legs that may have another turn."""
        self._counted = Counter[Slot]()
        self._slow_examples = self._quick_examples = 0
        for slot in sorted(slots, key=attrgetter("moved_at")):
            if not (slot.waiting or slot.is_closing or slot.is_slow):
                self._awaited[slot] = slot.moved_at + step.patience_for(0.0)
        waiting = (slot for slot in slots if slot.waiting)
        for slot in sorted(waiting, key=lambda slot: -slot.urgency(self._opened_at)):
            self.notice(slot)

    def notice(self, slot: Slot) -> None:
        """Call it when a leg has sent a pass, or has begun to close."""
        self._awaited.pop(slot, None)
        turnaround_s = slot.turnaround_s
        if not slot.waiting:
            self._unfinished.discard(slot)
        elif slot in self.turns:
            if slot in self._unfinished and self._counted[slot] == self.turns[slot]:
                self._further.append(slot)
            else:
                self._unfinished.discard(slot)
        elif not slot.may_be_in_time(self._step):
            self.kept_out.add(slot)
            slot.note_kept_out(self._step)
        elif not self._step.is_slow(turnaround_s):
            self._first.append(slot)
        elif not self.turns or time.monotonic() + turnaround_s < self._slow_due_at:
            self._slow.append(slot)

    def note_end(self, slot: Slot, is_counted: bool) -> None:
        """Call it when a pass that it took has ended. A leg whose pass has failed gets no further turn."""
        if is_counted:
            self._counted[slot] += 1
        else:
            self._unfinished.discard(slot)

    def take(self) -> tuple[Slot, Exchange] | None:
        """Returns the next pass to go forward, if one is waiting."""
        while queue := self._next_queue():
            slot = queue.popleft()
            if queue is self._further and not self._is_back_in_time(slot):
                self._unfinished.discard(slot)
            elif slot.is_in(self._step) and (exchange := slot.take_waiting(self.turns[slot])):
                self._note_taken(slot, exchange, is_slow=queue is self._slow)
                return slot, exchange
        return None

    @property
    def has_passes(self) -> bool:
        """Whether any is waiting that it would take."""
        return self._next_queue() is not None

    @property
    def wants_further_passes(self) -> bool:
        return bool(self._unfinished) and self._may_fill

    def first_passes_until(self, now: float) -> float:
        """Returns until when first passes that have yet to come are waited for. That is soon if they are few."""
        awaited = self._awaited
        while awaited and next(iter(awaited.values())) <= now:
            awaited.popitem(last=False)
        if self._has_taken(1) or not awaited:
            return -math.inf
        if len(awaited) * FEW_ONE_IN <= len(awaited) + len(self.turns):
            self._closes_at = min(self._closes_at, now + LAST_CALL_SHARE * self._step.window_s)
        return self._closes_at

    def close(self) -> None:
        """Marks the passes that were there as it opened, and for which it had no room."""
        for slot in self._first:
            if slot.waiting and slot.waiting.arrived_at < self._opened_at:
                slot.waiting.was_left_behind = True

    def _has_taken(self, quotas: float) -> bool:
        """Slow passes count for half of a quota at most, so that they never keep quick ones out."""
        return self._quick_examples + min(self._slow_examples, self._quota / 2) >= quotas * self._quota

    @property
    def _may_fill(self) -> bool:
        return time.monotonic() < self.fills_until and not self._has_taken(self._step.stretch)

    def _next_queue(self) -> deque[Slot] | None:
        if self._slow and self._slow_examples < self._quota:
            return self._slow
        if self._first and not self._has_taken(1):
            return self._first
        if not self._may_fill:
            return None
        if self._first and self._is_back_in_time(self._first[0]):
            return self._first
        return self._further or None

    def _is_back_in_time(self, slot: Slot) -> bool:
        return time.monotonic() + slot.turnaround_s < self.fills_until

    def _note_taken(self, slot: Slot, exchange: Exchange, is_slow: bool) -> None:
        self.turns[slot] += 1
        exchange.is_slow = is_slow
        if is_slow:
            self._slow_examples += exchange.work.layout.examples
            self._slow_due_at = max(self._slow_due_at, time.monotonic() + slot.turnaround_s)
        else:
            self._quick_examples += exchange.work.layout.examples
        if is_slow or self.turns[slot] >= self._step.turns:
            self._unfinished.discard(slot)
        else:
            self._unfinished.add(slot)
