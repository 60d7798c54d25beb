"""The settings of the last release's deployment file, as this release's."""

from typing import Any, NamedTuple

from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import table_schema

RENAMED = {"split.seats": "split.slots"}
"""Each old `section.key` that has a new name. Any other that this release lacks is dropped, with notice."""
FIXED = {"token_limit", "recipe.version_rank"}
"""The ledger's terms, which must keep their values even if their defaults change."""


class Carried(NamedTuple):
    settings: dict[str, Any]
    dropped: list[str]
    """Chosen by the operator, and unknown to this release."""


def carried_over(written: dict[str, Any], chosen: dict[str, Any]) -> Carried:
    """`init` writes out every default. Only what differed from the old ones is kept, so that the new ones apply."""
    carried, were_chosen = Carried({}, []), _flat(chosen)
    for old_name, value in _flat(written).items():
        if old_name in were_chosen or old_name in FIXED:
            section, _, key = RENAMED.get(old_name, old_name).rpartition(".")
            if key in table_schema(Deployment, [section] if section else []):
                (carried.settings.setdefault(section, {}) if section else carried.settings)[key] = value
            elif old_name in were_chosen:
                carried.dropped.append(old_name)
    return carried


def _flat(settings: dict[str, Any]) -> dict[str, Any]:
    flat = {name: value for name, value in settings.items() if not isinstance(value, dict)}
    tables = {name: table for name, table in settings.items() if isinstance(table, dict)}
    return flat | {f"{name}.{key}": value for name, table in tables.items() for key, value in table.items()}
