"""Held-back examples pass through the present rules for secrets at each use."""

import errno
import re
from functools import partial
from unittest.mock import patch

import pytest

from fleettune.device.disk import Disk
from fleettune.device.examples.database import Database
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.held_back import Held
from fleettune.device.examples.replacing import Replacer
from fleettune.model.base import SMALL_MODEL
from tests.support.examples import hold_back

ENCODER = encoder(SMALL_MODEL, 192)
EXAMPLE = {"prompt": "Annabel and Bartholomew ordered KF-1234. Ring 415 555 0134.", "completion": "Ring Annabel."}


def finder(*names: str):
    def customers(text: str) -> list[str]:
        return [name for name in names if name in text]

    return customers


def started(folder, *rules) -> Disk:
    (disk := Disk(folder)).note_own_rules(rules)
    disk.held_back.encoder = partial(encoder, SMALL_MODEL)
    return disk


def hold(folder, *rules, has_text: bool = True) -> str:
    """Returns what the model would be given under those rules."""
    replacer = Replacer(rules)
    held = Held.of(replacer.replace(EXAMPLE), replacer, ENCODER)
    hold_back(disk := started(folder, *rules), 1, "c1", [held if has_text else held[:3]])
    disk.notes.replacing = [] if has_text else [rule for rule in rules if isinstance(rule, str)]
    disk.save_notes()
    return ENCODER.decode(held.ids)


def used(disk: Disk) -> list[str]:
    return [ENCODER.decode(ids.tolist()) for _, (ids, *_) in disk.held_back.within(192, [(1, "c1")])]


def test_a_name_that_the_functions_list_gains_is_replaced_and_one_that_it_loses_stays_so(tmp_path):
    assert "Bartholomew" in hold(tmp_path, finder("Annabel"))
    [text] = used(started(tmp_path, finder("Bartholomew")))
    assert "Annabel" not in text and "Bartholomew" not in text and "KF-1234" in text
    assert used(started(tmp_path)) == [text] and b"Bartholomew" not in (tmp_path / "examples.db").read_bytes()


@pytest.mark.parametrize("rule", ["phone", r"\d{4}", re.compile(r"kf-\d+|0134", re.IGNORECASE)])
def test_a_new_rule_replaces_once_and_costs_no_example(tmp_path, rule):
    hold(tmp_path)
    [text] = used(started(tmp_path, rule))
    assert "0134" not in text and used(started(tmp_path, rule)) == [text]


def test_under_the_same_rules_an_example_is_used_as_it_was_and_needs_no_tokenizer(tmp_path):
    text = hold(tmp_path, "phone", finder("Annabel"))
    (disk := started(tmp_path, "phone", finder("Annabel"))).held_back.encoder = None
    assert used(disk) == [text]


def test_a_new_rule_holds_though_the_disk_is_too_full_to_note_what_it_replaced(tmp_path):
    hold(tmp_path)
    disk = started(tmp_path, "phone")
    with patch.object(Database, "writing", side_effect=OSError(errno.ENOSPC, "full")):
        [text] = used(disk)
        assert "0134" not in text and used(disk) == [text]


def test_another_process_uses_the_devices_patterns_and_sends_nothing_without_its_functions(tmp_path):
    hold(tmp_path)
    started(tmp_path, r"KF-\d+", finder("Annabel"))
    (fetch := Disk(tmp_path)).held_back.encoder = partial(encoder, SMALL_MODEL)
    fetch.hear_of_rules([])
    assert "KF-1234" not in used(fetch)[0] and fetch.held_back.may_have_secrets
    fetch.hear_of_rules([finder("Annabel")])
    assert "Annabel" not in used(fetch)[0] and not fetch.held_back.may_have_secrets


def test_nothing_is_sent_or_erased_while_a_function_raises(tmp_path):
    text = hold(tmp_path)
    disk = started(tmp_path, lambda _: 1 / 0)
    assert used(disk) and disk.held_back.may_have_secrets
    assert used(started(tmp_path)) == [text]


@pytest.mark.parametrize(("later", "is_kept"), [("email", True), (finder("Cleo"), True), (finder("Annabel"), False)])
def test_an_earlier_releases_tokens_are_used_unless_a_later_rule_finds_a_secret_in_them(tmp_path, later, is_kept):
    text = hold(tmp_path, "phone", has_text=False)
    assert used(started(tmp_path, "phone", later)) == ([text] if is_kept else [])
