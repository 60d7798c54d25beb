"""How much of what pooled training would have taught, beyond the shape of the answers, a run's adapters learned."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from fleettune.audit.heldout import load_model, quality
from fleettune.audit.references import TaskExamples, references
from fleettune.audit.truth import Truth, encoded
from fleettune.errors import UserError
from fleettune.model.tokens import Encoder

AS_GOOD_AS_CENTRAL = 0.02


def gain(ours: float, central: float, blind: float) -> float | None:
    """None where the prompts taught the references nothing, so that there is no gap to take a share of."""
    share = (blind - ours) / (blind - central) if blind > central else None
    return max(1.0, share or 0.0) if ours <= central + AS_GOOD_AS_CENTRAL else share


def score_run(run: Path, workload: Path | None, night: int | None, sample: int | None) -> dict[str, Any]:
    """Scores every night of the run, or only the one named, and leaves the result in the run's score.json."""
    try:
        report = json.loads((run / "report.json").read_bytes())
        nights = {entry["night"]: entry["devices"] for entry in report["nights"] if night in (None, entry["night"])}
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise UserError(f"Cannot read report.json in {run} ({error}): name a finished run's folder.") from error
    if not nights:
        raise UserError(f"{run} has no such night: see its report.json for those that finished.")
    if not (workload or report.get("workload")):
        raise UserError(f"{run} does not say which workload it ran: give --workload.")
    truth = Truth(workload or Path(report["workload"]), Encoder(run / "base"))
    scores = [{"night": n, "tasks": _score_night(run, truth, n, devices, sample)} for n, devices in nights.items()]
    result = {"sample": sample, "nights": scores}
    (run / "score.json").write_text(json.dumps(result, indent=2) + "\n")
    return result


def _score_night(
    run: Path, truth: Truth, night: int, devices: Mapping[str, Any], sample: int | None
) -> dict[str, dict[str, Any]]:
    base = run / "base"
    ended = truth.placings(night, devices)
    pooled = truth.pooled(night, sample)
    tasks = {task: TaskExamples(pooled[task], truth.heldout[task]) for task in ended if pooled[task]}
    scores = {}
    for task, (central, blind) in references(base, tasks).items():
        heldout = encoded(Encoder(base), truth.heldout[task])
        cluster = ended[task].cluster
        adapter = run / "adapters" / f"night-{night}" / cluster if cluster else None
        if adapter and not adapter.is_dir():
            raise UserError(f"{adapter} is missing, though report.json names its cluster: score a whole run.")
        ours = quality(load_model(base, adapter), heldout)
        scores[task] = {
            "cluster": cluster,
            "devices": ended[task].devices,
            "devices_in_cluster": ended[task].in_cluster,
            "pooled_examples": len(pooled[task]),
            "base": quality(load_model(base), heldout)._asdict(),
            "blind": blind._asdict(),
            "central": central._asdict(),
            "ours": ours._asdict(),
            "gain": gain(ours.loss, central.loss, blind.loss),
        }
    return scores


def table(result: Mapping[str, Any]) -> str:
    kinds = ("base", "blind", "central", "ours")
    lines = [
        "held-out loss (exact match)",
        f"night  {'task':<14}{'cluster':<9}{'devices':<13}{''.join(f'{kind:<15}' for kind in kinds)}gain",
    ]
    for night in result["nights"]:
        for task, row in night["tasks"].items():
            devices = f"{row['devices_in_cluster']}/{row['devices']}"
            cells = "".join(f"{row[kind]['loss']:.3f} ({row[kind]['exact_match']:.0%})".ljust(15) for kind in kinds)
            share = "-" if row["gain"] is None else f"{row['gain']:.0%}"
            lines.append(f"{night['night']:<7}{task:<14}{row['cluster'] or '-':<9}{devices:<13}{cells}{share}")
    return "\n".join(lines)
