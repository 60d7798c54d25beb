"""The check of R28 finds a release that did not wait for a voter with a ticket."""

from unittest.mock import Mock

import pytest

from tests.promises.calls.releases import silence_is_not_consent


@pytest.mark.parametrize(
    ("voted_at", "heard", "outcome", "is_breach"),
    [
        (5, 5, "released", False),
        (15, 4, "released", True),
        (None, 4, "released", True),
        (None, 4, "unmeasured", False),
        (None, 20, "released", False),
    ],
)
def test_a_release_past_a_silent_voter_is_a_breach_in_a_small_fleet(voted_at, heard, outcome, is_breach):
    calls = [{"device": "van", "t0": 1, "sent": {"round": 2}, "got": {"ticket": {}, "cluster": "c1"}}]
    if voted_at:
        calls.append({"device": "van", "t0": voted_at, "sent": {"round": 2, "cluster": "c1", "version": 7}})
    review = {"cluster": "c1", "night": 2, "t": 10, "outcome": outcome, "devices": heard}
    run = Mock(every=lambda _: calls, lines=lambda _: [review], revoked={})
    assert any(silence_is_not_consent(run)) == is_breach
