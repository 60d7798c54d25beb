"""Under a block codec a pass's first reply has 16 tokens for each answer, and its second has what the loss needs."""

import asyncio

import numpy as np
import pytest

from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, encoded_size
from fleettune.wire import calls
from tests.support.models import random_examples
from tests.support.split_bench import running_bench


@pytest.mark.parametrize("codec", [Codec.INT8, Codec.INT4], ids=lambda codec: codec.name)
async def test_the_middle_trip_has_64_bytes_an_answer_and_the_loss_is_still_reported(tmp_path, codec):
    async with running_bench(tmp_path) as bench:
        config = bench.servers.base.config
        passes = [random_examples(config, 4, seed) for seed in range(4)]
        leg, replies = bench.leg("a", codec=codec, skips=1), {calls.FORWARD: [], calls.BACKWARD: []}

        def call_twice(call, request, size=0, once=leg._call):
            """As if each first reply had been lost."""
            reply = once(call, request, size)
            if call in replies:
                assert once(call, request, size) == reply
                replies[call].append(reply)
            return reply

        leg._call = call_twice
        async with bench.owner().stepping(leg):
            update = await asyncio.to_thread(leg.run, map(Batch.of, passes))

        answers = [Batch.of(examples).layout.answer_positions for examples in passes]
        hidden_sizes = [encoded_size((count, config.width), Codec.INT4) for count in answers]
        assert [len(reply.prediction) for reply in replies[calls.FORWARD]] == [64 * count for count in answers]
        assert not any(reply.hidden for reply in replies[calls.FORWARD])
        assert [len(reply.hidden) for reply in replies[calls.BACKWARD]] == [hidden_sizes[0], 0, hidden_sizes[2], 0]
        assert update.loss == pytest.approx(np.mean(bench.expected(passes)[0][::2]), rel=0.02)
