"""A device whose files are rotated while it reads them trains them in the same night."""

import gzip
import shutil

import pytest

from fleettune.device.examples import following, sources
from fleettune.device.examples.sources import folder_sources
from tests.support.checking import jsonl
from tests.support.nights import night
from tests.support.servers import running_servers, sums

LINES = jsonl(*({"prompt": prompt, "completion": answer, "id": n} for n, (prompt, answer) in enumerate(sums(40))))


def rename(path):
    path.rename(f"{path}.1")


def rename_and_create(path):
    rename(path), path.touch()


def copy_and_truncate(path):
    shutil.copy(path, f"{path}.1"), path.write_bytes(b"")


def compress(path):
    path.with_suffix(".jsonl.1.gz").write_bytes(gzip.compress(path.read_bytes())), path.unlink()


def write_anew(path):
    """The old file is kept out of sight, or a new one might be given its number."""
    path.write_bytes(path.rename(path.with_name(f".{path.stat().st_ino}")).read_bytes())


async def trained(tmp_path, monkeypatch, change, before_openings):
    """How many examples a night saves, and how often the file is opened."""
    (data := tmp_path / "data").mkdir()
    (data / "day.jsonl").write_bytes(LINES)
    openings, read = [], sources.read_file

    def changing(path):
        openings.append(path)
        if len(openings) in before_openings:
            change(path)
        return read(path)

    monkeypatch.setattr(sources, "read_file", changing)
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        await servers.open_round(["a"])
        device = servers.device("a", [])
        device._sources = lambda _: folder_sources(data)
        await night(device)
        return servers.ledger.state.devices["a"].position, len(openings)


@pytest.mark.parametrize("opening", [1, 2], ids=["before it is scanned", "before it is tokenized"])
@pytest.mark.parametrize("rotate", [rename, rename_and_create, copy_and_truncate, compress])
async def test_a_file_that_is_rotated_as_it_is_read_is_trained_that_night(tmp_path, monkeypatch, rotate, opening):
    saved, _ = await trained(tmp_path, monkeypatch, rotate, [opening])
    assert saved == 40


async def test_a_file_that_never_stays_in_its_place_is_trained_as_it_was_last_read(tmp_path, monkeypatch):
    monkeypatch.setattr(sources, "checksum_of", lambda _: None)  # so that each reading parses it, and it moves
    assert await trained(tmp_path, monkeypatch, write_anew, range(100)) == (40, following.MOST_READINGS + 1)


def test_neither_an_append_nor_a_link_that_leads_nowhere_is_a_move(tmp_path):
    (tmp_path / "day.jsonl").write_bytes(LINES)
    (tmp_path / "card.jsonl").symlink_to("away")
    listed = folder_sources(tmp_path)
    with (tmp_path / "day.jsonl").open("ab") as file:
        file.write(LINES)
    assert [source.has_moved() for source in listed] == [False, False]
