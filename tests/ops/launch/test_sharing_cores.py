"""How a machine's cores are shared among its split servers and workers."""

from pathlib import Path

import pytest

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment


def deployment(cores: int, folder: str = "/one", **split: object) -> Deployment:
    table = {"hosts": ["a", "b", "c"], "store": 1, "coordinator": 1, "aggregator": 1, "split": cores}
    return Deployment.of({"machines": [table], "split": split}, Path(folder), "the file")


@pytest.mark.parametrize(
    ("cores", "settings", "shares"),
    [
        (0, {}, []),
        (1, {}, [[1]]),
        (4, {}, [[1, 1, 1, 1]]),
        (6, {}, [[2, 2, 1, 1]]),
        (17, {}, [[4, 4, 3, 3, 3]]),
        (28, {}, [[4] * 7]),
        (8, {"gpu": True}, [[1] * 8 + [0] * 24]),
        (3, {"gpu": True, "workers": 2}, [[1, 1] + [0] * 6, [1, 0, 0, 0]]),
        (1, {"gpu": True, "workers": 2}, [[1, 0, 0, 0]]),
        (28, {"workers": 2}, [[4, 4, 3, 3]] * 2),
        (2, {"workers": 5}, [[1], [1]]),
    ],
)
def test_each_machines_cores_are_shared_evenly_among_workers_of_its_own(cores, settings, shares):
    whole, by_worker = deployment(cores, **settings), {}
    for server in sorted(whole.of_role("split"), key=lambda server: server.host):
        by_worker.setdefault(whole.worker_of(server), []).append(server.cores)
    assert list(by_worker.values()) == 3 * shares


def test_two_deployments_on_one_machine_share_no_worker():
    one, other = deployment(2), deployment(2, "/other")
    assert one.worker_of(server := one.of_role("split")[0]) != other.worker_of(server)


def test_a_machine_cannot_have_no_worker():
    with pytest.raises(UserError, match=r"split\.workers is 0"):
        deployment(4, workers=0)
