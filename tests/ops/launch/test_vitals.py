"""A store node's health does not flap with every write, and still shows a follower that stays behind."""

from itertools import chain, repeat
from types import SimpleNamespace

import pytest

from fleettune.ops.launch.vitals import _level_followers

LEVEL, BEHIND = {"current": True, "active": 1e6}, {"current": False, "active": 1e6}
JUST_OR_NEVER_HEARD, SILENT = {"current": True, "active": 0}, {"current": True, "active": 1e10}


@pytest.mark.parametrize(
    ("first", "then", "is_level"),
    [
        (BEHIND, LEVEL, True),
        (JUST_OR_NEVER_HEARD, LEVEL, True),
        (BEHIND, BEHIND, False),
        (JUST_OR_NEVER_HEARD, JUST_OR_NEVER_HEARD, False),
        (SILENT, SILENT, False),
    ],
)
async def test_a_follower_is_level_if_it_soon_is(first, then, is_level):
    looks = chain([first], repeat(then))

    async def call(*_):
        return {"cluster": {"leader": "a", "replicas": [{"name": "b"} | next(looks)]}}

    _, level = await _level_followers(SimpleNamespace(call=call))
    assert level == ({"b"} if is_level else set())
