"""Nothing tells an application that it may delete what is not saved."""

import pickle

from fleettune.device.examples.progress import Progress
from fleettune.device.examples.replacing import Replacer
from fleettune.device.examples.sources import Source, folder_sources
from tests.support.examples import acknowledge, backlog_of, numbered


def test_examples_on_which_a_finder_raises_may_not_be_deleted_until_they_are_saved(tmp_path):
    def find_customers(_text):
        raise ConnectionError

    sources = [Source("monday", lambda: numbered(range(100)))]
    progress = backlog_of(tmp_path, sources, Replacer([find_customers])).progress()["monday"]
    acknowledged, usable = progress
    assert (acknowledged, usable, progress.skipped, progress.may_delete) == (0, 100, 100, False)

    acknowledge(backlog := backlog_of(tmp_path, sources, Replacer([lambda _: []])), 100)
    progress = backlog.progress()["monday"]
    assert (progress, progress.skipped, progress.may_delete) == ((100, 100), 0, True)


def test_files_with_broken_lines_or_that_cannot_be_read_may_not_be_deleted(tmp_path):
    sound = '{"prompt": "a", "completion": "b"}\n'
    (tmp_path / "partly.jsonl").write_text(sound + '{"other": "fields"}\n')
    (tmp_path / "wholly.jsonl").write_text('{"other": "fields"}\n' * 3)
    (tmp_path / "cut.jsonl.gz").write_bytes(b"\x1f\x8b\x08")
    acknowledge(backlog_of(tmp_path / ".state", folder_sources(tmp_path)), 1)
    progress = backlog_of(tmp_path / ".state", folder_sources(tmp_path)).progress()
    assert progress == {"partly.jsonl": (1, 2), "wholly.jsonl": (0, 3), "cut.jsonl.gz": (0, 1)}


def test_a_line_that_waits_for_a_field_is_owed_and_a_thumbs_down_is_not(tmp_path):
    lines = {
        "rated": {"prompt": "a", "completion": "b", "verdict": "down"},
        "unknown": {"prompt": "c", "completion": "d", "context": "what the answer depends on"},
    }
    sources = [Source(name, lambda own=own: [own]) for name, own in lines.items()]
    progress = backlog_of(tmp_path, sources).progress()
    assert {name: each.may_delete for name, each in progress.items()} == {"rated": True, "unknown": False}


def test_progress_can_be_sent_to_another_process():
    assert pickle.loads(pickle.dumps(Progress(1, 3, skipped=2))).skipped == 2
