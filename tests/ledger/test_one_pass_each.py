"""Under `privacy.epsilon`, the rules let no server put an example into two stored passes."""

import pytest
from msgspec.structs import replace

from fleettune.ledger import lineage, privacy
from fleettune.ledger import records as r
from tests.support.states import PLAN, Script


@pytest.fixture
def night() -> Script:
    night = Script("a", "b")
    night.write(r.Terms("model", 32, 1, epsilon=4.0, delta=1e-8))
    return night


def proposal(night: Script, name: str = "a") -> r.Assignment:
    device = night.state.devices[name]
    plain = r.Assignment(name, 1, "c1", device.position, 0, PLAN, "s0", 1, "k", seen=1000, mark=privacy.mark_of(device))
    return privacy.fitted(plain)


@pytest.mark.parametrize("change", [{"plan": PLAN}, {"epochs": 2}, {"answer_tokens": 5.0}, {"is_rehearsal": True}])
def test_a_leg_with_batches_epochs_lengths_or_rehearsal_is_rejected(night, change):
    with pytest.raises(AssertionError, match="Rejected"):
        night.write(replace(proposal(night), **change))
    night.write(proposal(night))


def test_a_clone_that_checked_in_before_its_twins_leg_began_gets_no_leg(night):
    clones = proposal(night)
    night.write(proposal(night))
    with pytest.raises(AssertionError, match="may not know of all its passes"):
        night.write(clones)


def test_a_device_gets_no_leg_if_more_of_its_passes_were_stored_after_it_was_told(night):
    leg = night.write(proposal(night))
    for _ in range(2):
        told = proposal(night)
        night.write(night.replica_update(leg))
        with pytest.raises(AssertionError, match="may not know of all its passes"):
            night.write(told)
    night.write(proposal(night))


def test_a_version_with_passes_of_a_leg_that_another_has_followed_is_rejected(night):
    first, other = night.write(proposal(night)), night.write(proposal(night, "b"))
    second = night.write(proposal(night))
    with pytest.raises(AssertionError, match="a later leg may train again"):
        night.write(night.replica_update(other, first))
    night.write(night.replica_update(other, second))


def test_a_rebase_keeps_the_count_of_stored_passes_that_were_not_handed_in(night):
    night.write(night.replica_update(leg := night.write(proposal(night))))
    night.write(r.CloseRound(1, "told to"))
    night.write(r.Rebase(replace(night.state.terms, model="another")))
    assert (taught := night.state.devices["a"].taught).leg == leg.number and taught.unsaved


@pytest.mark.parametrize("order", [r.Retrain("c1", 1), r.SetEpochs("c1", 2)])
def test_the_operator_cannot_have_examples_trained_again(night, order):
    night.hand_in(leg := night.write(proposal(night)), 0)
    lineage.begin(night.state, "c1", leg.version, "it was rolled back")
    night.write(r.CloseRound(1, "told to"))
    with pytest.raises(AssertionError, match="only once"):
        night.write(order)
