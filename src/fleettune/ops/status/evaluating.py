"""How far the evaluation sets of a closed round have got, from the coordinators' heartbeats."""

from collections.abc import Iterable

from fleettune.store.presence import Member


def awaited_sets(coordinators: Iterable[Member], titles: dict[str, str]) -> list[str]:
    """What the verdicts wait for, in words. An answer is one version's to one example."""
    progress = {cluster: counts for member in coordinators for cluster, counts in member.evaluating.items()}
    return [
        f"the evaluation set of {titles.get(name, name)}" + f" ({done:,} of {total:,} answers marked)" * bool(total)
        for name, (done, total) in sorted(progress.items())
    ]
