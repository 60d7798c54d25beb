from tests.security.fuzzing import fuzz
from tests.support.rig import running_rig

EACH = 10_000
REASONS = {
    "Hello": {"malformed"},
    "Catalogue": {"malformed"},
    "Fetch": {"malformed"},
    "CheckIn": {"malformed"},
    "Join": {"malformed", "bad_token"},
    "Open": {"malformed", "forged"},
    "Forward": {"malformed", "stale_stamp", "over_ticket", "not_finite"},
    "Backward": {"malformed", "stale_stamp", "not_finite", "impossible_gradient"},
    "Close": {"malformed", "stale_stamp"},
    "HandIn": {"malformed", "forged", "not_finite"},
}
"""Each must be seen, so that the deepest checks are known to be reached."""


async def test_every_malformed_message_is_refused_and_no_server_crashes_or_grows(tmp_path):
    async with running_rig(tmp_path) as rig:
        found = await fuzz(rig, EACH)
    assert {call: set(outcomes) for call, outcomes in found["outcomes"].items()} == REASONS
    assert all(outcomes.total() == EACH for outcomes in found["outcomes"].values())
    assert not found["trouble"]
    for server, readings in found["memory_mb"].items():  # the good legs between the attacks warm the caches at first
        assert readings[-1] < max(readings[:5]) + 15, (server, readings)
