"""Users' text stays text in a terminal."""

import logging

from click.testing import CliRunner

from fleettune.cli import main
from fleettune.device import terminal
from fleettune.device.queue import Queue
from fleettune.ledger.scores import Recall
from fleettune.ops.operator.heldout import label_table
from tests.support.checking import jsonl

TITLE, SHOWN = "\x1b]0;owned\x07", r"\x1b]0;owned\x07"


def test_control_characters_in_examples_names_and_labels_are_shown_as_escapes(tmp_path):
    (tmp_path / f"day{TITLE}.jsonl").write_bytes(jsonl({"prompt": f"Wet?{TITLE}", "completion": "yes"}))
    Queue(tmp_path / "state").add([("Wet?", "yes")], batch=TITLE)
    printed = [
        CliRunner().invoke(main, x).output for x in (["check", str(tmp_path)], ["queue", f"--state={tmp_path}/state"])
    ]
    logged = terminal.Formatter().format(logging.makeLogRecord({"msg": "Cannot read %s", "args": (TITLE,)}))
    for text in (*printed, logged, label_table({TITLE: Recall(1, 1, 1)})[1]):
        assert SHOWN in text and "\x1b" not in text
