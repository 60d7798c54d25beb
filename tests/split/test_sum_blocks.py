"""Engines share the memory of their sums, but never a block that a job may still write to."""

import asyncio
from itertools import count
from unittest.mock import Mock

from fleettune.split.worker.dealer import Dealer
from fleettune.split.worker.engine import Engine
from fleettune.split.worker.engines import Process
from fleettune.split.worker.sums import OpenSum, SumBlocks
from fleettune.split.worker.trips import Trip


class Bench:
    """Real sums, whose engines finish a backward job only when a test says so."""

    def __init__(self) -> None:
        self.first, self.second, places = Process(1, Mock()), Process(2, Mock()), count(1)
        self._engines = Mock(ready=[self.first], group_positions=1, forward_s=0, on_gpus=False, submit=self._submit)
        self._engines.memory.new = lambda *_: next(places)
        self._blocks, self._jobs = SumBlocks(self._engines, 1, 1), asyncio.Queue()

    async def begin_pass(self, engine: Process):
        """Returns a new sum, the block that its one backward job was given, and a way to finish that job."""
        self._engines.ready, self._engines.with_room = [engine], lambda: [engine]
        shared = {"engines": self._engines, "blocks": self._blocks, "tasks": asyncio, "dealer": Dealer(self._engines)}
        own = OpenSum(id=1, weights=Mock(), **shared)
        await own.forward(Trip((1, 1), b"a pass", 1, 60), 1)
        result = own.backward((1, 1), b"a gradient", 1.0)
        block, job = await self._jobs.get()

        async def finish() -> None:
            job.set_result((engine, [(b"a reply", True)]))
            await asyncio.gather(result, asyncio.sleep(0))

        return own, block, finish

    def _submit(self, _process, _rank, job, *given):
        result = asyncio.Future()
        if job is Engine.forward:
            result.set_result((self._engines.ready[0], ["a prediction"]))
        else:
            self._jobs.put_nowait((given[-2], result))
        return result


async def test_an_abandoned_sums_block_serves_no_other_until_its_last_job_has_ended():
    bench = Bench()
    abandoned, block, finish = await bench.begin_pass(bench.first)
    abandoned.release()
    assert (await bench.begin_pass(bench.first))[1] != block
    await finish()
    assert (await bench.begin_pass(bench.first))[1] == block


async def test_an_engine_takes_anothers_spare_block_before_a_new_one():
    bench = Bench()
    earlier, block, finish = await bench.begin_pass(bench.first)
    await finish()
    earlier.release()
    assert (await bench.begin_pass(bench.second))[1] == block
