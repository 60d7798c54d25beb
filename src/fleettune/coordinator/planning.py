"""Chooses a device's cut, rank, batch and codec: first by its memory, then by its speed and its link."""

from dataclasses import dataclass, replace
from functools import lru_cache
from typing import NamedTuple

from fleettune.model.codec import Codec, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.footprint import device_bytes, device_flops, server_flops
from fleettune.model.prediction import prediction_size
from fleettune.model.recipe import MOST_DEVICE_RANK, Recipe
from fleettune.model.tokens import DEFAULT_LIMIT
from fleettune.store.ledger.records import Plan
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.tensors import max_positions

SPARE_SHARE = 0.18
"""One layer may take all of a device's allowance. More layers only relieve the servers, so they get this share."""
TIME_SHARE = 0.5
"""A plan must finish in this share of the time left, since the device also waits for seats."""
LIMIT_STEP = 64
LONGEST_STEP_S = 240.0
"""A slower step would come near the ten minutes after which a server gives up a silent device's seat."""


class Rung(NamedTuple):
    cut: int
    rank: int
    batch: int


class Pace(NamedTuple):
    flops_per_s: float
    round_trip_s: float
    bytes_per_s: float


class Forecast(NamedTuple):
    plan: Plan
    step_s: float
    """On a server with nothing else to do."""
    server_s: float
    """The server's part of that."""
    steps: float
    """To finish all that the device has."""
    turnaround_s: float
    """From a prediction's leaving the server to its gradient's arrival."""

    @property
    def shared_step_s(self) -> float:
        """With the wait for a replica's next step to open."""
        return self.step_s + self.turnaround_s


@dataclass(frozen=True)
class Planner:
    config: ModelConfig
    recipe: Recipe
    token_limit: int
    codec: Codec

    def plan(
        self,
        memory_bytes: int,
        pace: Pace,
        backlog: pb.Backlog,
        left_s: float,
        server_flops_per_s: float,
        layers: int = 0,
    ) -> Forecast:
        """The deepest plan that fits the memory and any limit of `layers`, and ends in time; else the quickest."""
        fitting = _rungs_within(self, memory_bytes)
        rungs = [rung for rung in fitting if rung.cut <= layers] if layers else fitting
        if not rungs:
            needed_mb = self.bytes_for(self.ladder()[-1]) / 1e6
            raise Refused(
                Reason.TOO_SMALL,
                f"one layer needs {needed_mb:.0f} MB and this device allows {memory_bytes / 1e6:.0f}: give it more",
            )
        why = "the most that its memory allows" if len(rungs) == len(fitting) else "the layers that it holds so far"
        for rung in rungs:
            forecast = self._forecast(rung, self.codec, pace, backlog, server_flops_per_s, why)
            if forecast.step_s <= LONGEST_STEP_S and forecast.steps * forecast.step_s <= TIME_SHARE * left_s:
                return forecast
            why = "the most that it can finish in time"
        for rung in (least for least in self.ladder() if least.cut == 1 and least.batch <= rungs[-1].batch):
            forecast = self._forecast(
                rung, self.codec, pace, backlog, server_flops_per_s, "the least: it may not finish in time"
            )
            if forecast.step_s <= LONGEST_STEP_S:
                break
        if self.codec == Codec.INT8:
            thinner = self._forecast(
                rung, Codec.INT4, pace, backlog, server_flops_per_s, "four bits, for its slow link"
            )
            if thinner.step_s < 0.75 * forecast.step_s:
                return thinner
        return forecast

    def fitted_to(self, backlog: pb.Backlog) -> "Planner":
        """A high token limit costs no memory on a device whose examples are short."""
        longest = max(DEFAULT_LIMIT, -(-backlog.longest // LIMIT_STEP) * LIMIT_STEP)
        return self if longest >= self.token_limit else replace(self, token_limit=longest)

    def limit_within(self, memory_bytes: int) -> int:
        """The token limit, or as much of it as one layer can train in that memory, if that is the default or more."""
        return _limit_within(self, memory_bytes)

    def ladder(self) -> list[Rung]:
        """From half the model at rank 16 down to one layer at rank 4, and then ever smaller batches."""
        layers, batch = self.config.layers, self.recipe.batch
        deeper = [
            Rung(cut, 8 if cut <= max(2, layers // 3) else MOST_DEVICE_RANK, batch) for cut in range(layers // 2, 1, -1)
        ]
        return deeper + [Rung(1, 4, batch >> halvings) for halvings in range(batch.bit_length())]

    def bytes_for(self, rung: Rung) -> int:
        positions = max_positions(rung.batch, self.token_limit)
        return device_bytes(self.config, rung.cut, rung.rank, self.recipe.version_rank, positions)

    def _forecast(
        self, rung: Rung, codec: Codec, pace: Pace, backlog: pb.Backlog, server_flops_per_s: float, why: str
    ) -> Forecast:
        config, most_positions = self.config, max_positions(rung.batch, self.token_limit)
        examples = min(rung.batch, most_positions / backlog.mean_positions)
        positions, answer_share = examples * backlog.mean_positions, backlog.mean_answer / backlog.mean_positions
        link_s = 2 * pace.round_trip_s + step_bytes(config, codec, positions, answer_share) / pace.bytes_per_s
        device_s = positions * device_flops(config, rung.cut, rung.rank) / pace.flops_per_s
        server_s = (
            positions * server_flops(config, rung.cut, self.recipe.version_rank, answer_share) / server_flops_per_s
        )
        plan = Plan(rung.cut, min(rung.rank, self.recipe.version_rank), rung.batch, most_positions, int(codec), why)
        answer_bytes = step_bytes(config, codec, positions, answer_share) - step_bytes(config, codec, positions, 0.0)
        steps = (backlog.total - backlog.position) / examples
        turnaround_s = pace.round_trip_s + answer_bytes / pace.bytes_per_s
        return Forecast(plan, device_s + link_s + server_s, server_s, steps, turnaround_s)


def step_bytes(config: ModelConfig, codec: Codec, positions: float, answer_share: float) -> float:
    """Both ways together: two tensors of every position, and a prediction and a gradient for the scored ones."""
    row = 1, config.width
    return positions * ((2 + answer_share) * encoded_size(row, codec) + answer_share * prediction_size(row, codec))


def smallest_plan_bytes(config: ModelConfig, recipe: Recipe, token_limit: int) -> int:
    """What one layer needs at the full batch."""
    return Planner(config, recipe, token_limit, Codec.INT8).bytes_for(Rung(1, 4, recipe.batch))


@lru_cache(1024)
def _limit_within(planner: Planner, memory_bytes: int) -> int:
    lower = range((planner.token_limit - 1) // LIMIT_STEP * LIMIT_STEP, DEFAULT_LIMIT - 1, -LIMIT_STEP)
    fitting = (
        x
        for x in (planner.token_limit, *lower)
        if replace(planner, token_limit=x).bytes_for(Rung(1, 4, 1)) <= memory_bytes
    )
    return next(fitting, planner.token_limit)


@lru_cache(1024)
def _rungs_within(planner: Planner, memory_bytes: int) -> list[Rung]:
    """Ends with one layer at the largest batch that fits: a smaller batch than that is never quicker."""
    fitting = [
        rung
        for rung in planner.ladder()
        if planner.bytes_for(rung) <= memory_bytes * (SPARE_SHARE if rung.cut > 1 else 1)
    ]
    return [rung for rung in fitting if rung.cut > 1] + [rung for rung in fitting if rung.cut == 1][:1]
