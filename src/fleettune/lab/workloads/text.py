"""Tasks made of real text from Debian packages. Each depot draws most of its examples from two topics of its own."""

import gzip
import re
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path
from random import Random
from typing import NamedTuple

from fleettune.errors import UserError
from fleettune.lab.workloads.task import Example, Task

LOCAL_SHARE = 0.6
PROMPT_WORDS = 40
HELDOUT_ONE_IN = 12

Corpus = Iterable[tuple[str, Example]]
"""Examples, each with its topic."""


class CorpusTask:
    """Draws with replacement, so a workload larger than its corpus repeats examples."""

    def __init__(self, corpus: Corpus, seed: int, depots: int, local_share: float = LOCAL_SHARE) -> None:
        self._local_share = local_share
        self._heldout: list[Example] = []
        by_topic: dict[str, list[Example]] = defaultdict(list)
        for topic, example in corpus:
            held = zlib.crc32(example[0].encode()) % HELDOUT_ONE_IN == 0
            (self._heldout if held else by_topic[topic]).append(example)
        self._all = [example for examples in by_topic.values() for example in examples]
        topics, sizes = list(by_topic.values()), list(map(len, by_topic.values()))
        self._local = [Random(f"{seed}/topics/{depot}").choices(topics, sizes, k=2) for depot in range(depots)]

    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        local, pick = self._local[depot], rng.choice
        return [pick(pick(local) if rng.random() < self._local_share else self._all) for _ in range(count)]

    def heldout(self, rng: Random, count: int) -> list[Example]:
        return rng.sample(self._heldout, min(count, len(self._heldout)))


class Sense(NamedTuple):
    word: str
    definition: str
    category: str
    broader: str | None  # the key of the sense that it is a kind of


# WordNet numbers these from 3; see lexnames(5WN).
_NOUN_CATEGORIES = (
    "top act animal artifact attribute body cognition communication event feeling food group location motive object "
    "person phenomenon plant possession process quantity relation shape state substance time"
)


@cache
def _nouns() -> dict[str, Sense]:
    categories, senses = _NOUN_CATEGORIES.split(), {}
    for line in _installed("/usr/share/wordnet/data.noun", "wordnet-base").read_text().splitlines():
        head, _, gloss = line.partition(" | ")
        if gloss:
            key, category, _, _, word, *_ = head.split()
            broader = re.search(r" @i? (\d{8})", head)
            senses[key] = Sense(
                word.replace("_", " "),
                _shortened(gloss.partition('; "')[0]),
                categories[int(category) - 3],
                broader[1] if broader else None,
            )
    return senses


def genus() -> Corpus:
    """A noun and its definition -> what it is a kind of."""
    nouns = _nouns()
    for sense in nouns.values():
        if sense.broader:
            yield sense.category, (f"{sense.word}: {sense.definition}", nouns[sense.broader].word)


def category() -> Corpus:
    """A definition -> one of 26 categories. A topic is an answer, so each depot's answers are skewed."""
    return ((sense.category, (sense.definition, sense.category)) for sense in _nouns().values())


def define() -> Corpus:
    """A noun and what it is a kind of -> its definition."""
    nouns = _nouns()
    for sense in nouns.values():
        if sense.broader and len(sense.definition.split()) <= 12:
            yield sense.category, (f"{sense.word} ({nouns[sense.broader].word})", sense.definition)


def subject() -> Corpus:
    """The start of an entry in a dictionary of computing -> its subject."""
    text = gzip.decompress(_installed("/usr/share/dictd/foldoc.dict.dz", "dict-foldoc").read_bytes()).decode()
    for tag, entry in re.findall(r"^ +(?:\d\. )?<([a-z ]+)[a-z, ]*> (.+?)\n\n", text, re.MULTILINE | re.DOTALL):
        yield tag, (_shortened(re.sub("[{}]", "", entry)), tag)


def ending() -> Corpus:
    """A saying without its end -> its last six words."""
    for topic, words in _sayings():
        if 14 <= len(words) <= PROMPT_WORDS:
            yield topic, (" ".join(words[:-6]), " ".join(words[-6:]))


def _sayings() -> Iterator[tuple[str, list[str]]]:
    for index in sorted(_installed("/usr/share/games/fortunes/wisdom", "fortunes").parent.glob("*.dat")):
        for saying in index.with_suffix("").read_text(errors="replace").split("\n%\n"):
            yield index.stem, saying.partition("\t-- ")[0].split()


def _shortened(text: str) -> str:
    return " ".join(text.split()[:PROMPT_WORDS])


def _installed(name: str, package: str) -> Path:
    if not (path := Path(name)).exists():
        raise UserError(f"{name} is missing: install it with `apt-get install {package}`")
    return path


TASKS: dict[str, Callable[[], Corpus]] = {
    "genus": genus,
    "category": category,
    "define": define,
    "subject": subject,
    "ending": ending,
}
SHARES = {"genus": 0.4, "category": 0.3, "define": 0.2, "subject": 0.1}
HELDOUT = 1000


def load(name: str, seed: int, depots: int) -> Task:
    return CorpusTask(TASKS[name](), seed, depots)
