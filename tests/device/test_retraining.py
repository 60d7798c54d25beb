"""`retrain` teaches only examples that are not in the adapter."""

import asyncio
from collections import Counter

import pytest

from fleettune.device.queue import Queue
from fleettune.ledger.rules import KEPT_ROUNDS
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from tests.device.test_queue import with_two_nights
from tests.support.examples import Machine, numbered
from tests.support.nights import Meddler
from tests.support.placing import chats, declare
from tests.support.servers import running_servers, sums


def order_for(machine: Machine, night: int) -> pb.Retrain:
    """For the latest leg."""
    leg = max(machine.ledger.answered)
    return pb.Retrain(number=leg, last_leg=leg, cluster="c1", round=night)


@pytest.mark.parametrize("source", ["queue", "files"])
def test_retrained_examples_are_ordered_again_only_while_their_first_night_is_set_aside(tmp_path, source):
    (machine := with_two_nights(tmp_path, source)).queue.add(numbered([21]))
    assert machine.night() == [11, 13, 15, 21]
    (first,), machine.ledger.retrains = machine.ledger.retrains, [order_for(machine, 3)]
    assert machine.night() == [21]
    machine.ledger.night += KEPT_ROUNDS - 3
    assert machine.night() == []
    machine.ledger.retrains.append(first)
    assert machine.night() == [11, 13, 15]


def test_an_order_is_for_retrained_examples_whose_first_night_was_set_aside_again_before_it(tmp_path):
    (machine := with_two_nights(tmp_path, "queue")).queue.add(numbered([21]))
    assert machine.night() == [11, 13, 15, 21]
    (order := order_for(machine, 3)).also_set_aside.extend(each.number for each in machine.ledger.retrains)
    machine.ledger.retrains = [order]
    assert (machine.night(), machine.night()) == ([11, 13, 15, 21], [])


def test_retrained_examples_are_ordered_again_after_their_first_order_has_grown_too_old_to_keep(tmp_path):
    (machine := with_two_nights(tmp_path, "files")).ledger.night += KEPT_ROUNDS - 1
    machine.night()
    machine.ledger.retrains = [order_for(machine, machine.ledger.night)]
    assert machine.night() == [11, 13, 15]


@pytest.mark.parametrize("nights_between", [0, 1])
def test_an_order_that_is_repeated_after_a_restore_leaves_out_what_the_restore_undid(tmp_path, nights_between):
    (machine := Machine(tmp_path)).queue.add(numbered(range(80)))
    machine.night(most_legs=1)
    backup, order, machine.ledger.night = machine.ledger.backup(), order_for(machine, 1), 0
    machine.night()
    machine.ledger.retrains = [pb.Retrain(number=order.number, last_leg=2**60, cluster="c1", round=1)]
    assert len(machine.night()) == 80
    machine.ledger.restore(backup)
    trained = machine.night() if nights_between else []
    machine.ledger.retrains = [order]
    assert sorted(trained + machine.night() + machine.night()) == list(range(80))


async def test_an_order_that_lapses_after_the_device_has_read_it_is_not_followed(tmp_path):
    def lapse_at_the_first_check_in(call, reply):
        made.append(call)
        if call in (calls.HELLO, calls.CHECK_IN):
            reply.commanded_in = int(calls.CHECK_IN in made)
        if call is calls.HELLO and not reply.commanded_in:
            reply.retrains.add(number=1, last_leg=2**60, cluster="c1", round=1)
        return reply

    made = []
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        for after, link in enumerate([None, Meddler(servers.link("a"), lapse_at_the_first_check_in)]):
            await servers.open_round(["a"])
            await asyncio.to_thread(servers.device("a", sums(20 + 20 * after), link).night, after)
            await servers.until(lambda: servers.ledger.state.reviewed)
        assert servers.ledger.state.devices["a"].position == 40


@pytest.mark.parametrize("source", ["queue", "files"])
def test_queue_counts_each_example_once_while_an_order_stands_lapses_and_is_followed(tmp_path, source):
    def total():
        return sum(machine.queue.counts().values(), Counter())

    (machine := with_two_nights(tmp_path, source)).night(most_legs=0)
    assert total() == {"saved": 9, "waiting": 3}
    order = machine.ledger.retrains.pop()
    assert (machine.night(), total()) == ([], {"saved": 12})
    machine.ledger.retrains.append(order)
    assert (machine.night(), total()) == ([11, 13, 15], {"saved": 12})
    machine.ledger.retrains.append(order_for(machine, machine.ledger.night))
    assert (machine.night(most_legs=0), total()) == ([], {"saved": 9, "waiting": 3})


async def test_a_device_that_only_retrains_a_former_task_stays_in_the_cluster_of_its_present_one(tmp_path):
    def order_the_first_night(call, reply):
        if call is calls.HELLO:
            reply.retrains.add(number=1, last_leg=2**60, cluster="c1", round=1)
        return reply

    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await declare(servers, "sums", sums(20)), await declare(servers, "chat", chats(20))
        state, ordering = servers.ledger.state, Meddler(servers.link("a"), order_the_first_night)
        for after, (task, pairs) in enumerate({"sums": sums(20), "chat": chats(20), "": []}.items()):
            Queue(tmp_path / "a").add(pairs, task)
            await servers.open_round(["a"])
            await asyncio.to_thread(servers.device("a", [], None if task else ordering).night, after)
            await servers.until(lambda: state.reviewed)
        assert (state.devices["a"].position, state.devices["a"].cluster) == (60, "c2")
