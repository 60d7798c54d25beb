"""Some builds of Python, such as conda-forge's, have no `os.memfd_create`."""

import os
from pathlib import Path

import fleettune
from fleettune.wire import files


def test_a_file_in_memory_needs_no_help_from_python_and_is_not_inherited(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with os.fdopen(descriptor := files.memory_file("key"), "wb", buffering=0) as file:
        file.write(b"secret")
        path = Path(f"/proc/self/fd/{descriptor}")
        assert path.read_bytes() == b"secret" and str(path.readlink()).startswith("/memfd:key")
        assert not os.get_inheritable(descriptor)


def test_no_module_calls_pythons_own_memfd_create():
    modules = Path(fleettune.__file__).parent.rglob("*.py")
    assert [path.name for path in modules if "os.memfd_create(" in path.read_text()] == []
