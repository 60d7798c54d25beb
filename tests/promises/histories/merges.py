"""The arithmetic of each merge, redone on the ledger's probes with tolerances that are not the aggregator's own."""

from base64 import b64decode
from collections import defaultdict

import numpy as np
from numpy.linalg import norm

from tests.promises.histories.safety import Breaches
from tests.promises.record import Line, Record

ROUNDING = 1e-4  # of all that a merge summed
MOST_EXAMPLES = 1024
LEAST_WEIGHT = 0.01
PROBE_NOISE = 3.0  # how many times a probe may misjudge its update's size
COSINE_NOISE = 0.75  # six standard deviations of a cosine between two probes


def sums_add_up(record: Record) -> Breaches:
    """U15."""
    probes = {line["update"]: _probe(line) for line in record.updates()}
    for version in _merges(record):
        weights = dict(zip(version["updates"], version["weights"], strict=False))
        terms = [(weight or 0) * probes[update] for update, weight in weights.items() if update in probes]
        error = norm(np.array(version["arithmetic"]["sum"], float) - sum(terms))
        if not error <= ROUNDING * sum(map(norm, terms)):
            yield f"version {version['version']} is not the weighted sum of the updates that it names"


def updates_have_their_share(record: Record) -> Breaches:
    """U14: a weight of next to nothing would lose an update, and a large one would count it many times."""
    saved, stored = record.by("update", "update"), _steps_that_taught(record)
    for version in _merges(record):
        for update, weight in zip(version["updates"], version["weights"], strict=False):
            if (line := saved.get(update)) is None:
                continue
            share, noise = weight or 0, 1 + ROUNDING
            if line["device"] and (parts := [each for each in stored[line["leg"]] if each[1]["examples"]]):
                if (leg_weight := min(part["pull"] / part["examples"] for _, part in parts)) * noise < LEAST_WEIGHT:
                    yield f"{update} was saved at a weight of {leg_weight:.1e}"
                due = leg_weight * np.sqrt(min(line["examples"], MOST_EXAMPLES))
                share, noise = share * np.sqrt(np.mean(_probe(line) ** 2)) / due, PROBE_NOISE
            if not share >= 1 / noise:
                yield f"{update} has less than its share of version {version['version']}"
            elif share > noise:
                yield f"{update} counts more than once in version {version['version']}"


def versions_follow_their_updates(record: Record) -> Breaches:
    """U16."""
    changes = {line["update"]: _probe(line) for line in record.replica_updates()}
    replays = record.replays()
    for line in record.replica_updates():
        is_all_replays = line["legs"] and all(part["leg"] in replays for part in line["legs"])
        if not changes[line["update"]].any() and not is_all_replays:
            yield f"{line['update']} names steps, and does not move its replica"
    probes = {}
    for line in record.lines("version"):
        cluster, parent = line["cluster"], probes.get(record.origin_of(line), 0.0)
        probes[cluster, line["version"]] = np.array(line["imported"], float) if line["imported"] else parent
        if not (sums := line["arithmetic"]):
            continue
        total, step, version = (np.array(sums[name], float) for name in ("sum", "step", "version"))
        change = sum(changes.get(update, 0.0) for update in line["updates"])
        if not norm(version - parent - step - change) <= ROUNDING * (norm(step) + norm(change) + norm(parent)):
            yield f"version {line['version']} is not its parent plus its updates"
        if not total.any() and norm(step) > ROUNDING * norm(version):
            yield f"version {line['version']} takes a step that no update explains"
        probes[cluster, line["version"]] = version


def steps_follow_their_sums(record: Record) -> Breaches:
    """U16. Each step goes along its sum and the earlier ones' momentum together, and on the whole along its own sum.

    Those figures are exact, and the owner's word. Probes are noisy: they may seem to say otherwise only as chance can.
    """
    cosines = defaultdict(list)
    for line in _merges(record):
        total, step, along = (np.array(line["arithmetic"][name], float) for name in ("sum", "step", "along"))
        if total.any():
            if not along.sum() > 0:
                yield f"version {line['version']} does not move the way that its updates point"
            sizes = max(norm(step) * norm(total), 1e-300)
            both = min(max(along[0] * len(total) / sizes, -1), 1), step @ total / sizes
            for whose in line["cluster"], "the deployment":
                cosines[whose].append(both)
    for whose, each in cosines.items():
        stated, probed = np.mean(each, axis=0)
        if not (stated > 0 and probed > min(0, stated - COSINE_NOISE / np.sqrt(len(each)))):
            yield f"{whose} does not move the way that its updates point"


def steps_enter_their_versions(record: Record) -> Breaches:
    """U16. The replica's lead over its version grows by at most three quarters of its steps, and is never dropped."""
    updates, leads = {line["update"]: line for line in record.replica_updates()}, {}
    for line in record.lines("version"):
        lead = leads.get(record.origin_of(line), 0.0)
        for update in filter(None, map(updates.get, line["updates"])):
            if not (told := update.get("lead")):
                yield f"{update['update']} does not say how much of its steps is in its version"
                continue
            before, after = np.array(told["before"], float), np.array(told["after"], float)
            if not norm(before - lead) <= 10 * ROUNDING * (1 + norm(lead)):
                yield f"{update['update']} has dropped what its replica was ahead by"
            if not norm(after - told["kept"] * before) <= 0.75 * told["travelled"] + ROUNDING * (1 + norm(before)):
                yield f"{update['update']} hardly enters its version"
            lead = after
        leads[line["cluster"], line["version"]] = lead


def updates_move_their_versions(record: Record) -> Breaches:
    """U16. A tenth of the rate for each token, up to a limit. An example has a token, and half of the factors move."""
    saved, stored = record.by("update", "update"), _steps_that_taught(record)
    for version in _merges(record):
        pull, sums = 0.0, version["arithmetic"]
        for update, weight in zip(version["updates"], version["weights"], strict=False):
            if weight and (line := saved.get(update)) and line["device"] and (parts := stored[line["leg"]]):
                pull += line["examples"] * parts[0][1]["pull"] / parts[0][1]["examples"]
        if pull and not 2 * sums.get("distance", 0) >= min(0.1 * sums.get("rate", 0) * pull, 0.01) > 0:
            yield f"version {version['version']} moves less than its updates are worth"


def _steps_that_taught(record: Record) -> dict[int, list[tuple[Line, Line]]]:
    """By leg. A replay's update weighs as the leg that it replays would have."""
    stored = record.stored_steps()
    return stored | {replay: stored[leg] for replay, leg in record.replays().items()}


def _merges(record: Record) -> list[Line]:
    return [line for line in record.lines("version") if line["cause"] == "merge"]


def _probe(update: Line) -> np.ndarray:
    return np.frombuffer(b64decode(update["probe"]), "<f4").astype(float)
