"""The quick tier: every test that starts no store, and a few that do and are marked `quick`, less those marked `slow`.

A helper that starts a store calls `skip_if_quick`, so a new test is in the right tier with no marking.
"""

import pytest

_is_left_out = False


def begin(test: pytest.Item) -> None:
    global _is_left_out
    _is_left_out = test.config.getoption("--quick") and not test.get_closest_marker("quick")
    if test.get_closest_marker("slow"):
        skip_if_quick()


def skip_if_quick() -> None:
    if _is_left_out:
        pytest.skip("not in the quick tier")
