"""A split server that has never seen a device takes its ticket's word that it is slow, until it has timed a pass."""

from fleettune.wire import fleet_pb2 as pb
from tests.support.orders import a_step
from tests.support.slot_pool import pool_of


async def test_a_slow_devices_first_gradient_at_a_new_server_is_waited_for_as_a_slow_one():
    pool, _ = pool_of(0, patience_s=2)
    step = a_step(quick_s=0.6, patience_s=2)
    slow = pool.admit(pb.Ticket(device="slow", leg=1, is_slow=True))
    other = pool.admit(pb.Ticket(device="other", leg=2))
    assert step.admits(slow.turnaround_s)
    assert step.patience_for(slow.turnaround_s) == 2 > step.patience_for(other.turnaround_s)
    slow.turnarounds_s.append(0.1)
    assert not step.is_slow(slow.turnaround_s)
