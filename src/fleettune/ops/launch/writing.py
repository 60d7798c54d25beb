"""A deployment as a TOML file, in which every setting comes with its explanation."""

import json
import textwrap
from collections.abc import Iterator, Sequence
from typing import Any

from fleettune.model.base import SMALL_MODEL
from fleettune.ops.launch.deployment import WITH_EPSILON, Deployment
from fleettune.ops.launch.reading import table_schema


def as_toml(deployment: Deployment, include: dict[str, Any] | None = None) -> str:
    """`include` picks settings, as pydantic's `model_dump` does. By default it writes all."""
    settings = deployment.model_dump(mode="json", include=include)
    tables = {name: settings.pop(name) for name in list(settings) if isinstance(settings[name], dict)}
    machines = settings.pop("machines")
    if deployment.model == SMALL_MODEL:  # wherever each machine has installed it
        settings["model"] = None
    for section, key in WITH_EPSILON if deployment.privacy.epsilon else ():  # or they would outlast it, as if chosen
        tables[section][key] = None
    lines = list(_keys(settings, []))
    for group in machines:
        lines += ["", "[[machines]]", *_keys(group, ["machines", 0])]
    for name, table in tables.items():
        lines += ["", f"[{name}]", *_keys(table, [name])]
    return "\n".join(lines) + "\n"


def _keys(table: dict[str, Any], path: Sequence[str | int]) -> Iterator[str]:
    schema = table_schema(Deployment, path)
    for key, value in table.items():
        yield from textwrap.wrap(schema[key].get("description", ""), 118, initial_indent="# ", subsequent_indent="# ")
        yield f"# {key} =" if value is None else f"{key} = {json.dumps(value, ensure_ascii=False)}"
