"""Records in the ledger what a device says of its examples, when that is news and within the device's rate limit."""

import math
from contextlib import nullcontext, suppress

from fleettune.coordinator.admission.rate_limiter import RateLimiter
from fleettune.ledger.records import BacklogReport, Feedback, LineCounts, Paused, RuleCount, RuleCounts
from fleettune.ledger.spending import Spending
from fleettune.ledger.state import Device
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, TryAgain
from fleettune.wire.task_names import some_names

REPORT_EVERY_S = 2.0
MOST_RATED_TASKS = 16
"""Of one device. It bounds the record."""


class BacklogReporter:
    """Proposes a `BacklogReport` when a device first calls in a round, and when what it has to train changes."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._limiter = RateLimiter(burst=8, every_s=REPORT_EVERY_S)
        self._pauses = RateLimiter(burst=8, every_s=REPORT_EVERY_S)

    def may_cause_record(self, name: str) -> bool:
        """Counts one record against the device's limit, if it has any left."""
        return self._limiter.take(name, self._ledger.now())

    async def record(
        self,
        name: str,
        request: pb.CheckInRequest,
        cluster: str | None,
        excuse: Reason | None = None,
        awaits_founders: bool = False,
    ) -> bool:
        """False if the device is over its rate limit. Raising an error would only make it retry at the next
        coordinator."""
        if not self.may_cause_record(name):
            return False
        lines = _line_counts(self._ledger.state.devices[name], request)
        backlog_report = BacklogReport(
            name,
            request.round,
            request.kind,
            request.backlog.total,
            cluster,
            excuse,
            lines,
            request.pause,
            request.measures,
            request.backlog.mean_answer if math.isfinite(request.backlog.mean_answer) else 0.0,
            request.is_stray,
            home=request.home if request.home in self._ledger.state.centres else "",
            folder_term=request.folder_term,
            rule_counts=_rule_counts(request),
            unknown_tasks=some_names(request.unknown_tasks),
            memory_bytes=request.memory_bytes,
            spending=Spending(request.spending.round, request.spending.bytes),
            unknown_fields=some_names(request.unknown_fields),
            feedback=_feedback(self._ledger.state.devices[name], request),
            unlike_clusters=len(self._ledger.state.clusters) if awaits_founders else 0,
        )
        await self._propose(backlog_report)
        return True

    async def record_pause(self, name: str, why: str) -> None:
        """A device falls silent once its pause is acknowledged, so this raises `TryAgain` unless the ledger has it.

        One that has gone on says so again with each `Hello`, and need not be kept waiting.
        """
        with nullcontext() if why else suppress(TryAgain):
            if not self._pauses.take(name, self._ledger.now()):
                raise TryAgain("this device pauses too often")
            await self._propose(Paused(name, why))

    async def _propose(self, record: BacklogReport | Paused) -> None:
        try:
            await self._ledger.propose(record)
        except StoreUnavailable as error:
            raise TryAgain(f"the store is unavailable: {error}") from None

    async def record_stop(self, name: str, request: pb.CheckInRequest) -> bool:
        device, excuse = self._ledger.state.devices[name], Reason.BYTE_CAP if request.at_byte_cap else None
        if seen := device.backlog_report:
            request.backlog.total = request.backlog.total or seen.total
            request.lines.unsure, request.lines.rewritten = seen.lines.unsure, seen.lines.rewritten
            request.lines.unknown_task, request.unknown_tasks[:] = seen.lines.unknown_task, seen.unknown_tasks
            request.lines.unknown_field, request.unknown_fields[:] = seen.lines.unknown_field, seen.unknown_fields
        return await self.record(name, request, device.cluster, excuse)


def is_news(device: Device, request: pb.CheckInRequest, cluster: str | None) -> bool:
    seen, backlog = device.backlog_report, request.backlog
    return (
        seen is None
        or seen.excuse is not None
        or bool(seen.pause)
        or seen.is_stray != request.is_stray
        or seen.total != backlog.total
        or seen.rule_counts != _rule_counts(request)
        or has_new_counts(device, request)
        or cluster != device.cluster
    )


def has_new_counts(device: Device, request: pb.CheckInRequest) -> bool:
    seen = device.backlog_report
    return seen is None or seen.lines != _line_counts(device, request) or seen.feedback != _feedback(device, request)


def _feedback(device: Device, request: pb.CheckInRequest) -> tuple[Feedback, ...]:
    """The latest that it has given in this round. A call that says only that it has stopped gives none."""
    given = tuple(
        Feedback(task=some_names([each.task])[0], up=each.up, corrected=each.corrected, down=each.down)
        for each in request.feedback[:MOST_RATED_TASKS]
    )
    return given or (device.backlog_report.feedback if device.backlog_report else ())


def _rule_counts(request: pb.CheckInRequest) -> RuleCounts:
    counts = request.rule_counts
    return RuleCounts(counts.examples, tuple(RuleCount(each.rule, each.changed, each.answers) for each in counts.rules))


def _line_counts(device: Device, request: pb.CheckInRequest) -> LineCounts:
    """The highest counts reported in this round, since a restarted device omits lines that it has already passed."""
    said = device.backlog_report.lines if device.backlog_report else LineCounts()
    most = {name: max(getattr(said, name), getattr(request.lines, name)) for name in LineCounts.__struct_fields__}
    present = {name: getattr(request.lines, name) for name in ("unsure", "rewritten", "unknown_task", "unknown_field")}
    return LineCounts(**most | present)
