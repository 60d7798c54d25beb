"""Packed matrices are made once for a machine, and nothing that happens to their files changes an answer."""

import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from fleettune.model import kernels
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.kernels import packed
from fleettune.model.kernels.int8 import Int8

pytestmark = pytest.mark.skipif(not kernels.NATIVE, reason="no native kernels")


@pytest.fixture(autouse=True)
def cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


def product(folder=SMALL_MODEL, shared=True):
    """Twice, since sparing kernels let the matrix go after each use."""
    run, weight = Int8(kernels.NATIVE["baseline"], shared, sparing=True), BaseModel(folder).matrix(1, "q")
    x = np.random.default_rng(0).standard_normal((4, 128), np.float32)
    return [
        run.multiply_adapted(run.operand(x), run.adapt(weight, False, x, 0 * x), None)[0].tolist() for _ in range(2)
    ]


def test_every_copy_of_a_model_maps_the_same_file(tmp_path):
    assert product() == product(shared=False)
    [path] = packed.folder().iterdir()
    first = path.stat()
    assert product(shutil.copytree(SMALL_MODEL, tmp_path / "copy")) == product()
    assert [(each.stat().st_ino, each.stat().st_mtime_ns) for each in packed.folder().iterdir()] == [
        (first.st_ino, first.st_mtime_ns)
    ]


def test_other_weights_in_the_same_place_are_packed_anew(tmp_path):
    folder = shutil.copytree(SMALL_MODEL, tmp_path / "model")
    before, path = product(folder), folder / "model.safetensors"
    save_file({name: -x for name, x in load_file(path).items()}, path)
    np.testing.assert_allclose(product(folder), np.negative(before))


@pytest.mark.parametrize(
    "spoil",
    [lambda data: b"", lambda data: data[:5000], lambda data: bytes(len(data)), lambda data: data[:99] + data[98:-1]],
)
def test_a_damaged_file_is_made_again(spoil):
    right = product()
    [path] = packed.folder().iterdir()
    path.write_bytes(spoil(whole := path.read_bytes()))
    assert product() == right
    assert path.read_bytes() == whole


def test_without_a_cache_folder_a_process_keeps_its_own_copy(tmp_path, caplog):
    (tmp_path / "cache").write_text("in the way")
    assert product() == product(shared=False)
    assert "XDG_CACHE_HOME" in caplog.text
