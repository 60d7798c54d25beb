"""The rows of the dashboard's list of nights and its table of devices."""

from collections import defaultdict
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from fleettune.ledger.review import Review
from fleettune.ledger.state import State
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.stages import Stage, stage_of

PAGE_ROWS = 100


class NightSummary(msgspec.Struct):
    """A few of the figures in a night's `report.json`."""

    seconds: float
    examples_merged: int
    why_closed: str | None


class _Report(msgspec.Struct):
    nights: tuple[NightSummary]


class NightRow(NamedTuple):
    night: int
    summary: NightSummary | None
    """A night's summary, or None if no report was written of it."""
    reviews: list[Review]


class DeviceRow(NamedTuple):
    name: str
    kind: str
    stage: Stage
    reason: str
    cluster: str | None
    saved: int
    left: int


def report_folder(reports: Path, night: int) -> Path:
    return reports / f"night-{night}"


def night_rows(state: State, reports: Path) -> list[NightRow]:
    """The nights that the ledger still has reviews of, or that have a report, the latest first."""
    reviews: dict[int, list[Review]] = defaultdict(list)
    for cluster in state.clusters.values():
        for review in cluster.reviews:
            reviews[review.round].append(review)
    summaries = {}
    for path in reports.glob("night-*/report.json"):
        with suppress(OSError, ValueError, msgspec.DecodeError):
            summaries[int(path.parent.name.removeprefix("night-"))] = _summary(path, path.stat().st_mtime_ns)
    return [NightRow(night, summaries.get(night), reviews[night]) for night in sorted({*reviews, *summaries})[::-1]]


@lru_cache(4096)
def _summary(path: Path, written_at: int) -> NightSummary:
    return msgspec.json.decode(path.read_bytes(), type=_Report).nights[0]


def device_rows(digest: Digest, now: float, text: str, stage: str) -> list[DeviceRow]:
    """Those in that stage, if one is given, whose name, kind or cluster holds the text. The most left comes first."""
    state, rows = digest.state, []
    for name, device in state.devices.items():
        kind, at = device.kind, stage_of(state, device, now)
        words = f"{name} {kind} {state.title(device.cluster) if device.cluster else ''}"
        if stage in ("", at) and text.lower() in words.lower():
            reason = "revoked" if device.revoked else device.excuse or device.pause
            rows.append(DeviceRow(name, kind, at, reason, device.cluster, device.position, device.unsaved))
    return sorted(rows, key=lambda row: (-row.left, row.name))
