"""What the engines computed with, as `--witness` wrote it down, against the devices' calls and the ledger's steps.

A pass is known by the hash of its activations, and a layer's weights by the hash of a sample. The ids are those of
docs/promises.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from math import sqrt
from typing import NamedTuple

from tests.promises.calls.run import Cases, Run, unless
from tests.promises.record import Line

ROUNDING = 1.02
"""An engine's products are in 16 bits."""
UNFINISHED = "a backward pass that had not ended"


class Added(NamedTuple):
    """A pass in a sum."""

    name: str
    at: list[list[str]]
    """Each layer's prepared weights, before its forward pass and after its backward one."""


class Taken(NamedTuple):
    """One layer's step."""

    layer: int
    before: str
    passes: list[Added]


class StoredStep(NamedTuple):
    name: str
    passes: tuple[str, ...]


class Evidence:
    """Of all the workers, each of which is a list of lines."""

    def __init__(self, workers: Iterable[list[Line]]) -> None:
        self._sources, self._sent, steps = defaultdict(set), {}, []
        self.lengths: list[tuple[float, list[str]]] = []
        """Of an engine's sum after each backward pass, with the passes that it then had."""
        for lines in workers:
            sums, adding = defaultdict(list), set()
            for line in lines:
                if "made" in line:
                    self._sources[line["made"]].add(line["of"])
                elif "adding" in line:
                    sums[line["adding"]] = [] if line["is_new"] else sums[line["adding"]]
                    adding.add(line["adding"])
                elif "added" in line:
                    sums[line["added"]] += [Added(name, line["at"]) for name in line["passes"]]
                    adding.discard(line["added"])
                    self.lengths.append((line.get("length", 0), [each.name for each in sums[line["added"]]]))
                else:
                    own = [each for block in line["own"] for each in sums[block]]
                    own += [Added(UNFINISHED, [])] * len(adding.intersection(line["own"]))
                    steps.append((line, own)) if "stepped" in line else self._sent.update({line["sum"]: (line, own)})
        self.taken: dict[tuple[str, ...], list[Taken]] = defaultdict(list)
        """By their passes' names, in order."""
        for line, own in steps:
            passes = self._with_others(line, own)
            names = tuple(sorted(each.name for each in passes))
            self.taken[names].append(Taken(line["layer"], line["stepped"], passes))

    def origins(self, name: str) -> set[str]:
        """The holders' weights from which those were made, perhaps by way of their encoding."""
        return self._sources[name].union(*(self._sources[each] for each in self._sources[name]))

    def _with_others(self, line: Line, own: list[Added]) -> list[Added]:
        return own + [each for name in line["others"] for each in self._with_others(*self._sent[name])]


def steps_hold_their_passes(run: Run) -> Cases:
    """U22."""
    evidence = Evidence(run.witnessed)
    return (unless(holds_its_passes(evidence, step), f"no engines took {step}") for step in _stored_steps(run))


def passes_meet_their_weights(run: Run) -> Cases:
    """G1."""
    evidence = Evidence(run.witnessed)
    for step in (each for each in _stored_steps(run) if holds_its_passes(evidence, each)):
        yield unless(has_one_set_of_weights(evidence, step), f"{step.name} has passes at other weights")


def passes_are_bounded(run: Run) -> Cases:
    """G8. The bound is tight for a sum's first pass."""
    most = Counter[str]()
    for call in (call for call in run.every("Forward") if "prediction" in call.get("got", {})):
        name, weight = call["sent"]["hidden"], run.tickets[call["got"]["stamp"][0]].get("weight", 0)
        most[name] = max(most[name], weight * sqrt(len(call["sent"]["lengths"])))
    for length, names in Evidence(run.witnessed).lengths:
        bound = sum(most[name] for name in names)
        yield unless(length <= bound * ROUNDING, f"the passes {names} add up to {length:.3f}, of {bound:.3f} allowed")


def holds_its_passes(evidence: Evidence, step: StoredStep) -> bool:
    """Whether every layer was stepped on a sum of exactly those passes."""
    return _is_every_layer(evidence.taken[step.passes])


def has_one_set_of_weights(evidence: Evidence, step: StoredStep) -> bool:
    """Whether its passes went there and back through one version of each layer: the one that moved."""

    def is_sound(taken: Taken) -> bool:
        used = [evidence.origins(layers[taken.layer]) for each in taken.passes for layers in each.at]
        return bool(set.intersection(*used, {taken.before}))

    return _is_every_layer([*filter(is_sound, evidence.taken[step.passes])])


def _is_every_layer(taken: list[Taken]) -> bool:
    return bool(taken) and len({each.layer for each in taken}) == len(taken[0].passes[0].at[0])


def _stored_steps(run: Run) -> Iterator[StoredStep]:
    """Each with the passes that its devices sent for it, less those of no weight. None if there was no witness."""
    predicted = (call for call in run.every("Forward") if "prediction" in call.get("got", {}))
    sent = {(call["got"]["stamp"][0], *call["got"]["stamp"][3:]): call["sent"]["hidden"] for call in predicted}
    replays = run.replays()
    for update in run.replica_updates() if run.has_a_witness else ():
        parts = [part for part in update["legs"] if part["leg"] not in replays]
        for turns in update.get("turns", []):
            keys = [(part["leg"], update["replica"], turn) for part in parts for turn in part["steps"] if turn in turns]
            passes = tuple(sorted(sent.get(key, f"no pass {key}") for key in keys))
            yield StoredStep(f"step {turns} of {update['update']}", passes)
