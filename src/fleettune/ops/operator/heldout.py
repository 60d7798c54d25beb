"""The operator's own examples, as a check on each version that the fleet makes."""

import asyncio
import os
import sys
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import msgspec
import numpy as np

from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.coordinator.releases.metrics import Examination, Results, collapsed, recalls
from fleettune.coordinator.releases.own_metrics import own_metrics
from fleettune.device.examples.files import NO_FIELDS, read_file, why_unreadable
from fleettune.device.examples.findings import Findings
from fleettune.device.terminal import escaped
from fleettune.device.training.choosing import choose
from fleettune.device.training.gradient import Sketcher
from fleettune.errors import UserError
from fleettune.ledger.scores import Recall, Score
from fleettune.ledger.state import State, Version
from fleettune.model.fields import Fields
from fleettune.model.marking import Mark, Marker, finished, grouped
from fleettune.model.shapes import SHAPES, Broken, Example
from fleettune.model.tokens import Encoder, Unusable
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator import versions
from fleettune.store.client import Store
from fleettune.wire.fingerprint import MOST_EXAMPLES

LEAST_RISE, MOST_NOISE = 0.01, 0.25


class Evaluation(msgspec.Struct, frozen=True):
    file: str
    cluster: str
    examples: int
    base_loss: float
    losses: dict[int, float]
    """Each version's loss for a token of an answer, as a mean over the examples. Oldest first."""
    scores: dict[int, Score]
    labels: dict[str, Recall]
    """The newest version's, beside the one before it. Empty unless the examples are of labels."""
    warning: str | None


def usable_examples(path: Path, fields: Fields, encoder: Encoder) -> list[Example]:
    """Says on the standard error what it leaves out, and why. Raises `UserError` if that is everything."""
    usable, left_out = list[Example](), Findings()
    try:
        for line, record in read_file(path, fields):
            try:
                encoder.encode_or_explain(example := fields.read(record).example)
                usable.append(example)
            except (Broken, Unusable) as why:
                left_out.add(str(why), path.name, line)
    except OSError as error:
        raise UserError(f"{why_unreadable(str(path), error)}: check the file.") from None
    causes = list(left_out.in_words("left out, because"))
    if not usable:
        raise UserError(f"{path} has no usable example: {causes[0] if causes else f'give each line {SHAPES}'}.")
    for cause in causes:
        click.echo(escaped(cause), err=True)
    return usable


def label_table(labels: Mapping[str, Recall]) -> list[str]:
    """The weakest first."""
    rows = sorted(labels.items(), key=lambda each: each[1].right / each[1].examples)
    lines = [
        f"  {x.right / x.examples:6.0%}  {x.before / x.examples:6.0%}  {x.examples:8}  {label}" for label, x in rows
    ]
    return ["  recall  before  examples  label", *map(escaped, lines)] if lines else []


async def evaluate(
    deployment: Deployment, store: Store, state: State, path: Path, name: str | None, fields: Fields = NO_FIELDS
) -> Evaluation:
    """Measures a cluster's kept versions. Without a name, that which a device with these examples would join."""
    base = versions.base_of(deployment, state)
    encoder = Encoder(base.folder, deployment.token_limit, state.bare_pairs)
    examination = Examination(usable_examples(path, fields.ignoring(deployment.ignore_fields), encoder), encoder)
    if not state.clusters:
        raise UserError("Nothing has been trained yet: run a round first.")
    if not name and not state.centres:
        raise UserError("Every cluster has ended: name the one to evaluate.")
    if not name and not any(state.centres.values()):
        raise UserError("The clusters have had no round yet: name the one to evaluate.")
    some = [(np.array(ids), answer, ignored) for ids, answer, ignored, _ in examination.questions[:MOST_EXAMPLES]]
    sketcher = Sketcher(base, state.old_sketches)
    name = versions.resolve(state, name) if name else choose(sketcher, some, centres_message(state))
    listed = versions.kept_versions(state, name)
    kept = [each.version for each in listed]
    cluster = state.clusters[name]
    unsound = {each.number: "withdrawn" for each in kept if each.weights in cluster.withdrawn}
    unsound |= {each.version.number: "held" for each in listed if each.review and each.review.outcome == "held"}
    newest = next(each.version.number for each in listed if each.is_newest)  # the release may have a higher number
    own, results = own_metrics(deployment.coordinator.metrics, *state.names_of(name)), dict[str, Results]()
    for version in (*reversed(kept), Version(0, 0)):  # the newest first, before a running round replaces it
        if version.weights not in results:
            marker = Marker.for_sets(base, await versions.read(deployment, store, base, version))
            results[version.weights] = await asyncio.to_thread(_results, marker, examination, version)
    of, title = {version.number: results[version.weights] for version in kept}, state.title(name)
    by_version = {number: each.losses_E / each.tokens_E for number, each in of.items()}
    scores, base_E = {number: x.score(x.measured(own)) for number, x in of.items()}, results[""].losses_E
    before = next((number for number in reversed(of) if number not in unsound and of[number] is not of[newest]), None)
    previous = results[""] if before is None else of[before]
    labels, base_E = recalls(of[newest], previous), base_E / previous.tokens_E
    warning = _warn(title, newest, by_version, base_E, unsound)
    if not warning and (release := cluster.released).number:  # a sound night may wait behind a bad release
        older = {x.number: by_version[x.number] for x in kept if cluster.made_in(x) <= cluster.made_in(release)}
        warning = _warn(title, release.number, older, base_E, unsound)
    if lost := collapsed(of[newest], previous):
        collapse = f"In version {newest} of {title} a label has collapsed: {labels[lost[0]].in_words(lost[0])}."
        warning = f"{warning} {collapse}" if warning else collapse
    return Evaluation(
        file=str(path),
        cluster=title,
        examples=len(examination.questions),
        base_loss=results[""].score({}).loss,
        losses={number: score.loss for number, score in scores.items()},
        scores=scores,
        labels=labels if examination.is_labelling else {},
        warning=warning,
    )


def _warn(
    name: str, newest: int, by_version: dict[int, np.ndarray], base_E: np.ndarray, unsound: Mapping[int, str]
) -> str | None:
    """It advises no rollback to a version that is `unsound`: "held" or "withdrawn"."""
    better = [number for number in by_version if is_worse(by_version[newest], by_version[number])]
    if better:
        best = min(better, key=lambda number: (number in unsound, by_version[number].mean()))
        advice = f": to go back, `fleettune rollback {name} {best}`"
        if unsound.get(best) == "withdrawn":
            advice = ", which you have withdrawn: `fleettune retrain` trains its examples again"
        elif best in unsound:
            advice = ", which was held: `fleettune release` takes it until a later night has trained"
        return f"Version {newest} of {name} is worse than version {best}{advice}."
    if is_worse(by_version[newest], base_E):
        return f"Version {newest} of {name} is worse than the base model: check that the fleet has examples like these."
    return None


def is_worse(new_E: np.ndarray, old_E: np.ndarray) -> bool:
    """By enough to matter, and by more than chance."""
    error = np.std(new_E - old_E) / np.sqrt(max(1, len(new_E) - 1))
    return bool(np.mean(new_E - old_E) > np.clip(2 * error, LEAST_RISE, MOST_NOISE))


def _results(marker: Marker, examination: Examination, version: Version) -> Results:
    """With a group on each usable core."""
    questions = examination.questions
    label = f"Measuring version {version.number}" if version.weights else "Measuring the base model"
    marks: dict[int, Mark] = {}

    def mark(group: list[int]) -> dict[int, Mark]:
        own = finished(marker.marking([questions[index] for index in group], examination.end_ids))
        return dict(zip(group, own, strict=True))

    with (
        ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads,
        click.progressbar(length=len(questions), label=label, show_pos=True, file=sys.stderr) as bar,
    ):
        for some in threads.map(mark, grouped(questions, marker.config)):
            marks |= some
            bar.update(len(some))
    return examination.results([marks[index] for index in range(len(questions))])
