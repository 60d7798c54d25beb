from unittest.mock import Mock

from fleettune.coordinator.fleet_view import FleetView
from fleettune.store.presence import Member, Sizes


def test_no_work_goes_to_a_split_server_that_would_refuse_what_devices_are_told_to_send():
    sizes = {"same": Sizes(384, 16), "more": Sizes(512, 32), "short": Sizes(192, 32), "small": Sizes(512, 8)}
    members = [Member("split", name, "", 1, sizes=each) for name, each in sizes.items()]
    view = FleetView(Mock(), Mock(), Mock(serving=lambda: members), Mock(), Sizes(384, 16))
    assert [server.name for server in view.fit_servers()] == ["same", "more"]
