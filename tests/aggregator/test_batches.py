"""Jobs that come close together share a call to the store, and a lone one does not wait."""

import asyncio

import pytest

from fleettune.aggregator.batches import GAP_S, Batches
from fleettune.store.blobs.calls import BATCH_BLOBS, BATCH_BYTES
from tests.support.simulation.clock import in_simulated_time


async def run_jobs(sizes: list[int], apart_s: float) -> tuple[list[list[int]], list[float]]:
    """Returns the batches, and each job's wait."""
    sent, loop = [], asyncio.get_running_loop()

    async def work(jobs: list[int]) -> list[int]:
        sent.append(jobs)
        return [-job for job in jobs]

    async def submit(job: int, size: int) -> float:
        await asyncio.sleep(job * apart_s)
        began = loop.time()
        assert await batches.submit(job, size) == -job
        return loop.time() - began

    batches = Batches(work)
    return sent, await asyncio.gather(*(submit(*each) for each in enumerate(sizes)))


@in_simulated_time
async def test_the_updates_of_a_small_fleet_never_wait():
    sent, waits_s = await run_jobs([9] * 20, apart_s=0.3)
    assert len(sent) == 20 and max(waits_s) < 0.01


@in_simulated_time
async def test_a_steady_stream_makes_four_batches_a_second():
    sent, waits_s = await run_jobs([9] * 400, apart_s=0.025)
    assert 40 <= len(sent) <= 46 and max(waits_s) <= GAP_S + 0.01


@in_simulated_time
async def test_jobs_that_each_follow_the_last_ones_result_hardly_wait():
    async def work(jobs: list[int]) -> list[int]:
        return await asyncio.sleep(0.01, jobs)

    batches, began = Batches(work), asyncio.get_running_loop().time()
    for job in range(400):
        await batches.submit(job, 9)
    assert asyncio.get_running_loop().time() - began < 1.2 * 400 * 0.01


@pytest.mark.parametrize("sizes", [[9] * 200, [BATCH_BYTES // 5, 9, 3 * BATCH_BYTES, BATCH_BYTES // 3] * 9])
@in_simulated_time
async def test_no_batch_is_more_than_a_node_takes(sizes):
    sent, _ = await run_jobs(sizes, apart_s=0)
    assert sorted(job for batch in sent for job in batch) == [*range(len(sizes))]
    for batch in sent:
        assert len(batch) == 1 or (len(batch) <= BATCH_BLOBS and sum(sizes[job] for job in batch) <= BATCH_BYTES)


async def test_a_failure_reaches_every_job_of_its_batch_and_a_job_that_is_given_up_harms_no_other():
    async def work(jobs: list[str]) -> list[str]:
        if "bad" in jobs:
            raise OSError("the store")
        return jobs

    batches = Batches(work)
    failed = await asyncio.gather(batches.submit("bad", 1), batches.submit("beside it", 1), return_exceptions=True)
    assert [type(each) for each in failed] == [OSError, OSError]
    given_up, kept = (asyncio.create_task(batches.submit(job, 1)) for job in ("given up", "kept"))
    await asyncio.sleep(0)
    given_up.cancel()
    assert await kept == "kept"
