"""What a device should do, and does not yet. Each bug has its entry in `journal/bugs/`."""

import gzip
import json
import os
from contextlib import suppress
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.device.examples.sources import folder_sources
from fleettune.device.limits import DAY_S, Limits, Stopped
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.checking import USER, jsonl
from tests.support.examples import acknowledge, backlog_of
from tests.support.limited import CAP

ANSWER = {"role": "assistant", "content": "No."}
TOOL = {"type": "function", "function": {"name": "weigh", "description": "Weighs a parcel", "parameters": {}}}


def notes(first, stop):
    return [{"prompt": f"Parcel {n} was crushed at one corner.", "completion": "claims"} for n in range(first, stop)]


def night(folder, **options) -> int:
    """How many lines are acknowledged."""
    backlog = backlog_of(folder / ".state", folder_sources(folder), **options)
    if usable := backlog.counts["usable"]:
        acknowledge(backlog, usable)
    return usable


def checked(folder, record):
    """The exit code of `fleettune check`, and its report."""
    (path := folder / "chat.jsonl").write_bytes(jsonl(record))
    result = CliRunner().invoke(main, ["check", str(path), "--json", "--show", "1"], catch_exceptions=False)
    return result.exit_code, json.loads(result.stdout)


@pytest.mark.xfail(strict=True, reason="bug 787", raises=AssertionError)
def test_an_answer_that_spells_its_end_token_has_it_once(tmp_path):
    _, report = checked(tmp_path, {"messages": [USER, ANSWER | {"content": "No.<|endoftext|>"}]})
    [text] = report["shown"].values()
    assert text.count("<|endoftext|>") == 1


@pytest.mark.xfail(strict=True, reason="bug 787", raises=AssertionError)
@pytest.mark.parametrize(
    ("words", "record"),
    [
        ("Weighs a parcel", {"messages": [USER, ANSWER], "tools": [TOOL]}),
        ("It was indoors", {"messages": [USER, ANSWER | {"reasoning_content": "It was indoors."}]}),
    ],
    ids=["tools", "reasoning"],
)
def test_tools_and_reasoning_are_trained_or_their_loss_is_stated(tmp_path, words, record):
    code, report = checked(tmp_path, record)
    assert code or report["unused_fields"] or words in str(report["shown"])


@pytest.mark.xfail(strict=True, reason="bug 788", raises=AssertionError)
def test_a_saved_file_that_is_half_copied_is_not_trained_again(tmp_path):
    (tmp_path / "day.jsonl").write_bytes(whole := jsonl(*notes(0, 10)))
    first = night(tmp_path)
    (tmp_path / "day.jsonl.1").write_bytes(whole[: len(whole) // 2])
    assert (first, night(tmp_path)) == (10, 0)


@pytest.mark.xfail(strict=True, reason="bug 788", raises=AssertionError)
def test_a_day_that_is_compressed_after_the_next_is_written_is_not_trained_again(tmp_path):
    (today := tmp_path / "today.jsonl").write_bytes(yesterday := jsonl(*notes(0, 10)))
    first = night(tmp_path, files="replace")
    today.write_bytes(jsonl(*notes(10, 15)))
    (archive := tmp_path / "today.jsonl.1.gz").write_bytes(gzip.compress(yesterday))
    os.utime(today, (1000, 1000)), os.utime(archive, (2000, 2000))
    assert (first, night(tmp_path, files="replace")) == (10, 5)


@pytest.mark.xfail(strict=True, reason="bug 793", raises=AssertionError)
def test_lines_after_the_zero_bytes_that_copytruncate_leaves_are_read(tmp_path):
    with (path := tmp_path / "day.jsonl").open("wb", buffering=0) as file:
        file.write(jsonl(*notes(0, 10)))
        os.truncate(path, 0)
        file.write(jsonl(*notes(10, 20)))
    assert night(tmp_path) >= 9  # the first may count as broken


@pytest.mark.xfail(strict=True, reason="bug 796", raises=AssertionError)
def test_a_download_on_a_link_that_drops_keeps_to_the_cap():
    def drop(*_):
        limits.traffic.down += 230_000
        assert limits.traffic.down <= CAP
        raise TryAgain("dropped")

    def sleep_until_tomorrow(seconds):
        slept_s.append(seconds)
        if sum(slept_s) >= DAY_S:
            raise Stopped

    limits, slept_s = Limits(bytes_a_night=CAP), []
    limits.sleep = sleep_until_tomorrow
    with suppress(Refused, Stopped):
        Servers(Mock(call=drop), ["one", "two", "three"], "a", limits).fetch(pb.FetchRequest())
