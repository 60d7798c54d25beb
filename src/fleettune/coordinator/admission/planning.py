"""Chooses a device's cut, rank, batch and codec: first by its memory, then by its speed and its link."""

from dataclasses import dataclass, replace
from functools import lru_cache, partial
from typing import NamedTuple

from fleettune.ledger.records import Plan
from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import device_bytes, device_flops, server_flops
from fleettune.model.prediction import prediction_size
from fleettune.model.recipe import MOST_DEVICE_RANK, Recipe
from fleettune.model.tokens import DEFAULT_LIMIT
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.tensors import max_positions

SPARE_SHARE = 0.18
"""One layer may take all of a device's allowance. More layers only relieve the servers, so they get this share."""
TIME_SHARE = 0.5
"""A plan must finish in this share of the time left, since the device also waits for slots."""
LIMIT_STEP = 64
LONGEST_STEP_S = 240.0
"""A slower step would come near the ten minutes after which a server gives up a silent device's slot."""
SLOW_TIMES = 3
"""A device whose step takes this many times as long as the usual one's is slow."""
SKIPS = 7
"""On the light plan, the steps that skip the device's own layer after each that trains it. That layer adds little."""
SLOW_BATCHES = 4
"""How many batches a slow device joins into one step, to save round trips, if they fit the same memory."""
LIGHT_ABOVE_KB = 200.0


class PlanSize(NamedTuple):
    cut: int
    rank: int
    batch: int


class DevicePace(NamedTuple):
    """How fast a device computes, and how fast its link is."""

    flops_per_s: float
    round_trip_s: float
    bytes_per_s: float


class LegForecast(NamedTuple):
    """A plan, and how long its steps are expected to take on the device and on the server."""

    plan: Plan
    step_s: float
    """The time of one step on an idle server."""
    server_s: float
    """The server's part of that."""
    steps: float
    """The steps needed for all of the device's examples."""
    turnaround_s: float
    """From a prediction's leaving the server to its gradient's arrival."""

    @property
    def shared_step_s(self) -> float:
        """The step time, including the wait for a replica's next step to open."""
        return self.step_s + self.turnaround_s


@dataclass(frozen=True)
class Planner:
    """Picks the largest plan that fits a device's memory and can finish in the time left."""

    config: ModelConfig
    recipe: Recipe
    token_limit: int
    codec: Codec
    light_above_kb: float = LIGHT_ABOVE_KB

    def plan(
        self,
        memory_bytes: int,
        pace: DevicePace,
        backlog: pb.Backlog,
        left_s: float,
        server_flops_per_s: float,
        layers: int = 0,
        usual: DevicePace | None = None,
    ) -> LegForecast:
        """The deepest plan that fits the memory and any limit of `layers`, and ends in time; else the quickest.

        A device of one layer that is slow, or would move too many bytes, gets the light plan: four bits, and its own
        layer trained in only some steps.
        """
        fitting = _rungs_within(self, memory_bytes)
        rungs = [rung for rung in fitting if rung.cut <= layers] if layers else fitting
        if not rungs:
            needed_mb = self.bytes_for(self.ladder()[-1]) / 1e6
            raise Refused(
                Reason.TOO_SMALL,
                f"one layer needs {needed_mb:.0f} MB and this device allows {memory_bytes / 1e6:.0f}: give it more",
            )
        why = "the most that its memory allows" if len(rungs) == len(fitting) else "the layers that it holds so far"
        forecast = partial(self._forecast, backlog=backlog, server_flops_per_s=server_flops_per_s)
        for rung in rungs:
            full = forecast(rung, pace, why)
            if full.step_s <= LONGEST_STEP_S and full.steps * full.step_s <= TIME_SHARE * left_s:
                if rung.cut > 1 or self.codec != Codec.INT8:
                    return full
                if usual and full.step_s > SLOW_TIMES * forecast(rung, usual, why).step_s:
                    why = "light, since it is slow"
                    break
                if self._bytes_an_example(backlog) > 1000 * self.light_above_kb:
                    return forecast(rung, pace, "light, to spare its link", is_light=True)
                return full
            why = "the least: it may not finish in time" if rung is rungs[-1] else "the most that it can finish in time"
        ladder = [least for least in self.ladder() if least.cut == 1 and least.batch <= rungs[-1].batch]
        for rung, batches in [(ladder[0], SLOW_BATCHES), *((rung, 1) for rung in ladder)]:
            least = forecast(rung, pace, why, is_light=self.codec in (Codec.INT8, Codec.INT4), batches=batches)
            if least.step_s <= LONGEST_STEP_S:
                break
        return least

    def fitted_to(self, backlog: pb.Backlog) -> "Planner":
        """A planner whose token limit is the device's longest example, so that a high limit costs short examples no
        memory."""
        longest = max(DEFAULT_LIMIT, -(-backlog.longest // LIMIT_STEP) * LIMIT_STEP)
        return self if longest >= self.token_limit else replace(self, token_limit=longest)

    def limit_within(self, memory_bytes: int) -> int:
        """The token limit, or as much of it as one layer can train in that memory, if that is the default or more."""
        return _limit_within(self, memory_bytes)

    def ladder(self) -> list[PlanSize]:
        """The plan sizes to try, largest first: half the model at rank 16, down to one layer at rank 4, then smaller
        batches."""
        layers, batch = self.config.layers, self.recipe.batch
        deeper = [
            PlanSize(cut, 8 if cut <= max(2, layers // 3) else MOST_DEVICE_RANK, batch)
            for cut in range(layers // 2, 1, -1)
        ]
        return deeper + [PlanSize(1, 4, batch >> halvings) for halvings in range(batch.bit_length())]

    def bytes_for(self, rung: PlanSize) -> int:
        positions = max_positions(rung.batch, self.token_limit)
        return device_bytes(self.config, rung.cut, rung.rank, self.recipe.version_rank, positions)

    def _bytes_an_example(self, backlog: pb.Backlog) -> float:
        return step_bytes(self.config, self.codec, backlog.mean_positions, backlog.mean_answer / backlog.mean_positions)

    def _forecast(
        self,
        rung: PlanSize,
        pace: DevicePace,
        why: str,
        backlog: pb.Backlog,
        server_flops_per_s: float,
        is_light: bool = False,
        batches: int = 1,
    ) -> LegForecast:
        config, most_positions, rank = (
            self.config,
            max_positions(rung.batch, self.token_limit),
            self.recipe.version_rank,
        )
        codec, skips = (Codec.INT4, SKIPS) if is_light else (self.codec, 0)
        plan = Plan(rung.cut, min(rung.rank, rank), batches * rung.batch, most_positions, int(codec), why, skips)
        examples = min(plan.batch, most_positions / backlog.mean_positions)
        positions, answer_share = examples * backlog.mean_positions, backlog.mean_answer / backlog.mean_positions
        link_bytes = step_bytes(config, codec, positions, answer_share, skips)
        link_s = 2 * pace.round_trip_s + link_bytes / pace.bytes_per_s
        device_s = positions * device_flops(config, rung.cut, rung.rank, skips) / pace.flops_per_s
        server_s = positions * server_flops(config, rung.cut, rank, answer_share) / server_flops_per_s
        turnaround_s = (
            pace.round_trip_s + (link_bytes - step_bytes(config, codec, positions, 0.0, skips)) / pace.bytes_per_s
        )
        steps = (backlog.total - backlog.position) / examples
        return LegForecast(plan, device_s + link_s + server_s, server_s, steps, turnaround_s)


def step_bytes(config: ModelConfig, codec: Codec, positions: float, answer_share: float, skips: int = 0) -> float:
    """Both ways together, on average: activations, a prediction and its gradient, and the gradient at the cut."""
    row = 1, config.width
    size = encoded_size(row, codec)
    full = 2 * size + answer_share * (size + prediction_size(row, codec))
    skipped = size + answer_share * (size + prediction_size(row, codec, with_loss=False))
    return positions * (full + skips * skipped) / (1 + skips)


def smallest_plan_bytes(config: ModelConfig, recipe: Recipe, token_limit: int) -> int:
    """What one layer needs at the full batch."""
    return Planner(config, recipe, token_limit, Codec.INT8).bytes_for(PlanSize(1, 4, recipe.batch))


@lru_cache(1024)
def _limit_within(planner: Planner, memory_bytes: int) -> int:
    lower = range((planner.token_limit - 1) // LIMIT_STEP * LIMIT_STEP, DEFAULT_LIMIT - 1, -LIMIT_STEP)
    fitting = (
        x
        for x in (planner.token_limit, *lower)
        if replace(planner, token_limit=x).bytes_for(PlanSize(1, 4, 1)) <= memory_bytes
    )
    return next(fitting, planner.token_limit)


@lru_cache(1024)
def _rungs_within(planner: Planner, memory_bytes: int) -> list[PlanSize]:
    """Ends with one layer at the largest batch that fits: a smaller batch than that is never quicker."""
    fitting = [
        rung
        for rung in planner.ladder()
        if planner.bytes_for(rung) <= memory_bytes * (SPARE_SHARE if rung.cut > 1 else 1)
    ]
    return [rung for rung in fitting if rung.cut > 1] + [rung for rung in fitting if rung.cut == 1][:1]
