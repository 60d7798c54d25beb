"""Settings from TOML, checked so that a mistake is named together with its fix."""

import difflib
import tomllib
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from pydantic import BaseModel, ValidationError
from pydantic_core import ErrorDetails

from fleettune.errors import UserError

Model = TypeVar("Model", bound=BaseModel)


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text("utf-8-sig"))
    except OSError as error:
        raise UserError(f"Cannot read {path} ({error.strerror}): check the path.") from None
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise UserError(f"{path} is not valid TOML ({error}): correct that line.") from None


def override(settings: dict[str, Any], assignments: Iterable[str]) -> None:
    """Applies each `section.key=value`. A value that is not TOML is taken as a string."""
    for assignment in assignments:
        path, equals, text = assignment.partition("=")
        *sections, key = path.strip().split(".")
        table = settings
        for section in sections:
            table = table.setdefault(section, {}) if isinstance(table, dict) else table
        if not equals or not isinstance(table, dict):
            raise UserError(f"Cannot set {assignment!r}: write SECTION.KEY=VALUE, as in split.slots=16.")
        try:
            table[key] = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            table[key] = text


def validated(model: type[Model], settings: dict[str, Any], source: str) -> Model:
    try:
        return model.model_validate(settings)
    except ValidationError as failure:
        # A misspelt name is also reported as a missing one, and is the more useful of the two.
        error = min(failure.errors(), key=lambda each: each["type"] == "missing")
        raise UserError(f"{source}: {_explain(model, error)}.") from None


def table_schema(model: type[BaseModel], path: Sequence[str | int]) -> dict[str, Any]:
    """What the model says of each key of the table at that path."""
    schema = root = model.model_json_schema()
    for step in path:
        schema = schema["items"] if isinstance(step, int) else schema["properties"][step]
        if "$ref" in schema:
            schema = root["$defs"][schema["$ref"].rpartition("/")[2]]
    return schema["properties"]


def _explain(model: type[BaseModel], error: ErrorDetails) -> str:
    place = "".join(f"[{step + 1}]" if isinstance(step, int) else f".{step}" for step in error["loc"]).lstrip(".")
    match error["type"]:
        case "extra_forbidden" | "unexpected_keyword_argument":
            known = list(table_schema(model, error["loc"][:-1]))
            close = difflib.get_close_matches(str(error["loc"][-1]), known, n=1)
            return f"{place} is unknown: " + (f"write {close[0]}" if close else f"choose from {', '.join(known)}")
        case "missing":
            return f"{place} is missing: add it"
        case "value_error":
            return str(error["ctx"]["error"])
    return f"{place} is {error['input']!r}: {error['msg'].replace('Input should be', 'make it', 1)}"
