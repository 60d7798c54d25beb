"""Keeps at most one call of each name waiting for news.

A name may have only a few calls at once. If those of its earlier starts were all held, the latest would not get in.
"""

from collections.abc import Iterator
from contextlib import contextmanager


class Holds:
    def __init__(self) -> None:
        self._names: set[str] = set()

    @contextmanager
    def take(self, name: str) -> Iterator[bool]:
        """Whether this call may be held. If not, its device is to do the waiting, and call again."""
        if name in self._names:
            yield False
            return
        self._names.add(name)
        try:
            yield True
        finally:
            self._names.remove(name)
