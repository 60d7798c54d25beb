"""What only the operator can say: the name of work that fits no task, and whether a cluster that was found is one."""

from heapq import nlargest

from fleettune.ledger.state import State
from fleettune.ops.status.data_health import NAMED
from fleettune.ops.status.words import plural
from fleettune.wire.fingerprint import SURE
from fleettune.wire.refusals import Reason


def questions(state: State) -> list[str]:
    waiting = _about_waiting_work(state)
    labels = _about_undeclared_labels(state) if waiting else []
    return [*waiting, *labels, *_about_unnamed_clusters(state), *_about_doubtful_cuts(state)]


def waiting_work(state: State) -> dict[str, int]:
    """Returns how many examples each device has kept back in the latest round, since they fit no cluster."""
    return {
        name: max(0, each.backlog_report.total - each.position)
        for name, each in state.devices.items()
        if each.backlog_report and each.excuse == Reason.FITS_NO_CLUSTER and not each.revoked
    }


def _about_waiting_work(state: State) -> list[str]:
    waiting = waiting_work(state)
    if not waiting:
        return []
    devices = ", ".join(f"{name} ({waiting[name]:,})" for name in nlargest(NAMED, waiting, key=waiting.__getitem__))
    more = f" and {len(waiting) - NAMED:,} more" if len(waiting) > NAMED else ""
    return [
        f"What is the task of the {plural(sum(waiting.values()), 'example')} waiting on {devices}{more}? If it is a "
        "new one, declare it with `fleettune task`. If it is one that you have, declare that again from a file that "
        "has their labels too, or start those devices with `--task NAME`."
    ]


def _about_undeclared_labels(state: State) -> list[str]:
    """Labelling work may wait beside any of these clusters, and no device says which."""

    def question(name: str) -> str:
        label = state.clusters[name].label or "NAME"
        naming = "" if state.clusters[name].label else f"`fleettune name {name} NAME` and "
        return (
            f"Which labels does {state.title(name)} have? Until you say, it takes labelling work only from devices "
            f"that have trained those labels in it. Run {naming}`fleettune task {label} FILE --labels`, or `fleettune "
            f"name {name} {label} --any-labels` if all that looks like its work is."
        )

    return [question(name) for name in state.centres if not state.clusters[name].answer_set]


def _about_unnamed_clusters(state: State) -> list[str]:
    unnamed = [name for name in state.centres if not state.clusters[name].label]
    if not unnamed:
        return []
    which = "CLUSTER" if unnamed[1:] else unnamed[0]
    return [
        f"Which task is {' or '.join(unnamed)}? If it is one of its own, run `fleettune name {which} NAME`. If it is "
        f"part of another, run `fleettune retire {which} --into TASK`. If two tasks share it, declare both."
    ]


def _about_doubtful_cuts(state: State) -> list[str]:
    """A first census keeps two groups apart when it cannot tell, since only a cut can be mended."""
    unnamed = {name: state.clusters[name].check for name in state.centres if not state.clusters[name].label}
    doubted = [name for name, check in unnamed.items() if check and check.odds > -SURE]
    if len(doubted) < 2:
        return []
    larger, smaller = ("OTHER", "CLUSTER") if doubted[2:] else doubted
    return [
        f"Are {' and '.join(doubted)} different tasks? The census could not tell, so it kept them apart. If two do "
        f"the same work, run `fleettune retire {smaller} --into {larger}`. If not, name them."
    ]
