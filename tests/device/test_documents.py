"""A JSON array is read an item at a time, with the same result as if it were read whole."""

import io
import json
import tracemalloc

import pytest

from fleettune.device.examples import documents
from fleettune.device.examples.files import MAX_LINE_BYTES, read_file
from fleettune.device.limits import MEMORY_SLACK

PAIR = {"prompt": "Box crushed \N{PACKAGE}", "completion": "claims"}


@pytest.mark.parametrize("indent", [None, 1])
def test_a_json_array_is_read_within_the_memory_that_no_plan_counts(tmp_path, indent):
    records = [PAIR | {"prompt": f"Parcel {n} was crushed at one corner \N{PACKAGE}"} for n in range(80_000)]
    (path := tmp_path / "notes.json").write_bytes(json.dumps(records, ensure_ascii=False, indent=indent).encode())
    tracemalloc.start()
    try:
        count = sum(record == records[number - 1] for number, record in read_file(path))
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert count == len(records) and peak <= MEMORY_SLACK


@pytest.mark.parametrize("indent", [None, 30])
def test_a_document_with_any_character_missing_reads_as_the_standard_library_reads_it(monkeypatch, indent):
    monkeypatch.setattr(documents, "PIECE", 16)
    sound = json.dumps([PAIR, 123.5e10, [], {"a": [1, {"b": '],"\\'}]}, None, "x" * 90, PAIR], indent=indent)
    for text in (sound[:at] + rest for at in range(1, len(sound)) for rest in ("", sound[at + 1 :])):
        items = documents.read_document(io.StringIO(text), MAX_LINE_BYTES)
        try:
            wanted = json.loads(text)
        except json.JSONDecodeError as error:
            where = "" if error.msg == "Extra data" else f"line {error.lineno}, column {error.colno}:"
            with pytest.raises(OSError, match=f"not valid JSON at {where}|a comma too many"):
                list(items)
        else:
            assert list(items) == wanted


@pytest.mark.parametrize("filling", ["word", [1]], ids=["text", "list"])
def test_an_item_may_be_as_long_as_a_line_and_a_far_longer_one_is_named_as_the_cause(tmp_path, filling):
    records = [PAIR, PAIR | {"prompt": filling * (MAX_LINE_BYTES // 4 - 20)}, PAIR]
    (path := tmp_path / "notes.json").write_text(json.dumps(records))
    assert [record for _, record in read_file(path)] == records
    path.write_text(json.dumps([PAIR, PAIR | {"prompt": filling * MAX_LINE_BYTES}]))
    with pytest.raises(OSError, match="longer than 1 MB"):
        list(read_file(path))
