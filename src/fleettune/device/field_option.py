"""`--field`, for each command that reads a user's file."""

import click

from fleettune.errors import UserError
from fleettune.model.fields import Fields


def _fields(_context: click.Context, _option: click.Parameter, assignments: tuple[str, ...]) -> Fields:
    if odd := [each for each in assignments if "=" not in each]:
        raise UserError(f"Cannot read --field {odd[0]!r}: write OURS=YOURS, as in prompt=question.")
    parts = (each.partition("=") for each in assignments)
    return Fields({ours.strip(): theirs.replace("\\n", "\n") for ours, _, theirs in parts})


field_option = click.option(
    "--field",
    "fields",
    multiple=True,
    metavar="OURS=YOURS",
    callback=_fields,
    help="Where a line has its prompt, completion, label, verdict, correction and so on: label=intent, or "
    "'prompt={context}\\n{question}'. NAME= passes a field over. May be repeated.",
)
