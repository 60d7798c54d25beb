"""Files as real devices leave them."""

import gzip
import json
import os

from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.files import MAX_LINE_BYTES
from fleettune.device.examples.sources import Source, folder_sources
from fleettune.model.base import SMALL_MODEL
from tests.support.examples import backlog_of


def line(prompt, completion) -> bytes:
    return json.dumps({"prompt": prompt, "completion": completion}).encode() + b"\n"


def read(tmp_path, *lines: bytes) -> Backlog:
    (tmp_path / "day.jsonl").write_bytes(b"".join(lines))
    return backlog_of(tmp_path / ".state", folder_sources(tmp_path))


def test_bad_lines_are_counted_and_the_rest_is_kept(tmp_path):
    broken = [
        b"\n",
        b"{nope\n",
        b"[1]\n",
        b"\xff\xfe\n",
        b"[" * 99_999 + b"\n",
        line(1, "x"),
        line("x" * 3 * MAX_LINE_BYTES, "y"),
    ]
    skipped = [line("a", "word " * 300), line("a", "x" * 99_999), line("\ud800", "b")]
    backlog = read(
        tmp_path, line("first", "one"), *broken, *skipped, line("word " * 9999, "long"), line("last", "two")[:-1]
    )
    assert +backlog.counts == {"usable": 3, "broken": 6, "skipped": 3, "trimmed": 1}
    assert backlog.examples[1][0].tolist() == encoder(SMALL_MODEL, 192).encode("word " * 9999, "long").ids


def test_batches_cover_a_range_once_within_both_limits(tmp_path):
    examples = read(tmp_path, *(line("word " * (index * 7 % 150), "yes") for index in range(60))).examples
    layouts = [batch.layout for batch in examples.batches(5, 50, size=8, max_positions=400)]
    lengths = (len(examples[i][0]) - 1 for i in range(5, 50))
    assert all(sorted(layout.lengths) == sorted(next(lengths) for _ in layout.lengths) for layout in layouts)
    assert next(lengths, None) is None
    assert all(layout.positions < sum(layout.lengths) for layout in layouts if len(layout.lengths) > 2)
    assert all(len(layout.lengths) <= 8 and sum(layout.lengths) <= 400 for layout in layouts)


def test_rotated_files_are_read_oldest_first_and_one_that_is_cut_short_waits(tmp_path):
    names = ["day.jsonl.2.gz", "day.jsonl-20270105", "day.jsonl", "day.jsonl.tmp", "half.jsonl.gz"]
    for age, name in enumerate(names):
        data = gzip.compress(line(name, "x")) if name.endswith(".gz") else line(name, "x")
        (tmp_path / name).write_bytes(data[:-5] if "half" in name else data)
        os.utime(tmp_path / name, (age, age))
    backlog = backlog_of(tmp_path / ".state", folder_sources(tmp_path))
    assert list(backlog.progress().items()) == [(name, (0, 1)) for name in [*names[:3], names[4]]]


def test_a_source_that_changes_between_its_two_readings_is_left_for_later(tmp_path):
    readings = iter([[("a", "1"), ("b", "2")], [("a", "1"), ("c", "3")]])
    backlog = backlog_of(tmp_path / ".state", [Source("day", lambda: next(readings))])
    assert (backlog.total, backlog.progress()) == (1, {"day": (0, 2)})
