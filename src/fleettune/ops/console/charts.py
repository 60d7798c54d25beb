"""Where each line and tick of a chart goes. `templates/panels.html` turns these into SVG."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.ledger.state import State
from fleettune.ops.status import words
from fleettune.ops.status.trends import Trend

WIDTH, HEIGHT = 520, 230
LEFT, RIGHT, TOP, BOTTOM = 46, 500, 14, 206
MOST_POINTS = 150
FORECAST = "forecast"

_TIME_STEPS = (1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21_600, 86_400)

Points = Sequence[tuple[float, float]]


class Plot(NamedTuple):
    lines: dict[str, Points]
    x_ticks: list[tuple[float, str]]
    y_ticks: list[tuple[float, str]]
    marks: list[tuple[float, str]]


def plot(
    series: Mapping[str, Points],
    until_s: float,
    label: Callable[[float], str],
    marks: Sequence[tuple[float, str]] = (),
    reach: float = 0.0,
    x_label: Callable[[float], str] = words.duration,
) -> Plot:
    """Values over time, from zero up to `reach` at least. `marks` are moments to draw a line at."""
    series = {name: _thinned(points) for name, points in series.items()}
    until_s = max(until_s, 1.0, *(points[-1][0] for points in series.values()))
    highest = max([reach, *(value for points in series.values() for _, value in points)]) or 1.0
    y_step = _round_step(highest / 4)
    y_steps = math.ceil(highest / y_step)
    x_step = next((step for step in _TIME_STEPS if step >= until_s / 6), until_s / 4)

    def x(seconds: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * min(max(seconds / until_s, 0), 1), 1)

    def y(value: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * max(value, 0) / (y_steps * y_step), 1)

    return Plot(
        lines={name: [(x(seconds), y(value)) for seconds, value in points] for name, points in series.items()},
        x_ticks=[(x(i * x_step), x_label(i * x_step)) for i in range(int(until_s / x_step) + 1)],
        y_ticks=[(y(i * y_step), label(i * y_step)) for i in range(y_steps + 1)],
        marks=[(x(seconds), text) for seconds, text in marks],
    )


def night_plots(
    trend: Trend,
    now_s: float,
    examples: float,
    marks: Sequence[tuple[float, str]] = (),
    forecast: tuple[float, float] | None = None,
) -> dict[str, Plot]:
    """`forecast` is when the round should end, and how many examples it should have merged by then."""
    progress = {"": trend.merged} | ({FORECAST: [trend.merged[-1], forecast]} if forecast else {})
    merges = dict(sorted(trend.merges.items(), key=lambda item: (len(item[0]), item[0])))
    losses = {name: [(merge.at_s, merge.loss) for merge in each] for name, each in merges.items()}
    return {
        "progress": plot(progress, now_s, words.brief, marks, reach=examples),
        "loss": plot(losses, now_s, words.brief, marks),
    }


def held_out_plot(state: State) -> Plot:
    measured = [
        review for each in state.clusters.values() if not each.ended for review in each.reviews if review.losses
    ]
    first = min((review.round for review in measured), default=1)
    series: dict[str, list[tuple[float, float]]] = {}
    for review in measured:
        series.setdefault(review.cluster, []).append((review.round - first, review.losses["all"].loss))
    held = [(review.round - first, review.why) for review in measured if review.outcome == "held"]
    return plot(series, 1, words.brief, held, x_label=lambda nights: f"night {first + nights:.0f}")


def _thinned(points: Points) -> Points:
    """The means of runs of neighbours, between the true first and last."""
    if len(points) <= MOST_POINTS:
        return points
    means = [run.mean(axis=0).tolist() for run in np.array_split(np.array(points[1:-1]), MOST_POINTS - 2)]
    return [points[0], *means, points[-1]]


def _round_step(at_least: float) -> float:
    power = 10.0 ** math.floor(math.log10(at_least))
    return next(power * factor for factor in (1, 2, 5, 10) if power * factor >= at_least * (1 - 1e-9))
