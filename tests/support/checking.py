"""`fleettune check` on lines that a test writes."""

import json

from click.testing import CliRunner

from fleettune.cli import main

USER = {"role": "user", "content": "Wet?"}


def jsonl(*records) -> bytes:
    return b"".join((each if isinstance(each, bytes) else json.dumps(each).encode()) + b"\n" for each in records)


def check(path, *options, code=0) -> str:
    result = CliRunner().invoke(main, ["check", str(path), *options], catch_exceptions=False)
    assert result.exit_code == code, result.output
    return result.stdout
