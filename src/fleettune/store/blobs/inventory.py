"""The copies that one node knows of, kept so that no frequent question costs more with a larger store."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable

from fleettune.store.blobs.calls import OWED

_SHARD_DIGITS = 3
"""A blob's shard is the end of its hash. A million blobs make 4,096 shards of 250."""


class Inventory:
    def __init__(self) -> None:
        self.digests: dict[str, int] = {}
        """Of each shard that has any copy. Two nodes whose digests are equal know the same of that shard."""
        self.owed: dict[str, None] = {}
        self._shards: dict[str, dict[str, int]] = defaultdict(dict)
        """The size of each copy, or `OWED`."""
        self._bytes: Counter[str] = Counter()

    def __len__(self) -> int:
        return sum(map(len, self._shards.values()))

    def note(self, copy: str, size: int) -> None:
        self.forget(copy)
        self._shards[_shard_of(copy)][copy] = size
        self._toggle(copy, size)
        if size == OWED:
            self.owed[copy] = None
        else:
            self._bytes[store_of(copy)] += size

    def forget(self, copy: str) -> None:
        size = self._shards[_shard_of(copy)].pop(copy, None)
        if size is None:
            return
        self._toggle(copy, size)
        if size == OWED:
            del self.owed[copy]
        else:
            self._bytes[store_of(copy)] -= size

    def size_of(self, copy: str) -> int:
        return self._shards[_shard_of(copy)].get(copy, OWED)

    def copies_of(self, name: str) -> dict[str, int]:
        start = f"{name}@"
        return {copy: size for copy, size in self._shards[_shard_of(name)].items() if copy.startswith(start)}

    def sizes(self, start: str = "", but: str = "") -> dict[str, int]:
        """Returns every copy whose name begins with `start`, and not with `but`."""
        if not (start or but):
            return self.sizes_in(self.digests)
        unwanted = (but,) if but else ()
        return {
            copy: size
            for shard in self._shards.values()
            for copy, size in shard.items()
            if not copy.startswith(unwanted) and copy.startswith(start)
        }

    def sizes_in(self, shards: Iterable[str]) -> dict[str, int]:
        sizes: dict[str, int] = {}
        for shard in shards:
            sizes.update(self._shards.get(shard, ()))
        return sizes

    def shards_unlike(self, digests: dict[str, int]) -> list[str]:
        return sorted({shard for shard, _ in self.digests.items() ^ digests.items()})

    def bytes_in(self, store: str) -> int:
        """Returns what that store's copies take, or with no name what all do."""
        return self._bytes[store] if store else self._bytes.total()

    def _toggle(self, copy: str, size: int) -> None:
        """Adds a copy to its shard's digest, or takes it out again."""
        shard, mark = _shard_of(copy), hashlib.blake2b(f"{copy} {size}".encode(), digest_size=8).digest()
        self.digests[shard] = self.digests.get(shard, 0) ^ int.from_bytes(mark)
        if not self._shards[shard]:
            del self.digests[shard]


def store_of(name: str) -> str:
    return name.partition("/")[0]


def _shard_of(name: str) -> str:
    return name.partition("@")[0][-_SHARD_DIGITS:]
