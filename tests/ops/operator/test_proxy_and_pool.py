"""One address through real HAProxy, and split servers that come and go behind it."""

import os
import signal
import socket
import ssl
import subprocess
import sys
import time

import psutil
import pytest

from fleettune.wire import addresses
from fleettune.wire.connection import Connection
from fleettune.wire.traffic import Traffic
from tests.support.proxy import HAPROXY, needs_haproxy, proxied_site, start_proxy
from tests.support.site import Site, until

EXAMPLES = 1500


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """No split server is in its file."""
    with proxied_site(tmp_path_factory.mktemp("proxied"), "pool_network=127.0.8.0/24") as site:
        site.edit("\nsplit = 1\n", "\nsplit = 0\n")
        site.run("reload")
        until(lambda: not [name for name, state in states(site).items() if "split" in name])
        yield site


def states(site: Site) -> dict[str, str]:
    return {server["name"]: server["health"] for server in site.json("status")["servers"]}


def lend(site: Site, name: str, host: str) -> None:
    """From a folder that holds nothing but the secret."""
    rented = Site(site.folder / name, processes=site.processes)
    rented.folder.mkdir()
    (rented.folder / "secret").write_bytes((site.folder / "keys/pool.secret").read_bytes())
    store = site.deployment.store_addresses[0][2]
    rented.start(name, "lend", "--secret", "secret", "--store", store, "--host", host, "--servers", 1)
    rented.wait_for(name, "are up")


def saved(site: Site, name: str) -> list[range]:
    acked = {line["update"] for line in site.history(name, "acked")}
    sent = {line["update"]: line for line in site.history(name, "sent") if line["update"] in acked}
    return [range(line["position"], line["position"] + line["examples"]) for line in sent.values()]


def assert_saved_once(site: Site, name: str) -> None:
    assert [index for span in saved(site, name) for index in span] == list(range(EXAMPLES))


def far_ends(process: subprocess.Popen) -> set[str]:
    return {
        f"{each.raddr.ip}:{each.raddr.port}" for each in psutil.Process(process.pid).net_connections() if each.raddr
    }


def is_stopped_while_connected(process: subprocess.Popen) -> bool:
    """Between two legs a device has no connection."""
    process.send_signal(signal.SIGSTOP)
    until(lambda: psutil.Process(process.pid).status() == psutil.STATUS_STOPPED)
    if not (is_connected := bool(far_ends(process))):
        process.send_signal(signal.SIGCONT)
    return is_connected


def until_more_is_saved(site: Site, name: str) -> None:
    before = len(saved(site, name))
    until(lambda: len(saved(site, name)) > before)


@needs_haproxy
def test_a_night_outlives_the_proxy_that_carries_it(site):
    lend(site, "steady", "127.0.8.1")
    site.write("van/day.jsonl", EXAMPLES)
    site.device("van", "--nights", 1)
    site.run("open")
    until_more_is_saved(site, "van")
    van = site.processes["van"]
    until(lambda: is_stopped_while_connected(van))
    assert far_ends(van) == {site.deployment.proxy}
    assert saved(site, "van")[-1].stop < EXAMPLES
    carrier = site.processes.pop("proxy")
    start_proxy(site, "proxy", site.deployment.proxy)  # the two share the port, as if behind a load balancer
    until(lambda: psutil.Process(site.processes["proxy"].pid).net_connections())
    van.send_signal(signal.SIGCONT)
    carrier.kill()
    carrier.wait()
    assert van.wait(600) == 0
    assert_saved_once(site, "van")
    assert site.stop("steady") == 0
    until(lambda: not site.metric("coordinator-1", "fleettune_round_open"))
    site.run("revoke", "van")


@needs_haproxy
def test_pool_servers_join_in_mid_round_and_drain_without_losing_a_leg(site):
    site.write("lorry/day.jsonl", EXAMPLES)
    site.device("lorry", "--nights", 1)
    site.run("open")
    lend(site, "first", "127.0.8.2")
    until_more_is_saved(site, "lorry")
    assert site.stop("first") == 0
    assert saved(site, "lorry")[-1].stop < EXAMPLES
    lend(site, "second", "127.0.8.3")
    assert site.processes["lorry"].wait(600) == 0
    assert_saved_once(site, "lorry")
    assert not site.history("lorry", "abandoned", "refused")
    assert site.stop("second") == 0
    until(lambda: not [name for name in states(site) if "split" in name])
    assert set(states(site).values()) == {"up"}


@needs_haproxy
@pytest.mark.parametrize(
    ("route", "is_routed"),
    [
        ("127-0-8-9-split-1.split", True),
        ("127-0-9-9-split-1.split", False),
        ("127-0-8-9-split-401.split", False),
        ("127-0-8-9-split-0.split", False),
        ("127-0-8-9-split-1.store", False),
    ],
)
def test_a_stranger_can_send_the_proxy_only_to_the_pools_split_ports(site, route, is_routed):
    *octets, _, number = route.partition(".")[0].split("-")
    port = site.deployment.machines[0].port + 59 + int(number)
    with socket.create_server((".".join(octets), port)) as target, addresses.dial(site.deployment.proxy, 60) as plain:
        tls = ssl.create_default_context().wrap_socket(
            plain, server_hostname=f"{route}.fleettune", do_handshake_on_connect=False
        )
        with tls:
            if is_routed:
                tls.setblocking(False)
            with pytest.raises(ssl.SSLWantReadError if is_routed else (ssl.SSLEOFError, ConnectionError)):
                tls.do_handshake()
            target.settimeout(60 if is_routed else 0)
            if is_routed:
                target.accept()[0].close()
            else:
                with pytest.raises(BlockingIOError):
                    target.accept()


@needs_haproxy
@pytest.mark.parametrize(
    ("secret", "host", "advice"),
    [
        ("keys/pool.secret", "127.0.9.1", "set `pool_network`"),
        ("keys/pool.secret", "127.0.0.1", "is in the deployment file"),
        ("cluster.toml", "127.0.8.4", "not the pool's secret"),
    ],
)
def test_a_machine_that_cannot_be_lent_is_told_why(site, secret, host, advice):
    store = site.deployment.store_addresses[0][0]
    assert advice in site.run("lend", "--secret", secret, "--store", store, "--host", host, code=1)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_machine_that_is_stopped_while_it_waits_for_the_store_keeps_no_keys(tmp_path, number):
    Site(tmp_path).run("init")
    (scratch := tmp_path / "scratch").mkdir()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        store = f"127.0.0.1:{silent.getsockname()[1]}"
        command = [sys.executable, "-m", "fleettune", "lend", "--secret", "keys/pool.secret", "--store", store]
        with subprocess.Popen(command, cwd=tmp_path, env=os.environ | {"TMPDIR": str(scratch)}) as lending:
            silent.settimeout(120)
            with silent.accept()[0]:
                lending.send_signal(number)
                lending.wait()
    assert not list(scratch.glob("fleettune-*"))


@needs_haproxy
def test_the_configuration_is_valid_for_named_hosts_and_follows_the_file(tmp_path):
    site = Site(tmp_path)
    site.run("init", "--host", "Big_One.example.com", "--host", "10.0.0.2", "--proxy", "fleet.example.com:443")
    assert "haproxy.cfg" not in site.run("keys")
    site.edit("\nsplit = 1\n", "\nsplit = 2\n")
    assert "haproxy.cfg" in site.run("keys")
    assert "backend big-one-example-com-split-2.split.fleettune" in (tmp_path / "haproxy.cfg").read_text()
    subprocess.run(
        [HAPROXY, "-c", "-f", tmp_path / "haproxy.cfg"], check=True, env=os.environ | {"RES_OPTIONS": "timeout:1"}
    )


def test_a_device_dials_each_address_of_a_name_until_one_hangs(monkeypatch):
    monkeypatch.setattr(addresses, "_timed_out_at", {})
    with socket.create_server(("127.0.0.1", 0)) as one:
        port, resolve = one.getsockname()[1], socket.getaddrinfo
        several = [each for last in (3, 2, 1) for each in resolve(f"127.0.0.{last}", None, type=socket.SOCK_STREAM)]
        monkeypatch.setattr(
            socket,
            "getaddrinfo",
            lambda host, *rest, **how: several if host == "fleet" else resolve(host, *rest, **how),
        )
        with socket.create_server(("127.0.0.2", port)):

            def reached():
                with addresses.dial(f"split-1@fleet:{port}", 60) as connection:
                    return connection.getpeername()[0]

            assert {reached() for _ in range(40)} == {"127.0.0.1", "127.0.0.2"}
            with pytest.raises(TimeoutError):  # neither ever answers a handshake
                Connection(f"127.0.0.2:{port}", "split", ssl.create_default_context(), time.monotonic() + 1, Traffic())
            assert {reached() for _ in range(40)} == {"127.0.0.1"}
