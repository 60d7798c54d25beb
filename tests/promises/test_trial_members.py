"""The check of a trial's share counts the devices that the ledger does."""

from unittest.mock import Mock

from tests.promises.calls.releases import _members


def test_a_trials_share_is_of_recent_trainers_and_holders_that_are_not_revoked():
    nights = {"recent": 9, "revoked": 9, "long gone": 1}
    updates = [{"device": name, "cluster": "c1", "night": night, "t": night} for name, night in nights.items()]
    calls = {"Hello": [], "Holdings": [{"device": "holder", "t": 1, "sent": {"holdings": [{"cluster": "c1"}]}}]}
    run = Mock(every=calls.get, updates=lambda: updates, lines=lambda _: updates, revoked={"revoked": 10})
    assert _members(run, "c1", 11) == {"recent", "holder"}
