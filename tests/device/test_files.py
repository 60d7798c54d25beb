"""Files as people, Windows and spreadsheets save them give the same records, or one message with the cause."""

import csv
import gzip
import io
import json
import random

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


@pytest.mark.parametrize(("name", "delimiter"), [("day.tsv", "\t"), ("day.csv", ","), ("day.csv", ";")])
def test_a_table_whose_quotes_may_be_text_or_may_join_rows_is_refused(tmp_path, name, delimiter):
    text = 'text|label\nDry|fine\n"Fragile it said|damage\nWhere is van 4|route\nA pipe of 10"|order\n'
    with pytest.raises(OSError, match="line 3 can be read in two ways"):
        read(tmp_path, name, text.replace("|", delimiter).encode())
    assert len(read(tmp_path, name, text.replace("text", '"text"').replace("|", delimiter).encode())) == 2


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize("delimiter", ",;\t")
def test_a_written_table_gives_its_own_cells_or_says_why_not(tmp_path, delimiter, quoting):
    draw, pieces, whole = random.Random(0), ["x", "y z", '"', "\n", "    w", "\tv", delimiter + "u"], 0
    for _ in range(200):
        rows = [["".join(draw.choices(pieces, k=2)) + "." for _ in range(2)] for _ in range(2)]
        csv.writer(text := io.StringIO(), delimiter=delimiter, quoting=quoting).writerows([["text", "label"], *rows])
        try:
            found = read(tmp_path, "day.csv", text.getvalue().encode())
        except OSError as error:
            assert "two ways" in str(error)
            continue
        for (_, record), row in zip(found, rows, strict=True):
            assert "indentation" in record if isinstance(record, str) else [*record.values()] == row
            whole += isinstance(record, dict)
    assert whole == 400 if quoting == csv.QUOTE_ALL else whole > 200


def test_spaces_around_a_cell_that_is_not_quoted_are_padding(tmp_path):
    for text in b"text,label\nWet , soaked \n", b"text,   label\nWet,    soaked\n":
        assert read(tmp_path, "day.csv", text) == [(2, {"text": "Wet", "label": "soaked"})]


def test_a_column_that_is_named_as_the_messages_holds_json(tmp_path):
    assert read(tmp_path, "day.csv", b'chat\n"[{""role"": ""user""}]"\n', messages="chat") == [
        (2, {"messages": [{"role": "user"}]})
    ]


@pytest.mark.parametrize("rows", ['"Torn\tclaims\nNote was ""\tnone\n12"\tlong\n', '"Torn\nWet\tnone\n12"\tlong\n'])
def test_a_tsvs_cell_with_tabs_and_line_breaks_does_not_show_that_its_writer_quotes(tmp_path, rows):
    with pytest.raises(OSError, match="two ways"):
        read(tmp_path, "day.tsv", f"text\tlabel\n{rows}".encode())


def test_a_row_above_the_header_is_broken_and_a_title_is_passed_over(tmp_path):
    (line, why), below = read(tmp_path, "day.csv", b"Notes,\nBag soaked.,drying\ntext,label\nTube torn.,repack\n")
    assert (line, below) == (2, (4, {"text": "Tube torn.", "label": "repack"})) and "above the header" in why


def test_a_line_above_a_header_of_one_column_is_broken_since_it_may_be_an_example(tmp_path):
    (line, why), below = read(tmp_path, "day.csv", b"\nBag soaked.\ntext\nTube torn.\n")
    assert (line, below) == (2, (4, {"text": "Tube torn."})) and "above the header" in why


def test_joined_tables_whose_columns_differ_are_refused_though_the_first_lacks_its_last_line_break(tmp_path):
    first = b"text,label\nBox crushed.,claims"
    with pytest.raises(OSError, match="line 2 heads another table"):
        read(tmp_path, "day.csv", first + b"Label,text\ndrying,Bag soaked.\n")
    _, last = read(tmp_path, "day.csv", first + b"text,label\nBag soaked.,drying\n")
    assert last == (3, {"text": "Bag soaked.", "label": "drying"})


@pytest.mark.parametrize("second", ["label,text", "Label,id,Text", "completion,prompt"])
def test_joined_tables_whose_columns_differ_are_refused(tmp_path, second):
    with pytest.raises(OSError, match="line 3 heads another table"):
        read(tmp_path, "day.csv", f"text,label\nBox crushed.,claims\n{second}\ndrying,Bag soaked.\n".encode())


@pytest.mark.parametrize(
    ("record", "is_sound"),
    [({}, True), ({"bay": ""}, True), ({"desk": " ", "bay": ""}, False), ({"note": ""}, False)],
)
def test_a_template_makes_no_prompt_or_answer_of_empty_fields(record, is_sound):
    fields = Fields({"prompt": "Note: {note}", "completion": "Send it to {desk}{bay}."})
    record = {"note": "Bag soaked.", "desk": "drying", "bay": 0} | record
    assert bool(fields.example_in(record)) == is_sound
    assert fields.in_0_2.example_in(record)


@pytest.mark.parametrize(
    ("named", "record", "is_sound"),
    [
        ({}, {"note": ""}, False),
        ({}, {"note": "", "input": "Box crushed."}, True),
        ({"input": "Bay: {bay}"}, {"note": " ", "bay": ""}, False),
        ({"input": "Bay: {bay}"}, {"note": "Box crushed.", "bay": ""}, True),
    ],
)
def test_a_template_makes_no_instruction_of_empty_fields(named, record, is_sound):
    fields = Fields({"instruction": "Classify: {note}"} | named)
    assert bool(fields.example_in(record | {"output": "claims"})) == is_sound
