"""A round that is closed under a leg leaves no stored pass to be trained again."""

import asyncio
import threading

from fleettune.device.training.leg import Leg
from fleettune.ledger import records
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.wire.link import GrpcLink
from tests.support.light import CONFIG, check_in
from tests.support.models import random_examples
from tests.support.rig import running_rig


async def test_a_leg_that_its_rounds_close_cuts_off_hands_in_every_pass_that_is_stored(tmp_path):
    is_closed = threading.Event()

    def batches():
        for seed in range(9):
            if seed == 3:
                is_closed.wait(300)
            yield Batch.of(random_examples(CONFIG, 1, seed))

    async with running_rig(tmp_path) as rig:
        state, night = rig.ledger.state, await rig.open_round(["ann"])
        await rig.create_cluster()
        given = await rig.light("ann").get_ticket(check_in())
        leg = Leg(GrpcLink(rig.authority.issue("device", "ann")), BaseModel(SMALL_MODEL), given.opening.ticket)
        training = asyncio.ensure_future(asyncio.to_thread(leg.run, batches()))
        await rig.until(lambda: any(each.stored_steps == 3 for each in state.legs.values()))
        await rig.ledger.propose(records.CloseRound(night, "by hand"))
        await asyncio.sleep(1)  # a step that was still open would bring the receipt by itself
        is_closed.set()
        assert (await given.hand_in(await training)).carried
        await rig.until(lambda: state.devices["ann"].position)
        assert state.devices["ann"].position == 3
