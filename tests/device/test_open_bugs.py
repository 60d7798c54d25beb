"""What a device should do, and does not yet. Each bug has its entry in `journal/bugs/`."""

import json
from contextlib import suppress
from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.device.limits import DAY_S, Limits, Stopped
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Refused, TryAgain
from tests.support.checking import USER, jsonl
from tests.support.limited import CAP

ANSWER = {"role": "assistant", "content": "No."}
TOOL = {"type": "function", "function": {"name": "weigh", "description": "Weighs a parcel", "parameters": {}}}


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
