"""Works out a device's cluster, plan and times from its check-in and what the coordinator knows of the fleet."""

import random
from functools import partial

from fleettune.coordinator.admission import pacing
from fleettune.coordinator.admission.pacing import Candidate
from fleettune.coordinator.admission.planning import DevicePace, LegForecast, Planner
from fleettune.coordinator.admission.slowdowns import SlowdownEstimator
from fleettune.coordinator.admission.wait_queue import UNCLUSTERED
from fleettune.coordinator.clusters import clustering
from fleettune.coordinator.fleet_view import ANY_KIND, FleetView
from fleettune.wire import fleet_pb2 as pb


class Forecaster:
    def __init__(self, view: FleetView, planner: Planner) -> None:
        self._view = view
        self._ledger = view.ledger
        self._planner = planner
        self._slowdowns = SlowdownEstimator()

    def candidate(self, name: str, request: pb.CheckInRequest) -> Candidate:
        forecast = partial(self._forecast, request, request.layers)
        first = forecast()
        work_s = first.steps * first.step_s
        if request.pace.flops_per_s:
            self._slowdowns.note(name, first.step_s / self.usual_forecast(request, request.kind).step_s)
        else:  # it may be among the slowest, and the sooner that shows, the more it gets done
            work_s *= self._slowdowns.worst
        return Candidate(name, self.cluster_of(name, request), request.avoid, work_s, forecast)

    def usual_forecast(self, request: pb.CheckInRequest, kind: str) -> LegForecast:
        """This device's forecast at the usual pace of that kind."""
        return self._forecast(request, request.layers, self._view.usual_pace(kind))

    def cut_to_fetch_for(self, request: pb.CheckInRequest) -> int:
        """The cut that the device should download layers for before it takes a slot. It deepens only after a measured
        leg."""
        may_fetch = request.layers and request.pace.flops_per_s and not request.has_byte_cap
        return self._forecast(request, 0).plan.cut if may_fetch else 0

    def cluster_of(self, name: str, request: pb.CheckInRequest) -> str:
        state = self._ledger.state
        sizes, last = self._view.census.examples, state.devices[name].cluster
        return clustering.cluster_for(request, state.centres, sizes, last) or UNCLUSTERED

    def retry_after_s(self, request: pb.CheckInRequest, peak_legs: int) -> float:
        """How long a device that finds the wait queue full should wait before it calls again."""
        view, state, backlog = self._view, self._ledger.state, request.backlog
        # Not just the legs assigned so far: in a night's first seconds that would send thousands away for minutes.
        usual = self._forecast(request, request.layers, view.usual_pace(ANY_KIND))
        legs = max(peak_legs, len(view.servers) * max(2.0, usual.step_s / usual.server_s))
        leg_s = min(self._planner.recipe.leg_steps, usual.steps) * usual.shared_step_s
        unassigned, left_s = view.census.unfinished - peak_legs, state.round.last_call - self._ledger.now()
        mean = sum(view.census.remaining(state, name) for name in state.centres) / max(view.census.unfinished, 1)
        size = (backlog.total - backlog.position) / mean if mean else 1.0
        return 1 + random.uniform(0, pacing.longest_away_s(unassigned, legs / leg_s, left_s, size))

    def _forecast(self, request: pb.CheckInRequest, layers: int, pace: DevicePace | None = None) -> LegForecast:
        view, left_s = self._view, self._ledger.state.round.last_call - self._ledger.now()
        pace = pace or view.pace_of(request)
        return self._planner.fitted_to(request.backlog).plan(
            request.memory_bytes,
            pace,
            request.backlog,
            left_s,
            view.server_flops_per_s,
            layers,
            view.usual_pace(ANY_KIND) if view.knows_paces else None,
        )
