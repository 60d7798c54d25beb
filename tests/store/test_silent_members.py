"""A server whose heartbeats stop is soon found silent, and one that is only busy is not."""

from types import SimpleNamespace

import msgspec
import pytest

from fleettune.ledger.versioning import with_version
from fleettune.store import presence
from fleettune.store.presence import Member, Roster


class Listener:
    def __init__(self, monkeypatch) -> None:
        self.now, self.roster = 0.0, Roster()
        monkeypatch.setattr(presence, "time", SimpleNamespace(monotonic=lambda: self.now))

    def hear(self, gaps_s: list[float], **workers: int) -> None:
        for gap_s in gaps_s:
            self.now += gap_s
            for name, worker in workers.items():
                member = Member("split", name, name, 1, peer_address=f"{name}-peer", worker=worker)
                self.roster._hear(with_version(msgspec.msgpack.encode(member)))


@pytest.mark.parametrize(
    ("gaps_s", "patience_s"),
    [([1] * 9, 2.2), ([1, 1.6, 1], 3.2), ([1, 5, 1], 4), ([1, 60, 1], 2.2), ([1, 2] + [1] * 600, 2.2)],
    ids=["punctual", "busy", "swamped", "back from an outage", "busy long ago"],
)
def test_a_server_gets_twice_its_longest_recent_gap_before_it_counts_as_silent(monkeypatch, gaps_s, patience_s):
    listener = Listener(monkeypatch)
    listener.hear(gaps_s, a=1)
    listener.now += patience_s - 0.1
    assert not listener.roster.is_lost("a")
    listener.now += 0.2
    assert listener.roster.is_lost("a")


def test_a_silent_server_is_given_up_with_its_silent_neighbours_until_they_beat_again(monkeypatch):
    listener = Listener(monkeypatch)
    listener.hear([1, 1], called=1, silent=1, beating=1, elsewhere=2)
    listener.hear([1], beating=1)
    assert not listener.roster.give_up_if_lost("called-peer")
    listener.hear([1, 1], beating=1)
    assert not listener.roster.give_up_if_lost("beating-peer") and len(listener.roster.alive()) == 4
    assert listener.roster.give_up_if_lost("called-peer")
    assert [each.name for each in listener.roster.alive()] == ["beating", "elsewhere"]
    listener.hear([0.1], called=1)
    assert "called" in [each.name for each in listener.roster.alive()]
