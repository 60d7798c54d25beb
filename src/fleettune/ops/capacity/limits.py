"""The stated limits that a projected night would not keep, each with what to do about it."""

from collections.abc import Iterator

from fleettune.ops.capacity.estimate import Estimate
from fleettune.ops.capacity.hardware import Site

FEWEST_VERSIONS = 32


def warnings(night: Estimate, site: Site, device_mb: float | None) -> Iterator[str]:
    if night.served < 1:
        fix = "add servers, or lengthen --window" if site.servers else "lengthen --window"
        yield f"The window is too short for {1 - night.served:.0%} of the work: {fix}."
    if night.store_mb_s > 1.1 * site.store_mb_s:
        yield (
            f"The store would take {night.store_mb_s:,.1f} MB/s, above --store-mb-s {site.store_mb_s:g}: "
            "raise that, or use fewer and quicker servers."
        )
    if (versions := night.night_s / night.cycle_s) < FEWEST_VERSIONS and night.store_mb_s > site.store_mb_s / 2:
        yield f"The store leaves room for only {versions:.0f} versions, too few to learn well: raise --store-mb-s."
    for kind, outcome in night.kinds.items():
        if not outcome.cut:
            yield f"A {kind} lacks the memory for one layer: choose a smaller model or shorter examples."
        elif outcome.examples < 0.9 * night.served:
            share = outcome.examples / night.served
            yield f"A {kind} has time for only {share:.0%} of its examples: quicken its link, or lengthen --window."
        if device_mb and outcome.most_mb > device_mb:
            yield (
                f"A {kind} moves up to {outcome.most_mb:,.0f} MB, above --device-mb {device_mb:g}: "
                "give it fewer or shorter examples."
            )
