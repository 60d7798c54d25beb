"""Days of made-up tasks, and their declaration to a simulated fleet."""

from dataclasses import replace
from random import Random

from fleettune.device.examples.encoding import Examples
from fleettune.lab.workloads import kestrel
from fleettune.lab.workloads.fleet import Scenario
from tests.support.fleets import ENCODER, Day, Fleet, days_of, declaration

CALM = Scenario(devices=40, examples=100, drift=0, broken=0, tasks=kestrel.SHARES)
LABELS = ["act", "animal", "thing", "food", "place", "person", "plant"]
_WORDS = "card cash lost late rate bill book flight hotel alarm song order status change cancel weather"
_PHRASES = Random(0).sample([f"{one} {other}" for one in _WORDS.split() for other in _WORDS.split()], 90)
LIKE_LABELS = {task: _PHRASES[first::3] for first, task in enumerate(("bank", "home", "trip"))}
"""Three tasks of thirty labels. They have the same words, lengths and prompts, and no label in common."""


def days(night: int = 1, **changes) -> dict[str, Day]:
    scenario = replace(CALM, **changes)
    return days_of(scenario, {name: kestrel.load(name, 0, scenario.depots) for name in scenario.task_names}, night)


def tokens(day: Day) -> list:
    return Examples.of([pair for _, pair in day], ENCODER).some(0, len(day))


def day_of(task: str, count: int, seed: int = 0) -> Day:
    return [(task, pair) for pair in kestrel.load(task, 0, 1).examples(Random(seed), 0, count)]


def labelled(task: str, count: int, dice: Random, favour: float = 0.0) -> Day:
    own = LIKE_LABELS[task]
    favourites = dice.sample(own, 2)
    answers = (dice.choice(favourites if dice.random() < favour else own) for _ in range(count))
    return [(task, (f"Which kind is number {dice.randrange(10**6)}?", answer)) for answer in answers]


def favouring(labels: list[str], devices: int, favour: float = 0.9) -> dict[str, Day]:
    rng = Random(labels[0])

    def day(own: str) -> Day:
        answers = (own if rng.random() < favour else rng.choice(labels) for _ in range(100))
        return [(labels[0], (f"Which kind is number {rng.randrange(10**6)}?", answer)) for answer in answers]

    return {f"{labels[0]}{row}": day(labels[row % len(labels)]) for row in range(devices)}


def declare(fleet: Fleet, label: str, day: Day, cluster: str | None = None) -> None:
    fleet.write(declaration(fleet.state, label, [pair for _, pair in day], cluster))


def declaring(*tasks: str) -> Fleet:
    """A fleet with the settings that ship, in which these tasks are declared from twenty examples each."""
    fleet = Fleet(discovers=None)
    for task in tasks:
        declare(fleet, task, day_of(task, 20, 999))
    return fleet
