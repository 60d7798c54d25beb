"""Counts lines by what is wrong with them, and remembers where the first few of each kind are."""

from collections import Counter, defaultdict
from collections.abc import Iterator

PLACES = 3


class Findings:
    def __init__(self) -> None:
        self.counts = Counter[str]()
        self.places = defaultdict[str, list[str]](list)

    def add(self, what: str, source: str, line: int) -> None:
        self.counts[what] += 1
        if self.counts[what] <= PLACES:
            self.places[what].append(f"{source}:{line}")

    def total(self) -> int:
        return self.counts.total()

    def in_words(self, verb: str) -> Iterator[str]:
        for what, count in self.counts.most_common():
            yield f"{count:,} {verb} {what}: {', '.join(self.places[what])}{', ...' if count > PLACES else ''}"
