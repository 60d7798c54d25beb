"""The HTML of the report and the dashboard. A page fetches nothing: its charts are SVG and its style is inline."""

from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

import jinja2

from fleettune.ops.console import charts
from fleettune.ops.console.fleet import STANDINGS
from fleettune.ops.console.morning import headline
from fleettune.ops.status import words
from fleettune.ops.status.data_health import PROBLEMS
from fleettune.ops.status.trends import Trend

COLOURS = 10


class Flow(NamedTuple):
    left: str
    joined: str
    devices: list[str]


def flows(trend: Trend) -> list[Flow]:
    """The devices that changed cluster, grouped by origin and destination, the largest group first."""
    movers: dict[tuple[str, str], dict[str, None]] = defaultdict(dict)
    for move in trend.moves:
        movers[move.left, move.joined][move.device] = None
    return sorted((Flow(*way, list(devices)) for way, devices in movers.items()), key=lambda flow: -len(flow.devices))


def _colour(cluster: str) -> str:
    """A CSS class. A cluster keeps its colour from page to page and from night to night."""
    return f"hue{(int(cluster[1:]) - 1) % COLOURS}" if cluster else "plain"


def _size(size: float) -> str:
    """In the units of a device's byte cap."""
    for power, unit in (40, "TB"), (30, "GB"):
        if size >= 1000 * 2 ** (power - 10):
            return f"{words.brief(size / 2**power)} {unit}"
    return f"{words.brief(size / 2**20)} MB"


_templates = jinja2.Environment(
    loader=jinja2.PackageLoader("fleettune.ops.console"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_templates.globals |= {"frame": charts, "flows": flows, "tally": Counter, "problem_words": PROBLEMS}
_templates.globals |= {"headline": headline, "standings": STANDINGS}
_templates.filters |= {
    "colour": _colour,
    "size": _size,
    "brief": words.brief,
    "number": words.count,
    "duration": words.duration,
    "percent": words.percent,
    "plural": words.plural,
}


def template_of(package: str, name: str) -> jinja2.Template:
    """A template from another package, which may extend the console's."""
    loader = jinja2.ChoiceLoader([jinja2.PackageLoader(package), jinja2.PackageLoader(__package__)])
    return _templates.overlay(loader=loader).get_template(name)


def render(template: str | jinja2.Template, title: Callable[[str], str] = str, **values: Any) -> str:
    """`title` gives what to call a cluster."""
    return _templates.get_template(template).render(values, title_of=title)
