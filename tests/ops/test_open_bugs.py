"""Open bugs that an operator meets. Each test asserts the right behaviour, and has an entry in journal/bugs."""

import asyncio
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from fleettune.coordinator.releases.evaluation_set import by_results
from fleettune.coordinator.releases.metrics import Results
from fleettune.coordinator.releases.reviews import review_nights
from fleettune.coordinator.releases.verdict import Verdict
from fleettune.coordinator.settings import Settings
from fleettune.device.training import measuring
from fleettune.store.context import running
from tests.support.gate import BAD, GOOD, RIGHT, WRONG, Fleet


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    monkeypatch.setattr(measuring, "losses_under", lambda device, *rest: device.losses_under(*rest))
    with asyncio.Runner() as runner:
        yield Fleet(tmp_path, runner, devices=3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 764")
def test_a_night_that_is_better_in_every_figure_shown_is_released():
    def results(common_loss: float, rare_loss: float, rare_answer: str) -> Results:
        answers = [("common", "common")] * 194 + [(rare_answer, "rare")] * 6
        return Results(np.repeat([common_loss, rare_loss], [194, 6]), np.ones(200), answers, True)

    found = by_results("set", new=results(0.2, 0.2, "rare"), released=results(0.01, 10, ""), base=results(9, 10, ""))
    assert found.outcome == "released", found.why


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 770")
def test_an_evaluation_sets_verdict_comes_within_the_window_though_no_device_votes(fleet):
    fleet.work(RIGHT)
    fleet.now = fleet.state.round.ends_at - 30
    ledger = Mock(state=fleet.state, now=lambda: fleet.now, changed=lambda *_: asyncio.sleep(0))
    ledger.propose = AsyncMock(side_effect=fleet.propose)
    sets = Mock(judge=AsyncMock(return_value=Verdict("released", "the set says so")))

    async def let_the_window_end() -> None:
        async with running(review_nights(Mock(needs_approval=False), ledger, Settings(), sets, lambda: True)):
            while fleet.now < fleet.state.round.ends_at + 1:
                fleet.now += 0.125
                await asyncio.sleep(0)

    fleet.run(let_the_window_end())
    assert [each.outcome for each in fleet.c1.reviews] == ["released"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 831")
def test_the_loss_on_three_devices_examples_is_their_mean_or_is_called_the_middle_one(fleet):
    fleet.night(RIGHT, {"d2": WRONG})
    review = fleet.c1.reviews[-1]
    is_mean = review.losses["all"].loss == pytest.approx((GOOD + GOOD + BAD) / 3)
    assert is_mean or "middle" in review.why or "median" in review.why, review.why
