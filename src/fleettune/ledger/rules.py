"""The ledger's rules: a pure function from a state and the next record to a verdict.

Every reader runs them over the same log and so reaches the same verdicts. A record from a paused, deposed or
ill-informed server is simply rejected where it lands. Promises 1, 2 and 4 are kept here and nowhere else.
"""

from itertools import takewhile

from msgspec import Struct
from msgspec.structs import replace

from fleettune.ledger import (
    adapter_links,
    allowance,
    clusters,
    company,
    enrollment,
    feedback,
    folder_terms,
    line_lists,
    lineage,
    privacy,
    recovery,
    releases,
    replay,
    retraining,
    roll_call,
    secret_rules,
    stints,
)
from fleettune.ledger import records as r
from fleettune.ledger.answers import Answer
from fleettune.ledger.rebasing import rebase
from fleettune.ledger.release_records import ByTheOperator
from fleettune.ledger.state import Device, Leg, Round, Saved, State, Version
from fleettune.wire.refusals import OWN_LIMITS, Reason

KEPT_ROUNDS = 14
MAX_STRIKES = 3
UNUSED_LEG = 5
COMMAND_LASTS_S = 600
"""For this long the ledger knows a copy of a command. The store's own memory of a resent record goes by wall clocks."""
_COMMANDS = r.SetEpochs | r.Invite | r.Withdraw | r.Retire | r.NameCluster | r.Rebase | r.Retrain | ByTheOperator
_COMMANDS |= r.SecretRuleKept


class Rejected(Struct, frozen=True):
    why: str


BEHIND = Rejected("the cluster's head is older than a version that the device may have had")

Verdict = Rejected | Leg | Answer | None
"""An assignment yields its leg, an update or a refusal the update's one answer, and any other accepted record None."""


def apply(state: State, sequence: int, store_time: float, envelope: r.Envelope) -> Verdict:
    _advance_clock(state, store_time, envelope.at)
    state.sequence = sequence
    if isinstance(envelope.record, _COMMANDS) and (why := _admit_command(state, envelope)):
        return Rejected(why)
    match record := envelope.record:
        case r.Tick() | r.NightSettings():
            return None
        case r.Enroll():
            state.devices.update({name: Device() for name in record.devices if name not in state.devices})
            return None
        case r.Terms():
            state.terms = state.terms or record
            return _rejected_if(None if state.terms == record else "the cluster has other terms")
        case r.Rebase():
            return _rejected_if(rebase(state, record))
        case r.AdapterLink():
            return _rejected_if(adapter_links.link(state, record))
        case r.Invite():
            return _rejected_if(enrollment.invite(state, record))
        case r.Withdraw():
            return _rejected_if(enrollment.withdraw(state, record))
        case r.Join():
            return _rejected_if(enrollment.join(state, record))
        case r.FolderTerm():
            return _rejected_if(folder_terms.take(state, record))
        case r.FolderFenced():
            return _rejected_if(folder_terms.note_fenced(state, record))
        case r.SecretRuleKept():
            return _rejected_if(secret_rules.decide(state, record))
        case r.Revoke():
            return _revoke(state, record)
        case r.Outdated():
            if device := state.devices.get(record.device):
                device.is_outdated, device.outdated_in = record.is_outdated, state.round.number
            return None
        case r.Paused():
            if device := state.devices.get(record.device):
                device.why_paused = record.why
            return None
        case r.Coordinating():
            state.coordinators[record.coordinator] = record.machine
            return None
        case r.PrivacyWish():
            privacy.note_wish(state, record)
            return None
        case r.OpenRound():
            return _open_round(state, record, envelope.nonce)
        case r.CloseRound():
            return _close_round(state, record)
        case r.BacklogReport():
            return _report_backlog(state, record)
        case r.Regroup():
            return _rejected_if(clusters.regroup(state, record))
        case r.Declare():
            return _rejected_if(clusters.declare(state, record))
        case r.Retire():
            return _rejected_if(clusters.retire(state, record))
        case r.Assignment():
            return _assign(state, record)
        case r.RollCall():
            return _rejected_if(roll_call.call_roll(state, record))
        case r.Waiting():
            return _rejected_if(company.note_waiting(state, record))
        case r.SetEpochs():
            return _rejected_if(company.set_epochs(state, record))
        case r.LineList():
            return _rejected_if(line_lists.store(state, record))
        case r.Update() | r.Refusal():
            return _answer(state, record)
        case r.Takeover():
            return _take_over(state, record)
        case r.Publish():
            return _publish(state, record)
        case r.Republish():
            return _republish(state, record)
        case r.NameCluster():
            return _rejected_if(releases.name_cluster(state, record))
        case r.Retrain():
            return _rejected_if(retraining.order(state, record, KEPT_ROUNDS))
        case r.Restored():
            return _restore(state, record)
        case _:
            return _rejected_if(releases.apply(state, record))


def _rejected_if(why: str | None) -> Verdict:
    return Rejected(why) if why else None


def _admit_command(state: State, envelope: r.Envelope) -> str | None:
    """Unlike a server's records, a command does not name the state that it was meant for, so a copy would act again."""
    oldest = state.time - COMMAND_LASTS_S
    if envelope.nonce in state.commands or (envelope.at and envelope.at < oldest):
        return "the command was held up on its way to the store"
    if envelope.nonce:
        for nonce in list(takewhile(lambda nonce: state.commands[nonce] < oldest, state.commands)):
            del state.commands[nonce]
        state.commands[envelope.nonce] = state.time
    return None


def _advance_clock(state: State, store_time: float, proposed_at: float | None) -> None:
    """Running servers carry the time on monotonic clocks. The store's wall clock only bridges a gap with none.

    It may be hours out, so it bridges nothing during a round: a window counts only time that a server has measured.
    """
    if proposed_at is not None:
        state.time = max(state.time, proposed_at)
    elif not state.round.open and (gap_s := store_time - state.store_time) > 0:
        enrollment.spare_the_fresh(state, gap_s)
        state.time += gap_s
    state.store_time = store_time


def _revoke(state: State, record: r.Revoke) -> Verdict:
    if (device := state.devices.get(record.device)) is None:
        return Rejected("no such device")
    device.revoked = True
    enrollment.withdraw_known_to(state, record.device)
    enrollment.shut_out_revoked_keys(state)
    releases.strike_off(state, record.device)
    lineage.shut_out(state, record.device)
    return None


def _open_round(state: State, record: r.OpenRound, secret: int) -> Verdict:
    if state.round.open or record.number != state.round.number + 1:
        return Rejected(f"round {state.round.number} is {'still open' if state.round.open else 'the latest'}")
    if why := privacy.why_not_open(state):
        return Rejected(why)
    feedback.keep_tonight(state)
    due_at = record.due_at or state.round.due_at
    state.round = Round(record.number, True, state.time, record.window_s, opened_in=state.number, due_at=due_at)
    for device in state.devices.values():
        company.begin_round(device)
        device.backlog_report, device.excuse, device.strikes = None, None, 0
        device.pulls, device.allowances, device.legs, device.lost_legs, device.backlog = {}, {}, 0, 0, 0
    for cluster in state.clusters.values():
        cluster.trained, cluster.allowance = 0, 0.0
        stints.begin(state, cluster, cluster.head.weights)
        secret_rules.begin_round(cluster)
    replay.forget_stints_before(state, record.number - KEPT_ROUNDS)
    releases.begin_round(state, secret)
    return None


def _close_round(state: State, record: r.CloseRound) -> Verdict:
    now = state.round
    if not now.open or record.number != now.number:
        return Rejected(f"round {record.number} is not open")
    now.open, now.closed_at, now.why_closed = False, state.time, record.why
    for leg in [leg for leg in state.legs.values() if leg.assignment.round < now.number or leg.assignment.is_rehearsal]:
        state.void_leg(state.devices[leg.assignment.device])
    company.close_round(state)
    enrollment.drop_expired(state)
    state.answers.close_round(now.number, {device.saved_leg for device in state.devices.values()})
    for cluster in state.clusters.values():
        cluster.keep_only(lambda night, _: night > now.number - KEPT_ROUNDS)
        if not cluster.ended:
            cluster.kept[now.number] = cluster.head
    releases.begin_measuring(state)
    return None


def _report_backlog(state: State, record: r.BacklogReport) -> Verdict:
    if not state.round.open or record.round != state.round.number:
        return Rejected(f"round {record.round} is not open")
    if (device := state.devices.get(record.device)) is None or device.revoked:
        return Rejected("the device is not enrolled")
    if folder_terms.is_superseded(device, record.folder_term):
        return Rejected(folder_terms.FENCED)
    device.backlog_report, device.backlog = record, max(device.backlog, record.total - device.position)
    company.hear(state, device, record.cluster)
    device.memory_bytes = record.memory_bytes or device.memory_bytes
    device.kind, device.spending = record.kind, device.spending.after(record.spending, state.round.number)
    if not record.pause:
        device.why_paused = ""
    if record.mean_answer >= 1:
        device.mean_answer = record.mean_answer
    if device.excuse in (None, *OWN_LIMITS):
        device.excuse = record.excuse
    if record.cluster in state.clusters and not state.clusters[record.cluster].ended:
        chosen = state.clusters[record.cluster]
        device.cluster, chosen.used_in = record.cluster, record.round
        if chosen.first_chosen_in is None:
            chosen.first_chosen_in = record.round
    if not (record.unlike_clusters and device.stray_since > state.round.opened_in):  # or it has had its census
        device.stray_since = state.number if record.is_stray else 0
        device.has_missed_census = False
    state.latest_stray = max(state.latest_stray, device.stray_since)
    return None


def _assign(state: State, record: r.Assignment) -> Verdict:
    device, cluster = state.devices.get(record.device), state.clusters.get(record.cluster)
    if not state.round.open or record.round != state.round.number:
        return Rejected(f"round {record.round} is not open")
    if device is None or device.revoked or device.excuse:
        return Rejected("the device may not train")
    if folder_terms.is_superseded(device, record.folder_term):
        return Rejected(folder_terms.FENCED)
    if cluster is None or cluster.ended:
        return Rejected("the cluster has ended")
    if record.position != device.position:
        return Rejected("those examples are already acknowledged")
    if device.leg is not None and state.legs[device.leg].assignment.seen > record.seen:
        return Rejected("the device has been given another slot since")
    if cluster.head.number < max(device.highest_version, record.floor, state.highest_release):
        return BEHIND
    if record.is_rehearsal and (why := company.why_not_rehearse(state, record)):
        return Rejected(why)
    if why := allowance.why_not_assign(device, cluster, record) or replay.why_not_assign(state, device, record):
        return Rejected(why)
    if why := privacy.why_not_assign(state, device, record):
        return Rejected(why)

    company.note_assignment(state, device, record)
    allowance.note_assignment(device, cluster, record)
    device.legs += UNUSED_LEG if device.leg and not state.legs[device.leg].stored_steps else 1
    leg = Leg(state.number, record, cluster.head, state.time, state.time)
    replay.note_assignment(device, leg)
    # One leg at a time, and only its update moves the position: so no example can be counted twice.
    state.void_leg(device)
    state.legs[leg.number] = leg
    device.leg, device.latest_leg, device.highest_version = leg.number, leg.number, cluster.head.number
    if not record.is_rehearsal:
        device.cluster = record.cluster
    return leg


def _answer(state: State, record: r.Update | r.Refusal) -> Answer:
    """The first record about a leg decides, and every later one gets the same answer."""
    if (answer := state.answers.get(record.leg)) is None:
        answer = state.answers[record.leg] = _first_answer(state, record)
    return answer


def _first_answer(state: State, record: r.Update | r.Refusal) -> Answer:
    now = state.round
    if (leg := state.legs.get(record.leg)) is None:
        return Answer(now.number, reason=Reason.LEG_VOID, why="the leg has expired, or a later one has replaced it")
    device, cluster = state.devices[leg.assignment.device], state.clusters[leg.assignment.cluster]
    state.void_leg(device)
    if isinstance(record, r.Refusal):
        device.strikes += 1
        if device.strikes >= MAX_STRIKES:
            device.excuse = record.reason
        return Answer(now.number, reason=record.reason, why=record.why)
    if cluster.ended:
        return Answer(now.number, reason=Reason.CLUSTER_ENDED, why=f"cluster {leg.assignment.cluster} has ended")
    if leg.assignment.is_rehearsal:
        return Answer(now.number, reason=Reason.LEG_VOID, why="a rehearsal has no update")
    if leg.stored_steps < record.work.steps or leg.stored_examples < record.work.examples:
        why = f"only {leg.stored_steps} of its {record.work.steps} steps are in a version"
        return Answer(now.number, reason=Reason.LEG_VOID, why=why)

    cluster.pending[leg.number] = Saved(leg, record, now.merging_in, state.time)
    cluster.trained += record.work.examples
    counts = device.backlog_report.rule_counts if device.backlog_report else r.RuleCounts()
    secret_rules.count_saved(cluster, now.number, counts, record.work.examples)
    stints.count(cluster, leg.taught_by, record.work.examples)
    if leg.assignment.is_replay:
        stints.note_replay(cluster, leg.taught_by, leg.assignment.round)
    releases.count_work(cluster, leg.assignment.device, record.work.examples)
    device.position = leg.assignment.position + record.work.examples
    device.strikes, device.saved_leg, device.heard_at = 0, leg.number, state.time
    if device.done and device.backlog_report and device.backlog_report.home in state.centres:
        device.cluster = device.backlog_report.home
    device.spending = device.spending.after(record.spending, now.number)
    line_lists.note_saved(device, leg, record.work.examples)
    allowance.forgive_lost_legs(device)
    replay.count_saved(device, leg.assignment, record.work.examples)
    return Answer(now.number, carried=now.merging_in != leg.assignment.round)


def _take_over(state: State, record: r.Takeover) -> Verdict:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or record.term != cluster.term + 1:
        return Rejected("another aggregator took the cluster first")
    if record.aggregator == cluster.owner and record.aggregator_term.is_replaced_by(cluster.owner_term):
        return Rejected("another process has taken the aggregator's name")
    cluster.owner, cluster.term, cluster.owner_term = record.aggregator, record.term, record.aggregator_term
    return None


def _publish(state: State, record: r.Publish) -> Verdict:
    cluster = state.clusters.get(record.cluster)
    if cluster is None or record.term != cluster.term:
        return Rejected("the aggregator has been deposed")
    if record.parent != cluster.head.generation:
        return Rejected("the cluster has a newer version")
    if not record.updates.keys() <= {saved.number for saved in state.mergeable(cluster)}:
        return Rejected("an update is not waiting to be merged")
    if not (record.updates or record.replica):
        return Rejected("it holds nothing new")
    if record.replica and (cluster.ended or not state.round.open or record.replica.replica < state.round.opened_in):
        return Rejected("its replica's round, or its cluster, has ended")
    if record.replica and (why := privacy.why_not_publish(state, record.replica)):
        return Rejected(why)
    for number in record.updates:
        del cluster.pending[number]
    tokens = cluster.head.tokens
    if replica := record.replica:
        tokens = replica.tokens
        for each in replica.legs:
            allowance.count_stored(state, record.cluster, each)
    version = record.parent + 1, record.weights, record.rank, cluster.head.lineage, tokens
    cluster.head = Version(state.number, *version, record.lead)
    cluster.kept[state.round.number] = cluster.head
    return None


def _republish(state: State, record: r.Republish) -> Verdict:
    if (cluster := state.clusters.get(record.cluster)) is None or cluster.ended:
        return Rejected("there is no such cluster")
    if record.version != cluster.head.number:
        return Rejected("the cluster has a newer version")
    cluster.head = replace(cluster.head, number=state.number)
    return None


def _restore(state: State, record: r.Restored) -> Verdict:
    if record.epoch <= state.epoch:
        return Rejected(f"the ledger is already in epoch {state.epoch}")
    known = {(name, each.began_in) for name, own in state.clusters.items() for each in own.stints[:-1]}
    lost = (each for each in record.set_aside if (each.cluster, each.start) not in known)
    state.left_out = [*dict.fromkeys([*state.left_out, *lost])]
    for cluster in state.clusters.values():
        cluster.stints[-1].cut_off_in = state.number
    state.epoch, state.invitations, state.origin = record.epoch, {}, state.origin or record.store
    if record.store:  # or only blobs were given up
        clusters.skip_lost_ids(state)
    for name in record.revoked:
        state.devices.setdefault(name, Device()).revoked = True
        releases.strike_off(state, name)
    enrollment.name_keys(state, record.revoked_keys)
    for name in record.enrolled_again:
        enrollment.replace_key(state, state.devices.setdefault(name, Device()), enrollment.UNKNOWN_KEY)
    for device in state.devices.values():
        device.folder_term = 0  # the start that has the name by now takes it again
    state.coordinators = {}  # the backup may have been put back on other machines
    to_lost = [each for each in record.rollbacks if recovery.is_lost(state, each, record.missing)]
    for each in to_lost:  # while the target is still kept. Its loss then takes the cluster further back
        releases.roll_back_again(state, each)
    recovery.do_without(state, set(record.missing))
    for each in (each for each in record.rollbacks if each not in to_lost):
        releases.roll_back_again(state, each)
    for retirement in record.retirements:
        clusters.retire(state, retirement)
    lineage.resume_from_backup(state)
    return None
