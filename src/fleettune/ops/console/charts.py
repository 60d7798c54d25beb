"""Where each line and tick of a chart goes. `templates/panels.html` turns these into SVG."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fleettune.ledger.review import UNIT
from fleettune.ledger.state import State
from fleettune.ops.console.results import TaskResult
from fleettune.ops.status import words
from fleettune.ops.status.trends import Trend

WIDTH, HEIGHT = 520, 230
LEFT, RIGHT, TOP, BOTTOM = 46, 500, 14, 206
MOST_POINTS = 150
LEAST_LOSS = 1e-3
FORECAST, BEFORE = "forecast", "before"
MOST_NIGHT_TICKS = 6

_TIME_STEPS = (1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21_600, 86_400)

Points = Sequence[tuple[float, float]]


class Plot(NamedTuple):
    lines: dict[str, Points]
    x_ticks: list[tuple[float, str]]
    y_ticks: list[tuple[float, str]]
    marks: list[tuple[float, str]]


class Scale(NamedTuple):
    """A vertical axis."""

    height: Callable[[float], float]
    """The height of a value: 0 at the bottom of the frame, and 1 at its top."""
    ticks: list[tuple[float, str]]


def from_zero(highest: float) -> Scale:
    steps = math.ceil(max(highest, 1) / (step := _round_step(max(highest, 1) / 4)))
    return Scale(lambda value: value / (steps * step), [(i * step, words.brief(i * step)) for i in range(steps + 1)])


def for_losses(series: Mapping[str, Points], after: float = 0.0) -> Scale:
    """Logarithmic. What the lines do from `after` on takes about half of it or more, so they may begin off its top."""
    points = [(at, math.log(max(loss, LEAST_LOSS))) for line in series.values() for at, loss in _thinned(line)]
    points = points or [(after, 0.0)]
    low, high = min(value for _, value in points), max(value for _, value in points)
    late_high = max((value for at, value in points if at >= after), default=high)
    span = max(min(high - low, 2 * (late_high - low)), 0.1)
    low, span = low - span / 20, span * 1.1
    ticks = [float(f"{math.exp(low + span * (i + 0.5) / 5):.{2 if span > 1 else 3}g}") for i in range(5)]
    return Scale(lambda loss: (math.log(max(loss, LEAST_LOSS)) - low) / span, [(tick, f"{tick:g}") for tick in ticks])


def plot(
    series: Mapping[str, Points],
    until_s: float,
    scale: Scale,
    marks: Sequence[tuple[float, str]] = (),
    x_label: Callable[[float], str] = words.duration,
) -> Plot:
    """Values over time. `marks` are moments to draw a line at."""
    series = {name: _thinned(points) for name, points in series.items()}
    until_s = max(until_s, 1.0, *(points[-1][0] for points in series.values()))
    x_step = next((step for step in _TIME_STEPS if step >= until_s / 6), until_s / 4)

    def x(seconds: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * min(max(seconds / until_s, 0), 1), 1)

    return Plot(
        lines={name: [(x(seconds), _y(scale, value)) for seconds, value in points] for name, points in series.items()},
        x_ticks=[(x(i * x_step), x_label(i * x_step)) for i in range(int(until_s / x_step) + 1)],
        y_ticks=[(_y(scale, value), label) for value, label in scale.ticks],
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
    losses = {name: [(merge.at_s, merge.loss) for merge in each if merge.loss] for name, each in merges.items()}
    losses = {name: points for name, points in losses.items() if points}
    last_s, merged = trend.merged[-1]
    return {
        "progress": plot(progress, now_s, from_zero(max(examples, merged)), marks),
        "loss": plot(losses, now_s, for_losses(losses, after=last_s / 2), marks),
    }


def held_out_plot(state: State) -> Plot:
    """Each night's version on the operator's evaluation set. Devices' own examples differ from night to night."""
    measured = [
        (review, review.scores.new.loss)
        for each in state.clusters.values()
        for review in each.reviews
        if not each.ended
        and review.unit == UNIT
        and review.scores
        and review.scores.evaluation_set == each.evaluation_set
    ]
    first = min((review.round for review, _ in measured), default=1)
    series: dict[str, list[tuple[float, float]]] = {}
    for review, loss in measured:
        series.setdefault(review.cluster, []).append((review.round - first, loss))
    held = [(review.round - first, review.why) for review, _ in measured if review.outcome == "held"]
    return plot(series, 1, for_losses(series), held, x_label=lambda nights: f"night {first + nights:.0f}")


def trend_plot(result: TaskResult) -> Plot:
    """A task's first figure by night, and its predecessor's wherever the line alone would not show that.

    The first night's predecessor is left out of a longer trend. It may be the base model, which would flatten the rest.
    """
    figure, first, last = result.figures[0], result.trend[0].night, result.trend[-1].night
    series = {result.cluster: [(each.night, each.value) for each in result.trend]}
    start = first - 1 if first == last else first
    if first == last:
        series = {BEFORE: [(start, figure.before), (last, figure.value)]} | series
    elif not result.is_on_evaluation_set:
        series = {BEFORE: [(each.night, each.before) for each in result.trend[1:]]} | series
    scale = _around([value for points in series.values() for _, value in points], figure.is_share)

    def x(night: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * (night - start) / (last - start), 1)

    every = math.ceil((last - first + 1) / MOST_NIGHT_TICKS)
    return Plot(
        lines={name: [(x(night), _y(scale, value)) for night, value in points] for name, points in series.items()},
        x_ticks=[(x(night), f"night {night}") for night in range(last, first - 1, -every)],
        y_ticks=[(_y(scale, value), label) for value, label in scale.ticks],
        marks=[(x(each.night), f"night {each.night} was held") for each in result.trend if each.outcome == "held"],
    )


def _around(values: Sequence[float], is_share: bool) -> Scale:
    """Linear, between the round numbers that enclose the values."""
    step = _round_step(max(max(values) - min(values), 0.04) / 4)
    high = math.ceil(max(values) / step)
    low = min(math.floor(min(values) / step), high - 1)
    ticks = [(i * step, f"{i * step:.0%}" if is_share else f"{round(i * step, 6):g}") for i in range(low, high + 1)]
    return Scale(lambda value: (value / step - low) / (high - low), ticks)


def _y(scale: Scale, value: float) -> float:
    return round(BOTTOM - (BOTTOM - TOP) * scale.height(value), 1)


def _thinned(points: Points) -> Points:
    """The means of runs of neighbours, between the true first and last."""
    if len(points) <= MOST_POINTS:
        return points
    means = [run.mean(axis=0).tolist() for run in np.array_split(np.array(points[1:-1]), MOST_POINTS - 2)]
    return [points[0], *means, points[-1]]


def _round_step(at_least: float) -> float:
    power = 10.0 ** math.floor(math.log10(at_least))
    return next(power * factor for factor in (1, 2, 5, 10) if power * factor >= at_least * (1 - 1e-9))
