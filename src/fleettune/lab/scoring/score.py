"""What each night of a run was worth: each task's held-out loss, and its data efficiency."""

import json
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from fleettune.errors import UserError
from fleettune.lab.scoring import pooled
from fleettune.lab.scoring.efficiency import FIRST_HALVINGS, QUICK_HALVINGS, Worth, bracket, worth
from fleettune.lab.scoring.references import References
from fleettune.lab.scoring.truth import Truth
from fleettune.model.base import BaseModel
from fleettune.model.export import import_peft
from fleettune.model.tokens import SMALL_MODEL_LIMIT

Nights = Mapping[int, Mapping[str, Any]]
"""Each night's devices, from `report.json`."""


def score_run(
    run: Path,
    workload: Path | None,
    night: int | None,
    references_for: Callable[[Path, BaseModel, int, int], Sequence[References]],
    losses_only: bool = False,
) -> dict[str, Any]:
    """Scores every night of the run, or only the one named, and leaves the result in the run's score.json.

    Figures against the first of the references are in a task's entry, and the others' under their optimizers' names.
    """
    try:
        report = json.loads((run / "report.json").read_bytes())
        nights = {entry["night"]: entry["devices"] for entry in report["nights"]}
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise UserError(f"Cannot read report.json in {run} ({error}): name a finished run's folder.") from error
    if not (chosen := [each for each in nights if night in (None, each)]):
        raise UserError(f"{run} has no such night: see its report.json for those that finished.")
    if not (workload or report.get("workload")):
        raise UserError(f"{run} does not say which workload it ran: give --workload.")
    base = BaseModel(run / "base")
    any_adapter = next(run.glob("adapters/night-*/*/adapter_config.json"), None)
    rank = json.loads(any_adapter.read_bytes())["r"] if any_adapter else pooled.Method().rank
    references = references_for(workload or Path(report["workload"]), base, _token_limit(run), rank)
    scores = [{"night": n, "tasks": _score_night(run, base, references, nights, n, losses_only)} for n in chosen]
    result = {"rank": rank, "optimizer": references[0].method.optimizer, "nights": scores}
    (run / "score.json").write_text(json.dumps(result, indent=2) + "\n")
    return result


def merged_by_task(truth: Truth, nights: Nights, last_night: int) -> Counter[str]:
    """Over all nights so far. A drifting device's merged examples are shared as its usable ones are."""
    merged: Counter[str] = Counter()
    for day in truth.days:
        count = nights.get(day.night, {}).get(day.device, {}).get("examples_merged", 0)
        if count and day.night <= last_night:
            earlier = 0
            if day.first_task != day.last_task:
                before, after = map(len, truth.gathered(day).values())
                earlier = round(count * before / max(1, before + after))
            merged[day.first_task] += earlier
            merged[day.last_task] += count - earlier
    return merged


def _score_night(
    run: Path, base: BaseModel, all_references: Sequence[References], nights: Nights, night: int, losses_only: bool
) -> dict[str, dict[str, Any]]:
    references, *others = all_references
    merged = merged_by_task(references.truth, nights, night)
    for each in () if losses_only else all_references:
        each.train([task for task in merged if merged[task] > 1], QUICK_HALVINGS, each.rates)
    scores: dict[str, dict[str, Any]] = {}
    for task, placing in references.truth.placings(night, nights[night]).items():
        loss = base_loss = references.base_loss(task)
        folder = run / "adapters" / f"night-{night}" / str(placing.cluster)
        if folder.is_dir():  # otherwise nothing is released, and devices use the base model
            loss = pooled.heldout_loss(base, import_peft(folder, base.config), references.heldout[task])
        scores[task] = {
            "cluster": placing.cluster,
            "released": folder.is_dir(),
            "devices": placing.devices,
            "devices_in_cluster": placing.in_cluster,
            "examples_merged": merged[task],
            "base_loss": base_loss,
            "loss": loss,
        }
        if not losses_only and merged[task] and references.examples(task) > 1:
            scores[task] |= _efficiency(references, task, scores[task])
            scores[task] |= {each.method.optimizer: _efficiency(each, task, scores[task]) for each in others}
    return scores


def _efficiency(references: References, task: str, night: Mapping[str, Any]) -> dict[str, Any]:
    loss, first = night["loss"], QUICK_HALVINGS[0] if references.rates else FIRST_HALVINGS
    learnt = loss < night["base_loss"]
    curve = bracket(loss, references.examples(task), partial(references.point, task), first) if learnt else []
    examples, basis = worth(loss, curve) if learnt else Worth(0, "interpolated")
    return {
        "pooled_examples": None if examples is None else round(examples),
        "efficiency": None if examples is None else examples / night["examples_merged"],
        "basis": basis,
        "rate_was_tuned": not references.rates,
        "references": [point._asdict() for point in curve],
    }


def _token_limit(run: Path) -> int:
    path = run / "emulation.json"
    return json.loads(path.read_bytes())["settings"]["token_limit"] if path.exists() else SMALL_MODEL_LIMIT


def table(result: Mapping[str, Any]) -> str:
    lines = ["night  task          cluster  devices        merged  base loss    loss  efficiency, against pooled"]
    for night in result["nights"]:
        for task, row in night["tasks"].items():
            devices = f"{row['devices_in_cluster']}/{row['devices']}"
            line = f"{night['night']:<7}{task:<14}{row['cluster'] or '-':<9}{devices:<11}{row['examples_merged']:>10,}"
            line += f"{row['base_loss']:>11.3f}{row['loss']:>8.3f}"
            if not row["released"]:
                line += "    nothing is released"
            else:
                line += _against(result["optimizer"], row) + _against("fleet", row.get("fleet", {}))
            lines.append(line)
    return "\n".join(lines)


def _against(optimizer: str, figures: Mapping[str, Any]) -> str:
    name = "AdamW" if optimizer == "adamw" else "the fleet's optimizer"
    if "basis" not in figures:
        return ""
    if figures["basis"] == "flat":
        return f"  {name}: its loss has stopped falling"
    return f"  {name}: {figures['efficiency']:.0%}" + " (extrapolated)" * (figures["basis"] == "extrapolated")
