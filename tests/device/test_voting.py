"""A few examples choose their cluster by a noised vote, which bounds what any coordinator can learn of one."""

import math
from collections import Counter
from random import Random

import pytest

from fleettune.device.training import voting
from fleettune.device.training.choosing import Chooser
from fleettune.errors import UserError
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.support.fingerprints import SKETCHER, held, made_up


@pytest.fixture(autouse=True)
def seeded(monkeypatch):
    monkeypatch.setattr(voting, "DICE", Random(0))


def centres_at(examples: list, grouping: int = 1) -> pb.Centres:
    centres = [wire.encode_centre(SKETCHER.mean([example])) for example in examples]
    return pb.Centres(grouping=grouping, centres=centres, clusters=[f"c{1 + at}" for at in range(len(centres))])


def said(path, examples: list, centres: pb.Centres, losses=None) -> pb.CheckInRequest:
    chooser = Chooser(SKETCHER, held(examples), [""] * len(examples), losses, voting.Ballots(path))
    chooser.describe(request := pb.CheckInRequest(), centres, 0)
    return request


def shares(votes: str) -> dict[str, float]:
    winners = Counter(voting.winner(votes, "abc", voting.DICE) for _ in range(100_000))
    return {name: count / winners.total() for name, count in winners.items()}


@pytest.mark.parametrize("others", ["aaa", "aab", "abc", "ccc", "aabb"])
def test_one_vote_makes_no_cluster_likelier_to_win_than_the_stated_bound(others):
    one, other = shares(others + "a"), shares(others + "b")
    assert 1 < max(abs(math.log(one[name] / other[name])) for name in "abc") + 0.05 < 2.15


def test_four_unanimous_votes_among_three_clusters_win_98_times_in_100():
    assert shares("aaaa")["a"] > 0.98


@pytest.mark.parametrize("count", [4, 5, wire.TELLING - 1])
def test_made_up_centres_tell_one_of_a_few_examples_from_another_only_within_the_bound(tmp_path, count):
    """The coordinator knows the others, which are evenly split, so the secret's vote would decide."""
    secrets, tries = made_up(Random(1), 2), 300
    others, centres = (secrets * count)[: count - 1], centres_at(secrets)
    one, other = (
        Counter(said(tmp_path / f"{at}.{n}", [*others, secret], centres).SerializeToString() for n in range(tries))
        for at, secret in enumerate(secrets)
    )
    assert one.keys() == other.keys() and len(one) == 2
    assert 0.5 < max(abs(math.log(one[answer] / other[answer])) for answer in one) < 2.0


def test_examples_vote_once_however_often_they_are_asked_and_the_device_restarts(tmp_path):
    examples, path = made_up(Random(2), 9), tmp_path / "votes"
    first = said(path, examples[:6], centres_at(examples[:3])).cluster
    for grouping in range(2, 40):
        some = Random(grouping).sample(examples, 7)
        assert said(path, some, centres_at(some[:3], grouping)).cluster == first
    renamed = pb.Centres(grouping=1, centres=centres_at(examples[:2]).centres, clusters=["c8", "c9"])
    assert said(path, examples, renamed) == pb.CheckInRequest(grouping=1)


def test_a_few_examples_are_measured_under_every_release_whatever_they_are_like(tmp_path):
    def losses(clusters, examples):
        asked.append([*clusters])
        return {name: [float(name != "c6")] * len(examples) for name in clusters}

    asked, centres = [], centres_at(made_up(Random(3), 6))
    centres.released.extend(centres.clusters)
    assert said(tmp_path / "votes", made_up(Random(3), 1) * 12, centres, losses).cluster == "c6"
    assert asked == [[*centres.clusters]]


@pytest.mark.parametrize(("text", "why"), [('{"format": 2}', "does not know"), ('{"format": 1, "res', "damaged")])
def test_a_record_of_votes_that_cannot_be_read_is_refused_and_left_alone(tmp_path, text, why):
    (path := tmp_path / "votes").write_text(text)
    with pytest.raises(UserError, match=why):
        said(path, made_up(Random(4), 4), centres_at(made_up(Random(4), 2)))
    assert path.read_text() == text
