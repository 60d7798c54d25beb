"""Where the start gate cannot tell a safe start from an unsafe one. README.md lists these under "Known issues"."""


import pytest

from fleettune.store.gate_rules import Report, Step, decide
from tests.store.test_gate_rules import starters, stopped

SOUND = {"log": (9, 9, 0), "blobs": (9, 9, 0)}


@pytest.mark.xfail(strict=True, reason="A node cannot tell its own disk from an old copy without both peers.")
def test_a_node_with_a_sound_disk_restarts_while_one_peer_is_down():
    assert decide(stopped(0, **SOUND), [Report(1, "b", is_running=True), None], 2).step is not Step.WAIT


@pytest.mark.xfail(
    strict=True, reason="Neither disk has all committed messages as such, and Raft logs are not spliced."
)
def test_a_node_can_lead_after_the_leaders_disk_is_lost_during_a_catch_up():
    behind, fetching = stopped(1, blobs=(6, 3, 0), log=(1, 0, 0)), stopped(2, blobs=(9, 1, 4), log=(1, 0, 0))
    if decide(fetching, [stopped(0), behind], 2).step is not Step.COPY:
        newest = max(starters([stopped(0), behind, fetching]), key=lambda each: each.position("blobs"))
        assert newest.holdings["blobs"].is_whole
