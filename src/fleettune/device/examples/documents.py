"""Reads a JSON document an item at a time, since a whole one takes many times its size in memory."""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import TextIO

PIECE = 1 << 16
"""In characters."""

_DECODER, _GAP = json.JSONDecoder(), re.compile(r"\s*")


def read_document(file: TextIO, longest: int) -> Iterator[object]:
    """The items of arrays, and any values outside them. A fault, or an item of over `longest`, raises `OSError`."""
    text = _Text(file, longest)
    while text.peek():
        if not text.take("["):
            yield text.value()
        elif not text.take("]"):
            yield text.value()
            while not text.take("]"):
                comma = text.offset
                if not text.take(","):
                    raise text.fault("Expecting ',' delimiter", comma)
                if text.peek() == "]":
                    raise text.fault("a comma too many", comma)
                yield text.value()


class _Text:
    """A window that moves through a file."""

    def __init__(self, file: TextIO, longest: int) -> None:
        self._file, self._longest = file, longest
        self._window, self._start, self._place = "", 0, 0

    @property
    def offset(self) -> int:
        return self._start + self._place

    def peek(self) -> str:
        """Passes over white space, and returns the next character, or "" at the end."""
        while self._look_ahead(PIECE) and self._window[self._place].isspace():
            self._place = _GAP.match(self._window, self._place).end()  # type: ignore[union-attr]
        return self._window[self._place : self._place + 1]

    def take(self, sign: str) -> bool:
        is_next = self.peek() == sign
        self._place += is_next
        return is_next

    def value(self) -> object:
        self.peek()
        with suppress(ValueError, RecursionError):  # it may only be longer than the window
            return self._decode()
        ahead = self._look_ahead(self._longest + PIECE)
        try:
            return self._decode()
        except json.JSONDecodeError as error:
            if (ahead if error.msg.startswith("Unterminated") else error.pos - self._place) > self._longest:
                raise OSError(f"one of its items is longer than {self._longest >> 20} MB, so take that out") from None
            before = self._window[: error.pos].rstrip()
            if before.endswith(",") and self._window.startswith(("]", "}"), error.pos):
                raise self.fault("a comma too many", self._start + len(before) - 1) from None
            raise self.fault(error.msg, self._start + error.pos) from None
        except (ValueError, RecursionError):
            raise OSError("it is not valid JSON") from None

    def fault(self, what: str, offset: int) -> OSError:
        line = column = 1
        self._file.seek(0)
        while piece := self._file.readline(min(offset, PIECE)):
            line, column = (line + 1, 1) if piece.endswith("\n") else (line, column + len(piece))
            offset -= len(piece)
        return OSError(f"it is not valid JSON at line {line}, column {column}: {what}")

    def _decode(self) -> object:
        value, self._place = _DECODER.raw_decode(self._window, self._place)
        return value

    def _look_ahead(self, least: int) -> int:
        """Returns how many characters it has, which are fewer only at the file's end."""
        if (lack := least - len(self._window) + self._place) > 0 and (more := self._file.read(lack + PIECE)):
            self._window, self._start, self._place = self._window[self._place :] + more, self.offset, 0
        return len(self._window) - self._place
