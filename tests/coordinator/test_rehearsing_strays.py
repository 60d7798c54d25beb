"""A stray that rehearses while it waits for founders is still heard by the census that they ask for."""

from unittest.mock import Mock

import numpy as np
import pytest

from fleettune.coordinator.admission.companions import Companions
from fleettune.coordinator.admission.planning import Planner
from fleettune.coordinator.clusters.fingerprints import FingerprintCache, Report
from fleettune.coordinator.clusters.regrouping import HEARING_S, Regrouper
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records as r
from fleettune.ledger.company import HERE_IN_A_LEG_S
from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_company import Night
from tests.support.fleets import noised
from tests.support.light import CONFIG
from tests.support.tasks import day_of, tokens


@pytest.fixture
def night():
    """d0 has trained c1, and waits for founders. d1 has just asked for a census."""
    (night := Night(4)).finish(*night.names)
    night.state.round.window_s = 3600
    for cluster in night.state.clusters.values():
        cluster.centres = [wire.encode_centre(np.zeros(wire.WIDTH))]
    for name, unlike in ("d0", 0), ("d0", len(night.state.clusters)), ("d1", 0):
        night.write(r.BacklogReport(name, 1, "scanner", 160, None, is_stray=True, unlike_clusters=unlike))
    return night


def report(night, seed: int = 0) -> Report:
    return Report(noised(tokens(day_of("chat", 60, seed)), seed), night.state.grouping, is_stray=True)


def test_a_stray_is_given_no_more_rehearsal_until_it_has_weighed_the_proposed_centres(night):
    view = Mock(ledger=Mock(state=night.state), slots=24, fingerprints=FingerprintCache())
    view.company, view.allowance = lambda _: night.company, lambda _: 400.0
    companions = Companions(view, Planner(CONFIG, Recipe(), 192, Codec.INT8), Settings())

    def is_wanted() -> bool:
        return "c1" in companions._could_rehearse("d0", pb.CheckInRequest(rehearses=["c1"]))

    view.fingerprints.note("d0", report(night))
    assert is_wanted()
    night.write(r.Regroup(night.state.grouping, {}, [], "", [wire.BLANK]))
    assert not is_wanted()
    view.fingerprints.note("d0", report(night))
    assert is_wanted()


@pytest.mark.parametrize(
    ("steps_for_s", "waits_s"), [(0, HERE_IN_A_LEG_S + HEARING_S), (200, 200 + HERE_IN_A_LEG_S + HEARING_S), (999, 360)]
)
def test_a_census_waits_for_a_stray_to_end_its_rehearsal_but_not_for_ever(night, steps_for_s, waits_s):
    leg = night.assign("d0", is_rehearsal=True)
    reports, regrouper = {"d0": report(night), "d1": report(night, 1)}, Regrouper()
    night.write(regrouper.next_record(night.state, reports, 0))
    reports["d1"] = report(night, 1)
    for now in range(1000):
        leg.heard_at = min(now, steps_for_s)
        if regrouper.next_record(night.state, reports, now):
            break
    assert now == pytest.approx(waits_s, abs=1)
