"""A node starts only in a folder of its own release's format."""

import pytest

from fleettune.errors import UserError
from fleettune.store.folder_format import FORMAT, format_of, note_format
from fleettune.store.node import StoreNode, run_store_node


def test_a_new_folder_has_no_format_until_it_is_noted(tmp_path):
    assert format_of(tmp_path / "absent") is format_of(tmp_path) is None
    note_format(tmp_path)
    assert format_of(tmp_path) == FORMAT


@pytest.mark.parametrize(
    ("sign", "advice"), [("data/jetstream", "run `fleettune upgrade`"), (f"format-{FORMAT + 1}", "a later release")]
)
async def test_a_folder_of_another_release_is_refused_and_left_as_it_is(tmp_path, sign, advice):
    (tmp_path / sign).mkdir(parents=True)
    before = set(tmp_path.rglob("*"))
    with pytest.raises(UserError, match=advice):
        await run_store_node(StoreNode("store", tmp_path, tmp_path, 0, 0, ("a:1", "b:1", "c:1"), "", 0))
    assert set(tmp_path.rglob("*")) == before
