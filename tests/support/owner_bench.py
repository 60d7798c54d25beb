"""One cluster's owner, with a ledger and holders in this process."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from fleettune.aggregator import owner
from fleettune.aggregator.cadence import Cadence
from fleettune.aggregator.intake import Intake
from fleettune.aggregator.sweep import garbage
from fleettune.model.adapter import of_layers
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.store.blobs import key_of
from fleettune.store.context import running
from fleettune.wire.steps import CountedPass, Outcome
from tests.support.models import random_adapter
from tests.support.states import Script
from tests.support.workers import PlainWorkers

CONFIG = ModelConfig(layers=3, width=32, mlp_width=48, heads=2, kv_heads=1, head_dim=16, vocab=50, eos_id=0)
CHANGE = of_layers(random_adapter(CONFIG, 4), range(1))


class Workers(PlainWorkers):
    """They have passes for so many steps, whose gradients are ten times as large in every other value."""

    def __init__(self) -> None:
        super().__init__(CONFIG)
        self.random, self.leg, self.passes_left = np.random.default_rng(0), 0, 0

    def take_passes(self, step, callee):
        passes = [CountedPass(each.leg, 16) for each in callee.legs if each.leg == self.leg and self.passes_left]
        self.passes_left -= len(passes)
        return Outcome(passes=passes)

    def gradient(self):
        size = len(self.parameters)
        return (self.random.standard_normal(size) * (1 + 9 * (np.arange(size) % 2))).astype(np.float32)


class Bench:
    """Real rules and real owners of c1, with the store's blobs in memory and swept after each version."""

    def __init__(self, *devices: str) -> None:
        self.script, self.blobs, self.workers = Script("ann", *devices), {}, Workers()
        self.state, self.cluster = self.script.state, self.script.state.clusters["c1"]
        self.cache, self.change = Mock(capacity=2, has=lambda _: False, take=self.take), CHANGE
        self.intake = Intake(Mock(), Mock(state=self.state), Mock(), slots=4)

    def new_owner(self) -> owner.Owner:
        context = Mock(
            recipe=Recipe(version_rank=4), guarantee=None, base=Mock(config=CONFIG), store=SimpleNamespace(blobs=self)
        )
        context.guarantee = None
        ledger = Mock(state=self.state, propose=self.propose, now=lambda: 1.0)
        return owner.Owner(context, ledger, self.cache, self.intake, self.workers.reached, "c1", 0, Cadence(2e6), {})

    async def put(self, label, data):
        self.blobs[key := await key_of(label, data)] = data
        return key

    async def get(self, key):
        return self.blobs[key]

    async def take(self, saved):
        return self.change

    async def propose(self, record):
        self.script.write(record)
        for key in garbage(self.state, list(self.blobs)):
            del self.blobs[key]

    async def train(self, draft, steps):
        workers, until = self.workers, draft.stepper.holders.weights + steps
        workers.leg, workers.passes_left = self.script.assign("ann", answer_tokens=4).number, steps
        async with asyncio.timeout(60), running(draft.stepper.run()):
            while draft.stepper.holders.weights < until:
                await asyncio.sleep(0.001)

    def held(self, draft):
        """What the workers have now, and the draft's schedule."""
        return SimpleNamespace(
            parameters=self.workers.parameters.copy(), lead=self.workers.lead.copy(), schedule=draft.stepper._schedule
        )

    async def founded(self, draft):
        await draft.stepper.holders.supply([1])
        return self.held(draft)

    async def trained_draft(self):
        draft = await (first := self.new_owner())._load()
        for steps in 60, 3:
            await self.train(draft, steps)
            assert await first._publish(draft, await draft.stepper.snapshot())
        return draft
