"""Each example is trained once, whatever happens to a device's files and notes."""

import copy
import random
from collections import Counter

import numpy as np
import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, precondition, rule

from fleettune.aggregator.intake import MAX_BOOKMARK_BYTES
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.bookmark import Bookmark
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.lines import LINE, Status, is_saved, joined, new_lines
from fleettune.device.examples.matching import match
from fleettune.device.examples.sources import Source
from fleettune.device.limits import Limits
from fleettune.model.tokens import Encoded, Unusable

KEY = bytes(range(32))


class Numbers:
    """An encoder for examples that are numbers. The negative ones are too long."""

    def encode_or_explain(self, example):
        if int(example["prompt"]) < 0:
            raise Unusable
        return Encoded([int(example["prompt"]), 0], 1, False)


class Ledger:
    def __init__(self) -> None:
        self.trained: list[int] = []
        self.bookmark = b""


class Machine:
    def __init__(self, ledger: Ledger | None = None, **files) -> None:
        self.ledger, self.inventory, self.key = ledger or Ledger(), Inventory(), KEY
        self.files = {name: list(numbers) for name, numbers in files.items()}

    def night(self, most: int = 10**9) -> list[int]:
        """As `Device` runs it, in one leg."""
        ledger, self.inventory = self.ledger, Inventory.from_bytes(self.inventory.to_bytes())
        sources = [Source(name, lambda x=x: list(map(self.line, x))) for name, x in self.files.items()]
        backlog, self.missing = Backlog(self.inventory, sources, Numbers()), 0
        if self.inventory.position != len(ledger.trained):
            self.missing = self.inventory.catch_up(len(ledger.trained), Bookmark.decrypt(ledger.bookmark, self.key))
            backlog = Backlog(self.inventory, sources, Numbers())
        if leg := [int(backlog.examples[index][0][0]) for index in range(min(most, len(backlog.examples)))]:
            ledger.trained += leg
            ledger.bookmark = self.inventory.bookmark(len(ledger.trained)).encrypt(self.key)
            self.inventory.advance(len(ledger.trained))
        self.counts = backlog.counts
        return leg

    def line(self, number: int) -> object:
        return str(number), "x"

    def wipe(self) -> None:
        self.inventory = Inventory()

    def clone(self) -> "Machine":
        return copy.deepcopy(self, {id(self.ledger): self.ledger})

    def called_saved(self) -> list[int]:
        flags = map(is_saved, self.inventory.files)
        return [
            n
            for file, saved in zip(self.files.values(), flags, strict=True)
            for n, f in zip(file, saved, strict=True)
            if f
        ]


class WithIds(Machine):
    def line(self, number: int) -> object:
        return {"prompt": str(number), "completion": "x", "id": number}


def run(start: int, stop: int) -> list[int]:
    return list(range(start, stop))


NEW = run(1000, 1050)
CHANGES = {
    "appended": {"day": run(0, 100) + NEW},
    "renamed": {"other": run(0, 100) + NEW},
    "rotated": {"day.1": run(0, 100), "day": NEW},
    "rotated with lines not yet trained": {"day.1": run(0, 100) + NEW[:9], "day": NEW[9:]},
    "replaced": {"day": NEW},
    "old lines erased": {"day": run(60, 100) + NEW},
    "all but one erased": {"day": [99, *NEW]},
    "cut short": {"day": run(0, 30) + NEW},
    "split": {"a": run(0, 40), "b": run(40, 100) + NEW},
    "new lines on top": {"day": NEW + run(0, 100)},
    "new lines inside": {"day": run(0, 50) + NEW + run(50, 100)},
    "shuffled": {"day": random.Random(0).sample(run(0, 100), 100) + NEW},
}


@pytest.mark.parametrize("wiped", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_only_the_new_examples_are_trained(change, wiped):
    machine = Machine(day=run(0, 100))
    machine.night()
    machine.files = CHANGES[change]
    if not wiped:
        assert (machine.night(), machine.counts["unsure"], machine.night()) == (NEW, 0, [])
        return
    machine.wipe()
    trained = machine.night()
    if change in ("cut short", "new lines inside"):  # only the ends of the old lines can be recognised
        assert not trained and machine.counts["unsure"] >= len(NEW) and not machine.called_saved()
    elif change == "all but one erased":
        assert trained == NEW and (machine.missing, machine.counts["unsure"]) == (100, 1)
    else:
        assert trained == NEW


def test_a_replacement_with_the_same_first_line_is_trained_and_that_line_is_reported():
    machine = Machine(day=run(0, 51))
    machine.night()
    machine.files = {"day": [0, *NEW]}
    assert (machine.night(), machine.counts["unsure"], machine.called_saved()) == (NEW, 1, NEW)
    machine.inventory.retrain_unsure()
    assert machine.night() == [0]


def test_a_file_that_is_filtered_or_comes_back_is_not_trained_again_and_a_copy_is_reported():
    machine = Machine(day=run(0, 100))
    machine.night()
    for files in ({"day": run(0, 100)[::2]}, {}, {"day": run(0, 100)}):
        machine.files = files
        assert (machine.night(), machine.counts["unsure"]) == ([], 0)
    machine.files["backup"] = run(0, 100)
    assert (machine.night(), machine.counts["unsure"]) == ([], 100)


NEAR_COPIES = {
    "less one line": run(0, 3) + run(4, 200),
    "filtered": run(0, 200)[1::3],
    "sorted": random.Random(0).sample(run(0, 200), 200),
    "shuffled among new lines": random.Random(0).sample(run(0, 200) + NEW, 250),
    "shuffled among more new lines": random.Random(0).sample(run(0, 200) + run(1000, 1400), 600),
}


@pytest.mark.parametrize("original", ["saved", "new", "saved before a loss"])
@pytest.mark.parametrize("kind", NEAR_COPIES)
def test_a_near_copy_beside_its_original_is_unsure(kind, original):
    machine = Machine(day=run(0, 200))
    if original != "new":
        machine.night()
    if original == "saved before a loss":
        machine.wipe()
    machine.files["copy"] = NEAR_COPIES[kind]
    machine.night()
    assert sorted(machine.ledger.trained) == sorted({*run(0, 200), *NEAR_COPIES[kind]})
    assert machine.counts["unsure"] == sum(line < 200 for line in NEAR_COPIES[kind])


def test_a_near_copy_is_unsure_on_a_device_whose_other_lines_repeat():
    machine = Machine(scans=random.Random(0).choices(run(1000, 1200), k=500), day=run(0, 200))
    machine.night()
    for copies in range(1, 4):
        machine.files[f"copy{copies}"] = random.Random(copies).sample(run(0, 200), 200)
        assert (machine.night(), machine.counts["unsure"]) == ([], 200 * copies)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two days' work from one list of items looks the same")
def test_a_part_of_a_saved_file_that_is_shuffled_among_new_lines_beside_it_is_not_trained_again():
    machine = Machine(day=run(0, 200))
    machine.night()
    machine.files["mixture"] = random.Random(0).sample(run(0, 100) + NEW, 150)
    assert sorted(machine.night()) == NEW


@pytest.mark.parametrize("seed", [0, 1], ids=["in its copy's order", "in another"])
def test_a_part_trained_file_is_trained_to_its_end_though_it_is_sorted_beside_its_copy(seed):
    machine = Machine(day=run(0, 200), copy=random.Random(0).sample(run(0, 200), 200))
    machine.night(most=20)
    machine.files = {"copy": machine.files["copy"], "day": random.Random(seed).sample(run(0, 200), 200)}
    machine.night()
    assert (sorted(machine.ledger.trained), machine.counts["unsure"]) == (run(0, 200), 200)


@pytest.mark.parametrize(
    "copy",
    [[5000 + each if each % 12 == 0 else each for each in run(0, 200)], run(5000, 5020) + run(20, 200)],
    ids=["every twelfth corrected", "new lines for the oldest"],
)
def test_only_what_is_new_is_trained_of_an_edited_copy_in_the_same_order(copy):
    machine = Machine(day=run(0, 200))
    machine.night()
    machine.files["copy"] = copy
    assert machine.night() == [each for each in copy if each >= 5000]


@pytest.mark.parametrize("items", [300, 1000])
def test_each_days_part_of_a_list_is_trained_after_a_day_that_had_all_of_it(items):
    rng, machine = random.Random(0), Machine()
    for day in range(10):
        machine.files[f"day{day}"] = rng.sample(range(items), items if day == 3 else 30)
        assert machine.night() == machine.files[f"day{day}"]


def test_a_days_lines_are_trained_once_though_a_sorted_export_of_all_days_has_them_too():
    rng, machine = random.Random(0), Machine(all=run(0, 300))
    machine.night()
    for day in range(3):
        new = run(300 + 50 * day, 350 + 50 * day)
        machine.files["all"] = rng.sample(run(0, new[-1] + 1), new[-1] + 1)
        machine.files[f"day{day}"] = new
        assert sorted(machine.night()) == new


DAYS = {
    "draws": lambda rng: rng.choices(range(200), k=40),
    "a few draws": lambda rng: rng.choices(range(50), k=10),
    "most of a list": lambda rng: rng.sample(range(100), 60),
}


@pytest.mark.parametrize("day", DAYS)
def test_honest_repeats_are_trained_on_a_device_whose_other_lines_never_repeat(day):
    rng, machine = random.Random(0), Machine(notes=run(1000, 3000))
    machine.night()
    for name in range(20):
        machine.files[f"day{name}"] = DAYS[day](rng)
        assert machine.night() == machine.files[f"day{name}"]
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"], machine.missing) == ([], 0, 0)


def test_honest_repeats_of_a_replaced_file_are_trained_on_a_device_whose_other_lines_never_repeat():
    rng, machine = random.Random(0), Machine(notes=run(1000, 3000))
    machine.night()
    for _ in range(20):
        machine.files["day"] = DAYS["draws"](rng)
        assert machine.night() == machine.files["day"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file that was filtered and added to looks the same")
def test_a_days_part_of_a_list_is_trained_though_its_file_replaces_the_day_befores():
    rng, machine = random.Random(0), Machine()
    for _ in range(2):
        machine.files["day"] = DAYS["most of a list"](rng)
        assert machine.night() == machine.files["day"]


@pytest.mark.parametrize("order", [list, sorted])
@pytest.mark.parametrize(("items", "a_day"), [(100, 60), (1000, 300), (1000, 800)])
def test_none_of_a_days_part_of_a_list_is_called_saved_before_it_is_trained(items, a_day, order):
    rng, machine = random.Random(items), Machine()
    for day in range(12):
        machine.files["day"] = order(rng.sample(range(items), a_day))
        trained = machine.night()
        assert (machine.called_saved(), machine.counts["unsure"]) == (trained, a_day - len(trained))
        if day % 3 == 2:
            machine.inventory.retrain_unsure()
            assert sorted(trained + machine.night()) == sorted(machine.files["day"])


def test_a_sorted_file_of_the_last_three_days_leaves_no_doubt_if_its_lines_have_ids():
    machine = WithIds()
    for day in range(6):
        machine.files["export"] = lines = sorted(run(max(0, 40 * day - 80), 40 * day + 40), key=lambda n: n % 20)
        assert (sorted(machine.night()), machine.called_saved()) == (run(40 * day, 40 * day + 40), lines)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file that was edited looks the same")
def test_nor_is_any_if_each_day_has_nearly_all_of_the_list():
    rng, machine = random.Random(0), Machine()
    for _ in range(2):
        machine.files["day"] = sorted(rng.sample(range(1000), 970))
        assert machine.night() == machine.called_saved()


REWRITES = {
    "filtered and added to": run(0, 200)[::3] + NEW,
    "filtered, with new lines on top": NEW + run(0, 200)[::3],
    "every twelfth corrected": [5000 + each if each % 12 == 0 else each for each in run(0, 200)],
    "shuffled among new lines": NEAR_COPIES["shuffled among new lines"],
}


@pytest.mark.parametrize("rewrite", REWRITES)
def test_a_rewritten_file_that_keeps_its_order_or_all_its_lines_leaves_no_doubt(rewrite):
    machine = Machine(day=run(0, 200))
    machine.night()
    machine.files["day"] = lines = REWRITES[rewrite]
    assert (machine.night(), machine.called_saved()) == ([each for each in lines if each >= 200], lines)


def test_a_small_file_with_a_repeat_is_not_trained_again_when_it_is_shuffled_among_new_lines():
    machine = Machine(day=[*run(0, 17), 0])
    machine.night()
    machine.files["day"] = random.Random(0).sample(machine.files["day"] + NEW, 68)
    assert sorted(machine.night()) == NEW


@pytest.mark.parametrize("rewrite", REWRITES)
def test_nor_is_a_rewritten_file_on_a_device_whose_other_lines_repeat(rewrite):
    machine = Machine(scans=random.Random(0).choices(run(2000, 2100), k=500), day=run(0, 200))
    machine.night()
    machine.files["day"] = lines = REWRITES[rewrite]
    assert machine.night() == [each for each in lines if each >= 200]


def test_nor_a_few_lines_that_a_filter_has_left_in_their_order():
    machine = Machine(day=[*run(0, 40), 0, 2, 4])
    machine.night()
    machine.files["day"] = run(0, 40)[7::4] + NEW + NEW[:3]
    assert machine.night() == machine.called_saved() == NEW + NEW[:3]
    assert machine.counts["unsure"] == 9


def test_nor_any_that_have_ids():
    machine = WithIds(scans=random.Random(0).choices(run(2000, 2100), k=500), day=run(0, 40))
    machine.night()
    machine.files["day"] = [30, *NEW, 20, 10]
    assert machine.night() == machine.called_saved()[500:] == NEW


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a day's honest draws from one stock look the same")
def test_nor_a_few_lines_of_a_file_with_repeats_that_are_shuffled_among_many_new_ones():
    machine = Machine(day=[*run(0, 40), 0, 2, 4])
    machine.night()
    machine.files["day"] = random.Random(0).sample(run(10, 16) + NEW + NEW[:3], 59)
    assert sorted(machine.night()) == sorted(NEW + NEW[:3])


def test_a_file_that_is_sorted_is_not_trained_again_on_a_device_whose_other_lines_repeat():
    machine = Machine(scans=random.Random(0).choices(run(1000, 1200), k=500), day=run(0, 200))
    machine.night()
    machine.files["day"] = NEAR_COPIES["sorted"]
    assert (machine.night(), machine.counts["unsure"]) == ([], 0)


def test_honest_repeats_of_lines_that_a_loss_left_unsure_are_trained():
    rng = random.Random(0)
    machine = Machine(log=rng.choices(range(200), k=2000))
    machine.night()
    machine.wipe()
    machine.key = bytes(32)
    assert machine.night() == []
    for name in range(20):
        machine.files[f"day{name}"] = DAYS["draws"](rng)
        assert machine.night() == machine.files[f"day{name}"]


@pytest.mark.parametrize("kinds", [5, 100, 1000, 10**4, 10**5])
def test_honest_repeats_of_files_that_are_still_there_are_trained(kinds):
    rng, machine = random.Random(kinds), Machine()
    for day, size in enumerate([10, 300, 20, 1000, 300, 50, 300]):
        machine.files[f"day{day}"] = rng.choices(range(kinds), k=size)
        assert machine.night() == machine.files[f"day{day}"]


@pytest.mark.parametrize("kinds", [1, 5, 300, 3000])
@pytest.mark.parametrize("keeps_files", [False, True])
def test_honest_repeats_are_all_trained(kinds, keeps_files):
    rng, machine = random.Random(kinds), Machine()
    for night in range(8):
        day = rng.choices(range(kinds), k=300)
        if keeps_files:
            machine.files.setdefault("log", []).extend(day)
        elif kinds == 1:  # a file of the very same lines would be the same file
            machine.files = {"day": (day := day[night:])}
        else:
            machine.files = {"day": day}
        if night == 6 and keeps_files:
            machine.wipe()
        assert machine.night() == day
    assert machine.counts["repeated"] or keeps_files


def test_so_are_those_that_come_in_bursts():
    rng, machine = random.Random(0), Machine()
    for _ in range(12):
        machine.files["day"] = [item for item in rng.choices(range(200), k=40) for _ in range(rng.randint(1, 12))]
        assert machine.night() == machine.files["day"]


@pytest.mark.xfail(strict=True, reason="a cumulative sorted file is the same byte for byte")
def test_a_sorted_day_that_has_all_of_the_last_ones_lines_is_trained():
    machine = Machine(day=sorted(run(0, 12) * 5))
    machine.night()
    machine.files["day"] = sorted(run(0, 12) * 5 + [3, 7])
    assert machine.night() == machine.files["day"]


def stretches(rng: random.Random) -> list[int]:
    return [item for item in rng.choices(range(4), k=3) for _ in range(rng.randint(10, 40))]


def test_a_day_of_long_stretches_is_not_called_saved_for_fitting_into_the_day_before():
    machine = Machine(day=[1] * 20 + [2] * 20)
    machine.night()
    machine.files["day"] = [2] * 25 + [3] * 10 + [1] * 25
    assert len(machine.night()) == len(machine.called_saved()) == 60 - machine.counts["unsure"]


@pytest.mark.parametrize(
    "keep",
    [lambda old, new: sorted(old + new), lambda old, new: new + old, lambda old, new: old[-100:] + new],
    ids=["sorted", "newest first", "rolling"],
)
def test_a_rewritten_file_of_equal_lines_in_a_row_is_not_trained_again(keep):
    rng, machine, written = random.Random(0), Machine(log=[]), 0
    for _ in range(5):
        machine.files["log"] = keep(machine.files["log"], new := stretches(rng))
        machine.night()
        written += len(new)
    assert written / 2 < len(machine.ledger.trained) <= written


def test_lines_whose_id_is_an_items_number_are_all_trained():
    rng, machine = random.Random(0), WithIds()
    for _ in range(5):
        machine.files["day"] = lines = rng.choices(range(200), k=80)
        assert machine.night() == lines


def test_honest_repeats_that_fall_into_a_run_by_chance_are_not_called_saved():
    rng, machine = random.Random(0), Machine()
    for _ in range(100):
        machine.files["day"] = sorted(rng.choices(range(500), k=300))
        assert machine.night() == machine.called_saved()


def test_nor_is_a_first_line_that_equals_the_day_befores_last():
    machine = Machine(day=[*run(0, 20), *run(0, 10), 99])
    machine.night()
    machine.files["day"] = [99, *NEW]
    assert machine.night() == machine.called_saved() == NEW


def test_a_log_full_of_repeats_that_loses_every_twelfth_line_is_still_saved():
    machine = Machine(log=random.Random(0).choices(range(100), k=300))
    machine.night()
    machine.files["log"] = lines = [line for row, line in enumerate(machine.files["log"]) if row % 12]
    assert (machine.night(), machine.called_saved()) == ([], lines)


def test_lines_that_were_in_doubt_are_not_taken_for_evidence_of_repeats():
    machine = Machine(a=run(0, 25), b=run(26, 32))
    machine.night()
    machine.files = {"a": [35], "b": [26, 27, 28, 44, 29, 30, 31], "copy": run(0, 25)}
    machine.night()
    machine.files["a"] = [47, 35]
    assert machine.night() == [47]


def test_old_lines_are_erased_from_a_log_full_of_repeats():
    rng = random.Random(0)
    machine = Machine(log=rng.choices(range(5), k=300))
    machine.night()
    machine.files = {"log": machine.files["log"][200:] + (day := rng.choices(range(5), k=300))}
    assert machine.night() == day


def test_an_old_disk_trains_what_is_new_since():
    machine = Machine(day=run(0, 100))
    machine.night()
    machine.files["day"] += run(100, 200)
    old = machine.clone()
    for first in (200, 300):
        machine.night()
        machine.files["day"] += run(first, first + 100)
    machine.night()
    old.files["day"] += NEW
    assert (old.night(), old.counts["unsure"], old.missing) == (NEW, 0, 200)


def test_clones_train_their_own_examples_and_those_in_common_once():
    first = Machine(image=run(0, 100))
    first.night(most=30)
    second = first.clone()
    first.files["own"], second.files["own"] = run(100, 200), run(200, 300)
    while first.night(most=40) + second.night(most=40):
        pass
    assert sorted(first.ledger.trained) == run(0, 300)


def test_a_bookmark_under_another_key_leaves_the_examples_unsure():
    machine = Machine(day=run(0, 100))
    machine.night()
    machine.wipe()
    machine.key, machine.files = bytes(32), {"day": run(0, 100) + NEW}
    assert (machine.night(), machine.counts["unsure"]) == (NEW, 100)


@pytest.mark.parametrize("kept", [1, 30, 365])
def test_a_year_of_daily_files_fits_in_a_bookmark_and_survives_a_wipe(kept):
    machine = Machine()
    for day in range(365):
        machine.files[f"day{day}"] = run(10 * day, 10 * day + 10)
        machine.files.pop(f"day{day - kept}", None)
        if day % 10 == 3 or day > 355:
            machine.night()
        assert len(machine.ledger.bookmark) <= min(440 + 3 * kept, MAX_BOOKMARK_BYTES)
    machine.wipe()
    machine.files["next"] = run(9000, 9010)
    assert (machine.night(), machine.counts["unsure"]) == (run(9000, 9010), 0)


def test_a_bookmark_shows_nothing_to_one_who_guesses_the_example():
    machines = [Machine(day=[7]), Machine(day=[7])]
    machines[1].key = bytes(32)
    for machine in machines:
        machine.night()
    ours, guess = (machine.ledger.bookmark for machine in machines)
    assert not any(ours[start : start + 3] in guess for start in range(len(ours) - 2))


sizes, shares, picks = st.integers(1, 30), st.floats(0, 1), st.integers(0, 99)


class FileHistories(RuleBasedStateMachine):
    """Every example is a number of its own."""

    def __init__(self) -> None:
        super().__init__()
        self.machine, self.made, self.has_lost_notes, self.has_said_so = Machine(), 0, False, False

    def fresh(self, count: int) -> list[int]:
        self.made += count
        return [-n if n % 17 == 16 else n for n in range(self.made - count, self.made)]

    def name(self, pick: int) -> str:
        return [*self.machine.files][pick % len(self.machine.files)]

    @rule(size=sizes, name=st.sampled_from("abcdefghij"), replace=st.booleans())
    def write(self, size, name, replace):
        self.machine.files[name] = ([] if replace else self.machine.files.get(name, [])) + self.fresh(size)

    @precondition(lambda self: self.machine.files)
    @rule(pick=picks, share=shares, size=sizes, how=st.integers(0, 7))
    def rewrite(self, pick, share, size, how):
        lines = self.machine.files.pop(name := self.name(pick))
        at, other = int(share * len(lines)), f"file{self.fresh(1)}"
        self.machine.files |= [
            {},
            {other: lines},
            {other: lines, name: self.fresh(size)},
            {name: lines[at:]},
            {name: lines[:at]},
            {other: lines[:at], name: lines[at:]},
            {name: lines[:at] + self.fresh(size) + lines[at:]},
            {name: random.Random(pick).sample(lines, at)},
        ][how]

    @rule(most=st.one_of(st.just(10**9), sizes))
    def night(self, most):
        machine = self.machine
        machine.night(most)
        self.has_said_so |= machine.missing > 0
        trained, present = Counter(machine.ledger.trained), [n for x in machine.files.values() for n in x if n >= 0]
        assert all(trained[number] for number in machine.called_saved())
        assert max(trained.values(), default=1) == 1 or self.has_said_so
        if most == 10**9:
            is_too_long = np.array([n < 0 for x in machine.files.values() for n in x], bool)
            too_long_and_unsure = (joined(machine.inventory.files)["status"][is_too_long] == Status.UNSURE).sum()
            assert not too_long_and_unsure or self.has_lost_notes  # it may have been usable before the loss
            assert len(present) == len(machine.called_saved()) + machine.counts["unsure"] - too_long_and_unsure
            assert all(trained[number] for number in present) or self.has_lost_notes


class DiskHistories(FileHistories):
    def __init__(self) -> None:
        super().__init__()
        self.image, self.backup = self.machine.clone(), Ledger()

    @rule()
    def take_copies(self):
        self.image, self.backup = self.machine.clone(), copy.deepcopy(self.machine.ledger)

    @rule(how=st.integers(0, 3))
    def lose_notes(self, how):
        self.has_lost_notes = True
        if how == 0:
            self.machine.wipe()
        elif how == 1:
            self.machine.inventory = copy.deepcopy(self.image.inventory)
        else:  # an old disk, or the clone's turn
            self.machine, self.image = self.image, self.machine if how == 2 else self.image.clone()

    @rule()
    def restore_the_ledger(self):
        self.has_lost_notes = True  # a line that was unsure stays so, though it is no longer saved
        vars(self.machine.ledger).update(copy.deepcopy(vars(self.backup)))
        self.machine.night(0)
        self.has_said_so |= self.machine.missing > 0
        self.image = self.machine.clone()


TestFileHistories, TestDiskHistories = FileHistories.TestCase, DiskHistories.TestCase
TestFileHistories.settings = TestDiskHistories.settings = settings(max_examples=300, deadline=None, derandomize=True)


def test_a_long_queue_of_short_examples_is_held_in_memory_a_part_at_a_time():
    source = Source("log", lambda: [(str(number), "x") for number in range(25_000)])
    assert (
        len(Backlog(Inventory(), [source], Numbers(), most_in_memory=Limits().examples_in_memory()).examples) == 25_000
    )
    backlog = Backlog(Inventory(), [source], Numbers(), most_in_memory=Limits(process_bytes=1).examples_in_memory())
    assert (len(backlog.examples), backlog.total) == (20_000, 25_000)


BY_CONTENT_ALONE = pytest.mark.xfail(strict=True, reason="the longer file could as well be the same work done again")


@pytest.mark.parametrize("kind", [WithIds, pytest.param(Machine, marks=BY_CONTENT_ALONE)])
def test_a_growing_files_saved_lines_are_sure_again_once_its_copy_is_deleted(kind):
    machine = kind(log=range(200))
    machine.night()
    machine.files = {"backup": run(0, 200), "log": run(0, 240)}
    assert machine.night() == run(200, 240)
    backup = machine.files.pop("backup")
    assert (machine.night(), machine.counts["unsure"], machine.called_saved()) == ([], 0, run(0, 240))
    machine.files["backup"] = backup
    assert machine.night() == []


@pytest.mark.xfail(strict=True, reason="a log that was erased but for its last line looks the same")
def test_a_new_files_first_line_is_trained_though_it_equals_the_last_of_the_file_that_it_replaces():
    machine = Machine(monday=range(10))
    machine.night()
    machine.files = {"tuesday": [9, *range(100, 110)]}
    assert machine.night() == machine.files["tuesday"]


@pytest.mark.xfail(strict=True, reason="with no line twice, they look like a saved file that was filtered")
def test_a_list_whose_ids_are_its_items_numbers_is_trained_each_day():
    machine, dice = WithIds(), random.Random(1)
    for day in range(5):
        machine.files = {str(day): dice.sample(range(400), k=80)}
        assert machine.night() == machine.files[str(day)]


def test_an_unsure_line_is_not_called_saved_for_a_twin_that_was_saved_at_another_time():
    def line(status: Status, position: int) -> np.ndarray:
        return np.array([(7, position, status)], LINE)

    for position, status in (3, Status.SAVED), (4, Status.UNSURE):
        found = match([new_lines([7])], [line(Status.UNSURE, 3)], [line(Status.SAVED, position)], with_ids={0})
        assert found.files[0]["status"].tolist() == [status]
