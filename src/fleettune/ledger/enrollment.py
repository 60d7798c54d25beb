"""The rules for tokens, and for the devices that join with them. Each returns a reason to reject, or None."""

from fleettune.ledger import folder_terms
from fleettune.ledger.records import Invite, Join, Withdraw
from fleettune.ledger.release_records import Holding
from fleettune.ledger.state import Device, Invitation, State

FRESH_S = 300.0
"""A token's first minutes, which no leap of the store's clock takes from it."""
EXPIRED = "the token has expired or been withdrawn"
UNKNOWN_KEY = "unknown"
"""Stands for one that joined after the backup which was restored. No caller has it."""
NEEDS_A_NEW_KEY = "its key has been replaced, and may have been stolen"
"""The token is good for any other."""


def invite(state: State, record: Invite) -> str | None:
    if not record.is_depot and (device := state.devices.get(record.name)) and device.revoked:
        return f"{record.name} has been revoked, and a revoked name is never used again"
    invitation = Invitation(record.name, record.is_depot, record.uses, state.time + record.lifetime_s)
    invitation.fresh_until = state.time + min(record.lifetime_s, FRESH_S)
    invitation.made_at, invitation.lifetime_s, invitation.ends_on = state.time, record.lifetime_s, record.ends_on
    state.invitations.setdefault(record.token, invitation)
    return None


def spare_the_fresh(state: State, gap_s: float) -> None:
    """Before a gap is bridged. A long one is a wrong clock, or a time in which no coordinator could let anyone join."""
    if gap_s > FRESH_S:
        for each in state.invitations.values():
            if each.fresh_until > state.time:
                each.fresh_until += gap_s
                each.expires_at = max(each.expires_at, each.fresh_until)


def drop_expired(state: State) -> None:
    state.invitations = {token: each for token, each in state.invitations.items() if each.expires_at > state.time}


def withdraw(state: State, record: Withdraw) -> str | None:
    before = len(state.invitations)
    state.invitations = {token: each for token, each in state.invitations.items() if each.name != record.name}
    return None if len(state.invitations) < before else f"there is no device or token called {record.name!r}"


def withdraw_known_to(state: State, device: str) -> None:
    """Whoever has a revoked device has its token too, and must not join again under another name."""
    state.invitations = {
        token: each for token, each in state.invitations.items() if device not in each.used_by.values()
    }


def join(state: State, record: Join) -> str | None:
    if why := why_not_join(state, record, state.time):
        return why
    state.invitations[record.token].used_by[record.key] = record.device
    state.names[record.key] = record.device
    if known := state.devices.get(record.device):  # it has forgotten what it fetched, and none may come under less
        known.highest_version = max(known.highest_version, state.highest_release)
        known.adapters = dict.fromkeys(known.adapters, Holding())
    replace_key(state, state.devices.setdefault(record.device, Device(joined=state.number)), record.key)
    if record.serial:
        folder_terms.give_serial(state, record.device, record.serial)
    if left := state.devices.get(record.leaves):
        left.fenced_in = None
    return None


def replace_key(state: State, device: Device, key: str) -> None:
    if device.keys[-1:] != (key,):
        device.keys = (*(each for each in device.keys if each != key), key)
        folder_terms.forget(device)
        state.void_leg(device)


def name_keys(state: State, revoked_keys: dict[str, str]) -> None:
    """A backup lacks the keys that joined since, and a ledger of an earlier release has no `names`.

    Such a release let a key take several names, of which it keeps the last.
    """
    devices = sorted(state.devices.items(), key=lambda each: each[1].joined)
    names = {key: name for name, device in devices for key in device.keys if key != UNKNOWN_KEY}
    state.names = revoked_keys | state.names | names
    shut_out_revoked_keys(state)


def shut_out_revoked_keys(state: State) -> None:
    """Under any second name that an earlier release gave them. That name stays, and can be enrolled with a new key."""
    revoked = {key for device in state.devices.values() if device.revoked for key in device.keys}
    for device in state.devices.values():
        if not (device.revoked or revoked.isdisjoint(device.keys[-1:])):
            replace_key(state, device, UNKNOWN_KEY)


def why_not_join(state: State, record: Join, now: float) -> str | None:
    """Why a key is refused. Only a token that names a device can give its name to a new key, as after a wipe."""
    if (invitation := state.invitations.get(record.token)) is None or now > invitation.expires_at:
        return EXPIRED
    if record.key not in invitation.used_by and len(invitation.used_by) >= invitation.uses:
        return "the token has been used up"
    has_had_it = record.device in state.devices and record.key in state.devices[record.device].keys[:-1]
    name = record.device if has_had_it else state.names.get(record.key, record.device)
    if (device := state.devices.get(name)) and device.revoked:
        return f"{name} has been revoked"
    if name != record.device:
        return f"its key belongs to {name}, and the token is not for that name"
    if device and device.is_shut_out(record.key):
        if invitation.is_depot or record.key in invitation.used_by:
            return f"{record.device} has been enrolled again, with another key"
        return NEEDS_A_NEW_KEY
    return None
