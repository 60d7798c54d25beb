"""The releases' part of the conversion. Release 0.1.0 modelled what each device used, where devices now report it."""

from types import SimpleNamespace

from fleettune.ledger import panel
from fleettune.ledger.state import State


def prepare(old: SimpleNamespace) -> list[str]:
    """Gives the old state the new fields. Returns the clusters whose verdicts are awaited."""
    for device in old.devices.values():
        device.adapters, device.linked_cluster = {}, device.uses or ""
    for name, cluster in old.clusters.items():
        cluster.voters = cluster.left | cluster.served
        cluster.former_releases = [*{each.weights: each for each in cluster.withheld.values() if each.weights}.values()]
        cluster.ordered_in = cluster.released.number * cluster.is_chosen_by_hand
        for each, kept in cluster.withheld.items():  # what any other device has is unknown until it says
            old.devices[each].adapters[name] = [kept.weights[-64:]]
        cluster.spares = {old.round.number: cluster.spare} if cluster.spare else {}
        if cluster.stands_in:
            cluster.former_releases.append(cluster.released)
            cluster.released = SimpleNamespace(number=0, generation=0)
        for review in cluster.reviews:
            review.unit, review.is_change = "nats per answer", review.outcome in ("changed", "overruled")
            review.outcome = "released" if review.outcome == "changed" else review.outcome
    measured = [name for name, cluster in old.clusters.items() if cluster.measuring]
    for name in measured:
        old.clusters[name].measuring = None
    return measured


def measure_again(state: State, clusters: list[str]) -> None:
    for name in clusters:
        state.clusters[name].measuring = panel.draw(state, name)
