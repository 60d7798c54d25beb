"""Whom an aggregator lets in."""

from unittest.mock import Mock

import pytest

from fleettune.aggregator.intake import MAX_WAITING, Intake
from fleettune.wire.calls import HAND_IN
from fleettune.wire.refusals import Crowded


async def test_an_owner_that_is_behind_with_its_sums_sends_updates_on_until_it_has_caught_up():
    intake = Intake(Mock(), Mock(), Mock(), slots=4)
    with intake.giving_way(MAX_WAITING - 1):
        async with intake.admit("first", HAND_IN):
            with pytest.raises(Crowded):
                await intake.admit("second", HAND_IN).__aenter__()
    async with intake.admit("first", HAND_IN), intake.admit("second", HAND_IN):
        assert intake.arriving == {"first", "second"}
