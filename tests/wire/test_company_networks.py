"""A device gets through its company's proxy, outlasts a server's graceful stop, and says what is in its way."""

import asyncio
import random
import socket
from contextlib import asynccontextmanager

import pytest

from fleettune.wire import calls, connection
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import Misconfigured, TryAgain
from fleettune.wire.serving import Limits, serving
from fleettune.wire.tunnel import tunnel
from tests.support.company_proxy import CREDENTIALS, company_proxy
from tests.support.site import running_site, until


@pytest.fixture
def authority(tmp_path) -> Authority:
    return Authority.create(tmp_path / "keys")


@pytest.fixture
def proxy(monkeypatch):
    with company_proxy() as proxy:
        for name in "no_proxy", "NO_PROXY", "HTTPS_PROXY", "http_proxy", "HTTP_PROXY":
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("https_proxy", proxy.url)
        yield proxy


def unused_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


@asynccontextmanager
async def echoing(authority: Authority, role: str = "split", before=lambda: asyncio.sleep(0)):
    async def forward(device: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        await before()
        return pb.ForwardReply(hidden=request.hidden)

    port, limits = unused_port(), Limits(8 << 20, 600, 8, 600)
    async with serving(f"127.0.0.1:{port}", authority.issue(role, role), {calls.FORWARD: forward}, limits):
        yield port


async def echo(authority: Authority, address: str, size: int = 1) -> None:
    link, request = GrpcLink(authority.issue("device", "d")), pb.ForwardRequest(hidden=random.randbytes(size))
    try:
        assert (await asyncio.to_thread(link.call, address, calls.FORWARD, request, 600)).hidden == request.hidden
    finally:
        link.hang_up()


async def test_messages_of_any_size_pass_through_a_proxy_which_also_looks_up_the_name(authority, proxy):
    async with echoing(authority) as port:
        for size in 0, 65_527, 65_532, 65_533, 5 << 20:
            await echo(authority, f"route@fleet.invalid:{port}", size)
        await echo(authority, f"[::1]:{port}")
    assert set(proxy.asked) == {f"fleet.invalid:{port}", f"[::1]:{port}"}


async def test_an_upload_that_a_proxy_takes_at_once_and_passes_on_slowly_is_not_given_up(authority, proxy, monkeypatch):
    monkeypatch.setattr(connection, "SILENCE_S", 4)
    proxy.bytes_per_s = 150_000
    async with echoing(authority) as port:
        await echo(authority, f"127.0.0.1:{port}", 1 << 20)


@pytest.mark.parametrize(
    ("no_proxy", "exempt", "other"),
    [
        ("a.invalid, .fleet.invalid", "one.fleet.invalid", "otherfleet.invalid"),
        ("fleet.invalid:7400,other.invalid:1", "fleet.invalid", "other.invalid"),
        ("127.1.0.0/16", "127.1.2.3", "127.2.0.1"),
        ("::1", "::1", "127.0.0.1"),
    ],
)
def test_no_proxy_exempts_hosts_domains_and_networks(proxy, monkeypatch, no_proxy, exempt, other):
    monkeypatch.delenv("https_proxy")
    monkeypatch.setenv("HTTPS_PROXY", proxy.url.removeprefix("http://"))
    monkeypatch.setenv("NO_PROXY", no_proxy)
    proxy.status = 403
    assert tunnel(exempt, 7400, 60) is None
    with pytest.raises(Misconfigured, match=f"403 for {other}:7400: have it allow CONNECT"):
        tunnel(other, 7400, 60)


@pytest.mark.parametrize(
    ("url", "kind", "says"),
    [
        ("http://{address}", Misconfigured, "407.*a name and a password"),
        ("http://anna:s/cret@{address}", Misconfigured, "%2F"),
        ("socks5://{credentials}@{address}", Misconfigured, "SOCKS"),
        ("http://{credentials}@{address}", TryAgain, "proxy at .* answered 503"),
        ("http://{credentials}@127.0.0.1:{unused}", TryAgain, "proxy at .* does not answer"),
    ],
)
async def test_trouble_with_a_proxy_is_named_without_the_password(authority, proxy, monkeypatch, url, kind, says):
    proxy.status = 503
    monkeypatch.setenv("https_proxy", url.format(address=proxy.address, credentials=CREDENTIALS, unused=unused_port()))
    with pytest.raises(TryAgain, match=says) as raised:
        await echo(authority, proxy.address)
    assert raised.type is kind and "cret" not in str(raised.value)


async def test_a_certificate_of_another_authority_or_role_is_named(authority, tmp_path):
    async with echoing(Authority.create(tmp_path / "inspector")) as port:
        with pytest.raises(Misconfigured, match=r"certificate at .* is not signed by .* inspects TLS"):
            await echo(authority, f"127.0.0.1:{port}")
    async with echoing(authority, "aggregator") as port:
        with pytest.raises(Misconfigured, match="is this deployment's, but not"):
            await echo(authority, f"127.0.0.1:{port}")


async def test_a_call_that_is_under_way_when_its_server_begins_to_stop_is_answered(authority, monkeypatch):
    called, told, loop = asyncio.Event(), asyncio.Event(), asyncio.get_running_loop()
    heed = connection._Http._receive_goaway_frame
    monkeypatch.setattr(
        connection._Http, "_receive_goaway_frame", lambda *both: loop.call_soon_threadsafe(told.set) and heed(*both)
    )
    async with echoing(authority, before=lambda: called.set() or told.wait()) as port:
        call = asyncio.create_task(echo(authority, f"127.0.0.1:{port}", 200_000))
        await called.wait()
    await call


def test_a_device_joins_trains_and_fetches_through_a_proxy_and_no_server_uses_it(tmp_path, proxy):
    with running_site(tmp_path) as site:
        token, proxy.status = site.run("enroll", "van"), 403
        site.write("van/day.jsonl", 40)
        assert not proxy.asked
        assert "have it allow CONNECT" in site.run("device", "--join", token, "--data", "van", code=1)
        proxy.status = 200
        site.device("van")
        assert site.json("open", "--wait")["examples"] == 40
        until((tmp_path / "van/.fleettune/adapter").exists)
        for role in "coordinator", "split", "aggregator":
            assert {each.address for each in site.deployment.of_role(role)} & set(proxy.asked)
