"""Callers with no ticket cost a split server little memory."""

from fleettune.wire.door import Door
from tests.support.servers import running_servers

CALM = 300
"""As many as the flood benchmark's calm run has."""


async def test_a_barge_gets_few_more_connections_than_a_calm_crowd(tmp_path, monkeypatch):
    """Each costs about 200 KB, and they are all that a barge adds. They are counted, since readings of memory vary."""
    doors, open_door = [], Door.open
    monkeypatch.setattr(Door, "open", lambda door, listen: doors.append((listen, door)) or open_door(door, listen))
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.until(lambda: servers.contexts["split"].listen in dict(doors))
    assert dict(doors)[servers.contexts["split"].listen]._places <= 1.25 * CALM
