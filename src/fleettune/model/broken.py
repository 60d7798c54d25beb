"""The causes for which a line is not trained."""

import zlib
from collections.abc import Sequence
from typing import Any


class Broken(Exception):
    """Why a line is not an example. It may name a field, and never quotes a value."""

    def __init__(self, why: str, line: bytes = b"") -> None:
        super().__init__(why)
        self.checksum = zlib.crc32(line)


class Withheld(Broken):
    """Refuses a line that release 0.2.0 took, as `example`."""

    def __init__(self, why: str, example: dict[str, Any]) -> None:
        super().__init__(why)
        self.example = example


class UnknownField(Broken):
    """The line waits, since only the user knows whether these fields change what it means."""

    def __init__(self, names: Sequence[str], advice: str) -> None:
        quoted = ", ".join(f'"{name}"' for name in names)
        super().__init__(f"it would be trained without its {quoted} ({advice})")
        self.names = names


class ThumbsDown(Broken):
    """The line rejects its answer and gives no better one. That is feedback, and no fault."""

    def __init__(self) -> None:
        super().__init__("it is a thumbs-down with no correction")
