"""The keys that earlier releases wrote in a deployment file, and what became of each."""

from copy import deepcopy
from typing import Any

FORMER_KEYS: dict[str, str | None] = {}
"""Each `section.key` with its new name, or with None if it no longer has any effect."""


def with_current_keys(settings: dict[str, Any]) -> dict[str, Any]:
    """Returns a copy of the settings in which no former key is left. A key under its new name takes precedence."""
    settings = deepcopy(settings)
    for former, current in FORMER_KEYS.items():
        section, key = former.split(".")
        if isinstance(table := settings.get(section), dict) and key in table:
            value = table.pop(key)
            if current:
                section, key = current.split(".")
                settings.setdefault(section, {}).setdefault(key, value)
    return settings
