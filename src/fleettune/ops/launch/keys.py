"""Each server's own secrets, in a folder for each machine. The servers' authority signs them and stays behind."""

from collections.abc import Iterable

from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.wire.identity import CERTIFICATE_FILE, Authority


def lacking_keys(deployment: Deployment, servers: Iterable[Server]) -> list[Server]:
    return [server for server in servers if not (deployment.keys_of(server) / CERTIFICATE_FILE).exists()]


def issue_keys(deployment: Deployment, authority: Authority, servers: Iterable[Server]) -> None:
    for server in servers:
        hosts = [server.host] if server.role == "store" else []
        authority.equip(deployment.keys_of(server), server.role, server.name, hosts)
