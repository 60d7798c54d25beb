"""F4 excuses no more parked lines than a lost disk and a rewritten file explain."""

from types import SimpleNamespace

import pytest

from tests.promises.calls.stalls import most_parked


@pytest.mark.parametrize(
    ("lost", "rewritten", "most", "if_sorted"),
    [(15, 12, 150, 150), (25, 12, 250, 0), (15, 22, 0, 0), (19, 22, 150, 150)],
)
def test_only_lines_from_before_a_device_has_caught_up_may_be_parked(lost, rewritten, most, if_sorted):
    nights = range(0, 50, 10)
    events = [{"data": "a", "t": t + 1, "examples": range(100)} for t in nights]
    events.append({"rewritten": "a", "t": rewritten, "lines": 150})
    run = SimpleNamespace(
        during=lambda *_: [{"t": lost, "disk": "empty"}],
        lines=lambda _: [{"t": t + 10} for t in nights],
        last_check_ins=lambda _, before: [{"t0": before - 2}],
        noted=lambda key: [each for each in events if key in each],
    )
    assert (most_parked(run, "a", 50), most_parked(run, "b", 50)) == (most, 0)
    events[-1]["is_sorted"] = True
    assert most_parked(run, "a", 50) == if_sorted
