"""Files as real devices leave them."""

import json

from fleettune.device.examples import MAX_LINE_BYTES, Examples, encoder, jsonl_source
from fleettune.model.base import SMALL_MODEL


def line(prompt, completion) -> bytes:
    return json.dumps({"prompt": prompt, "completion": completion}).encode() + b"\n"


def read(tmp_path, *lines: bytes) -> Examples:
    (path := tmp_path / "day.jsonl").write_bytes(b"".join(lines))
    return Examples(jsonl_source(path), encoder(SMALL_MODEL, 192))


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
    examples = read(
        tmp_path, line("first", "one"), *broken, *skipped, line("word " * 9999, "long"), line("last", "two")[:-1]
    )
    assert (len(examples), dict(examples.counts)) == (3, {"broken": 7, "skipped": 3, "trimmed": 1})
    assert examples[1][0].tolist() == encoder(SMALL_MODEL, 192).encode("word " * 9999, "long").ids


def test_batches_cover_a_range_once_within_both_limits(tmp_path):
    examples = read(tmp_path, *(line("word " * (index * 7 % 150), "yes") for index in range(60)))
    layouts = [batch.layout for batch in examples.batches(5, 50, size=8, max_positions=400)]
    assert [length for layout in layouts for length in layout.lengths] == [
        len(examples[i][0]) - 1 for i in range(5, 50)
    ]
    assert all(len(layout.lengths) <= 8 and layout.positions <= 400 for layout in layouts)
