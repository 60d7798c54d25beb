"""Tasks of real text whose depots differ in topic, labels, names and style.

The constants of the clustering were chosen on `TUNING` alone. `FRESH` is from other sources. They need the Debian
packages wordnet-base, dict-foldoc, fortunes, dict-gcide, dict-vera, dict-freedict-eng-deu and unicode-data.
"""

import ast
import gzip
import re
import subprocess
import sysconfig
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path
from random import Random

from fleettune.lab.workloads import kestrel, long_tail, text
from fleettune.lab.workloads.task import Example, Instructed, Task
from fleettune.lab.workloads.text import Corpus, CorpusTask

LOCAL_SHARE = 0.8
"""Of a depot's examples, from its own two topics. For a labelling task a topic is a label."""

_SYLLABLES = [consonant + vowel for consonant in "bdfgklmnprstvz" for vowel in "aeiou"]
_OPENERS = ("", "", "{name}: ", "From {name} at {place}. ", "[{place}] ", "Hi all, {name} here. ", "note - ")
_SIGN_OFFS = ("", "", " Thanks!", " -- {name}", " (sent from {place})", " pls check")
_CASES = (str, str, str, str, str.lower, str.lower, str.title, str.upper)


class StyledTask:
    """Each depot wraps its prompts in its own phrases, names and capitals, whatever the task."""

    def __init__(self, task: Task, seed: int, depots: int) -> None:
        self._task = task
        self._styles = [_style(Random(f"{seed}/style/{depot}")) for depot in range(depots)]

    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        return [(self._styles[depot](rng, prompt), answer) for prompt, answer in self._task.examples(rng, depot, count)]

    def heldout(self, rng: Random, count: int) -> list[Example]:
        return [(rng.choice(self._styles)(rng, prompt), answer) for prompt, answer in self._task.heldout(rng, count)]


class DealtTask(CorpusTask):
    """Each depot's shares of the labels are drawn from Dirichlet(0.1), so it has a few of them and never the rest."""

    def __init__(self, corpus: Corpus, seed: int, depots: int) -> None:
        super().__init__(corpus, seed, depots)
        by_label, rng = defaultdict(list), Random(seed)
        for example in self._all:
            by_label[example[1]].append(example)
        self._labels = list(by_label.values())
        self._shares = [[rng.gammavariate(0.1, 1) for _ in by_label] for _ in range(depots)]

    def examples(self, rng: Random, depot: int, count: int, taken: int = 0) -> list[Example]:
        return list(map(rng.choice, rng.choices(self._labels, self._shares[depot], k=count)))


def _style(rng: Random) -> Callable[[Random, str], str]:
    place, *names = ("".join(rng.choices(_SYLLABLES, k=3)).title() for _ in range(5))
    opener, sign_off, case = rng.choice(_OPENERS), rng.choice(_SIGN_OFFS), rng.choice(_CASES)

    def write(rng: Random, prompt: str) -> str:
        local = {"name": rng.choice(names), "place": place}
        return case(opener.format(**local) + prompt + sign_off.format(**local))

    return write


def _words(line: str, most: int = 30) -> str:
    return " ".join(line.split()[:most])


def _dictionary(name: str) -> str:
    return gzip.decompress(Path(f"/usr/share/dictd/{name}.dict.dz").read_bytes()).decode(errors="ignore")


def relabelled(corpus: Corpus) -> Corpus:
    """A twin: the same prompts and the same labels, but each prompt gets another label."""
    examples = list(corpus)
    labels = sorted({label for _, (_, label) in examples})
    other = dict(zip(labels, labels[1:] + labels[:1], strict=True))
    return [(other[label], (prompt, other[label])) for _, (prompt, label) in examples]


def headword() -> Corpus:
    """The prompts of `category`, with other answers."""
    return ((sense.category, (sense.definition, sense.word)) for sense in text._nouns().values())


@cache
def _packages() -> list[tuple[str, ...]]:
    index = subprocess.run(["apt-cache", "dumpavail"], capture_output=True, text=True, check=True).stdout
    return re.findall(r"^Package: (.+)\n(?:.+\n)*?Description: (.+)\n(?:.+\n)*?Section: (.+)", index, re.MULTILINE)


def section() -> Corpus:
    return ((section, (f"{name}: {summary}", section)) for name, summary, section in _packages())


def synopsis() -> Corpus:
    return ((section, (f"{name} in {section}", summary)) for name, summary, section in _packages())


@cache
def _webster() -> list[tuple[str, ...]]:
    head = r"^(\w+) \\[^\n]*\\[^\n]*?, (n|a|v\. t|v\. i|adv)\."
    entry = head + r"(?:[^\n]*\n){1,3}?[^\n]*\(([A-Z][a-z]+)\.\)\s+([A-Z][^.;\[{]+)"
    return [(*rest, _words(sense)) for *rest, sense in re.findall(entry, _dictionary("gcide"), re.MULTILINE)]


def field() -> Corpus:
    """A definition from Webster's dictionary -> its field of study."""
    return ((field, (f"{word}: {sense}", field.lower())) for word, _, field, sense in _webster())


def explain() -> Corpus:
    """A technical word -> its definition."""
    return ((field, (f"What is {word}?", _words(sense, 20))) for word, _, field, sense in _webster())


def expand() -> Corpus:
    """An acronym -> what it stands for."""
    for short, long, tags in re.findall(r"^([A-Z]{2,6})\n +([^(\n]+) \(([^,)\n]+)", _dictionary("vera"), re.MULTILINE):
        yield tags, (f"{short} ({tags})", long)


def translate() -> Corpus:
    """An English phrase -> German. A topic is a length."""
    for english, german in re.findall(
        r'^ +"([^"\n]{15,90})" +- ([^\n]{10,90})$', _dictionary("freedict-eng-deu"), re.M
    ):
        yield str(len(english) // 8), (english, german)


def _characters() -> Iterator[list[str]]:
    for line in Path("/usr/share/unicode/UnicodeData.txt").read_text().splitlines():
        if not (fields := line.split(";"))[1].startswith("<"):
            yield fields


def character_class() -> Corpus:
    """A Unicode character's name -> its class. A topic is a script."""
    return ((name.split()[0], (name.lower(), kind)) for _, name, kind, *_ in _characters())


def code_point() -> Corpus:
    """The same prompts, with other answers."""
    return ((name.split()[0], (name.lower(), f"U+{code}")) for code, name, *_ in _characters())


@cache
def _functions() -> list[tuple[str, str, str]]:
    found = []
    for path in sorted(Path(sysconfig.get_path("stdlib")).glob("*.py")):
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.FunctionDef) and (doc := ast.get_docstring(node)):
                found.append((path.stem, node.name, _words(doc)))
    return found


def function_name() -> Corpus:
    """A docstring of Python's library -> the function's name."""
    return ((module, (doc, name)) for module, name, doc in _functions())


TUNING = {**text.TASKS, "headword": headword, "section": section, "synopsis": synopsis}
TUNING["category-twin"] = lambda: relabelled(text.category())
FRESH = {f.__name__: f for f in (field, explain, expand, translate, character_class, code_point, function_name)}
FRESH["field-twin"] = lambda: relabelled(field())


@cache
def corpus(name: str) -> list[tuple[str, Example]]:
    return list((TUNING | FRESH)[name]())


def load(name: str, seed: int, depots: int) -> Task:
    if (task := name.removeprefix("long-")) != name:
        return Instructed(long_tail.load(task, seed, depots), long_tail.INSTRUCTIONS[task])
    if name in kestrel.TASKS:
        return kestrel.load(name, seed, depots)
    return StyledTask(CorpusTask(corpus(name), seed, depots, LOCAL_SHARE), seed, depots)
