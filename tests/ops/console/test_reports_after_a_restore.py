"""A restore uses rounds' numbers again."""

import json

from fleettune.ledger import records as r
from fleettune.ledger.state import State
from fleettune.ops.console.report import write_night
from fleettune.ops.console.tonight import Tonight
from fleettune.ops.transcript.export import transcribe


def first_night(closed_at: float, why_closed: str):
    state, tonight = State(), Tonight()
    for sequence, record in enumerate([r.OpenRound(1, 1000), r.CloseRound(1, why_closed)], 1):
        for line in transcribe(state, sequence, closed_at * (sequence - 1), r.Envelope(record, sequence, None)):
            tonight.hear(line)
    return tonight.as_nights(state)()


def test_each_night_that_had_a_number_keeps_one_report(tmp_path):
    for closed_at, why in (100, "lost"), (200, "lost too"), (300, "newest"), (300, "newest"):
        assert write_night(tmp_path, first_night(closed_at, why), 1) == tmp_path / "night-1"
    reports = {
        str(path.parent.relative_to(tmp_path)): json.loads(path.read_text()) for path in tmp_path.rglob("*.json")
    }
    assert {folder: report["nights"][0]["why_closed"] for folder, report in reports.items()} == {
        "earlier/night-1.1": "lost",
        "earlier/night-1.2": "lost too",
        "night-1": "newest",
    }
