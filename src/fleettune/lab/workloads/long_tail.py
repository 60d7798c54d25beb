"""Kestrel Freight's three tasks, with more to learn than a fleet's night can teach.

Each answer looks up two made-up tables: streets, customers or phrasings. Their entries are used as Zipf's law says,
so each doubling of the data shows about as many new entries as the last, and the loss falls in a line with the
logarithm of the size. A table is a hash of the seed, so it is the same for a fleet of any size.
"""

import hashlib
import json
import re
from collections.abc import Callable, Sequence
from functools import cache, lru_cache
from random import Random

from fleettune.lab.workloads.task import Example, Task
from fleettune.model.base import SMALL_MODEL

ENTRIES = 200_000
HEAD = 12
"""The entry of rank r is used in proportion to 1 / (r + HEAD)."""
LOCAL_SHARE = 0.7
"""Every entry belongs to one depot. A depot takes this share of its draws from its own."""
NAME_WORDS = 500

# Few and common words. With 64 rare ones the small model spends 60,000 examples on learning which words are answers.
DAMAGE = ("broken", "open", "lost", "fire", "cut", "short", "wrong", "old")
ACTIONS = ("return", "pay", "keep", "send", "hold", "check", "call", "replace")
CAUSES = ("work", "water", "load", "people", "power", "fire", "time", "cost")
TOPICS = ("key", "round", "base", "check")
PLACES = ("city", "land", "sea", "house", "field", "front", "back", "home")
NUMBERS = ("one", "two", "three", "four", "five", "six", "seven", "ten")
DRIVERS = ("John", "David", "Emma", "Moses", "Fanny", "Elizabeth")


class World:
    """One seed's tables, as a depot sees them."""

    def __init__(self, seed: int, depot: int, depots: int) -> None:
        self._seed, self._depot, self._depots = seed, depot, depots

    def draw(self, rng: Random, table: str) -> str:
        """The name of an entry."""
        rank = int(HEAD * (1 + ENTRIES / HEAD) ** rng.random()) - HEAD
        if rng.random() < LOCAL_SHARE:
            rank += self._depot - rank % self._depots
        first, second = divmod(_hash(self._seed, table, rank) % NAME_WORDS**2, NAME_WORDS)
        words = _words(self._seed, table)
        return f"{words[first]} {words[NAME_WORDS + second]}"

    def look_up(self, column: str, name: str, values: Sequence[str]) -> str:
        """What a column of a table says of an entry."""
        return values[_hash(self._seed, column, name) % len(values)]


def damage(rng: Random, world: World) -> Example:
    """The note's phrasing gives the kind of damage, and the customer's contract says what to do and who does it."""
    customer, note = world.draw(rng, "customer"), world.draw(rng, "damage phrasing")
    kind = world.look_up("damage", note, DAMAGE)
    rule = f"{world.look_up('action', customer, ACTIONS)} at {world.look_up('desk', customer, PLACES)}"
    return f"from: {customer}\nnote: case {rng.randrange(10)} is {note}", f"is {kind}, {rule}"


def chat(rng: Random, world: World) -> Example:
    """The summary copies the driver, and gives the cause that the phrasing means and the street's district."""
    driver = rng.choice(DRIVERS)
    street, report = world.draw(rng, "street"), world.draw(rng, "delay phrasing")
    cause = world.look_up("cause", report, CAUSES)
    district = f"{world.look_up('district', street, PLACES)} {world.look_up('block', street, NUMBERS)}"
    return f"base: where is {driver}?\n- {report} at {street} way", f"- {driver} held by {cause} in {district}"


def route(rng: Random, world: World) -> Example:
    """The question's phrasing gives the topic, and the route book has each street's round."""
    street, question = world.draw(rng, "street"), world.draw(rng, "question phrasing")
    topic = world.look_up("topic", question, TOPICS)
    line = f"{world.look_up('line', street, PLACES)} {world.look_up('stop', street, NUMBERS)}"
    return f"to: {street} way\nask: {question}?", f"the {topic} is on {line}"


TASKS = {"damage": damage, "chat": chat, "route": route}
SHARES = {"damage": 0.5, "chat": 0.3, "route": 0.2}
INSTRUCTIONS = {"damage": "Sort this note.", "chat": "Give the main point.", "route": "Use the route book."}
PREAMBLE = "Read the text with care, and keep it short."
"""Before an instruction, this makes it about half of an example."""
HELDOUT = 8000


class LongTailedTask:
    """A fresh draw serves as held out."""

    def __init__(self, template: Callable[[Random, World], Example], depots: Sequence[World]) -> None:
        self._template, self._depots = template, depots

    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        return [self._template(rng, self._depots[depot]) for _ in range(count)]

    def heldout(self, rng: Random, count: int) -> list[Example]:
        return [self._template(rng, self._depots[index % len(self._depots)]) for index in range(count)]


def load(name: str, seed: int, depots: int) -> Task:
    return LongTailedTask(TASKS[name], [World(seed, depot, depots) for depot in range(depots)])


@lru_cache(1 << 18)
def _hash(*key: object) -> int:
    return int.from_bytes(hashlib.blake2b(repr(key).encode(), digest_size=8).digest())


@cache
def _words(seed: int, purpose: str) -> list[str]:
    """Each is one token of the small model, which keeps examples short."""
    vocabulary = json.loads((SMALL_MODEL / "tokenizer.json").read_bytes())["model"]["vocab"]
    words = sorted(token[1:] for token in vocabulary if re.fullmatch("Ġ[a-z]{4,}", token))
    return Random(f"{seed}/words/{purpose}").sample(words, 2 * NAME_WORDS)
