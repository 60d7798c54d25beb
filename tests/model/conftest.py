import pytest

from fleettune.model import kernels


@pytest.fixture(params=kernels.BUILDS)
def build(request, monkeypatch):
    """Runs the test on each build of the kernels that this machine has."""
    monkeypatch.setattr(kernels, "fastest", kernels.BUILDS[request.param])
    return request.param
