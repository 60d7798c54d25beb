"""Each server's own secrets, in a folder for each machine. The servers' authority signs them and stays behind."""

from collections.abc import Iterable

from fleettune.ops.launch.cluster import Cluster, Server
from fleettune.wire.identity import CERTIFICATE_FILE, Authority


def lacking_keys(cluster: Cluster, servers: Iterable[Server]) -> list[Server]:
    return [server for server in servers if not (cluster.keys_of(server) / CERTIFICATE_FILE).exists()]


def issue_keys(cluster: Cluster, authority: Authority, servers: Iterable[Server]) -> None:
    for server in servers:
        hosts = [server.host] if server.role == "store" else []
        authority.equip(cluster.keys_of(server), server.role, server.name, hosts)
