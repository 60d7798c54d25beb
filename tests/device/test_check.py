"""Each line is read rightly or refused with a reason of its own, and `fleettune check` shows which."""

import gzip
import json

import pytest

from fleettune.device.examples.files import MAX_DOCUMENT_BYTES
from fleettune.device.examples.sources import folder_sources, with_tasks
from fleettune.model.shapes import parse_example
from tests.support.checking import USER, check, jsonl
from tests.support.examples import backlog_of

PAIR = {"prompt": "Wet?", "completion": "yes"}
FAULTS = [
    {"text": "", "label": "wet"},
    b"{nope",
    b"\xff{}",
    b'["a", "b"]',
    {"note": "Wet?", "verdict": "yes"},
    {"prompt": "Wet?"},
    {"completion": "yes"},
    {"prompt": 7, "completion": "yes"},
    {"prompt": "Wet?", "completion": None, "text": "Wet?"},
    {"prompt": "Wet?", "completion": " \n"},
    {"text": " "},
    {"text": "Wet?", "label": ["yes", "no"]},
    PAIR | {"weight": 0},
    {"messages": "Wet?"},
    {"messages": [USER]},
    {"messages": [USER, {"role": "assistant"}]},
    {"messages": [USER, {"role": "assistant", "content": ""}]},
    {"messages": [USER, {"role": "assistant", "content": "no", "weight": 0}]},
    {"messages": [USER, {"role": "assistant", "content": [{"type": "image"}]}]},
]


@pytest.mark.parametrize(
    ("labelled", "completion"),
    [
        ({"label": "wet"}, "wet"),
        ({"label": 0}, "0"),
        ({"label": False}, "false"),
        ({"label": 2, "label_text": "dry"}, "dry"),
    ],
)
def test_a_label_is_the_answer(labelled, completion):
    assert parse_example({"text": "Box.", **labelled}) == {"prompt": "Box.", "completion": completion}


@pytest.mark.parametrize(("first", "text"), [("Yes.", "Yes.\nIt is."), ("Yes. ", "Yes. It is.")])
def test_content_in_parts_is_read_as_its_text_with_no_words_run_together(first, text):
    parts = {"role": "assistant", "content": [{"type": "text", "text": first}, {"type": "text", "text": "It is."}]}
    assert parse_example({"messages": [USER, parts]})["messages"][1]["content"] == text


def test_each_fault_has_its_own_reason_and_line_and_the_device_agrees(tmp_path, caplog):
    long = "word " * 300
    too_long = [PAIR | {"prompt": long}, {"text": long}, PAIR | {"completion": long}]
    (tmp_path / "day.jsonl").write_bytes(jsonl(PAIR, *FAULTS, *too_long))
    found = json.loads(check(tmp_path, "--json", code=1))
    places = {kind: [each["first"] for each in found[kind].values()] for kind in ("broken", "cut", "skipped")}
    assert [place for kind in places.values() for place in kind] == [[f"day.jsonl:{n}"] for n in range(2, 24)]
    assert [len(kind) for kind in places.values()] == [len(FAULTS), 2, 1] and found["usable"] == 3

    backlog = backlog_of(tmp_path / ".state", folder_sources(tmp_path))
    assert +backlog.counts == {"usable": 3, "broken": len(FAULTS), "trimmed": 2, "skipped": 1}
    for why, where in (found["broken"] | found["skipped"]).items():
        assert f"{why}: {where['first'][0]}\n" in caplog.text


def test_scored_tokens_are_marked_and_unused_fields_are_named(tmp_path):
    turns = [USER, {"role": "assistant", "content": "yes"}, {"role": "user", "content": "Torn?"}]
    chat = {"messages": [*turns, {"role": "assistant", "content": "no"}]}
    (tmp_path / "day.jsonl").write_bytes(
        jsonl({"text": "Box.", "label": "wet", "bay": 4, "metadata": 4, "id": 1}, chat)
    )
    said = check(tmp_path / "day.jsonl", "--field", "bay=")
    scored = [piece.partition("⟧")[0] for piece in said.split("⟦")[2:]]
    assert [piece.partition("<")[0].strip() for piece in scored] == ["wet", "yes", "no"]
    assert "Box.\n  ⟦wet" in said and 'not trained on: "metadata" (1).' in said


def test_files_are_found_at_any_depth_and_in_any_form_of_json(tmp_path):
    files = {
        "train.json": json.dumps([PAIR, PAIR], indent=2).encode(),
        "lines.json": b"\xef\xbb\xbf" + jsonl(PAIR, PAIR),
        "one.json": json.dumps(PAIR, indent=2).encode(),
        "2027/01/05/DAY.JSONL": jsonl(PAIR),
        "2027/01/06/day.json.gz": gzip.compress(json.dumps([PAIR]).encode()),
        "huge.json": json.dumps([PAIR] * (MAX_DOCUMENT_BYTES // 30)).encode(),
        "table.csv": b"prompt,completion\n",
        "notes.md": b"",
        ".trash/day.jsonl": jsonl(PAIR),
        "state/keys/certificate.pem": b"",
        "state/keys/devices-ca.pem": b"",
        "state/history.jsonl": jsonl({"event": "read"}),
    }
    for name, data in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(data)
    (tmp_path / "2027/loop").symlink_to(tmp_path)
    found = json.loads(check(tmp_path, "--json", code=1))
    assert (found["usable"], found["broken"], found["passed_over"]) == (7, {}, ["notes.md"])
    assert sorted(why.split()[2] for why in found["unreadable"]) == ["huge.json", "table.csv"]
    sources = with_tasks(folder_sources(tmp_path), {"day.*": "chat", "2027/*": "route"})
    assert {each.name: each.task for each in sources if each.task} == {
        "2027/01/06/day.json.gz": "chat",
        "2027/01/05/DAY.JSONL": "route",
    }


def test_a_folder_with_a_certificate_of_the_applications_own_is_read(tmp_path):
    (tmp_path / "site/keys").mkdir(parents=True)
    (tmp_path / "site/keys/certificate.pem").touch()
    (tmp_path / "site/day.jsonl").write_bytes(jsonl(PAIR))
    assert [each.name for each in folder_sources(tmp_path)] == ["site/day.jsonl"]


def test_a_task_for_all_files_leaves_those_that_a_later_pattern_names(tmp_path):
    for name in "chat-1.jsonl", "scans.jsonl":
        (tmp_path / name).write_bytes(jsonl(PAIR))
    sources = with_tasks(folder_sources(tmp_path), {"*": "damage", "chat-*": "chat"})
    assert {each.name: each.task for each in sources} == {"chat-1.jsonl": "chat", "scans.jsonl": "damage"}


def test_an_empty_folder_fails_the_check(tmp_path):
    assert "0 usable" in check(tmp_path, code=1)
