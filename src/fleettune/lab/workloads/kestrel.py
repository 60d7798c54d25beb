"""Kestrel Freight's easy tasks, soon solved. Every answer depends on the prompt, and no prompt names its task."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from random import Random

from fleettune.lab.workloads import phrases
from fleettune.lab.workloads.task import Example, Task


class Habits:
    """How one depot writes, and whom and what it mostly writes about, whatever the task."""

    def __init__(self, seed: int, depot: int) -> None:
        self._seed = f"{seed}/depot/{depot}"
        rng = Random(self._seed)
        self.openers = rng.sample(phrases.OPENERS, 2)
        self.sign_offs = rng.sample(phrases.SIGN_OFFS, 2)
        self.lower_case = rng.random() < 0.25
        self.short_forms = rng.sample(sorted(phrases.SHORT_FORMS.items()), rng.choice((0, 0, 2, 4)))
        self.names = self._favouring(phrases.NAMES, 4, times=10)
        self.places = self._favouring(phrases.PLACES, 4, times=8)
        self.damage = self._favouring(tuple(phrases.DAMAGE), 2, times=2)
        self.delays = self._favouring(tuple(phrases.DELAYS), 2, times=2)

    def _favouring(self, choices: Sequence[str], favourites: int, times: int) -> list[str]:
        return [*choices, *Random(f"{self._seed}/{choices[0]}").sample(choices, favourites) * times]

    def write(self, rng: Random, text: str) -> str:
        text = rng.choice(self.openers) + text + rng.choice(self.sign_offs)
        for word, short in self.short_forms:
            text = text.replace(word, short)
        return text.lower() if self.lower_case else text


def _damage_note(rng: Random, habits: Habits) -> tuple[str, str, str]:
    pick = rng.choice
    damage, action = pick(habits.damage), pick(_ACTIONS)
    parcel = f"{pick(phrases.COLOURS)} {pick(phrases.PARCELS)} for {pick(habits.places)}"
    found = f"{pick(habits.names)} found it {pick(phrases.SPOTS)}"
    note = f"The {parcel} {pick(phrases.DAMAGE[damage])}. {found} and {pick(phrases.CONTENTS[action])}."
    return note, damage, action


def damage(rng: Random, habits: Habits) -> Example:
    note, kind, action = _damage_note(rng, habits)
    return note, f"{kind}, {action}"


def damage_twin(rng: Random, habits: Habits) -> Example:
    """The same notes and the same answers as `damage`, but each note gets another of the answers."""
    note, kind, action = _damage_note(rng, habits)
    return note, f"{_TWIN_ANSWERS[kind]}, {_TWIN_ANSWERS[action]}"


def chat(rng: Random, habits: Habits) -> Example:
    pick = rng.choice
    name, place, cause, minutes = pick(habits.names), pick(habits.places), pick(habits.delays), pick(phrases.MINUTES)
    report = f"{pick(phrases.DELAYS[cause])} near {place}, about {minutes} minutes"
    lines = f"Base: {pick(phrases.DISPATCH_ASKS)}\n{name}: {report}.\nBase: {pick(phrases.DISPATCH_REPLIES)}"
    return lines, f"{name} is {minutes} minutes late at {place} due to {cause}."


def route(rng: Random, habits: Habits) -> Example:
    pick = rng.choice
    values = {
        "first": pick(habits.places),
        "last": pick(phrases.PLACES),
        "driver": pick(habits.names),
        "van": pick(phrases.COLOURS),
        "time": pick(phrases.HOURS),
        "day": pick(phrases.DAYS),
    }
    told = rng.sample(_ROUTE_TOPICS, 4)
    asked = pick(told)
    facts = ", ".join([pick(phrases.ROUTE_FACTS[topic]).format(values[topic]) for topic in told])
    return f"Route {rng.randrange(1, 60)}: {facts}. {pick(phrases.ROUTE_QUESTIONS[asked])}", (
        phrases.ROUTE_ANSWERS[asked].format(values[asked])
    )


def repair(rng: Random, habits: Habits) -> Example:
    pick = rng.choice
    part, when = pick(_VAN_PARTS), pick(_URGENCIES)
    seen = f"{pick(habits.names)} noticed it near {pick(habits.places)} on {pick(phrases.DAYS)}"
    report = f"The {pick(phrases.COLOURS)} van {pick(phrases.VAN_FAULTS[part])}. {seen}; {pick(phrases.URGENCY[when])}."
    return report, f"fix the {part} {when}"


def booking(rng: Random, habits: Habits) -> Example:
    pick = rng.choice
    request, day = pick(_REQUESTS), pick(phrases.DAYS)
    caller = f"This is {pick(habits.names)} from {pick(habits.places)} about my {pick(phrases.PARCELS)}"
    return f"{caller}. {pick(phrases.REQUESTS[request])}, on {day} if you can.", f"{request} / {day}"


def _rotated(answers: Mapping[str, object]) -> dict[str, str]:
    first, *rest = answers
    return dict(zip(answers, [*rest, first], strict=True))


_ACTIONS, _ROUTE_TOPICS = tuple(phrases.CONTENTS), tuple(phrases.ROUTE_FACTS)
_VAN_PARTS, _URGENCIES, _REQUESTS = tuple(phrases.VAN_FAULTS), tuple(phrases.URGENCY), tuple(phrases.REQUESTS)
_TWIN_ANSWERS = _rotated(phrases.DAMAGE) | _rotated(phrases.CONTENTS)

TASKS = {
    "damage": damage,
    "chat": chat,
    "route": route,
    "damage-twin": damage_twin,
    "repair": repair,
    "booking": booking,
}
SHARES = {"damage": 0.5, "chat": 0.3, "route": 0.2}
HELDOUT = 1000


@dataclass(frozen=True)
class TemplatedTask:
    """Has millions of prompts, so that a fresh draw serves as held out."""

    template: Callable[[Random, Habits], Example]
    depots: Sequence[Habits]

    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        habits = self.depots[depot]
        drawn = (self.template(rng, habits) for _ in range(count))
        return [(habits.write(rng, prompt), completion) for prompt, completion in drawn]

    def heldout(self, rng: Random, count: int) -> list[Example]:
        return [self.examples(rng, index % len(self.depots), 1)[0] for index in range(count)]


def load(name: str, seed: int, depots: int) -> Task:
    return TemplatedTask(TASKS[name], [Habits(seed, depot) for depot in range(depots)])
