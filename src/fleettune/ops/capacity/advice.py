"""The whole answer of `fleettune plan`."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import msgspec

from fleettune.errors import UserError
from fleettune.model.noise import Guarantee
from fleettune.ops.capacity import wording
from fleettune.ops.capacity.cuts import Choice, at_cut, choose, obstacles
from fleettune.ops.capacity.device_night import TooSmall
from fleettune.ops.capacity.limits import Projection, project
from fleettune.ops.capacity.question import Question
from fleettune.ops.status.privacy import examples_needed, outlook


@dataclass(frozen=True)
class Advice:
    question: Question
    choice: Choice
    night: Projection
    """At the question's cut."""
    guarantee: Guarantee | None

    @property
    def settings(self) -> dict[str, Any]:
        """What a deployment must set to have the advised night. Empty if no cut is advised."""
        if self.choice.advised is None:
            return {}
        settings: dict[str, Any] = {"recipe.cut": self.choice.advised}
        if wide_links := at_cut(self.question.work, self.question.site, self.choice.advised).wide_links:
            settings["coordinator.wide_links"] = wide_links
        return settings

    @property
    def _examples_a_task(self) -> int:
        work = self.question.work
        return round(self.night.tokens / sum(task.share * task.tokens for task in work.tasks) / work.clusters)

    def in_words(self) -> str:
        work, site, kinds, assumed = self.question
        parts: list[Iterable[str]] = []
        if self.guarantee:
            parts.append([outlook(self.guarantee, self._examples_a_task, "this fleet's average task")])
        parts.append(wording.describe_choice(self.choice, self.night.cut))
        if self.settings:
            parts.append(wording.describe_settings(self.settings))
        parts.append(wording.describe_night(self.night, work, site.window_s, obstacles(work, site)))
        if work.tasks[0].name:
            parts.append(wording.describe_tasks(work.tasks))
        parts.append(wording.describe_kinds(kinds))
        if assumed:
            parts.append(wording.describe_assumed(assumed))
        return "\n\n".join("\n".join(lines) for lines in parts)

    def as_json(self) -> dict[str, Any]:
        answer = msgspec.to_builtins(self.night) | {
            "projected": True,
            "roles": self.night.roles._asdict(),
            "limits": {name: limit._asdict() for name, limit in self.night.limits.items()},
            "tasks": [task._asdict() for task in self.question.work.tasks if task.name],
            "advised_cut": self.choice.advised,
            "cuts": [
                {"cut": cut, "servers_needed": night.servers_needed, "servers_s": night.limits["servers"].seconds}
                for cut, night in self.choice.feasible.items()
            ],
            "cuts_by_kind": {
                kind: {"cuts": list(reach.cuts), "why_no_deeper": reach.why_no_deeper}
                for kind, reach in self.choice.reaches.items()
            },
            "settings": self.settings,
            "assumed": self.question.assumed,
        }
        if self.guarantee:
            needed = examples_needed(self.guarantee)
            answer["privacy"] = {"examples_a_task": self._examples_a_task, "examples_needed": needed}
        return answer


def advise(question: Question, epsilon: float | None) -> Advice:
    """Chooses a cut, and projects the night at the question's own."""
    site, cut = question.site, question.work.recipe.cut
    work = at_cut(question.work, site, cut)
    try:
        night = project(work, site)
    except TooSmall:
        why = ". ".join(f"At cut {cut} a {kind} {why}" for kind, why in obstacles(work, site).items())
        remedy = "lower --cut" if cut > work.config.least_cut else "choose a smaller model"
        raise UserError(f"{why}. Give it more, shorten the examples, or {remedy}.") from None
    return Advice(question._replace(work=work), choose(work, site), night, Guarantee(epsilon) if epsilon else None)
