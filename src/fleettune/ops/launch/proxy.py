"""HAProxy's configuration for a deployment: one port, from which each connection goes to the server that it names."""

import ipaddress
from collections.abc import Iterator
from pathlib import Path

from fleettune.ops.launch.deployment import MOST_SPLIT_SERVERS, Deployment, Server
from fleettune.wire.identity import dns_name

PROXY_FILE = "haproxy.cfg"

_HEAD = """\
# Written by `fleettune init` and again by `fleettune keys`. Every proxy runs the same: haproxy -f haproxy.cfg
# It holds no key, and decrypts nothing.
# It takes as many connections as its limit on open files allows: give it six files for each device.

defaults
    mode tcp
    timeout connect 2s
    retries 0
    # The servers close idle connections sooner than this.
    timeout client 15m
    timeout server 15m
    timeout client-fin 10s
    timeout server-fin 10s
    # Servers share their places among callers' addresses, so each is told the true one.
    default-server send-proxy

resolvers system
    parse-resolv-conf

frontend devices
    bind "${{FLEETTUNE_BIND-:{port}}}"
    # More than any carrier's devices use from one address, and far fewer than there are.
    stick-table type ipv6 size 1m expire 1m store conn_cur
    tcp-request connection track-sc0 src,ipmask(32,64)
    tcp-request connection reject if {{ sc0_conn_cur gt 8192 }}
    tcp-request inspect-delay 10s
    tcp-request content accept if {{ req.ssl_hello_type 1 }}
    tcp-request content reject
    use_backend %[req.ssl_sni,lower]
{default}"""

_POOL = r"""
# A pool server's name holds its address and its number, as in 10-0-3-7-split-2. So none has to be registered here.
backend pool
    tcp-request content reject unless {{ req.ssl_sni -m reg ^([0-9]+-){{4}}split-[1-9][0-9]?[0-9]?\.split\.fleettune$ }}
    tcp-request content set-var(txn.host) req.ssl_sni,field(1,-,4),regsub(-,.,g)
    tcp-request content set-var(txn.number) req.ssl_sni,field(1,.),field(6,-)
    tcp-request content reject unless {{ var(txn.host) -m ip {network} }} {{ var(txn.number) -m int le {most} }}
    tcp-request content set-dst var(txn.host)
    tcp-request content set-dst-port var(txn.number),add({port})
    server named 0.0.0.0:0
"""


def write_proxy_file(deployment: Deployment, folder: Path) -> bool:
    """Returns whether it has changed. A deployment without a proxy has none."""
    if deployment.proxy is None:
        return False
    path, text = folder / PROXY_FILE, _configuration(deployment, deployment.proxy.rpartition(":")[2])
    if has_changed := not path.exists() or path.read_text() != text:
        path.write_text(text)
    return has_changed


def _configuration(deployment: Deployment, port: str) -> str:
    network = deployment.pool_network
    parts = [_HEAD.format(port=port, default="    default_backend pool\n" if network else "")]
    for server in deployment.servers.values():
        if server.role != "store":
            parts += _backend(server, server.route, server.port)
        if server.role == "coordinator":
            parts += _backend(server, server.join_route, server.join_port)
    if network:
        first = deployment.pool_machine(str(network[0]), 1).servers("split")[0]
        parts.append(_POOL.format(network=network, most=MOST_SPLIT_SERVERS, port=first.port - 1))
    return "".join(parts)


def _backend(server: Server, route: str, port: int) -> Iterator[str]:
    """A host name is followed in DNS. One that DNS does not know, as in /etc/hosts, is looked up once at the start."""
    yield f"\nbackend {route}.{dns_name(server.role)}\n"
    try:
        yield f"    server direct {ipaddress.ip_address(server.host)}:{port}\n"
    except ValueError:
        yield f"    server by-dns {server.host}:{port} init-addr none resolvers system resolve-prefer ipv4\n"
        yield f"    server at-start {server.host}:{port} init-addr libc,none backup\n"
