"""A census does not count the store's outage as the time that it gives strays to answer."""

import asyncio
import time
from unittest.mock import Mock

import pytest

from fleettune.coordinator.clusters.clustering import FOR_CENSUS, centres_message, is_first_call, why_wait
from fleettune.coordinator.clusters.fingerprints import FingerprintCache, Report
from fleettune.coordinator.clusters.regrouping import HEARING_S, keep_clusters
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.settings import Settings
from fleettune.ledger import records
from fleettune.store.context import running
from tests.support.fleets import Fleet, SimulatedDevice, noised
from tests.support.simulation.clock import in_simulated_time
from tests.support.tasks import day_of, declare


@pytest.mark.parametrize("out_from", [0, 1], ids=["as centres are proposed", "in the hearing"])
@in_simulated_time
async def test_strays_that_answer_after_the_stores_outage_found_their_cluster(out_from):
    declare(fleet := Fleet(), "route", day_of("route", 100))
    fleet.begin_night("ab")
    devices = {name: SimulatedDevice(day_of("chat", 200, seed), seed) for seed, name in enumerate("ab")}
    state, heard, began, out_until = fleet.state, FingerprintCache(), time.monotonic(), HEARING_S + 8

    def now() -> float:
        return time.monotonic() - began

    async def latest() -> None:
        await asyncio.sleep(out_until - now() if out_from <= now() < out_until else 0)

    async def propose(record) -> None:
        await latest()
        fleet.write(record)

    def call() -> None:
        for name, device in devices.items():
            heard.note(name, Report.of(device.check_in(centres_message(state)), state.grouping))

    for name in devices:
        fleet.stray(name, b"")
    call()
    view = Mock(ledger=Mock(state=state, now=now, latest=latest, propose=propose), fingerprints=heard)
    view.census = FleetCensus(round=state.round.number, enrolled=2, reported=2)
    view.centres = Mock(restored=lambda state: state, to_store=lambda record, _: record)
    async with running(keep_clusters(view, Settings(discover_tasks=True), lambda: True)):
        await asyncio.sleep(out_until + 5)
        call()
        await asyncio.sleep(1)
    assert len(state.centres) == 2


def test_strays_that_were_silent_throughout_a_hearing_get_another_census():
    declare(fleet := Fleet(), "route", day_of("route", 100))
    fleet.begin_night("ab")
    state, device = fleet.state, SimulatedDevice(day_of("chat", 200), 0)
    for name in "ab":
        fleet.stray(name, noised(device.examples.some(0, 200), ord(name)))
    fleet.regroup(), fleet.regroup()
    (request := device.check_in(centres_message(state))).has_waited = True
    assert why_wait(request, state.devices["a"], state, may_founders_come=False, now=0) == FOR_CENSUS


def chatting_strays() -> tuple[Fleet, dict[str, SimulatedDevice]]:
    """Two devices with a new task have asked for a census, and have been silent since its centres were proposed."""
    declare(fleet := Fleet(), "route", day_of("route", 100))
    fleet.begin_night("ab")
    devices = {name: SimulatedDevice(day_of("chat", 200, seed), seed) for seed, name in enumerate("ab")}
    for name in devices:
        call(fleet, name, devices[name])
    fleet.regroup(), fleet.regroup()
    assert not fleet.state.proposed and len(fleet.state.centres) == 1
    return fleet, devices


def call(fleet: Fleet, name: str, device: SimulatedDevice) -> str | None:
    """Returns what it must wait for."""
    state = fleet.state
    request = device.check_in(centres_message(state))
    fleet.reports[name] = Report.of(request, state.grouping)
    why = why_wait(request, state.devices[name], state, may_founders_come=False, now=0)
    if is_first_call(request, state.devices[name]):
        fleet.write(records.BacklogReport(name, state.round.number, "", 200, None, is_stray=True))
    device.waited.add(device.chooser.run_at(0))
    return why


def test_strays_that_missed_a_hearing_found_their_cluster_though_they_come_back_one_by_one():
    fleet, devices = chatting_strays()
    for callers in ("a", "a", "ab", "ab", "ab"):
        for name in callers:
            why = call(fleet, name, devices[name])
            assert why == FOR_CENSUS or len(fleet.state.centres) == 2
        if record := fleet.regrouper.next_record(fleet.state, fleet.reports, 0):
            fleet.write(record)
    assert len(fleet.state.centres) == 2


def test_a_stray_that_misses_every_hearing_does_not_keep_the_round_open():
    fleet, devices = chatting_strays()
    assert [call(fleet, name, devices[name]) for name in "ab"] == [FOR_CENSUS] * 2
    fleet.regroup(), fleet.regroup()
    assert [call(fleet, name, devices[name]) for name in "ab"] == [None] * 2
