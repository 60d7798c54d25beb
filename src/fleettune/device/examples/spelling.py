"""A text as a reader sees it, whatever its escapes, accents, spaces and dashes, and the way back."""

import re
import unicodedata
from array import array
from functools import lru_cache
from itertools import compress, count

_ESCAPE = r"\\{1,4}u[dD][89abAB][0-9a-fA-F]{2}\\{1,4}u[dD][c-fC-F][0-9a-fA-F]{2}|\\{1,4}u[0-9a-fA-F]{4}"
_UNIT = re.compile(rf"{_ESCAPE}|.", re.DOTALL)
_UNIT_OF_JSON = re.compile(rf"{_ESCAPE}|\\[\\/nrt]|.", re.DOTALL)
_SHORT_ESCAPES = {"n": "\n", "r": "\r", "t": "\t"}
_ACCENT = re.compile("[\u0300-\u036f\u3099\u309a]")
_LOOK_ALIKES = {"\t": " ", "\u2212": "-", "\u30fc": "-", "\uff70": "-", "\u00b7": ".", "\u30fb": ".", "\u2019": "'"}


class Spelling:
    def __init__(self, written: str) -> None:
        self.written = self.decoded = written
        """`decoded` has JSON's escapes read, accents joined to their letters, and invisible characters left out."""
        self._starts: range | array = range(len(written))
        self._stops: range | array = range(1, len(written) + 1)
        if not written.isascii() or "\\" in written:
            self._decode()
        self.plain = self.decoded.translate({ord(each): _plain(each) for each in set(self.decoded)})
        """`decoded`, character for character, with one form of each digit, letter, space and dash."""

    def rewritten(self, changes: bytearray) -> str:
        """The written text, given a new letter or digit, or 0, for each place of `plain`."""
        pieces, done = [], 0
        for place in compress(count(), changes):
            new = _in_the_form_of(self.decoded[place], chr(changes[place]))
            pieces += [self.written[done : self._starts[place]], new]
            done = self._stops[place]
        return "".join([*pieces, self.written[done:]])

    def _decode(self) -> None:
        characters, starts, stops = list[str](), array("i"), array("i")
        for unit in (_UNIT_OF_JSON if '"' in self.written else _UNIT).finditer(self.written):
            character = unit[0] if len(unit[0]) == 1 else _unescaped(unit[0])
            if characters and _ACCENT.match(character):
                characters[-1], stops[-1] = unicodedata.normalize("NFC", characters[-1] + character)[0], unit.end()
            elif unicodedata.category(character) != "Cf":
                characters.append(character)
                starts.append(unit.start())
                stops.append(unit.end())
        self.decoded, self._starts, self._stops = "".join(characters), starts, stops


def _unescaped(escape: str) -> str:
    if len(escape) == 2:
        return _SHORT_ESCAPES.get(escape[1], escape[1])
    return bytes.fromhex(re.sub(r"\\+u", "", escape)).decode("utf-16-be", "surrogatepass")


@lru_cache(maxsize=4096)
def _plain(character: str) -> str:
    category = unicodedata.category(character)
    if category == "Nd":
        return str(unicodedata.digit(character))
    if category in ("Zs", "Pd"):
        return " " if category == "Zs" else "-"
    usual = _LOOK_ALIKES.get(character) or unicodedata.normalize("NFKC", character)
    return usual if len(usual) == 1 and category != "No" else character


def _in_the_form_of(old: str, new: str) -> str:
    if old.isdecimal() and new.isdecimal():
        return chr(ord(old) - int(old) + int(new))
    return new.upper() if old.isupper() else new
