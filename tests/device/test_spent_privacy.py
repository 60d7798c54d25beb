"""An example enters one fingerprint or one vote, and neither if it names its task."""

from copy import deepcopy
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleettune.device.disk import Disk
from fleettune.device.examples.encoding import Examples
from fleettune.device.placing import Placing
from fleettune.device.queue import Queue
from fleettune.device.training import fingerprint, voting
from fleettune.device.training.choosing import Chooser
from fleettune.ledger import records
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from tests.device.test_placing import night, two_tasks
from tests.support.fleets import ENCODER, SKETCHER
from tests.support.placing import chats, declare
from tests.support.servers import sums

CENTRES = pb.Centres(
    grouping=1,
    centres=[wire.encode_centre(SKETCHER.mean(Examples.of(each(40), ENCODER).some(0, 40))) for each in (sums, chats)],
    clusters=["c1", "c2"],
    labels={"chat": "c2"},
    founded_at={"c1": 1.0, "c2": 2.0},
)


@pytest.fixture
def spent(monkeypatch):
    """An example's tokens, for each fingerprint or vote that it enters."""
    entered, make, vote = [], fingerprint.fingerprint, Chooser._votes

    def noted(examples):
        entered.extend(tuple(each[0]) for each in examples)
        return examples

    monkeypatch.setattr(fingerprint, "fingerprint", lambda sketcher, examples: make(sketcher, noted(examples)))
    monkeypatch.setattr(Chooser, "_votes", lambda self, examples, centres: vote(self, noted(examples), centres))
    monkeypatch.setattr(voting, "DICE", Random(0))
    return entered


def check_in(folder, pairs, task="", centres=CENTRES):
    """The examples' clusters, and the fingerprint, from a device that has just started."""
    (disk := Disk(folder)).prepare()
    placing = Placing(Mock(), Mock(), BaseModel(SMALL_MODEL), disk, Mock(), pb.HelloReply())
    placing.centres, examples, tasks = centres, Examples.of(pairs, ENCODER), [task] * len(pairs)
    clusters = placing.clusters_of(examples, tasks)
    placing.read(backlog := SimpleNamespace(cluster=clusters[0], examples=examples, tasks=tasks, held_back=()))
    placing.describe(request := pb.CheckInRequest(), backlog, 0)
    return set(clusters), request.fingerprint


@pytest.mark.parametrize(
    "nights", [[(0, 10), (0, 40)], [(0, 40), (30, 40)], [(0, 40), (35, 47), (40, 80)], [(0, 10), (10, 20), (0, 20)]]
)
def test_an_example_enters_one_vote_or_one_fingerprint_however_many_wait_with_it(tmp_path, spent, nights):
    for first, stop in nights:
        assert check_in(tmp_path, chats(80)[first:stop])[0] == {"c2"}
    assert len(spent) == len(set(spent)) == max(stop for _, stop in nights)


@pytest.mark.parametrize("task", ["chat", "unknown"])
@pytest.mark.parametrize("count", [10, 40])
def test_examples_that_name_their_task_enter_no_vote_and_no_fingerprint(tmp_path, spent, task, count):
    assert check_in(tmp_path, chats(count), task) == ({CENTRES.labels.get(task, "")}, wire.BLANK)
    assert not spent


def test_votes_are_remembered_as_long_as_fingerprints(tmp_path):
    ballots = voting.Ballots(tmp_path / "votes")
    for digests in range(10), range(10, 32_768):
        ballots.elect(digests, ["c1", "c2"], lambda voters: ["c1"] * len(voters))
    assert 0 in ballots.voters()


@pytest.mark.parametrize("labels", [{}, {"route": "c2"}], ids=["unnamed", "named otherwise"])
@pytest.mark.parametrize("count", [10, 40])
def test_a_cluster_that_was_chosen_before_a_restore_is_not_taken_for_its_namesake(tmp_path, spent, count, labels):
    check_in(tmp_path, chats(count))
    restored = deepcopy(CENTRES)
    for refounded, chosen in ("c1", "c2"), ("c2", ""):
        restored.founded_at[refounded] = 9.0
        if refounded == "c2":
            restored.labels.clear(), restored.labels.update(labels)
        assert check_in(tmp_path, chats(10), centres=restored)[0] == {chosen} and len(spent) == count


@pytest.mark.parametrize("since", ["an upgrade", "a retirement"])
async def test_a_few_examples_with_no_vote_follow_their_cluster_or_wait_and_never_join_the_last_one(tmp_path, since):
    async def trained(pairs):
        Queue(tmp_path / "a").add([{"prompt": prompt, "completion": answer} for prompt, answer in pairs])
        return await night(servers, a=[])

    async with two_tasks(tmp_path) as servers:
        assert (await trained(sums(40)), await trained(chats(40))) == ({"c1": 40}, {"c2": 40})
        if since == "an upgrade":
            (tmp_path / "a/fingerprint.votes").unlink()  # 0.2.0 did not note where it placed an example
            assert not await trained(sums(12)) and servers.ledger.state.devices["a"].excuse == "too_few_examples"
            assert await trained(sums(12, seed=12)) == {"c1": 24}
        else:
            await declare(servers, "heir", sums(20))
            await servers.ledger.propose(records.Retire("c1", "", "c3"))
            assert await trained(sums(12)) == {"c3": 12}


@pytest.mark.parametrize("count", [10, 40])
def test_a_few_examples_follow_their_tasks_name_through_a_rebase_without_a_second_vote(tmp_path, spent, count):
    check_in(tmp_path, chats(count))
    rebased = deepcopy(CENTRES)
    rebased.clusters[:] = "c3", "c4"
    rebased.founded_at.clear(), rebased.founded_at.update(c3=8.0, c4=9.0)
    for labels, chosen in ({"sums": "c3"}, ""), ({"sums": "c3", "chat": "c4"}, "c4"):
        rebased.labels.clear(), rebased.labels.update(labels)
        assert check_in(tmp_path, chats(10), centres=rebased)[0] == {chosen} and len(spent) == count
