"""What `fleettune status` says: of one device, or of one update."""

from typing import Any, NamedTuple

import msgspec

from fleettune.errors import UserError
from fleettune.ledger.answers import ANSWER_ROUNDS
from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.ledger.state import Leg, State
from fleettune.ops.status.adoption import holding_in_words
from fleettune.ops.status.data_health import (
    FENCED_ADVICE,
    PROBLEMS,
    device_in_words,
    fields_in_words,
    has_a_fenced_folder,
    retired_names,
)
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.stages import STAGES, stage_of
from fleettune.ops.status.words import duration, plural

SILENT_SINCE_A_RESTORE = (
    "It has not called since a backup was restored, so it may have been paused after that backup. Its own log says so."
)


class Explanation(NamedTuple):
    sentences: list[str]
    facts: dict[str, Any]


def explain_device(digest: Digest, now: float, name: str) -> Explanation:
    state = digest.state
    if (device := state.devices.get(name)) is None:
        raise UserError(f"No device named {name!r} is enrolled: check the name, or enroll it.")
    stage, leg = stage_of(state, device, now), state.legs.get(device.leg or 0)
    saved, left, kind = device.position, device.unsaved, device.kind or None
    pending = (each.leg for cluster in state.clusters.values() for each in cluster.pending.values())
    unmerged = [each.update_id for each in pending if each.assignment.device == name]
    standing = {"done": "done", "waiting": STAGES[stage] if state.round.open else "unfinished"}.get(
        stage, STAGES[stage]
    )
    if stage == "refused":
        standing = "revoked" if device.revoked else f"{standing} ({device.excuse})"
    elif device.pause:
        standing += f" ({device.pause})"
    sentences = [f"{name}{f' ({kind})' if kind else ''} is {standing}."]
    if stage == "unheard" and state.origin and not device.folder_term:  # a restore drops each term, until a `Hello`
        sentences.append(SILENT_SINCE_A_RESTORE)
    if home := device.cluster and state.title(device.cluster):
        sentences.append(f"It is in cluster {home}, and trains on no version below {device.highest_version}.")
    sentences.append(f"{plural(saved, 'example')} of its own have been saved in all, and {left:,} are left.")
    if said := device.backlog_report:
        sentences += device_in_words(said.lines, said.unknown_tasks, retired_names(state))
        sentences += fields_in_words(said.unknown_fields)
    if has_a_fenced_folder(state, device):
        sentences.append(f"It {PROBLEMS['fenced']}. {FENCED_ADVICE}")
    sentences += holding_in_words(state, name)
    if leg:
        sentences += _leg_in_words(leg, now)
    if unmerged:
        sentences.append(f"Saved and not yet merged: {', '.join(unmerged)}.")
    if device.strikes:
        sentences.append(f"Refused in a row: {plural(device.strikes, 'update')}.")
    facts = {
        "device": name,
        "kind": kind,
        "stage": stage,
        "reason": "revoked" if device.revoked else device.excuse,
        "pause": device.pause or None,
        "cluster": device.cluster,
        "highest_version": device.highest_version,
        "examples_saved": saved,
        "examples_left": left,
        "lines": device.backlog_report and msgspec.structs.asdict(device.backlog_report.lines),
        "leg": leg
        and {"leg": leg.number, "server": leg.assignment.server, **msgspec.structs.asdict(leg.assignment.plan)},
        "unmerged": unmerged,
        "adapters": {cluster: msgspec.structs.asdict(own) for cluster, own in device.adapters.items()},
    }
    return Explanation(sentences, facts)


def explain_update(digest: Digest, now: float, name: str) -> Explanation:
    state, digits = digest.state, name.removeprefix("u")
    if not (digits.isascii() and digits.isdecimal()):
        raise UserError(f"{name!r} is not an update's id: write it as a device's history does, like u1234.")
    number = int(digits)
    name, answer = f"u{number}", state.answers.get(number)

    def fate(outcome: str, *sentences: str, **facts: Any) -> Explanation:
        return Explanation(list(sentences), {"update": name, "outcome": outcome, **facts})

    if leg := state.legs.get(number):
        sentence = f"{name} has not been handed in yet by {leg.assignment.device}."
        return fate("not handed in", sentence, *_leg_in_words(leg, now), device=leg.assignment.device)
    if answer is None:
        why = f"its leg was lost or never existed, or it is over {ANSWER_ROUNDS} rounds old"
        return fate("unknown", f"The ledger has no answer for {name}: {why}.")
    if answer.reason:
        return fate("refused", f"{name} was refused ({answer.reason}): {answer.why}.", reason=answer.reason)
    how = "after its round had closed, and carried" if answer.carried else f"in round {answer.round}"
    if number < state.answers.rebased_in:
        why, rest = "the base model was changed", "Its examples are trained again if their device still has them."
        sentence = f"{name} was saved {how}, and then set aside, since {why}."
        return fate("set aside", sentence, rest, why=why, carried=answer.carried)
    if answer.round <= state.round.number - KEPT_ROUNDS:
        rest = f"That is over {KEPT_ROUNDS} rounds ago, so only an archive can tell whether its night was set aside."
        return fate("saved", f"{name} was saved {how}.", rest, carried=answer.carried)
    if why := _why_set_aside(digest, number):
        sentence = f"{name} was saved {how}, and then set aside, since {why}. Its examples are not trained again."
        return fate("set aside", sentence, why=why, carried=answer.carried)
    if why := state.answers.muted.get(number, ""):
        sentence = f"{name} was saved {how}, and then muted, since {why}."
        rest = "It moves no device's layers. Its passes stay in the other layers, unless the cluster goes back."
        return fate("muted", sentence, rest, why=why, carried=answer.carried)
    for home, cluster in state.clusters.items():
        if saved := cluster.pending.get(number):
            waits = f"round {saved.round}" if saved.round > state.round.number else "that cluster's next version"
            sentence = f"{name} was saved {how}, for cluster {state.title(home)}. It waits for {waits}."
            return fate("saved", sentence, cluster=home, carried=answer.carried)
    if merged := digest.version_with(number):
        home, version = merged
        sentence = f"{name} was saved {how}. It is in version {version} of cluster {state.title(home)}."
        facts = {"cluster": home, "version": version, "carried": answer.carried}
        if (stint := state.clusters[home].stint_of(version)) and (why := stint.why_set_aside):
            rest = f"That was set aside, since {why}. Only those of its passes stay that earlier versions had."
            return fate("merged", sentence, rest, why=why, **facts)
        return fate("merged", sentence, **facts)
    doubts = [
        f"If it was for cluster {state.title(home)}, it was then set aside, since {why}."
        for home, why in _stints_set_aside(state, number).items()
        if why
    ]
    return fate("merged", f"{name} was saved {how}, and has been merged.", *doubts, carried=answer.carried)


def _stints_set_aside(state: State, update: int) -> dict[str, str]:
    """For each cluster that was being trained as this update was, why that work is set aside, if it is."""
    stints = {home: cluster.stint_of(update) for home, cluster in state.clusters.items()}
    return {home: stint.why_set_aside for home, stint in stints.items() if stint and stint.examples}


def _why_set_aside(digest: Digest, update: int) -> str:
    """Empty unless that is certain. The ledger forgets the cluster of an update that has been merged."""
    whys = _stints_set_aside(digest.state, update)
    homes = [home for home, cluster in digest.state.clusters.items() if update in cluster.pending]
    homes = homes or ([merged[0]] if (merged := digest.version_with(update)) else list(whys))
    return whys.get(homes[0], "") if len(homes) == 1 else ""


def _leg_in_words(leg: Leg, now: float) -> list[str]:
    plan, ago = leg.assignment.plan, duration(now - leg.heard_at)
    return [
        f"Leg {leg.number}, from version {leg.version.number} on {leg.assignment.server}, last heard {ago} ago.",
        f"Its plan is cut {plan.cut}, rank {plan.rank} and batch {plan.batch}: {plan.why}.",
    ]
