"""A site behind real HAProxy processes."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from fleettune.wire.addresses import dial
from tests.support.site import Site, running_site, until
from tests.support.store import reserve_ports

HAPROXY = shutil.which("haproxy") or shutil.which("haproxy", path="/usr/sbin")
needs_haproxy = pytest.mark.skipif(not HAPROXY, reason="haproxy is not installed; .ci/run says which package has it")


def start_proxy(site: Site, name: str, bind: str) -> None:
    def answers() -> bool:
        assert site.processes[name].poll() is None, site.log(name)
        try:
            dial(bind, 1).close()
        except OSError:
            return False
        return True

    site.start(name, f"FLEETTUNE_BIND={bind}", HAPROXY, "-db", "-f", "haproxy.cfg", command=["env"])
    until(answers)


@contextmanager
def proxied_site(folder: Path, *settings: str) -> Iterator[Site]:
    """With one proxy, named "proxy"."""
    with ExitStack() as claims:
        address = f"127.0.0.1:{reserve_ports(claims)}"
        with running_site(folder, f"proxy={address}", *settings) as site:
            start_proxy(site, "proxy", address)
            yield site
