"""Who may call a step: whoever can would choose the weights that devices train on, and get their gradients."""

from contextlib import ExitStack

import pytest

from fleettune.wire.identity import Authority
from fleettune.wire.steps import Callee, Outcome, Step
from fleettune.wire.tree import Tree, serving_steps
from tests.support.orders import a_step
from tests.support.store import reserve_ports


@pytest.fixture
def address():
    with ExitStack() as claims:
        yield f"127.0.0.1:{reserve_ports(claims)}"


@pytest.mark.parametrize(("role", "heard"), [("aggregator", 1), ("split", 1), ("coordinator", 0), ("device", 0)])
async def test_only_aggregators_and_split_servers_may_call_a_step(tmp_path, address, role, heard):
    authority, steps = Authority.create(tmp_path / "keys"), []

    async def work(step: Step) -> Outcome:
        steps.append(step)
        return Outcome(done=[1])

    async with serving_steps(address, authority.issue("split", "split-1"), work):
        step = a_step(number=1, window_s=1, patience_s=1)
        [total] = await Tree(authority.issue(role, "caller")).gather(step, [Callee("split-1", address, [])])
    assert len(total.done) == len(steps) == heard
