"""The operator's control of the fleet: who is in it, and when it trains."""

import asyncio
import datetime
import re
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fleettune.coordinator.clusters.clustering import FEWEST_TO_DISCOVER, must_declare
from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ledger.privacy import why_not_open
from fleettune.ledger.state import State
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.lost_keys import note_new_token, note_revoked_keys
from fleettune.ops.operator.notes import Unnoted, unnoted
from fleettune.ops.operator.session import enact
from fleettune.ops.status.evaluating import awaited_sets
from fleettune.ops.status.stages import awaited
from fleettune.store.client import Store
from fleettune.store.follower import Ledger
from fleettune.store.presence import LOST_AFTER_S, Roster
from fleettune.wire.enrollment import digest, write_token
from fleettune.wire.files import append_line, replace_file
from fleettune.wire.identity import Credentials, derive_key

_NAME = re.compile(r"[\w.-]{1,40}", re.ASCII)
_DEVICES_NAME = re.compile(_NAME.pattern + "(-[0-9a-f]{16})?", re.ASCII)
"""A depot's device has the depot's name, and more."""
_END_IT = "wait for it, or end it with `fleettune close`"
FIRST_WORD_S, NEXT_WORD_S, MARKS_WORD_S = 5.0, 30.0, 10.0


async def invite(
    deployment: Deployment, store: Store, ledger: Ledger, name: str, depot_size: int | None, lifetime_s: float
) -> str:
    if not (_NAME if depot_size else _DEVICES_NAME).fullmatch(name):
        raise UserError(f"{name!r} cannot be a name: use up to 40 letters, digits, dots and dashes.")
    _check_is_the_fleets(deployment, store.identity, ledger.state)
    secret, coordinators = secrets.token_bytes(16), deployment.of_role("coordinator")
    ends_on = time.time() + lifetime_s
    invitation = records.Invite(digest(secret), name, depot_size is not None, depot_size or 1, lifetime_s, ends_on)
    await enact(ledger, invitation, "choose another name")
    if not invitation.is_depot:
        try:
            note_new_token(deployment, ledger.state, name)
        except Unnoted:
            why = f"{deployment.authority} cannot be written"
            raise UserError(f"No token is given, since {why}: make room there, and run this again.") from None
    join_addresses = list(map(deployment.join_address, coordinators))
    own, addresses = Credentials.load(deployment.operator_keys), list(map(deployment.public_address, coordinators))
    return write_token(secret, join_addresses, addresses, own.servers_ca_pem, derive_key(own.bookmark_key, name), name)


def _check_is_the_fleets(deployment: Deployment, store: str, state: State) -> None:
    """Once one device has joined a store that began empty by mistake, it tells the rest that they are not enrolled."""
    note = deployment.authority / "store.txt"
    if not state.epoch and not state.devices and note.exists() and note.read_text() != store:
        raise UserError(
            "This store began empty, and devices were enrolled in another: put its disks back, or restore a backup. "
            f"To begin again with no devices, remove {note}."
        )
    if not note.exists():
        with suppress(OSError):
            replace_file(note, store.encode())


async def revoke(deployment: Deployment, ledger: Ledger, name: str) -> str:
    """Revokes a device for good, or the unused tokens of a device or a depot. Returns what it did."""
    if name not in ledger.state.devices:
        await enact(ledger, records.Withdraw(name), "give a device's whole name, or a depot's")
        return f"The tokens for {name} are withdrawn. Devices that have joined with them are still enrolled."
    failure = None
    try:
        append_line(_revoked_file(deployment), name)
        note_revoked_keys(deployment, ledger.state, name)
    except OSError as error:  # a full disk must not keep a thief in
        failure = unnoted(_revoked_file(deployment), error)
    except Unnoted as error:
        failure = error
    await ledger.propose(records.Withdraw(name))
    await enact(ledger, records.Revoke(name), "check the name")
    if failure:
        raise failure
    return (
        f"{name} is revoked for good, and the token with which it joined is withdrawn.\n"
        "What it has already taught stays in its adapters, unless you `fleettune rollback` to before it trained."
    )


def ever_revoked(deployment: Deployment) -> list[str]:
    """Kept outside the ledger as well, so that restoring an older backup lets nobody back in."""
    with suppress(FileNotFoundError):
        return sorted(set(_revoked_file(deployment).read_text().splitlines()) - {""})
    return []


async def open_round(
    deployment: Deployment,
    ledger: Ledger,
    window_s: float | None,
    say: Callable[[str], object] = lambda _: None,
    coordinators: Roster | None = None,
) -> int:
    state, settings = ledger.state, deployment.coordinator
    if all(device.revoked for device in state.devices.values()):
        raise UserError("No device has joined, so the round would close at once: start with `fleettune enroll`.")
    if (wanted := deployment.privacy.guarantee) and state.terms and wanted != (state.terms.epsilon, state.terms.delta):
        raise UserError("The file's privacy.epsilon and privacy.delta are not in force: see `fleettune rebase --help`.")
    if not state.centres and must_declare(state, settings.discover_tasks):
        raise UserError(
            f"Nothing was done, since a fleet of under {FEWEST_TO_DISCOVER} devices cannot find its own tasks. "
            "Declare each from twenty or so examples, as in `fleettune task NAME examples.jsonl`, and open again. To "
            "have them found all the same, set coordinator.discover_tasks = true and restart the coordinators."
        )
    number = state.round.number + 1
    if state.round.open:  # it may close before the record lands, and so lose its verdicts
        raise UserError(f"Nothing was done, since round {number - 1} is still open: {_END_IT}.")
    if any(cluster.measuring for cluster in state.clusters.values()):
        say(f"Waiting for the verdicts on round {number - 1}, which opening another would cancel.")
        await wait_for_last_versions(ledger, number - 1, say, coordinators)
    await _check_wishes(deployment, ledger)
    opening = records.OpenRound(number, window_s or settings.window_s)
    await enact(ledger, opening, _END_IT)
    return number


async def _check_wishes(deployment: Deployment, ledger: Ledger) -> None:
    """Drops those of coordinators that the operator has removed. The others get time to see an edit of their files."""
    for name in ledger.state.wishes.keys() - deployment.servers.keys():
        await ledger.propose(records.PrivacyWish(name))
    give_up_at = time.monotonic() + LOST_AFTER_S
    while why := why_not_open(ledger.state):
        if time.monotonic() > give_up_at:
            raise UserError(
                f"Nothing was done, since {why}: see `fleettune rebase --help`. If they are not wanted, take them out "
                "of that file and start its coordinator, or take its machine out of this file."
            )
        await asyncio.sleep(0.1)


async def close_round(ledger: Ledger) -> int:
    number = ledger.state.round.number
    await enact(ledger, records.CloseRound(number, "the operator closed it"), "there is nothing to close")
    await ledger.save_snapshot()
    return number


async def wait_for_last_versions(
    ledger: Ledger, number: int, say: Callable[[str], object], coordinators: Roster | None = None
) -> None:
    """Says now and then whom the round is waiting for, if that has changed, and how far `coordinators` have got."""
    state, due, said = ledger.state, ledger.now() + FIRST_WORD_S, ""
    marks_due = 0.0
    while state.round.number == number and not state.reviewed:
        sets = awaited_sets(coordinators.alive() if coordinators else [], {x: state.title(x) for x in state.clusters})
        if sets and ledger.now() >= marks_due:
            marks_due = ledger.now() + MARKS_WORD_S
            say(f"Waiting for {'; '.join(sets)}.")
        if state.round.open and (now := ledger.now()) >= due:
            due = now + NEXT_WORD_S
            if (whom := "; ".join(awaited(state, now))) and whom != said:
                left = datetime.timedelta(seconds=max(0, round(state.round.closes_at - now)))
                say(f"Waiting for {whom}. The round closes in {left} at the latest, or now with `fleettune close`.")
                said = whom
        await asyncio.sleep(0.1)


def _revoked_file(deployment: Deployment) -> Path:
    return deployment.authority / "revoked.txt"
