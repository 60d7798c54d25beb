"""What devices have made of their clusters' releases, by their own reports."""

from collections.abc import Iterable, Sequence
from statistics import fmean

from msgspec import Struct

from fleettune.ledger.adapter_links import is_confirmed
from fleettune.ledger.release_records import Holding
from fleettune.ledger.releases import followers
from fleettune.ledger.review import UNIT, Loss
from fleettune.ledger.state import State
from fleettune.ledger.version import Version
from fleettune.ops.status.data_health import NAMED
from fleettune.ops.status.words import plural


class Some(Struct):
    devices: int
    names: list[str]
    """The first few."""

    @classmethod
    def of(cls, names: Iterable[str]) -> "Some":
        in_order = sorted(names)
        return cls(len(in_order), in_order[:NAMED])

    def __str__(self) -> str:
        others = self.devices - len(self.names)
        return ", ".join(self.names) + (f" and {others:,} more" if others else "")


class Adoption(Struct):
    """Of one version, by the devices that are offered it."""

    version: int
    share: float
    offered: int
    taken: int
    measured: int
    loss: Loss | None
    """The mean of those that measured it, beside that of the adapters which they had."""
    worse_on: Some
    unmeasured_on: Some
    answered_badly: Some
    linked_elsewhere: Some
    """They are in this cluster, and their `adapter` is still another's."""
    is_confirmed: bool
    """Whether the operator has confirmed the cluster. Until then, those devices wait."""

    @property
    def is_lacked(self) -> bool:
        return any(each.devices for each in (self.worse_on, self.unmeasured_on, self.linked_elsewhere))


def adoptions(state: State, name: str) -> list[Adoption]:
    """Of the release, and then of the version that is on trial."""
    cluster = state.clusters[name]
    shares = [1 - cluster.trial.share, cluster.trial.share] if cluster.trial else [1.0]
    offers = zip(cluster.offers, shares, strict=True)
    return [_adoption(state, name, version, share) for version, share in offers if version.number]


def _adoption(state: State, name: str, version: Version, share: float) -> Adoption:
    cluster, devices = state.clusters[name], state.devices
    holdings = {
        each: devices[each].adapters.get(name, Holding())
        for each in followers(state, name)
        if cluster.offered_to(each) is version
    }
    findings = {each: own for each, own in holdings.items() if own.offered_sha256 == version.sha256 != ""}
    measured = [each for each in findings.values() if each.examples]
    kept = {each: own for each, own in findings.items() if own.sha256 != version.sha256}
    guests = (each for each, own in holdings.items() if devices[each].cluster == name and own.sha256)
    return Adoption(
        version=version.number,
        share=share,
        offered=len(holdings),
        taken=sum(each.sha256 == version.sha256 for each in holdings.values()),
        measured=len(measured),
        loss=_mean(measured) if measured else None,
        worse_on=Some.of(each for each, own in kept.items() if own.is_worse),
        unmeasured_on=Some.of(each for each, own in kept.items() if not own.examples),
        answered_badly=Some.of(each for each, own in findings.items() if own.is_answered_badly),
        linked_elsewhere=Some.of(each for each in guests if _uses_another_task(state, each, name)),
        is_confirmed=is_confirmed(state, name),
    )


def _uses_another_task(state: State, device: str, cluster: str) -> bool:
    linked = state.devices[device].linked_cluster
    return bool(linked) and cluster not in (linked, state.heir(linked))


def _mean(measured: Sequence[Holding]) -> Loss:
    examples = sum(each.examples for each in measured)
    return Loss(examples, fmean(each.loss for each in measured), fmean(each.former_loss for each in measured))


def in_words(adoption: Adoption, is_trial: bool) -> str:
    what = f"is on trial with {100 * adoption.share:g}% of the devices" if is_trial else "is the released one"
    sentence = (
        f"Version {adoption.version} {what}, and is on {adoption.taken:,} of {plural(adoption.offered, 'device')}."
    )
    if loss := adoption.loss:
        sentence += f" On the own examples of {adoption.measured:,}, its loss is {loss.loss:.3f} {UNIT}"
        sentence += f" (before: {loss.released_loss:.3f})."
    return sentence


def warnings(adoption: Adoption, task: str) -> list[str]:
    version, order = f"version {adoption.version} of {task}", f"`fleettune release {task} --version {adoption.version}`"
    overriding = f"If the right answers have changed, {order} overrides that."
    if adoption.is_confirmed:
        why_not_linked = f"since {task} has not measured as well there. If it is their work now, {order} moves it"
    else:
        why_not_linked = (
            f"until you confirm {task}. If it is a task, run `fleettune name {task} NAME`, and they move once it "
            f"measures no worse there, or {order} to move them at once"
        )
    sentences = (
        (adoption.worse_on, f"Nothing changed on {{}}, where {version} measures worse. {overriding}"),
        (
            adoption.unmeasured_on,
            f"Nothing has changed on {{}}, which could not measure {version} yet. That takes a split server, and on a "
            "device with functions for secrets, a run that has them.",
        ),
        (
            adoption.answered_badly,
            f"The examples of {{}} are answered badly by {version}. Check their answers, or, if they are of another "
            "task that has no name, declare it with `fleettune task`.",
        ),
        (
            adoption.linked_elsewhere,
            f"`adapter` is still another task's on {{}}, {why_not_linked}. If their answers are spoilt, mend those.",
        ),
    )
    return [sentence.replace("{}", str(some)) for some, sentence in sentences if some.devices]


def holding_in_words(state: State, device: str) -> list[str]:
    sentences = []
    for name, own in state.devices[device].adapters.items():
        cluster, offered = state.clusters[name], state.clusters[state.serving(name)].offered_to(device)
        has = (
            f"version {offered.number}"
            if own.sha256 == offered.sha256
            else "an earlier version"
            if own.sha256
            else "no version"
        )
        use = ", as its `adapter`" if name == state.devices[device].linked_cluster else ""
        sentence = f"It has {has} of {cluster.label or name}{use}."
        if own.examples and own.offered_sha256 == offered.sha256:
            sentence += f" On {plural(own.examples, 'example')} of its own, version {offered.number} has a loss of"
            sentence += f" {own.loss:.3f} {UNIT} (before: {own.former_loss:.3f})."
        sentences.append(sentence)
    return sentences
