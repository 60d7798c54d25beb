"""Which waiting passes a free engine is given."""

import asyncio
import itertools
from unittest.mock import Mock

import pytest

from fleettune.split.worker import dealer
from fleettune.split.worker.dealer import Dealer, Queue
from fleettune.split.worker.engines import Engines, Process
from fleettune.split.worker.trips import Trip

GROUP = 400


class Worker:
    """Its engines begin busy, and finish a job only when a test says so. Passes linger for longer than a test."""

    def __init__(self, count: int = 1, on_gpus: bool = False) -> None:
        self.engines = Engines(Mock(), Mock(), on_gpus)
        self.engines.ready = [Process(pid, Mock()) for pid in range(count)]
        self.engines.group_positions, self.engines.forward_s = GROUP, 1e6
        self.engines.graph_positions = 10 * GROUP
        for process in self.engines.ready:
            process.running.extend([None] * self.engines._depth)
        self.dealer, self.products, self._ages = Dealer(self.engines), [], itertools.count()

    def queue(self, name: str, passes: int, is_slow: bool = False, is_whole: bool = True) -> Queue:
        """A step that is younger than all before it. Each pass has 50 positions."""

        def begin(process: Process, group: list[Trip]) -> None:
            process.running.append(None)
            self.products.append((name, len(group)))

        queue = Queue(is_slow, opened_at=next(self._ages), begin=begin)
        for leg in range(passes):
            self.dealer.add(queue, Trip((leg, 1), b"", positions=50, patience_s=1))
        if is_whole:
            self.dealer.hasten(queue)
        return queue

    def finish_jobs(self) -> list[tuple[str, int]]:
        """Each engine finishes one. Returns the products that they are then given."""
        self.products = []
        for process in self.engines.ready:
            if process.running:
                process.running.pop()
        self.engines.when_free()
        return self.products


async def test_an_engine_takes_slow_passes_first_and_then_the_oldest_step():
    worker = Worker()
    worker.queue("oldest", 16), worker.queue("younger", 8), worker.queue("slow", 2, is_slow=True)
    products = [each for _ in range(5) for each in worker.finish_jobs()]
    assert products == [("slow", 2), ("oldest", 8), ("oldest", 8), ("younger", 8)]


async def test_few_passes_are_parted_evenly_among_the_engines_that_are_idle():
    worker = Worker(count=4)
    worker.queue("one", 9), worker.queue("other", 3)
    assert worker.finish_jobs() == [("one", 3)] * 3 + [("other", 3)]


@pytest.mark.parametrize(("engines", "passes", "products"), [(12, 9, [3, 3, 3]), (4, 2, [2]), (4, 8, [2, 2, 2, 2])])
async def test_small_passes_are_joined_only_if_each_product_then_has_cores_to_share_it(engines, passes, products):
    worker = Worker(count=engines)
    for process in worker.engines.ready:
        process.shared_positions = 150
    worker.queue("one", passes)
    assert worker.finish_jobs() == [("one", each) for each in products]


async def test_the_cores_are_divided_anew_whenever_an_engine_begins_a_job():
    engines = Engines(engine := Mock(), Mock(), on_gpus=False)
    engines.ready = [Process(pid, Mock()) for pid in range(4)]
    for busy in 1, 2:
        engines.submit(None, 0, print)
        engine.idle_cores.divide.assert_called_with(4, busy=busy)


async def test_a_younger_steps_whole_product_goes_while_the_oldest_gathers_its_passes():
    worker = Worker()
    oldest, _ = worker.queue("oldest", 2, is_whole=False), worker.queue("younger", 8, is_whole=False)
    assert worker.finish_jobs() + worker.finish_jobs() == [("younger", 8)]
    worker.dealer.hasten(oldest)
    assert worker.finish_jobs() == [("oldest", 2)]


async def test_passes_that_wait_for_others_go_forward_when_none_come():
    worker = Worker()
    worker.engines.forward_s = 0.02
    worker.finish_jobs()
    worker.queue("alone", 1, is_whole=False)
    async with asyncio.timeout(30):
        while not worker.products:
            await asyncio.sleep(0.01)


async def test_a_gpu_is_given_a_small_product_only_when_it_is_about_to_idle(monkeypatch):
    monkeypatch.setattr(dealer, "GPU_LINGER_S", 1e6)
    worker = Worker(on_gpus=True)
    worker.queue("small", 2, is_whole=False)
    assert [worker.finish_jobs() for _ in range(2)] == [[], [("small", 2)]]


async def test_a_gpu_that_has_no_room_for_a_graph_is_given_a_product_only_once_it_is_idle():
    worker = Worker(on_gpus=True)
    worker.engines.ready[0].graph_positions = 10 * GROUP - 1
    worker.queue("waiting", 16)
    assert [worker.finish_jobs() for _ in range(3)] == [[], [], [("waiting", 8)]]


@pytest.mark.parametrize("why", ["the sum is sealed", "no engine is left"])
async def test_passes_that_can_no_longer_go_forward_are_given_back(why):
    worker = Worker()
    trips = [*(queue := worker.queue("stranded", 3)).trips]
    if why == "the sum is sealed":
        worker.dealer.withdraw(queue)
    else:
        worker.engines.ready = []
    assert not worker.finish_jobs()
    assert [trip.prediction.result() for trip in trips] == [None] * 3
