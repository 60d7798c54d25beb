"""The options that the operator's commands share."""

from pathlib import Path

import click

PATH = click.Path(path_type=Path)
DEPLOYMENT_FILE = "cluster.toml"

_UNITS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}

deployment_option = click.option(
    "--cluster",
    "deployment_file",
    type=PATH,
    default=DEPLOYMENT_FILE,
    envvar="FLEETTUNE_CLUSTER",
    show_default=True,
    show_envvar=True,
    help="The deployment file.",
)
machine_option = click.option("--machine", help="This machine's host in the deployment file.  [default: its host name]")
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON, for a script.")


def model_path(text: str | Path) -> Path:
    """As the type of --model. A `Path` drops the dot of ./models/mine, which would leave a name on the Hub."""
    return Path(text).absolute() if str(text).startswith("./") else Path(text)


def duration(text: str) -> float:
    """Seconds. As an option's type, click turns the `ValueError` into a usage error."""
    number, unit = text[:-1], text[-1:]
    if unit not in _UNITS_S or not number.replace(".", "", 1).isdecimal() or not float(number):
        raise ValueError(f"write a length of time such as 90s, 30m, 4h or 7d, not {text!r}")
    return float(number) * _UNITS_S[unit]
