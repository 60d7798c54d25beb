"""The night at a glance: the round's progress, and which servers are well."""

import time
from collections import Counter
from typing import Literal

import msgspec
from msgspec import Struct

from fleettune.ledger.review import UNIT
from fleettune.ops.console.decisions import release_notices
from fleettune.ops.console.watch import Watch
from fleettune.ops.operator.versions import caveat_in_words
from fleettune.ops.status import adoption
from fleettune.ops.status.data_health import NAMED, fleet_in_words
from fleettune.ops.status.evaluating import awaited_sets
from fleettune.ops.status.explain import Explanation
from fleettune.ops.status.feedback import feedback_in_words
from fleettune.ops.status.progress import Progress
from fleettune.ops.status.stages import STAGES
from fleettune.ops.status.words import brief, count, duration, plural
from fleettune.store.labels import Label
from fleettune.store.presence import Member

STORE_SILENT_S = 5
NEARLY_FULL = 0.8


class ServerView(Struct):
    role: str
    name: str
    health: Literal["up", "draining", "down"]
    slots_taken: int = 0
    slots: int = 0
    used_bytes: int = 0
    budget_bytes: int = 0
    cores: int = 0


class Overview(Progress):
    warnings: list[str]
    servers: list[ServerView]
    calls_refused: dict[str, int]
    """Calls of any kind refused by the servers that are running, since each started."""


def overview(progress: Progress, watch: Watch) -> Overview:
    servers, refused = _servers(watch), sum((Counter(member.refusals) for member in watch.members()), Counter())
    unreleased = release_notices(progress.clusters, progress.is_private)
    view = Overview(
        **msgspec.structs.asdict(progress),
        warnings=_warnings(watch, servers) + unreleased + [*map(_doubt_in_words, progress.doubted.items())][:NAMED],
        servers=servers,
        calls_refused=dict(refused.most_common()),
    )
    if view.open:
        missing = {"store", *watch.rosters} - {server.role for server in servers if server.health == "up"}
        view.waiting_for = [*(f"a server in the role {role}" for role in sorted(missing)), *view.waiting_for]
    titles = {each.name: each.title for each in progress.clusters}
    view.waiting_for = [*view.waiting_for, *awaited_sets(watch.rosters["coordinator"].alive(), titles)]
    return view


def explain_round(view: Overview) -> Explanation:
    sentences = [view.outlook, *view.warnings]
    if view.waiting_for:
        sentences += ["It is waiting for:", *(f"  {wait}" for wait in view.waiting_for)]
    if view.round:
        sentences.append(f"Examples: {count(view.examples_saved)} saved, {count(view.examples_left)} left.")
    stages = ", ".join(
        f"{number:,} {STAGES[stage] if stage in ('waiting', 'alone', 'stray') else stage}"
        for stage, number in view.stages.items()
        if number
    )
    sentences.append(f"Devices: {stages or 'none is enrolled'}.")
    sentences += [fleet_in_words(kind, problem) for kind, problem in view.data_problems.items()]
    sentences += feedback_in_words(view.feedback)
    for cluster in view.clusters:
        loss = f", training loss {brief(cluster.loss)} {UNIT}" if cluster.loss is not None else ""
        title = cluster.name if cluster.title == cluster.name else f"{cluster.title} ({cluster.name})"
        sentences.append(f"Cluster {title}: {plural(cluster.devices, 'device')}, version {cluster.version}{loss}.")
        for taken in filter(None, (cluster.adoption, cluster.trial)):
            sentences.append(f"  {adoption.in_words(taken, is_trial=taken is cluster.trial)}")
        for why, examples in cluster.set_aside.items():
            sentences.append(f"  Set aside, since {why}: {plural(examples, 'saved example')}.")
        sentences += [f"  {_lapse_in_words(*each, view.round)}" for each in cluster.retrain_lapses.items()]
        if (review := cluster.released_review) and review.losses:
            losses = ", ".join(
                f"{group.removeprefix('kind:')} {brief(each.loss)} (before: {brief(each.released_loss)})"
                for group, each in review.losses.items()
            )
            sentences.append(f"  The release's held-out loss after round {review.round}, in {review.unit}: {losses}.")
        if review and review.caveat:
            sentences.append(f"  {caveat_in_words(review)}")
        if review and review.scores and review.scores.evaluation_set == cluster.evaluation_set:
            sentences.append(f"  On the evaluation set: {review.scores.in_words(review.unit)}.")
    if view.refusals:
        when = " lately" if view.counted_from_s else ""
        sentences.append(f"Refused{when}: {', '.join(f'{number:,} {why}' for why, number in view.refusals.items())}.")
    sentences += view.questions
    roles = Counter(server.role for server in view.servers)
    up = Counter(server.role for server in view.servers if server.health == "up")
    sentences.append(f"Servers up: {', '.join(f'{role} {up[role]} of {roles[role]}' for role in roles)}.")
    if cores := sum(server.cores for server in view.servers):
        sentences.append(f"  Cores or GPUs that compute: {cores:,}.")
    return Explanation(sentences, msgspec.to_builtins(view))


def _lapse_in_words(night: int, lapses_in: int, tonight: int) -> str:
    if tonight >= lapses_in:
        return f"Round {night} is too old for `fleettune retrain`."
    return f"`fleettune retrain` can have round {night} trained again until round {lapses_in} opens."


def _doubt_in_words(claim: tuple[str, int]) -> str:
    return f"{claim[0]} says that it has {claim[1]:,} examples left, far more than is usual. They are not counted here."


def _warnings(watch: Watch, servers: list[ServerView]) -> list[str]:
    warnings = [f"{name} runs, but {trouble}." for name, trouble in sorted(watch.store_troubles.items())]
    warnings += watch.earlier_warnings
    if silent := sorted(watch.silent_monitors & watch.serving_nodes()):
        warnings.append(f"The /health of {_first_few(silent)} did not answer, so a bad disk there would not show here.")
    if watch.store_answered_at is None:
        return ["The store's log does not answer, so all of this may be out of date.", *warnings]
    if (silent_s := time.monotonic() - watch.store_answered_at) > STORE_SILENT_S:
        return [f"The store has not answered for {duration(silent_s)}, so all of this may be out of date.", *warnings]
    stream, used = watch.fullest_stream
    if used > NEARLY_FULL:
        warnings.append(f"The store's {stream} stream is {used:.0%} full: run `fleettune trim`, or raise store.max_gb.")
    if why := max((member.why_not_open for member in watch.members()), default=""):
        warnings.append(f"No scheduled round will open, since {why}.")
    if refusal := max((member.no_room for member in watch.members()), default=""):
        warnings.append(f"Training has stopped, since there is no room for the next version. {refusal}")
    if lost := sorted({str(Label.of(key)) for member in watch.members() for key in member.lost_blobs}):
        warnings.append(f"The store has no sound copy of {_first_few(lost)}, so work waits: run `fleettune scrub`.")
    if down := [server.name for server in servers if server.health == "down"]:
        warnings.append(f"Down: {_first_few(down)}.")
    asked = {member.sizes for member in watch.rosters["coordinator"].alive()}
    if unfit := [each.name for each in watch.rosters["split"].alive() if not all(map(each.accepts, asked))]:
        warnings.append(
            f"No work goes to {_first_few(unfit)}, whose token_limit or recipe.batch is below a coordinator's: "
            "give every machine the same deployment file, and run `fleettune restart`."
        )
    return warnings + _troubles_of_steps(watch.rosters["aggregator"].alive(), watch.rosters["split"].alive())


def _troubles_of_steps(aggregators: list[Member], servers: list[Member]) -> list[str]:
    names, troubles = {each.worker: each.name for each in reversed(servers)}, []
    links = (link for each in aggregators for link in each.broken_links if names.keys() >= {*link})
    if broken := sorted({f"{names[holder]} cannot reach {names[other]} in time" for holder, other in links}):
        troubles.append(
            f"Steps go on without one end of each broken or very slow link between workers: {_first_few(broken)}."
        )
    if unused := sorted({name for each in aggregators for name in each.unanswering}):
        troubles.append(f"Steps do not reach {_first_few(unused)}, so devices are sent elsewhere: check the network.")
    if failed := sorted({names[holder] for each in aggregators for holder in each.failed_holders if holder in names}):
        troubles.append(f"A cluster began again, since the worker of {_first_few(failed)} did not carry out an order.")
    return troubles


def _first_few(names: list[str]) -> str:
    return f"{', '.join(names[:5])}{f' and {len(names) - 5} more' if names[5:] else ''}"


def _servers(watch: Watch) -> list[ServerView]:
    """Those of the deployment file, and any that have joined since it was read."""
    serving = watch.serving_nodes()
    views = {
        name: ServerView(server.role, name, "up" if name in serving else "down")
        for name, server in watch.deployment.servers.items()
    }
    views |= {member.name: _heard(member) for member in watch.members()}
    return list(views.values())


def _heard(member: Member) -> ServerView:
    room = member.slots_taken, member.slots, member.used_bytes, member.budget_bytes
    cores = member.cores if member.role == "split" else 0
    return ServerView(member.role, member.name, "draining" if member.draining else "up", *room, cores=cores)
