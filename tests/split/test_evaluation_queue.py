"""Devices that come to measure at a full split server wait their turn there."""

import asyncio

import pytest

from fleettune.split import evaluation_queue
from fleettune.split.evaluation_queue import PATIENCE_S, EvaluationQueue, EvaluationSession
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Crowded


async def come(queue: EvaluationQueue, device: str, ticket_at: float, weights: str = "new") -> asyncio.Task:
    session = EvaluationSession(pb.FixedVersion(weights=weights), pb.EvaluationTicket(expires_at=ticket_at), 8)
    beginning = asyncio.create_task(queue.begin(device, session))
    await asyncio.sleep(0)
    return beginning


async def test_a_voter_with_an_older_ticket_measures_before_those_that_have_waited_longer():
    queue = EvaluationQueue(1, lambda rank: 8)
    await come(queue, "first", 1)
    later, earlier = await come(queue, "later", 3), await come(queue, "earlier", 2)
    queue.end("first")
    await earlier
    assert [*queue.sessions] == ["earlier"]
    queue.end("earlier")
    await later
    assert [*queue.sessions] == ["later"]


async def test_a_version_with_no_room_waits_and_keeps_out_none_that_is_in_use():
    queue = EvaluationQueue(8, lambda rank: 1)
    await come(queue, "a", 1)
    other = await come(queue, "b", 2, weights="old")
    await come(queue, "c", 3)
    assert [*queue.sessions] == ["a", "c"]
    queue.end("a"), queue.end("c")
    await other
    assert [*queue.sessions] == ["b"]


async def test_a_full_queue_turns_away_the_newest_ticket_and_a_devices_earlier_call(monkeypatch):
    monkeypatch.setattr(evaluation_queue, "MOST_WAITING", 1)
    queue = EvaluationQueue(1, lambda rank: 8)
    await come(queue, "a", 1)
    newest, given_up, kept = await come(queue, "b", 3), await come(queue, "c", 2), await come(queue, "c", 2)
    for each in newest, given_up:
        with pytest.raises(Crowded):
            await each
    queue.end("a")
    await kept
    assert [*queue.sessions] == ["c"]


async def test_a_device_that_has_waited_long_or_hung_up_leaves_the_queue(monkeypatch):
    queue = EvaluationQueue(1, lambda rank: 8)
    await come(queue, "a", 1)
    (await come(queue, "hung up", 2)).cancel()
    monkeypatch.setattr(evaluation_queue, "HOLD_S", 0)
    with pytest.raises(Crowded):
        await (await come(queue, "waited", 3))
    queue.end("a")
    assert not queue.sessions


async def test_a_silent_devices_place_goes_to_the_next():
    queue = EvaluationQueue(1, lambda rank: 8)
    await (await come(queue, "silent", 1))
    waiting = await come(queue, "next", 2)
    queue.tidy(queue.sessions["silent"].heard_at + PATIENCE_S)
    await waiting
    assert [*queue.sessions] == ["next"]
