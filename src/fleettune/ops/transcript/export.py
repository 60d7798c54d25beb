"""Reads the whole log back from the store and writes what each record did as `ledger.jsonl`."""

import logging
import secrets
from collections.abc import Iterator
from contextlib import aclosing
from itertools import chain
from pathlib import Path
from typing import TypedDict

import msgspec

from fleettune.ledger import feedback, records, rules
from fleettune.ledger.answers import Answer
from fleettune.ledger.recovery import lost_updates
from fleettune.ledger.review import Review
from fleettune.ledger.roll_call import Roll
from fleettune.ledger.state import Leg, Saved, State, Version
from fleettune.ops.transcript import lines
from fleettune.store.client import Store
from fleettune.store.snapshots import oldest_first, starting_state

log = logging.getLogger(__name__)


class _Place(TypedDict):
    sequence: int
    t: float
    night: int


_Origin = tuple[str, int] | None
_Starts = dict[tuple[str, str], _Origin]
"""By cluster and weights."""

_CAUSES: dict[type, lines.Cause] = {
    records.Regroup: "start",
    records.Declare: "start",
    records.Publish: "merge",
    records.Republish: "republish",
    records.Rollback: "rollback",
    records.Revoke: "revoke",
    records.Restored: "restore",
    records.CloseRound: "republish",
    records.Reissue: "republish",
    records.Reviewed: "hold",
    records.Release: "release",
}
_OF_A_LEG = records.BacklogReport | records.Assignment | records.Update | records.Holdings
_GOES_BACK = records.Rollback | records.Reviewed | records.Release
_ENDS_LINEAGE = _GOES_BACK | records.Revoke | records.Restored


async def export_ledger(store: Store, path: Path) -> None:
    """Everything that was written before this call. The file appears whole or not at all."""
    # No store node can say for certain where the log ends, but a record of our own marks a place at or after it.
    end = records.Envelope(records.Tick(), secrets.randbits(63), None)
    await store.log.append(records.encode(end))
    state, encoder = await starting_state(store, oldest_first), msgspec.json.Encoder()
    if state.sequence:
        log.warning("%s lacks the first %d records, which were trimmed: raise store.max_gb.", path, state.sequence)
    unfinished = path.with_suffix(".part")
    with unfinished.open("wb") as file:
        async with aclosing(store.log.follow(state.sequence)) as entries:
            async for entry in entries:
                if (envelope := records.decode(entry.data)) == end:
                    break
                file.write(encoder.encode_lines(transcribe(state, entry.sequence, entry.time, envelope)))
    unfinished.replace(path)


def transcribe(state: State, sequence: int, store_time: float, envelope: records.Envelope) -> list[lines.AnyLine]:
    """Applies one record to `state`. Updates and versions are read off the state, not taken on the record's word."""
    return judge(state, sequence, store_time, envelope)[1]


def judge(
    state: State, sequence: int, store_time: float, envelope: records.Envelope
) -> tuple[rules.Verdict, list[lines.AnyLine]]:
    """The same, with the rules' verdict."""
    record = envelope.record
    heads = {name: cluster.head for name, cluster in state.clusters.items()} if type(record) in _CAUSES else {}
    pending = {name: list(state.clusters[name].pending) for name in heads if isinstance(record, _ENDS_LINEAGE)}
    starts, set_aside = _starts(state, record), {name: state.clusters[name].set_aside for name in pending}
    released = {} if isinstance(record, _OF_A_LEG) else {name: each.offers for name, each in state.clusters.items()}
    earlier = state.answers.get(record.leg) if isinstance(record, records.Update | records.Refusal) else None
    number_before = state.number
    missing = set(record.missing) if isinstance(record, records.Restored) else None
    lost = [saved for each in state.clusters.values() for saved in lost_updates(each, missing)] if missing else []
    verdict = rules.apply(state, sequence, store_time, envelope)
    place = _Place(sequence=sequence, t=store_time, night=state.round.number)
    if isinstance(verdict, rules.Rejected):
        return verdict, [lines.Rejected(type(record).__name__, verdict.why, **place)]
    if isinstance(verdict, Leg):
        return verdict, [_leg(verdict, place)]
    if isinstance(verdict, Answer):
        assert isinstance(record, records.Update | records.Refusal)
        if verdict.reason is None:
            return verdict, list(_saved(state, record, verdict, place))
        return verdict, (
            [lines.Refusal(f"u{record.leg}", verdict.reason, verdict.why, **place)] if verdict != earlier else []
        )
    versions = _versions(state, heads, starts, pending, set_aside, record, place) if type(record) in _CAUSES else ()
    if isinstance(record, records.Restored):
        versions = chain(_renumbered_releases(state, released, starts, place), versions)
    releases = () if isinstance(record, _OF_A_LEG) else _releases(state, released, place)
    restored = [_restored(state, number_before, lost, place)] if isinstance(record, records.Restored) else []
    return verdict, [*restored, *_happenings(state, heads, record, place), *versions, *releases]


def _restored(state: State, after: int, lost: list[Saved], place: _Place) -> lines.Restored:
    unsaved = [x.leg.update_id for x in lost if state.devices[x.device].position <= x.leg.assignment.position]
    return lines.Restored(after, state.epoch, lost=[x.leg.update_id for x in lost], unsaved=unsaved, **place)


def _renumbered_releases(
    state: State, before: dict[str, list[Version]], starts: _Starts, place: _Place
) -> Iterator[lines.Version]:
    for name, cluster in state.clusters.items():
        if (release := cluster.released).number not in (0, cluster.head.number):
            cause, former = _CAUSES[records.Restored], before[name][0]
            origin = (name, former.number) if former.weights == release.weights else starts.get((name, release.weights))
            yield lines.Version(name, release.number, release.rank, [], cause, origin, release.weights, **place)


def _releases(state: State, before: dict[str, list[Version]], place: _Place) -> Iterator[lines.Released]:
    for name, cluster in state.clusters.items():
        for offer in cluster.offers:
            if offer not in before.get(name, [Version(0, 0)]):
                share = cluster.trial.share if cluster.trial and offer is cluster.trial.version else 1.0
                yield lines.Released(name, offer.number, offer.weights, share, **place)


def _starts(state: State, record: records.AnyRecord) -> _Starts:
    """The versions that this record may go back to."""
    return {
        (name, version.weights): (name, version.number)
        for name, cluster in (state.clusters.items() if isinstance(record, _GOES_BACK | records.Restored) else ())
        for version in (*cluster.former_releases, *cluster.versions)
        if version.weights
    }


def _leg(leg: Leg, place: _Place) -> lines.Leg:
    assignment, plan = leg.assignment, leg.assignment.plan
    return lines.Leg(
        leg=leg.number,
        device=assignment.device,
        cluster=assignment.cluster,
        version=leg.version.number,
        position=assignment.position,
        server=assignment.server,
        cut=plan.cut,
        rank=plan.rank,
        batch=plan.batch,
        allowance=assignment.allowance,
        quorum=assignment.quorum,
        is_rehearsal=assignment.is_rehearsal,
        epochs=assignment.epochs,
        is_replay=assignment.is_replay,
        replayed=assignment.replayed,
        weight=assignment.replica_weight,
        **place,
    )


def _saved(
    state: State, record: records.Update | records.Refusal, answer: Answer, place: _Place
) -> Iterator[lines.Update]:
    for name, cluster in state.clusters.items():
        if (saved := cluster.pending.get(record.leg)) and saved.update is record:
            assignment, work = saved.leg.assignment, saved.update.work
            yield lines.Update(
                update=saved.leg.update_id,
                device=assignment.device,
                cluster=name,
                examples=work.examples,
                leg=saved.leg.number,
                trained_for=assignment.round,
                carried=answer.carried,
                position=assignment.position,
                steps=work.steps,
                tokens=work.tokens,
                loss=saved.update.loss,
                probe=saved.update.probe,
                **place,
            )


def _happenings(
    state: State, heads: dict[str, Version], record: records.AnyRecord, place: _Place
) -> Iterator[lines.AnyLine]:
    match record:
        case records.Enroll(devices):
            yield lines.Enrolled(devices, **place)
        case records.Revoke(device):
            yield lines.Revoked(device, **place)
        case records.NightSettings(settings):
            yield lines.Settings(settings, **place)
        case records.Rebase(terms) if state.answers.rebased_in == state.number:
            yield lines.Rebased(terms.model, state.number, state.answers.examples_before_rebase, **place)
        case records.OpenRound(window_s=window_s):
            yield lines.Opened(window_s, **place)
        case records.CloseRound(why=why):
            yield lines.Closed(why, **place)
        case records.BacklogReport(device, _, kind, total, cluster, excuse):
            position, counts = state.devices[device].position, msgspec.structs.asdict(record.lines)
            rated = [(x.task, x.up, x.corrected, x.down) for x in feedback.of_device(state, state.devices[device])]
            yield lines.BacklogReport(device, kind, total, cluster, excuse, position, counts, rated, **place)
        case records.RollCall(cluster):
            counted = Roll.of(state).examples.get(cluster, {})
            yield lines.RollCall(cluster, state.clusters[cluster].allowance, counted, **place)
        case records.Regroup(why=why):
            founded = [name for name in state.clusters if name not in heads]
            yield lines.Regrouped(founded, [], why, state.centres, **place)
        case records.Declare(label=label, cluster=cluster):
            founded = [name for name in state.clusters if name not in heads]
            yield lines.Regrouped(founded, [], f"the operator declared the task {label}", state.centres, **place)
            yield lines.Named(cluster or founded[0], label, **place)
        case records.Retire(cluster, why):
            yield lines.Regrouped([], [cluster], why, state.centres, **place)
        case records.Restored(retirements=retirements):
            yield from (lines.Regrouped([], [each.cluster], each.why, state.centres, **place) for each in retirements)
        case records.Publish(
            cluster, replica=records.ReplicaUpdate(replica, legs, _, probe, lead, slow_steps) as whole
        ):
            steps = [lines.LegSteps(leg.leg, leg.device, leg.examples, list(leg.steps), leg.pull) for leg in legs]
            line = lines.ReplicaUpdate(f"u{state.number}", None, cluster, 0, replica, steps, probe, **place)
            line.lead = lines.Lead(*msgspec.structs.astuple(lead)) if lead else None
            line.slow_steps = [lines.SlowStep(*msgspec.structs.astuple(each)) for each in slow_steps]
            line.turns, line.tallies, line.idle_turns = whole.turns, whole.tallies, whole.idle_turns
            yield line
        case records.Takeover(cluster, aggregator, term):
            yield lines.Takeover(cluster, aggregator, term, **place)
        case records.NameCluster(cluster, label):
            yield lines.Named(cluster, label, **place)
        case records.Reviewed(Review(cluster)):
            facts = msgspec.to_builtins(state.clusters[cluster].reviews[-1])
            told = facts.keys() - {"round", "weights", "drift", "is_change", "unit", "usual_loss", "token_limit"}
            told -= {"ruined_nights", "is_back"}
            yield lines.Review(**{name: facts[name] for name in told}, **place)
        case records.Release(cluster, version, share):
            whom = f" to {100 * share:g}% of the devices" if share < 1 else ""
            review = state.clusters[cluster].review_of(state.clusters[cluster].offers[-1])
            outcome = "released" if review and review.outcome in ("passed", "released") else "overruled"
            version = review.version if review else version
            yield lines.Review(cluster, version, outcome, f"the operator released it{whom}", **place)


def _versions(
    state: State,
    heads: dict[str, Version],
    starts: _Starts,
    pending: dict[str, list[int]],
    set_aside: dict[str, int],
    record: records.AnyRecord,
    place: _Place,
) -> Iterator[lines.Version]:
    for name, cluster in state.clusters.items():
        if (head := cluster.head) is heads.get(name):
            continue
        source, start = (name, heads[name]) if name in heads else (cluster.parent, cluster.founded_from)
        origin = (source, start.number) if source and start.number else None
        if isinstance(record, _GOES_BACK) or (starts and head.weights != start.weights):  # or a backup lacked them
            origin = starts.get((name, head.weights))
        line = lines.Version(name, head.number, head.rank, [], _CAUSES[type(record)], origin, head.weights, **place)
        if isinstance(record, records.Publish):
            line.updates, line.weights = [f"u{leg}" for leg in record.updates], list(record.updates.values())
            line.arithmetic = lines.Arithmetic(**msgspec.structs.asdict(record.arithmetic))
            if record.replica:
                line.updates, line.weights = [*line.updates, f"u{state.number}"], [*line.weights, 1.0]
        elif isinstance(record, records.Declare) and record.start:
            line.imported = record.start.probe
        elif name in pending:
            # An update whose blobs a backup lacks is lost, not muted, and the audit must go on saying so.
            gone = [leg for leg in pending[name] if leg not in cluster.pending]
            line.updates = [f"u{leg}" for leg in gone if not ((answer := state.answers.get(leg)) and answer.reason)]
            line.weights, line.why = [0.0] * len(line.updates), cluster.lineage_why
            line.set_aside = cluster.set_aside - set_aside[name]
        yield line
