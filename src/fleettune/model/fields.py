"""A user's own names for the fields of a line, as `--field` gives them."""

import json
import re
from collections.abc import Iterable, Iterator, Mapping, Set
from copy import copy
from datetime import date, time, timedelta
from decimal import Decimal
from pathlib import PurePath
from typing import Any
from uuid import UUID

import numpy as np

from fleettune.errors import UserError
from fleettune.model import unused
from fleettune.model.broken import Broken, UnknownField
from fleettune.model.earlier_releases import example_in_0_2, example_in_0_3
from fleettune.model.shapes import Example, Line, known_as, read_line
from fleettune.model.turns import REASONING_FIELDS
from fleettune.model.unused import REPLY_FIELDS

_SHAPES = ({"prompt", "completion"}, {"messages"}, {"text", "label"}, {"instruction", "input", "output"})
_FEEDBACK = {"verdict", "correction"}
"""A line that lacks one of these is sound, even if it is named."""
_NAMEABLE = sorted({"system", "tools", "id", "chosen", "rejected"}.union(_FEEDBACK, *_SHAPES))
_DECIDING = {"prompt", "completion", "messages", "conversations", "label_text"}
"""Fields that would win over those of another shape."""
_OTHER_ANSWERS = {"label": ["label_text"], "output": REPLY_FIELDS}
"""Naming the answer passes these over."""
_ANSWERS = {"completion", "label", *REPLY_FIELDS}
_READING = 4
"""Rises when a line may give another example than before, so that a device can find the lines that it has saved."""
_COMPARISON = re.compile(r"(?P<field>.+?) *(?:>= *(?P<least>-?\d+(?:\.\d+)?)|== *(?P<equal>.+))")
_PLACE = re.compile(r"\{([^{}\"]+)\}")


class Reread(dict[str, Any]):
    """A record of which release 0.2.0 read another, `before`. A batch is known by that, so that it stays the same."""

    def __init__(self, record: Mapping[str, Any], before: object) -> None:
        super().__init__(record)
        self.before = before


class Fields:
    """Maps each of our names to a field of the user's, to a template such as "{context}\\n{question}", or to "".

    "" passes a field over, whatever its name. A name with dots, such as "answers.text.0", reaches inside a field.
    A verdict may be a comparison, such as "stars>=4" or "is_wrong==false", which a thumbs-up meets.
    """

    def __init__(self, names: Mapping[str, str] | None = None, *, reading: int = _READING) -> None:
        """`reading` is 2 or 3 for the fields by which release 0.2.0 or 0.3.0 read a file."""
        self._reading, as_in_0_2 = reading, reading == 2
        self.as_json = json.dumps([reading, dict(names or {})], sort_keys=True)
        self.reads_feedback = reading == _READING
        """Whether a followed line is known by its feedback too."""
        self.in_0_2 = None if as_in_0_2 else Fields(names, reading=2)
        self._ignored = {ours for ours, theirs in (names or {}).items() if not theirs}
        self._named = {ours: theirs for ours, theirs in (names or {}).items() if theirs}
        self.ignored = frozenset(name.casefold() for name in self._ignored)
        """All that is passed over, in small letters."""
        self._comparison = _COMPARISON.fullmatch(self._named.get("verdict", ""))
        if self._comparison:
            self._named["verdict"] = self._comparison["field"]
        if unknown := [ours for ours in self._named if ours not in _NAMEABLE]:
            raise UserError(
                f"There is no field {unknown[0]!r} to name: put one of {', '.join(_NAMEABLE)} first, "
                "and yours second, as in prompt=question."
            )
        shapes = [shape for shape in _SHAPES if shape & self._named.keys()]
        if len(shapes) > 1:
            one, other = (min(shape & self._named.keys()) for shape in shapes[:2])
            raise UserError(f"The fields {one!r} and {other!r} are of different shapes: name those of one.")
        sources = {name for theirs in self._named.values() for name in _PLACE.findall(theirs) or [theirs]}
        self._roots = {name.partition(".")[0] for name in sources}
        in_turns = {self._named[ours] for ours in _FEEDBACK & self._named.keys()} - self._roots
        in_turns = {path for path in in_turns if path.partition(".")[0] in unused.TURN_LISTS}
        self._dropped = self._ignored | sources | {name.partition(".")[0] for name in sources - in_turns}
        if "chosen" in self._roots:
            self._dropped.add("rejected")
        self._rivals = _DECIDING - shapes[0] if shapes else set()
        if as_in_0_2:
            self._dropped |= self._rivals
        elif shapes:
            self._rivals -= {"label_text", *["prompt"] * (shapes[0] & self._named.keys() == {"output"})}
            self._rivals |= {"text"} - shapes[0]
            self._dropped.update(*(others for ours, others in _OTHER_ANSWERS.items() if ours in self._named))
        shut = {2: self._named.keys(), 3: {*_ANSWERS, "id"}}.get(reading, ())
        opening = (theirs for ours, theirs in self._named.items() if ours not in shut and theirs not in in_turns)
        paths = [name for theirs in opening for name in _PLACE.findall(theirs) or [theirs]]
        self._opened = {path[:at] for path in paths for at, letter in enumerate(path) if letter == "."}
        """The fields inside which a named one lies."""
        self.sources = frozenset(sources | self._ignored)
        """The user's names."""

    @classmethod
    def as_stored(cls, as_json: str) -> "Fields":
        """Those by which a file was read. Release 0.2.0 stored only the names."""
        stored = json.loads(as_json)
        return cls(stored, reading=2) if isinstance(stored, dict) else cls(stored[1], reading=stored[0])

    def ignoring(self, names: Iterable[str]) -> "Fields":
        """These fields, with the deployment's `ignore_fields`. Those change what is trained, and no line's identity."""
        fields = copy(self)
        fields.ignored = self.ignored | {name.casefold() for name in names}
        return fields

    def read(self, record: object, is_queued: bool = False) -> Line:
        """What a record in our names gives to train. Raises as `read_line` does.

        One that `is_queued` was added without these fields, so they are applied now if they name one that it waits for.
        """
        if is_queued and self._roots and self._waits_for_a_named_field(record):
            renamed = self.apply(record)
            record = record if isinstance(renamed, Broken) else renamed
        return read_line(record, self.ignored)

    def _waits_for_a_named_field(self, record: object) -> bool:
        """Even if the fleet passes that field over, since it may be this device's thumb."""
        named = {name.casefold() for name in self._roots}
        try:
            read_line(record, self.ignored - named)
        except UnknownField as why:
            return any(unused.is_ignored(name, named) for name in why.names)
        except Broken:
            pass
        return False

    def source_of(self, ours: str) -> str:
        return self._named.get(ours, ours)

    def example_in(self, record: object) -> Example | None:
        """What one of the user's records is known by."""
        return {2: example_in_0_2, 3: example_in_0_3}.get(self._reading, known_as)(self.apply(record))

    def apply(self, record: object) -> object:
        """The record in our names, or a `Broken` if it lacks a field that was named."""
        if self.in_0_2 and (first := next(iter(getattr(record, "_fields", ())), "")).casefold() in _ANSWERS:
            return Broken(f'it begins with its "{first}", and a pair begins with its prompt')
        if not (self._dropped and isinstance(record, Mapping)):
            return record
        try:
            named = self._named_in(record)
        except Broken as why:
            return why
        for parts in ({"prompt"}, {"text"}, {"instruction", "input"}, *({each} for each in _ANSWERS)):
            templates = {name for name in parts & named.keys() if self.in_0_2 and _PLACE.search(self._named[name])}
            values = [_found(place, record) for name in templates for place in _PLACE.findall(self._named[name])]
            values += [named.get(name, record.get(name)) or "" for name in parts - templates] if templates else []
            if all(isinstance(value, str) and not value.strip() for value in values):
                named |= dict.fromkeys(templates, "")  # a template's own words are no prompt or answer
        others = ((name, value) for name, value in record.items() if name not in self._dropped)
        # With a space after its name, a rival makes no shape, and is judged as any field that is not trained.
        ours = {f"{name} " if name in self._rivals else name: value for name, value in others} | named
        ours |= self._beside_the_named(record) if self._opened else ()
        if self._reading == _READING:
            ours = dict(unused.without({name.casefold() for name in self._ignored}, ours))
        elif self.in_0_2 and (passed_over := self._ignored.intersection(REASONING_FIELDS)):
            ours |= {name: _turns_without(passed_over, ours[name]) for name in _DECIDING & ours.keys()}
        before = record.before if isinstance(record, Reread) else record
        return Reread(ours, self.in_0_2.apply(before)) if self.in_0_2 else ours

    def _named_in(self, record: Mapping[str, Any]) -> dict[str, Any]:
        named = {}
        for ours, theirs in self._named.items():
            try:
                named[ours] = _filled(theirs, record, bool(self.in_0_2))
            except Broken:
                if ours not in _FEEDBACK:
                    raise
        if self._comparison and unused.is_given(named.get("verdict")):
            named["verdict"] = _meets(self._comparison, str(named["verdict"]))
        return named

    def _beside_the_named(self, fields: Mapping[str, Any] | list[Any], above: str = "") -> Iterator[tuple[str, Any]]:
        """What else the opened fields hold, under names with dots."""
        for name, value in enumerate(fields) if isinstance(fields, list) else fields.items():
            if (path := f"{above}{name}") in self.sources:
                continue
            if path in self._opened and isinstance(value, Mapping | list):
                yield from self._beside_the_named(value, f"{path}.")
            elif path in self._opened:  # it has no inside, so the feedback that was named is not in it
                yield from [(path, value)] if self._reading == _READING else []
            elif above:
                yield path, value


def _meets(comparison: re.Match[str], value: str) -> bool | str:
    """A value that cannot be compared is returned, and is then judged as any verdict is."""
    if comparison["equal"]:
        return value.strip().casefold() == comparison["equal"].strip().casefold()
    try:
        return float(value) >= float(comparison["least"])
    except ValueError:
        return value


def _turns_without(names: Set[str], turns: Any) -> Any:
    if isinstance(turns, list):
        return [_turns_without(names, turn) if isinstance(turn, Mapping) else turn for turn in turns]
    return {key: turns[key] for key in turns if key not in names} if isinstance(turns, Mapping) else turns


def _as_plain(value: object) -> object:
    """For JSON, of the values that have one spelling as text."""
    if isinstance(value, np.generic | np.ndarray):
        return value.tolist()
    if isinstance(value, date | time | timedelta | Decimal | UUID | PurePath) and value == value:
        return str(value)
    raise TypeError


def _filled(theirs: str, record: Mapping[str, Any], is_strict: bool) -> Any:
    def as_text(place: re.Match[str]) -> str:
        if (value := _found(place[1], record)) is None:
            raise Broken(f'its "{place[1]}" is null')
        if isinstance(value, str):
            return value
        try:
            plain = _as_plain if is_strict else str
            return json.dumps(value, ensure_ascii=False, allow_nan=not is_strict, default=plain)
        except (TypeError, ValueError):
            raise Broken(f'its "{place[1]}" is NaN or bytes or an object, and not text') from None

    if _PLACE.search(theirs):
        return _PLACE.sub(as_text, theirs)
    value = _found(theirs, record)
    return json.dumps(value) if isinstance(value, int | float) and value == value else value


def _found(name: str, record: Mapping[str, Any]) -> Any:
    value: Any = record
    try:
        for step in [name] if name in record else name.split("."):
            value = value[int(step) if isinstance(value, list) else step]
    except (LookupError, TypeError, ValueError):
        raise Broken(f'it has no "{name}", which --field names') from None
    return value
