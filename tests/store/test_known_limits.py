"""Where the start gate cannot tell a safe start from an unsafe one. README.md lists these under "Known issues"."""

import pytest

from fleettune.store.damage import find_damage
from fleettune.store.gate_rules import Report, Step, decide
from tests.store.test_gate_rules import stopped
from tests.store.test_holes import blob_file, fill, stop
from tests.store.test_power_cut import EMPTY, OLD, shortened, steps
from tests.support.store import running_trio

SOUND = {"log": (9, 9, 0), "blobs": (9, 9, 0)}


@pytest.mark.xfail(strict=True, reason="A node cannot tell its own disk from an old copy without both peers.")
def test_a_node_with_a_sound_disk_restarts_while_one_peer_is_down():
    assert decide(stopped(0, **SOUND), [Report(1, "b", is_running=True), None], 2).step is not Step.WAIT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One shortened disk may as well have lost a file.")
def test_the_store_starts_after_a_power_cut_that_only_one_disk_can_explain():
    fetching, behind = stopped(1, blobs=(9, 2, 8), log=(1, 0, 0)), stopped(2, blobs=(2, 3, 0), log=(1, 0, 0))
    assert Step.MARK_END in steps(shortened(0, 4, 8), fetching, behind)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Both may have been fetching from the third.")
@pytest.mark.parametrize("third", [EMPTY, OLD], ids=["empty", "old"])
def test_so_it_does_if_two_can_and_the_third_is_empty_or_far_behind(third):
    assert Step.MARK_END in steps(shortened(0, 4, 8), shortened(1, 4, 7), third)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only a running peer tells a lost file from deleted blobs."
)
async def test_a_stopped_node_sees_that_it_has_lost_a_file_of_messages(tmp_path):
    async with running_trio(tmp_path) as trio:
        await fill(trio)
        stop(trio, 0)
        blob_file(trio, 0).unlink()
        assert find_damage(trio.nodes[0].data_folder)
