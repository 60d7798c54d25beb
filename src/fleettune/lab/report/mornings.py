"""How things stood after each emulated night, from the ledger's lines and the devices' own histories."""

import msgspec

from fleettune.lab.report.testimony import Testimony
from fleettune.ledger.review import Review
from fleettune.ops.console.decisions import Decision
from fleettune.ops.console.figures import Nights
from fleettune.ops.console.fleet import device_facts, summed
from fleettune.ops.console.morning import Morning
from fleettune.ops.console.results import task_result
from fleettune.ops.operator.versions import in_words
from fleettune.ops.transcript import lines


def emulated_morning(nights: Nights, number: int, testimony: Testimony) -> Morning:
    """The lines do not say which release a device has, so it has only each one's bytes."""
    by_cluster: dict[str, dict[int, Review]] = {}
    for line in nights.ledger.of(lines.Review):
        if line.night <= number:  # a later line of the same night is the operator's, and has no figures
            by_cluster.setdefault(line.cluster, {}).setdefault(line.night, _review(line))
    tasks = [task_result(name, nights.title(name), [*own.values()], {}) for name, own in sorted(by_cluster.items())]
    waiting = (own[number] for own in by_cluster.values() if number in own and own[number].outcome != "released")
    decisions = [Decision("release", in_words(review, nights.title(review.cluster))) for review in waiting]
    devices = {
        name: device_facts(name, profile.kind, testimony.bytes_up[name] + testimony.bytes_down[name])
        for name, profile in nights.profiles.items()
    }
    return Morning(tasks, decisions, summed(devices, by_task={}))


def _review(line: lines.Review) -> Review:
    return msgspec.convert(msgspec.to_builtins(line) | {"round": line.night, "weights": ""}, Review, strict=False)
