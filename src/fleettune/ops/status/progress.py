"""The round's progress by the ledger: what it is waiting for, and when it will end."""

from collections import Counter, defaultdict
from statistics import median_low

from msgspec import Struct

from fleettune.ledger.retraining import unordered
from fleettune.ledger.review import Review
from fleettune.ledger.roll_call import FEWEST_USUAL
from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.ledger.state import State
from fleettune.ops.status.adoption import Adoption, adoptions
from fleettune.ops.status.data_health import Problem, problems
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.feedback import Ratings, by_task_and_round
from fleettune.ops.status.forecast import forecast
from fleettune.ops.status.stages import AWAITED, STAGES, Stage, stage_of
from fleettune.ops.status.trends import Trend
from fleettune.ops.status.unnamed_work import questions
from fleettune.ops.status.words import count, duration, plural

MOST_KINDS = 8
PACE_OVER_S = 300
BELIEVED_TIMES = 1000
"""No device can save so many times the usual examples in a night."""


class ClusterView(Struct):
    name: str
    devices: int
    version: int
    versions_tonight: int
    loss: float | None
    unmerged: int
    owner: str | None
    title: str
    """Its label, if it has one."""
    released: int | None
    review: Review | None
    """The review of its latest night."""
    has_notice: bool
    released_review: Review | None
    """The review of the night that made the released version."""
    evaluation_set: str
    set_aside: dict[str, int]
    """The acknowledged examples of recent rounds that are in its adapter no more, by the reason."""
    passed: Review | None = None
    """That of an earlier night, whose version awaits approval."""
    adoption: Adoption | None = None
    trial: Adoption | None = None
    """What devices have made of the release, and of a version that only a share of them is offered."""
    retrain_lapses: dict[int, int] = {}
    """For each round that is set aside and has no order, the round at whose opening it is too old for `retrain`."""


class Progress(Struct):
    round: int
    open: bool
    elapsed_s: float
    window_s: float
    ends_in_s: float | None
    """A forecast, and never later than the window's end. None once the round has closed."""
    outlook: str
    waiting_for: list[str]
    examples_saved: int
    examples_left: int
    """What is left to the devices that have called."""
    doubted: dict[str, int]
    """The claims that are too large to be counted in that."""
    examples_per_s: float
    data_problems: dict[str, Problem]
    feedback: dict[str, dict[int, Ratings]]
    """For each task, by round."""
    stages: dict[Stage, int]
    stages_by_kind: dict[str, dict[Stage, int]]
    clusters: list[ClusterView]
    refusals: dict[str, int]
    """This round's refused updates, and its devices that cannot train."""
    counted_from_s: float
    """Refusals and versions are counted from so long after the opening. It is 0 unless the reader began late."""
    is_private: bool
    """Whether `privacy.epsilon` is in force."""
    questions: list[str]
    """About work and clusters that have no name."""


def progress(digest: Digest, now: float, close_at_share: float) -> Progress:
    state = digest.state
    this, trend = state.round, digest.trends.nights[state.round.number]
    devices = {name: device for name, device in state.devices.items() if not device.revoked}
    tally = Counter((device.kind or None, stage_of(state, device, now)) for device in devices.values())
    stages = {stage: sum(number for (_, at), number in tally.items() if at == stage) for stage in STAGES}
    elapsed_s = (now if this.open else this.closed_at) - this.opened_at
    left, pace = sum(device.remaining for device in devices.values()), pace_of(trend, elapsed_s)
    ends_in_s, outlook = _forecast(digest, now, stages, pace, close_at_share)
    excuses = Counter(str(device.excuse) for device in devices.values() if device.excuse and not device.strikes)
    claims = {name: device.unsaved for name, device in devices.items()}
    most = BELIEVED_TIMES * max(median_low([device.backlog for device in devices.values()] or [0]), FEWEST_USUAL)
    return Progress(
        round=this.number,
        is_private=state.is_private,
        open=this.open,
        elapsed_s=elapsed_s,
        window_s=this.window_s,
        ends_in_s=ends_in_s,
        outlook=outlook,
        waiting_for=_waiting_for(state, stages, left),
        examples_saved=sum(cluster.trained for cluster in state.clusters.values()),
        examples_left=sum(each for each in claims.values() if each <= most),
        doubted={name: each for name, each in claims.items() if each > most},
        examples_per_s=pace,
        data_problems=problems(state),
        feedback=by_task_and_round(state),
        stages=stages,
        stages_by_kind=_by_kind(tally),
        clusters=cluster_views(state, trend),
        questions=questions(state),
        refusals=dict((trend.refusals + excuses).most_common()),
        counted_from_s=trend.merged[0][0],
    )


def pace_of(trend: Trend, elapsed_s: float) -> float:
    """Examples merged a second, lately."""
    from_s = max(elapsed_s - PACE_OVER_S, elapsed_s / 2, trend.merged[0][0])
    since_s, before = max(point for point in trend.merged if point[0] <= from_s)
    return (trend.merged[-1][1] - before) / max(elapsed_s - since_s, 1e-3)


def _forecast(
    digest: Digest, now: float, stages: dict[Stage, int], pace: float, close_at_share: float
) -> tuple[float | None, str]:
    state, this = digest.state, digest.state.round
    if not this.number:
        return None, "No round has opened yet."
    if not this.open:
        return None, f"Round {this.number} closed {duration(now - this.closed_at)} ago: {this.why_closed}."
    window_s = max(this.closes_at - now, 0)
    needed = close_at_share * sum(stages.values())
    absent = stages["silent"] + stages["paused"] + stages["unheard"]
    held_open = (
        f" The round stays open for {plural(absent, 'absent device')}, for up to {duration(window_s)}, "
        "unless you run `fleettune close`."
        if sum(stages.values()) - absent < needed
        else ""
    )
    if held_open and not stages["training"] and not stages["waiting"]:
        return window_s, f"No device is at work in round {this.number}.{held_open}"
    if not pace:
        return window_s, f"Round {this.number} will end within {duration(window_s)}. Nothing has been merged lately."
    at_work = [name for name, each in state.devices.items() if stage_of(state, each, now) in ("training", "waiting")]
    left = {name: state.devices[name].remaining for name in at_work}
    in_leg_s, rates = {leg.assignment.device: now - leg.assigned_at for leg in state.legs.values()}, digest.trends.rates
    ends_s, short, slow = forecast(left, in_leg_s, rates, pace, window_s)
    tail = f" It will end waiting for {plural(slow, 'device')}." if 0 < slow < len(left) / 2 else ""
    if unknown := len(left.keys() - rates.keys()):
        tail += f" It may take longer: the speed of {plural(unknown, 'device')} is not known yet."
    if (
        ends_s >= window_s
        and median_low([in_leg_s.get(name, 0.0) for name in left] or [0]) > (now - this.opened_at) / 2
    ):
        return (
            window_s,
            f"Round {this.number} will end within {duration(window_s)}. Most first legs are still under way.",
        )
    if ends_s >= window_s:
        return window_s, (
            f"Round {this.number} will end in {duration(window_s)}, at this pace {count(short)} examples short.{tail}"
        )
    if held_open:
        return window_s, f"The devices at work should finish in about {duration(ends_s)}.{tail}{held_open}"
    spare = duration(window_s - ends_s)
    return ends_s, f"Round {this.number} should end in about {duration(ends_s)}, with {spare} to spare.{tail}"


def _waiting_for(state: State, stages: dict[Stage, int], left: int) -> list[str]:
    waits = []
    if state.round.open:
        if left and not state.centres:
            waits.append("enough fingerprints to find the first clusters")
        waits += [f"{plural(stages[stage], 'device')} {STAGES[stage]}" for stage in AWAITED if stages[stage]]
    if unmerged := sum(len(state.mergeable(cluster)) for cluster in state.clusters.values()):
        waits.append(f"{plural(unmerged, 'saved update')} to be merged")
    for name, cluster in state.clusters.items():
        if cluster.measuring and cluster.measuring.awaited:
            waits.append(f"{plural(len(cluster.measuring.awaited), 'device')} to measure {state.title(name)}")
        elif cluster.measuring:
            waits.append(f"the verdict on {state.title(name)}")
    return waits


def _by_kind(tally: Counter[tuple[str | None, Stage]]) -> dict[str, dict[Stage, int]]:
    """A kind is whatever a device says it is, so only the commonest get a row of their own."""
    sizes: Counter[str | None] = Counter()
    for (kind, _), number in tally.items():
        sizes[kind] += number
    rows = {kind: kind or "unknown" for kind, _ in sizes.most_common(MOST_KINDS)}
    by_kind: dict[str, dict[Stage, int]] = defaultdict(lambda: dict.fromkeys(STAGES, 0))
    for (kind, stage), number in sorted(tally.items(), key=lambda item: -sizes[item[0][0]]):
        by_kind[rows.get(kind, "other")][stage] += number
    return dict(by_kind)


def _set_aside(state: State, name: str) -> dict[str, int]:
    examples, waiting = Counter[str](), unordered(state, name)
    for stint in state.clusters[name].stints:
        if stint.why_set_aside and stint.examples:
            again = ", ordered to be trained again" * (stint not in waiting)
            examples[f"{stint.why_set_aside} (round {stint.round}{again})"] += stint.examples
    return dict(examples)


def cluster_views(state: State, trend: Trend) -> list[ClusterView]:
    sizes = Counter(name for own in state.devices.values() if not own.revoked for name in {own.cluster, *own.pulls})
    views = []
    for name, cluster in state.clusters.items():
        if cluster.pending or not cluster.ended:
            merges = trend.merges.get(name, [])
            taken, passed = adoptions(state, name), cluster.review_of(cluster.candidate) if cluster.candidate else None
            view = ClusterView(
                name=name,
                devices=sizes[name],
                version=cluster.head.number,
                versions_tonight=len(merges),
                loss=(merges[-1].loss or None) if merges else None,
                unmerged=len(cluster.pending),
                owner=cluster.owner,
                title=state.title(name),
                released=cluster.released.number or None,
                review=next(reversed(cluster.reviews), None),
                has_notice=cluster.has_notice and not cluster.ended,
                released_review=cluster.review_of(cluster.released),
                evaluation_set=cluster.evaluation_set,
                set_aside=_set_aside(state, name),
                retrain_lapses={
                    each.round: each.round + KEPT_ROUNDS * (each.round > state.upgraded_in)
                    for each in unordered(state, name)
                    if not state.is_private
                },
                passed=passed if passed not in cluster.reviews[-1:] else None,
                adoption=taken[0] if cluster.released.number else None,
                trial=taken[-1] if cluster.trial else None,
            )
            views.append(view)
    return views
