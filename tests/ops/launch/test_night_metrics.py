"""A coordinator's metrics call a device done only if `status` does."""

from types import SimpleNamespace

from fleettune.ledger.records import BacklogReport
from fleettune.ops.launch import vitals
from fleettune.ops.launch.monitor import Reading
from fleettune.wire.refusals import Reason
from tests.support.states import Script


def test_a_device_that_was_refused_is_not_done():
    script, reading = Script("done", "small", "silent"), Reading()
    script.report_backlog("done", 8)
    script.hand_in(script.assign("done"), at=0)
    script.write(BacklogReport("small", 1, "scanner", 100, None, Reason.TOO_SMALL))
    vitals._night(reading, SimpleNamespace(state=script.state, now=lambda: 0.0))
    [devices] = [each for each in reading.metrics if each.name == "fleettune_devices"]
    counts = {each.labels["state"]: each.value for each in devices.samples if each.value}
    assert counts == {"done": 1, "refused": 1, "unheard": 1}
