"""A device fits its passes to a deadline, on links whose turnaround is a round trip and the answers' bytes."""

import random
from collections.abc import Iterator
from itertools import islice, repeat
from statistics import fmean
from typing import NamedTuple

import numpy as np
import pytest

from fleettune.device.rehearsal import all_epochs
from fleettune.device.training.fitting import PassFitter
from fleettune.model.batch import in_batches
from fleettune.wire import fleet_pb2 as pb

ANSWER, BATCH = 16, 16
EXAMPLE = np.arange(40), ANSWER


class Link(NamedTuple):
    round_trip_s: float
    example_s: float


class Pass(NamedTuple):
    examples: int
    seconds: float


BOX, SCANNER, SLOW_SCANNER = Link(0.005, 0.001), Link(0.06, 0.03), Link(0.6, 0.2)


def passes(fitter: PassFitter, link: Link, spread: float = 0.0, deadline_s: float = 0.3) -> Iterator[Pass]:
    chance = random.Random(1)
    for batch in in_batches(repeat(EXAMPLE), BATCH, 9999, fitter.most_answers):
        examples = batch.layout.examples
        seconds = (link.round_trip_s + examples * link.example_s) * chance.lognormvariate(0, spread)
        fitter.note(batch.layout, seconds, deadline_s)
        yield Pass(examples, seconds)


@pytest.mark.parametrize("spread", [0.0, 0.2])
@pytest.mark.parametrize(("link", "deadline_s", "is_slow"), [(SCANNER, 0.3, False), (SLOW_SCANNER, 1.3, True)])
def test_passes_come_to_take_about_their_deadline(link, deadline_s, is_slow, spread):
    fitter = PassFitter()
    taken = [*islice(passes(fitter, link, spread), 200)]
    assert 0.85 * deadline_s < fmean(each.seconds for each in taken[8:]) < 1.05 * deadline_s
    assert max(link.round_trip_s + each.examples * link.example_s for each in taken) < 1.4 * deadline_s
    assert fitter.is_slow == is_slow


def test_a_quick_link_sends_one_example_and_then_whole_batches():
    assert [each.examples for each in islice(passes(PassFitter(), BOX), 3)] == [1, BATCH, BATCH]


@pytest.mark.parametrize("round_trip_s", [0.2, 1.0, 2.0])
def test_a_long_round_trip_on_a_wide_link_soon_has_whole_batches(round_trip_s):
    taken = islice(passes(PassFitter(), Link(round_trip_s, 0.002)), 6)
    assert [each.examples for each in taken] == [1, 2, 4, 8, BATCH, BATCH]


def test_a_link_that_misses_every_deadline_sends_hardly_more_than_one_example():
    taken = [each.examples for each in islice(passes(PassFitter(), Link(0.6, 2.0)), 200)]
    assert max(taken) == 2 and fmean(taken) < 1.25


def test_passes_are_whole_where_the_servers_deadline_is_long():
    *_, last = islice(passes(fitter := PassFitter(), SLOW_SCANNER, deadline_s=5.0), 6)
    assert last.examples == BATCH and not fitter.is_slow


@pytest.mark.parametrize(("before", "after"), [(SCANNER, SLOW_SCANNER), (SLOW_SCANNER, SCANNER)])
def test_passes_follow_a_link_that_changes(before, after):
    changed, steady = PassFitter(), PassFitter()
    [*islice(passes(changed, before), 50)]
    sizes = [fmean(each.examples for each in islice(passes(x, after), 30, 60)) for x in (changed, steady)]
    assert sizes[0] == pytest.approx(sizes[1], rel=0.15)
    assert changed.is_slow == steady.is_slow


def test_a_device_that_was_late_begins_again_with_one_example():
    taken = passes(fitter := PassFitter(), BOX)
    [*islice(taken, 5)]
    fitter.forget()
    assert next(taken).examples == 1


def test_a_narrow_models_passes_are_not_cut_for_delays_that_bytes_do_not_explain():
    fitter = PassFitter()
    fitter.width = 64
    assert {each.examples for each in islice(passes(fitter, Link(0.3, 0.0), spread=1.0), 100)} == {BATCH}


def test_a_leg_of_small_passes_ends_with_its_tickets_passes_and_has_all_its_epochs():
    examples = [(np.full(5, number), 2) for number in range(50)]
    ticket = pb.Ticket(batch=BATCH, max_positions=999, passes=6, epochs=2)
    batches = [*all_epochs(examples, ticket, PassFitter())]
    assert [each.is_repeat for each in batches] == [False] * 6 + [True] * 6
    assert sorted(each.labels_A[0] for each in batches) == sorted(2 * [*range(6)])


def test_a_device_reports_what_fits_though_its_own_passes_are_smaller():
    fitter = PassFitter()
    assert fitter.fitting_answers() == 0
    for batch in in_batches([EXAMPLE] * 30, 1.5, 9999, fitter.most_answers):
        fitter.note(batch.layout, SCANNER.round_trip_s + batch.layout.examples * SCANNER.example_s, 0.3)
    assert fitter.fitting_answers() >= 8 * ANSWER
