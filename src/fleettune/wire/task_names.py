"""What an operator may call a task."""

import re
from collections.abc import Iterable

TASK_NAME = re.compile(r"(?!c\d+$)[A-Za-z][\w.-]{0,39}", re.ASCII)


def some_names(given: Iterable[str]) -> tuple[str, ...]:
    """The first few names that examples give, fit to be sent, stored and shown. They may be any text."""
    return tuple(re.sub(r"[^\w. -]", "?", name[:41]) for name in sorted(given)[:3])
