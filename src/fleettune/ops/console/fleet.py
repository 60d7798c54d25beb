"""Which release each device has and the bytes that it has used, by its own reports, and their sums."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Literal

from msgspec import Struct

from fleettune.ledger.release_records import Holding
from fleettune.ledger.releases import followers
from fleettune.ledger.state import Cluster, State
from fleettune.wire.enrollment import depot_of

NO_DEPOT, NO_KIND = "no depot", "unheard"
Standing = Literal["unreleased", "current", "due", "behind", "none"]
STANDINGS: dict[Standing, str] = {
    "unreleased": "is offered none",
    "current": "has the release",
    "due": "has yet to fetch this round's",
    "behind": "has an earlier one",
    "none": "has none",
}
"""From best to worst."""
_ORDER = list(STANDINGS)
_NOTHING = Holding()


class DeviceFacts(Struct, gc=False):
    kind: str
    depot: str
    bytes: int
    """On its link in this round, both ways."""
    releases: dict[str, int | None] = {}
    """For each of its tasks that has a release, the version that it has: 0 if none, None if that is forgotten."""
    standing: Standing = "unreleased"
    """That of the task in which it is furthest behind."""


class Group(Struct):
    """The devices of a kind, or of a depot."""

    name: str
    devices: int
    standings: dict[Standing, int]
    bytes: int
    mean_bytes: int
    """Of those that have reported any."""
    most_bytes: int
    busiest: str
    """The device that has used those."""

    @property
    def lagging(self) -> int:
        return self.standings["behind"] + self.standings["none"]


class Spread(Struct):
    """How many devices have one version of a task."""

    version: int | None
    night: int | None
    """That which made it."""
    devices: int
    is_offered: bool


class Fleet(Struct):
    by_task: dict[str, list[Spread]]
    """The latest version first."""
    by_kind: list[Group]
    by_depot: list[Group]
    """Those with the most devices that lack their release come first, and then those that have used most."""
    devices: dict[str, DeviceFacts]


def fleet_of(state: State) -> Fleet:
    devices = {
        name: device_facts(name, device.kind, device.spending.of_round(state.round.number))
        for name, device in state.devices.items()
        if not device.revoked
    }
    released = (name for name, cluster in state.clusters.items() if not cluster.ended and cluster.offers[-1].number)
    by_task = {state.title(name): _note_releases(state, name, devices) for name in released}
    return summed(devices, by_task)


def device_facts(name: str, kind: str, used: int) -> DeviceFacts:
    depot = depot_of(name)
    return DeviceFacts(kind=kind or NO_KIND, depot=NO_DEPOT if depot == name else depot, bytes=used)


def summed(devices: dict[str, DeviceFacts], by_task: dict[str, list[Spread]]) -> Fleet:
    by_kind = sorted(_groups(devices, lambda each: each.kind), key=lambda group: (-group.devices, group.name))
    by_depot = sorted(_groups(devices, lambda each: each.depot), key=lambda x: (-x.lagging, -x.bytes, x.name))
    return Fleet(by_task=by_task, by_kind=by_kind, by_depot=by_depot, devices=devices)


def _note_releases(state: State, name: str, devices: Mapping[str, DeviceFacts]) -> list[Spread]:
    """Adds the cluster's release to the facts of each device that fetches it, and returns their tally."""
    cluster, task = state.clusters[name], state.title(name)
    offered = {offer.sha256: offer.number for offer in cluster.offers if offer.number}
    numbers, replaced = cluster.offered_numbers | offered | {"": 0}, _replaced_tonight(cluster, state.round.number)
    tally = Counter[str | None]()
    for each in followers(state, name):
        offer, holding = cluster.offered_to(each), state.devices[each].adapters.get(name, _NOTHING)
        if offer.number:
            facts = devices[each]
            facts.releases[task] = numbers.get(holding.sha256)
            facts.standing = max(facts.standing, _standing(holding, offer.sha256, replaced), key=_ORDER.index)
            tally[holding.sha256 if holding.sha256 in numbers else None] += 1
    nights = {review.weights[-64:]: review.round for review in cluster.reviews}
    spreads = (
        Spread(
            version=None if sha256 is None else numbers[sha256],
            night=nights.get(sha256) if sha256 else None,
            devices=count,
            is_offered=sha256 in offered,
        )
        for sha256, count in tally.items()
    )
    return sorted(spreads, key=lambda each: (each.night or 0, each.version != 0), reverse=True)


def _replaced_tonight(cluster: Cluster, tonight: int) -> str | None:
    """The hash of the release whose place this round's version has taken: empty for none, and None if it has not."""
    handed_out = [each for each in cluster.reviews if each.outcome in ("released", "overruled")]
    if not handed_out or handed_out[-1].round != tonight:
        return None
    return handed_out[-2].weights[-64:] if len(handed_out) > 1 else ""


def _standing(holding: Holding, offered: str, replaced: str | None) -> Standing:
    if holding.sha256 == offered:
        return "current"
    if holding.sha256 == replaced and holding.offered_sha256 != offered:
        return "due"
    return "behind" if holding.sha256 else "none"


def _groups(devices: Mapping[str, DeviceFacts], key: Callable[[DeviceFacts], str]) -> Iterable[Group]:
    members: dict[str, list[str]] = defaultdict(list)
    for name, facts in devices.items():
        members[key(facts)].append(name)
    for group, names in members.items():
        used = [devices[name].bytes for name in names]
        standings = Counter(devices[name].standing for name in names)
        yield Group(
            name=group,
            devices=len(names),
            standings={standing: standings[standing] for standing in STANDINGS},
            bytes=sum(used),
            mean_bytes=sum(used) // max(len(used) - used.count(0), 1),
            most_bytes=max(used),
            busiest=names[used.index(max(used))],
        )
