"""Bugs that are still open. Each test asserts the right behaviour, and journal/bugs/ has its cause."""

import pytest

from tests.device.test_queue import with_two_nights


@pytest.mark.xfail(strict=True, reason="bug 834", raises=AssertionError)
def test_queue_counts_an_example_once_after_a_retrain(tmp_path):
    machine = with_two_nights(tmp_path, "queue")
    added = sum(each.total() for each in machine.queue.counts().values())
    machine.night()
    assert sum(each.total() for each in machine.queue.counts().values()) == added
