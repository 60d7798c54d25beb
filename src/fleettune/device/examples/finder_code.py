"""Tells whether a rule that finds secrets has been edited, by its code and not by what it has loaded since."""

import re
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from inspect import getattr_static
from types import CodeType, FunctionType, MethodType
from weakref import WeakKeyDictionary

_FIRST_FILLED = WeakKeyDictionary[FunctionType, set[int]]()
"""The cells of each closure that held a callable when this process first saw it."""


def code_hashes(rules: Iterable[object]) -> list[int]:
    """Of each function's own code, which may change while its name does not, and of those that it wraps or names.

    Data is left out, since a list of today's customers would erase the held-back examples every day.
    A rule that is no function has the hash of its text and flags.
    """
    seen, waiting = dict[int, object](), list(rules)
    texts = [(each, int(re.UNICODE)) for each in waiting if isinstance(each, str)]
    texts += [(each.pattern, each.flags) for each in waiting if isinstance(each, re.Pattern)]
    hashes = {zlib.crc32(ascii(each).encode()) for each in texts}
    while waiting:
        if not callable(each := waiting.pop()) or id(each) in seen:
            continue
        seen[id(each)] = each
        waiting.append(getattr_static(each, "__wrapped__", None))  # a proxy would answer to any name
        if isinstance(each, MethodType):
            waiting.append(each.__func__)
        elif isinstance(each, FunctionType):
            hashes.add(zlib.crc32(_spelt_out(each.__code__).encode()))
            waiting += [*(each.__defaults__ or ()), *(each.__kwdefaults__ or {}).values()]
            waiting += [*_closed_over(each), *_named_by(each)]
        elif isinstance(each, partial):
            waiting += [each.func, *each.args, *each.keywords.values()]
        else:
            waiting.append(type(each).__call__)
    return sorted(hashes)


def _cells(function: FunctionType) -> dict[int, object]:
    held = {}
    for at, cell in enumerate(function.__closure__ or ()):
        with suppress(ValueError):  # an empty cell
            held[at] = cell.cell_contents
    return held


def _closed_over(function: FunctionType) -> list[object]:
    held = _cells(function)
    first = _FIRST_FILLED.setdefault(function, {at for at in held if callable(held[at])})
    return [held.get(at) for at in first]


def _named_by(function: FunctionType) -> Iterator[object]:
    """The functions and methods that its module defines under a name in its code. A variable is none of them."""
    module, names, codes = dict(function.__globals__), {"__call__"}, [function.__code__]
    while codes:
        code = codes.pop()
        codes += [each for each in code.co_consts if isinstance(each, CodeType)]
        names.update(code.co_names)

    def is_defined(name: str, each: object) -> bool:
        return (getattr(each, "__module__", None), getattr(each, "__name__", None)) == (function.__module__, name)

    classes = [each for name, each in module.items() if issubclass(type(each), type) and is_defined(name, each)]
    for scope in module, *map(vars, classes):
        for name in names & scope.keys():
            each = scope[name].__func__ if type(scope[name]) in (classmethod, staticmethod) else scope[name]
            yield from (inner for inner in _undecorated(each) if callable(inner) and is_defined(name, inner))


def _undecorated(outer: object) -> list[object]:
    """It, and all that it closes over, since a decorator need not pass on the name of its function."""
    found = [outer]
    for each in found:
        if isinstance(each, FunctionType):
            found += [held for held in _cells(each).values() if all(held is not known for known in found)]
    return found


def _spelt_out(value: object) -> str:
    """The same in every process, and wherever in its file the code stands."""
    if isinstance(value, CodeType):
        return ascii((value.co_code, value.co_names, *map(_spelt_out, value.co_consts)))
    return ascii(sorted(map(ascii, value)) if isinstance(value, frozenset) else value)
