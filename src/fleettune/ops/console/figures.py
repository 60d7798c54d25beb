"""The figures of a night's `report.json`, from the ledger alone."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from types import MappingProxyType
from typing import Any

from msgspec import Struct, to_builtins

from fleettune.ledger.records import Feedback
from fleettune.ops.console.devices import DeviceNight, device_nights
from fleettune.ops.console.morning import Morning
from fleettune.ops.status.feedback import by_task
from fleettune.ops.status.trends import Trends
from fleettune.ops.transcript import lines

Figures = dict[str, Any]

BULK = 0.95
"""The share of a night's examples after which the rest is its tail."""


class Profile(Struct):
    kind: str
    normal: bool
    """Whether it has no slowdown, silence or misbehaviour."""
    slow: bool


class Nights:
    """What a ledger says of its nights, read once."""

    def __init__(
        self,
        ledger: lines.Transcript,
        profiles: Mapping[str, Profile],
        title: Callable[[str], str] = str,
        mornings: Mapping[int, Morning] = MappingProxyType({}),
    ) -> None:
        """`mornings` has how things stood at each night's end, which the lines of one night cannot tell."""
        self.mornings = dict(mornings)
        self.ledger, self.profiles, self.title = ledger, profiles, title
        self.updates = {line.update: line for line in ledger.of(lines.Update)}
        self.devices = device_nights(ledger)
        self.trends = Trends(title)
        for line in ledger.lines:
            self.trends.hear(line)

    def night(self, number: int) -> lines.Transcript:
        return lines.Transcript(line for line in self.ledger.lines if line.night == number)

    def fleet(self, night: int) -> dict[str, DeviceNight]:
        return {device: self.devices[device, night] for device in self.profiles}


def night_figures(nights: Nights, number: int) -> Figures:
    ledger, fleet = nights.night(number), nights.fleet(number)
    opened_at, closed = ledger.of(lines.Opened)[0].t, ledger.of(lines.Closed)
    merges = [version for version in ledger.of(lines.Version) if version.cause == "merge"]
    seconds = (merges or closed or ledger.lines)[-1].t - opened_at
    names = {name for version in merges for name in version.updates}
    in_versions = [nights.updates[name] for name in names & nights.updates.keys()]
    merged = [update for update in in_versions if update.trained_for == number]
    tokens = sum(update.tokens for update in merged)
    normal = {name for name, profile in nights.profiles.items() if profile.normal}
    bulk_s = _time_of_bulk(merged, opened_at) - opened_at
    last_normal_s = max((u.t - opened_at for u in merged if u.device in normal), default=0.0)
    line_counts = sum((Counter(night.line_counts) for night in fleet.values()), Counter())
    rated = (Feedback(*each) for night in fleet.values() for each in night.feedback)
    figures = {
        "night": number,
        "settings": next((line.settings for line in reversed(ledger.of(lines.Settings))), {}),
        "seconds": round(seconds, 3),
        "examples_merged": sum(update.examples for update in merged),
        "tokens_merged": tokens,
        "passes": sum(update.steps for update in merged),
        "why_closed": closed[0].why if closed else None,
        "seconds_to_review": max((round(line.t - opened_at, 3) for line in ledger.of(lines.Review)), default=None),
        "versions": len(merges),
        "updates_merged": len(merged),
        "carried_in": _work(update for update in in_versions if update.trained_for < number),
        "carried_out": _work(u for u in nights.updates.values() if u.trained_for == number and u.carried),
        "tokens_per_s": ratio(tokens, seconds, 1),
        "seconds_to_95": round(bulk_s, 3),
        "tail_share": ratio(max(0.0, last_normal_s - bulk_s), seconds),
        "coverage": _coverage(nights.profiles, fleet),
        "devices_moved": len({move.device for move in nights.trends.nights[number].moves}),
        "refusals": dict(nights.trends.nights[number].refusals.most_common()),
        "lines": {kind: line_counts[kind] for kind in ("broken", "skipped", "trimmed")},
        "feedback": to_builtins(by_task(rated, nights.title)),
        "examples_set_aside": sum(version.set_aside for version in ledger.of(lines.Version)),
        "reviews": [_review(review) for review in ledger.of(lines.Review)],
        "devices": {device: _device(night, opened_at) for device, night in fleet.items()},
    }
    morning = nights.mornings[number]._asdict() if number in nights.mornings else {}
    return {"metrics": _metrics(figures, nights.title)} | to_builtins(morning) | figures


def _metrics(night: Figures, title: Callable[[str], str]) -> dict[str, float]:
    """The night's chief numbers in one flat table, as an experiment tracker takes them."""
    names = "seconds", "examples_merged", "tokens_merged", "tokens_per_s", "examples_set_aside"
    metrics = {name: night[name] for name in names} | {"coverage": night["coverage"]["examples"]}
    metrics |= {f"{task}/thumbs_down": each["share_down"] for task, each in night["feedback"].items()}
    for review in night["reviews"]:
        losses, score = review["losses"].get("all", {}), dict((review["scores"] or {}).get("new", {}))
        own = {"version": review["version"], "passed": int(review["outcome"] in ("released", "passed", "overruled"))}
        own |= {"loss": losses.get("loss"), "loss_before": losses.get("released_loss")}
        own |= {f"evaluation/{name}": value for name, value in (score.pop("metrics", {}) | score).items()}
        metrics |= {f"{title(review['cluster'])}/{name}": value for name, value in own.items()}
    return {name: value for name, value in metrics.items() if value is not None}


def _time_of_bulk(updates: list[lines.Update], opened_at: float) -> float:
    left = BULK * sum(update.examples for update in updates)
    for update in sorted(updates, key=lambda update: update.sequence):
        if (left := left - update.examples) <= 0:
            return update.t
    return opened_at


def _device(night: DeviceNight, opened_at: float) -> Figures:
    return {
        "cluster": night.cluster,
        "cut": night.last_leg and night.last_leg.cut,
        "rank": night.last_leg and night.last_leg.rank,
        "examples_usable": night.usable,
        "examples_merged": night.merged,
        "examples_held_back": night.line_counts.get("held_back", 0),
        "examples_by_cluster": dict(night.merged_by_cluster),
        "finished_s": night.finished_at and round(night.finished_at - opened_at, 3),
        "outcome": night.outcome,
    }


def _review(line: lines.Review) -> Figures:
    names = "cluster", "version", "outcome", "why", "devices", "losses", "scores", "dissent", "set_aside", "caveat"
    return {name: getattr(line, name) for name in names}


def _work(updates: Iterable[lines.Update]) -> dict[str, int]:
    total = Counter(updates=0, examples=0, tokens=0)
    for update in updates:
        total.update(updates=1, examples=update.examples, tokens=update.tokens)
    return dict(total)


def _coverage(profiles: Mapping[str, Profile], fleet: Mapping[str, DeviceNight]) -> Figures:
    """Shares are of the devices that had something to train, or that never got as far as saying."""
    expected = [(profiles[name], night) for name, night in fleet.items() if night.usable or not night.called]
    normal = _tally(night for profile, night in expected if profile.normal)
    slow = _tally(night for profile, night in expected if profile.slow)
    everyone = _tally(night for _, night in expected)
    return {
        "normal_in_full": ratio(normal["merged"], normal["devices"]),
        "slow_in_part": ratio(slow["merged"] + slow["partial"], slow["devices"]),
        "examples": ratio(everyone["examples_merged"], everyone["examples_usable"]),
        "outcomes": dict(Counter(night.outcome for night in fleet.values()).most_common()),
        "by_kind": {
            kind: _tally(night for profile, night in expected if profile.kind == kind)
            for kind in sorted({profile.kind for profile, _ in expected})
        },
    }


def _tally(nights: Iterable[DeviceNight]) -> dict[str, int]:
    tally = dict.fromkeys(("devices", "merged", "partial", "examples_usable", "examples_merged"), 0)
    for night in nights:
        tally["devices"] += 1
        tally["merged"] += night.outcome == "merged"
        tally["partial"] += night.outcome == "partial"
        tally["examples_usable"] += night.usable
        tally["examples_merged"] += night.merged
    return tally


def ratio(part: float, whole: float, digits: int = 4) -> float | None:
    return round(part / whole, digits) if whole > 0 else None
