"""After a lost or an old disk, no line that was trained or held back is trained, however many spans there are."""

import copy
import random
from functools import partial
from itertools import count, islice

import pytest

from fleettune.device.disk import Disk
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.inventory import Inventory
from fleettune.device.examples.lines import Status
from fleettune.model.tokens import Encoded
from tests.device.test_inventory import Ledger, Machine, Numbers, run

LAYOUTS = {
    "one file": lambda day: ["log"],
    "a file a day": lambda day: [f"day{day}"],
    "many files a day": lambda day: [f"day{day}.{hour}" for hour in range(8)],
    "on top": lambda day: ["left", "right"],
}


@pytest.mark.parametrize("is_wiped", [True, False])
def test_lines_that_were_held_back_are_not_counted_as_saved_and_hide_no_missing_ones(monkeypatch, is_wiped):
    monkeypatch.setattr("tests.device.test_inventory.Backlog", partial(Backlog, hold_back=8))
    machine = Machine(first=range(200))
    machine.night()
    old = Inventory() if is_wiped else copy.deepcopy(machine.inventory)
    machine.files |= {"short": list(range(200, 205)), "long": list(range(205, 400))}
    machine.night()
    machine.inventory, lacks_a_file = copy.deepcopy(old), machine.clone()
    assert (machine.night(), machine.missing, len(machine.called_saved())) == ([], 0, len(machine.ledger.trained))
    lacks_a_file.inventory = old
    del lacks_a_file.files["short"]
    assert (lacks_a_file.night(), lacks_a_file.missing) == ([], 5)


@pytest.mark.parametrize("since", [10, 60, 100])
def test_a_clone_that_comes_second_to_a_restored_ledger_trains_just_what_was_undone(tmp_path, monkeypatch, since):
    monkeypatch.setattr("tests.device.test_inventory.Backlog", partial(Backlog, hold_back=2))
    first, second = Machine(ledger := Ledger()), Machine(ledger, own=range(50))
    saved, backup = second.night(), copy.deepcopy(ledger)
    second.files["undone"] = list(range(100, 162))
    undone = second.night()
    vars(ledger).update(vars(backup))
    first.files["both"] = second.files["both"] = list(range(200, 200 + since))
    first.night()
    (disk := Disk(tmp_path)).inventory = second.inventory
    disk.train_in(era=1, era_positions={0: len(saved)})
    assert (second.night(), second.missing, second.counts["unsure"]) == (undone, 0, 0)


@pytest.mark.parametrize("between", [0, 30])
def test_a_backup_that_is_restored_twice_undoes_only_what_came_after_it(tmp_path, between):
    machine = Machine(ledger := Ledger(), log=range(100))
    machine.night()
    backup = copy.deepcopy(ledger)
    machine.files["later"] = run(100, 100 + between)
    for era in (1, 2):
        vars(ledger).update(vars(copy.deepcopy(backup)))
        (disk := Disk(tmp_path)).inventory = machine.inventory
        disk.train_in(era, {0: 100})
        assert (machine.night(), machine.missing) == (run(100, 100 + between), 0)
        machine.files = {"log": run(10, 90)[::13], "later": run(100, 100 + between)}


@pytest.mark.parametrize("in_common", [1, 3])
def test_a_few_untrained_lines_of_a_file_that_two_clones_append_to_are_trained_once(in_common):
    first = Machine(log=range(20))
    first.night()
    first.files["log"] += range(20, 20 + in_common)
    second = first.clone()
    first.files["log"] += range(100, 120)
    second.files["log"] += range(200, 260)
    first.night(), second.night()
    assert (
        len(trained := first.ledger.trained)
        == len(set(trained))
        == 100 + in_common - second.counts["unsure"] + in_common
    )


OFTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="so few lines could as well be honest repeats")


@pytest.mark.parametrize("repeats", [1, pytest.param(50, marks=OFTEN)])
def test_a_few_lines_that_two_clones_have_are_trained_once_on_a_device_whose_lines_repeat(repeats):
    first = Machine(log=[*range(200), *range(0, 2 * repeats, 2)])
    first.night()
    first.files["log"] += range(300, 303)
    second = first.clone()
    first.files["log"] += range(400, 420)
    second.files["log"] += range(500, 560)
    first.night(), second.night()
    assert [line for line in first.ledger.trained if 300 <= line < 303] == [300, 301, 302]


def test_a_file_that_was_away_at_the_last_update_before_a_loss_is_not_trained_when_it_returns():
    machine = Machine(away=range(20))
    machine.night()
    machine.files = {f"day{day}": list(range(20 * day, 20 * day + 20)) for day in range(1, 8)}
    machine.night()
    machine.wipe()
    machine.files["away"] = list(range(20))
    assert machine.night() == []


@pytest.mark.parametrize("losses", [1, 2])
@pytest.mark.parametrize("repeats", [[], [10**6] * 2], ids=["no line repeats", "some do"])
def test_a_saved_file_that_returns_some_nights_after_a_loss_is_unsure_until_the_operator_says(losses, repeats):
    machine = Machine(away=[*range(10), *repeats, *range(10, 20)])
    machine.night()
    away = machine.files.pop("away")
    for day in range(1, 12):
        machine.files[f"day{day}"] = list(range(20 * day, 20 * day + 20))
        if day in (8, 10)[:losses]:
            machine.wipe()
        assert machine.night() == machine.files[f"day{day}"]
    machine.files["away"] = away
    assert (machine.night(), machine.counts["unsure"]) == ([], len(away))
    machine.inventory.retrain_unsure()
    assert machine.night() == away


def test_a_saved_file_is_known_on_its_return_though_a_line_has_since_been_written_twice():
    machine = Machine(away=range(20))
    machine.night()
    machine.wipe()
    machine.files = {"new": [*range(20, 40), 39]}
    assert machine.night() == machine.files["new"]
    machine.files["away"] = list(range(20))
    assert (machine.night(), machine.counts["unsure"]) == ([], 20)


def test_a_new_file_that_begins_as_all_others_do_is_trained_after_a_loss():
    machine = Machine(away=[heading := 10**6, *range(20)])
    machine.night()
    del machine.files["away"]
    for day in range(1, 9):
        machine.files[f"day{day}"] = [heading, *(new := list(range(20 * day, 20 * day + 20)))]
        if day == 8:
            machine.wipe()
        assert machine.night()[-20:] == new


@pytest.mark.parametrize("heading", [1, 3, 7])
@pytest.mark.parametrize("kept", [1, 90])
def test_old_files_that_begin_alike_are_told_from_a_new_one_after_a_loss_though_some_are_gone(heading, kept):
    days = {f"day{day}": [*range(heading), *range(100 * day, 100 * day + 20)] for day in range(1, 101)}
    machine = Machine(**days)
    machine.night()
    machine.files = dict(islice(machine.files.items(), kept)) | {"new": [*range(heading), *range(10**5, 10**5 + 20)]}
    machine.wipe()
    assert [line for line in machine.night() if line >= heading] == machine.files["new"][heading:]


@pytest.mark.parametrize("files", [1, 100])
@pytest.mark.parametrize("always_skipped", [[], [-1]])
@pytest.mark.parametrize("skipped_every", [1, 3])
@pytest.mark.parametrize("has_its_key", [True, False])
def test_saved_lines_that_are_skipped_on_the_night_of_a_loss_are_not_trained_again(
    monkeypatch, files, always_skipped, skipped_every, has_its_key
):
    def encode_or_explain(self, example, encode=Numbers.encode_or_explain):
        return encode(self, example if int(example["prompt"]) % skipped_every else {"prompt": -1})

    days = {
        f"day{n}": [*range(20 * n, 20 * n + 9), *always_skipped, *range(20 * n + 9, 20 * n + 20)] for n in range(files)
    }
    machine = Machine(**days)
    machine.night()
    machine.wipe()
    with monkeypatch.context() as patch:
        patch.setattr(Numbers, "encode_or_explain", encode_or_explain)
        patch.setattr(machine, "key", machine.key if has_its_key else bytes(32))
        assert machine.night() == []
    machine.files["new"] = list(range(5000, 5020))
    assert machine.night() == machine.files["new"]
    assert always_skipped or not has_its_key or machine.called_saved() == machine.ledger.trained


def test_lines_that_were_skipped_before_a_loss_too_are_trained_once_they_can_be(monkeypatch):
    machine = Machine(log=[-1, *range(10), -2, *range(10, 20), -3])
    machine.night()
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"], machine.missing) == ([], 0, 0)
    monkeypatch.setattr(Numbers, "encode_or_explain", lambda _, line: Encoded([abs(int(line["prompt"])), 0], 1, False))
    assert machine.night() == [1, 2, 3]


@pytest.mark.parametrize("rewritten", [range(99, -1, -3), range(20, 80), [*range(500, 520), *range(1, 99)]])
def test_a_file_that_was_rewritten_beyond_its_ends_before_a_loss_is_not_trained_again(rewritten):
    machine = Machine(log=range(100))
    machine.night()
    machine.files = {"log": list(rewritten), "new": list(range(200, 220))}
    machine.wipe()
    assert (machine.night(), machine.counts["unsure"]) == (list(range(200, 220)), len(rewritten))


@pytest.mark.parametrize("kinds", [5, 100, 2000])
def test_lines_that_honestly_repeat_lost_ones_are_trained(kinds):
    rng, machine = random.Random(0), Machine()
    for day in range(30):
        machine.files = {f"day{day}": rng.choices(range(kinds), k=100)}
        if day == 5:
            machine.wipe()
        assert len(machine.night()) == 100 or day <= 5


@pytest.mark.xfail(strict=True, reason="a bookmark has only a few of a file's lines")
def test_a_few_lines_that_were_picked_out_of_a_saved_file_before_a_loss_are_not_trained_again():
    machine = Machine(log=range(100))
    machine.night()
    machine.files = {"log": [5, 33, 61]}
    machine.wipe()
    assert machine.night() == []


def test_no_new_file_is_unsure_after_a_loss_however_many_old_ones_there_are():
    machine = Machine(**{f"day{day}": range(3 * day, 3 * day + 3) for day in range(365)})
    machine.night()
    del machine.files["day0"]
    machine.files |= {f"new{day}": list(range(3 * day, 3 * day + 3)) for day in range(400, 430)}
    machine.wipe()
    assert machine.night() == list(range(1200, 1290))


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_wiped", [True, False])
def test_what_was_held_back_or_trained_in_nights_that_were_cut_short_stays_out(monkeypatch, layout, is_wiped):
    def night(machine, most, hold_back):
        monkeypatch.setattr("tests.device.test_inventory.Backlog", partial(Backlog, hold_back=hold_back))
        return machine.night(most)

    for seed in range(12):
        rng, numbers, machine, held, old = random.Random(seed), count(), Machine(), set(), Inventory()
        for day in range(rng.randint(2, 8)):
            old = copy.deepcopy(machine.inventory) if rng.random() < 0.3 else old
            for name in LAYOUTS[layout](day):
                new, earlier = list(islice(numbers, rng.randint(20, 80))), machine.files.get(name, [])
                machine.files[name] = new + earlier if layout == "on top" else earlier + new
            night(machine, rng.choice([15, 60, 10**6]), hold_back=8)
            for file, lines in zip(machine.files.values(), machine.inventory.files, strict=True):
                held |= {n for n, status in zip(file, lines["status"], strict=True) if status == Status.HELD_BACK}
        machine.inventory = Inventory() if is_wiped else old
        night(machine, 10**6, hold_back=0)
        trained = machine.ledger.trained
        assert len(trained) == len(set(trained)) and held.isdisjoint(trained), seed
        assert len(trained) + len(held) == next(numbers) or (layout == "on top" and machine.counts["unsure"]), seed
