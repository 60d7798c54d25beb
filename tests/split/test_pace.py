"""One device does not set the pace of its cluster's quick lane."""

import time

import pytest

from fleettune.aggregator import lanes
from fleettune.split.slot import Exchange, Slot
from fleettune.wire import fleet_pb2 as pb

USUAL_S = 1.0


@pytest.mark.xfail(strict=True, reason="a device may take three times as long as others, and miss one step in three")
@pytest.mark.parametrize("turnarounds_s", [(2.9, 2.9, 2.9), (1, 1, 60)], ids=["just in time", "one in three late"])
async def test_a_device_that_dawdles_does_not_set_the_quick_lanes_pace(turnarounds_s):
    slot, waited_s = Slot(pb.Ticket(leg=1)), []
    for turnaround_s in turnarounds_s * 10:
        is_quick = lanes.lane_for(slot.turnaround_s, USUAL_S) == 0
        waited_s.append(min(turnaround_s, lanes.patience_s(0, USUAL_S)) if is_quick else USUAL_S)
        slot.note_gradient(Exchange(None, predicted_at=time.monotonic() - turnaround_s))
    assert sum(waited_s) < 1.5 * USUAL_S * len(waited_s)
