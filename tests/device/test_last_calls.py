"""The calls with which a device ends its night cost the coordinator one handshake."""

from fleettune.wire import calls
from tests.support.nights import Meddler, night
from tests.support.servers import running_servers, sums


async def test_a_finished_device_offers_to_rehearse_on_the_line_of_its_last_check_in_and_then_hangs_up(tmp_path):
    def note_the_line(call, reply):
        if call is calls.CHECK_IN and reply.HasField("finished"):
            lines.append(link._connections["coordinator"])
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        link, lines = servers.link("a"), []
        await night(servers.device("a", sums(16), Meddler(link, note_the_line)))
        last_check_in, offer = lines
        assert offer is last_check_in and not link._connections
