"""Each server's own secrets, in a folder for each machine. The servers' authority signs them and stays behind."""

from collections.abc import Iterable

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.wire.files import erase_file
from fleettune.wire.identity import CERTIFICATE_FILE, Authority

REKEYING_FILE = "rekeying"


def lacking_keys(deployment: Deployment, servers: Iterable[Server]) -> list[Server]:
    """Refuses to tell in the middle of a rekey, when those that are there may be the stolen ones."""
    if (deployment.authority / REKEYING_FILE).exists():
        raise UserError("`fleettune rekey` did not finish, so the old keys may still be in place: run it again.")
    return [server for server in servers if not (deployment.keys_of(server) / CERTIFICATE_FILE).exists()]


def discard_keys(deployment: Deployment) -> None:
    """Also those of servers that have left the deployment file, and may come back."""
    for certificate in list(deployment.keys.glob(f"*/*-[0-9]*/{CERTIFICATE_FILE}")):
        erase_file(certificate)


def issue_keys(deployment: Deployment, authority: Authority, servers: Iterable[Server]) -> None:
    for server in servers:
        hosts = [server.host] if server.role == "store" else []
        authority.equip(deployment.keys_of(server), server.role, server.name, hosts)
