"""Where the start gate cannot tell a safe start from an unsafe one. README.md lists these under "Known issues"."""

import pytest

from fleettune.store.gate_rules import Report, Step, decide
from tests.store.test_gate_rules import stopped

SOUND = {"log": (9, 9, 0), "blobs": (9, 9, 0)}


@pytest.mark.xfail(strict=True, reason="A node cannot tell its own disk from an old copy without both peers.")
def test_a_node_with_a_sound_disk_restarts_while_one_peer_is_down():
    assert decide(stopped(0, **SOUND), [Report(1, "b", is_running=True), None], 2).step is not Step.WAIT
