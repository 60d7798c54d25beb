"""The shapes that an example may have."""

from collections.abc import Mapping
from typing import Any

Example = dict[str, Any]


def example_of(record: object) -> Example | None:
    """The fields that are trained on, and the `id` if there is one. None if the record is not an example."""
    match record:
        case (str(prompt), str(completion)):
            return {"prompt": prompt, "completion": completion}
        case {"prompt": str(), "completion": str()} if isinstance(record, Mapping):
            return {name: record[name] for name in ("prompt", "completion")} | _identity(record)
    return None


def _identity(record: Mapping[str, Any]) -> Example:
    return {"id": str(record["id"])} if "id" in record else {}
