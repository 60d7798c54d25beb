"""Files as people, Windows and spreadsheets save them give the same records, or one message with the cause."""

import gzip
import json

import pytest

from fleettune.device.examples.files import read_file
from fleettune.model.fields import Fields
from fleettune.model.shapes import Broken

RECORDS = [{"text": 'Très "wet", and\ntorn.', "label": "soaked"}, {"text": "Split.", "label": "007"}]
LINES = "".join(json.dumps(record, ensure_ascii=False) + "\n" for record in RECORDS)
TABLE = 'text,label\n"Très ""wet"", and\ntorn.",soaked\nSplit.,007\n'


def read(folder, name: str, data: bytes, **names: str) -> list:
    (folder / name).write_bytes(data)
    records = read_file(folder / name, Fields(names))
    return [(line, str(record) if isinstance(record, Broken) else record) for line, record in records]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("newline", ["\n", "\r\n"])
@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("day.jsonl", LINES),
        ("day.jsonl", "\n" + LINES.replace("}\n", "}\n \n\ufeff")),
        ("day.json", json.dumps(RECORDS, indent=2)),
        ("day.json", "\n".join(json.dumps(record, indent=2) for record in RECORDS)),
        ("day.csv", TABLE),
        ("day.CSV", "Damage notes\n\n" + TABLE.replace("text,label", " Text , LABEL,") + ",\n"),
        ("day.csv", "sep=;\n" + TABLE.replace(",l", ";l").replace(",s", ";s").replace(",0", ";0")),
        ("day.tsv", TABLE.replace(",l", "\tl").replace(",s", "\ts").replace(",0", "\t0")),
        ("day.csv.gz", TABLE.replace("Split", "text,label\nSplit")),
    ],
)
def test_every_form_of_a_file_gives_the_same_records(tmp_path, name, text, newline, encoding):
    data = text.replace("\n", newline).encode(encoding)
    assert [each for _, each in read(tmp_path, name, gzip.compress(data) if "gz" in name else data)] == RECORDS


def test_a_bad_line_or_row_is_broken_by_itself_under_its_own_number(tmp_path):
    found = read(tmp_path, "day.csv", TABLE.encode() + b"\nWet, torn,soaked\nTr\xe8s,wet\nAlone\n")
    assert [line for line, _ in found] == [2, 4, 6, 7, 8]
    assert "one cell for each" in found[2][1] and "UTF-8" in found[3][1] and "one cell for each" in found[4][1]
    for first in b"{", b'[{"text": "a"}]', b"\xe8":
        assert read(tmp_path, "day.jsonl", first + b"\n" + LINES.encode())[1:] == list(enumerate(RECORDS, 2))


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("day.json", '[\n  {"text": "a"},\n]\n', "line 2, column 16"),
        ("day.csv", 'text,label\nWet,soaked\n"Torn,torn\nDry,fine\n', "line 3 has a stray quote"),
        ("day.csv", "note,verdict\nWet,soaked\n", "--field"),
        ("day.csv", "text,label,Label\nWet,soaked,dry\n", "two columns"),
        ("day.parquet", "", "only JSON and CSV"),
    ],
)
def test_a_file_that_cannot_be_read_has_one_message(tmp_path, name, text, cause):
    with pytest.raises(OSError, match=cause):
        read(tmp_path, name, text.encode())


def test_a_tables_columns_may_have_the_users_names(tmp_path):
    found = read(tmp_path, "day.csv", b"Note;Verdict\nWet;soaked\n", text="note", label="Verdict")
    assert found == [(2, {"text": "Wet", "label": "soaked"})]
