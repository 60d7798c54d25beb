"""Tests run many small processes side by side, and a pool of BLAS threads in each would slow them twentyfold."""

import gc
import os
from collections import Counter

import hypothesis
import pytest

from tests.support import tiers

for name in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
    os.environ.setdefault(name, "1")
# Once a test has run gRPC in this process, its handlers for a fork can abort the next server before that has started.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
os.environ["no_proxy"] = "*"
# By default, a generated case fails its test if a busy machine takes over 0.2 s for it.
hypothesis.settings.register_profile("untimed", deadline=None)
hypothesis.settings.load_profile("untimed")

LONGEST = ("test_benchmarks", "promises/test_rig", "promises/test_emulated", "security/test_fuzz")
"""These begin first, so that none runs alone at the end. The rest go by their number of tests, which mixes folders."""


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    tests = Counter(item.path for item in items)
    items.sort(key=lambda item: (not item.nodeid.removeprefix("tests/").startswith(LONGEST), -tests[item.path]))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help="Run only the quick tier: see tests/support/tiers.py.")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    tiers.begin(item)


@pytest.fixture
def no_collector():
    """Whatever is in a cycle of references then stays."""
    gc.disable()
    yield
    gc.enable()
