from unittest.mock import Mock

import pytest

from fleettune.coordinator.fleet_view import FleetView
from fleettune.store.presence import Member, Sizes


def fit_among(servers: list[Member], aggregators: list[Member]) -> list[str]:
    ledger = Mock(state=Mock(clusters={"c1": Mock(owner="owner")}))
    view = FleetView(ledger, Mock(), Mock(serving=lambda: servers), Mock(alive=lambda: aggregators), Sizes(384, 16))
    return [server.name for server in view.fit_servers()]


def test_no_work_goes_to_a_split_server_that_would_refuse_what_devices_are_told_to_send():
    sizes = {"same": Sizes(384, 16), "more": Sizes(512, 32), "short": Sizes(192, 32), "small": Sizes(512, 8)}
    members = [Member("split", name, "", 1, sizes=each) for name, each in sizes.items()]
    assert fit_among(members, []) == ["same", "more"]


@pytest.mark.parametrize(
    ("aggregator", "unanswering", "fit"), [("owner", "a", "b"), ("standby", "a", "ab"), ("owner", "ab", "ab")]
)
def test_no_work_goes_to_a_split_server_that_an_owner_cannot_reach_if_there_is_another(aggregator, unanswering, fit):
    word = Member("aggregator", aggregator, "", 1, unanswering=[*unanswering])
    assert fit_among([Member("split", name, "", 1) for name in "ab"], [word]) == [*fit]
