"""Asks the ledger whether it still vouches for a device's adapters: after a restore, a rebase or new keys."""

import logging
from contextlib import suppress

from fleettune.device.adapter_files import Facts, remove
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb

log = logging.getLogger(__name__)


def drop_undone(folder: AdapterFolder, servers: Servers, era: int) -> None:
    """Deletes the weights that the ledger of this era never offered. The links of a task that has a release stay."""
    for cluster in folder.paths():
        if doubted := Facts.read(folder.doubted(cluster)):
            _end_doubt(folder, cluster, doubted, _ask_about(servers, cluster, doubted))
        facts = Facts.read(folder.link_of(cluster))
        if facts and facts.era < era:
            _carry_into_era(folder, cluster, facts, _ask_about(servers, cluster, facts), era)


def _ask_about(servers: Servers, cluster: str, facts: Facts) -> pb.AdapterReply:
    return servers.adapter(pb.AdapterRequest(cluster=cluster, kept_sha256=bytes.fromhex(facts.sha256)))


def _end_doubt(folder: AdapterFolder, cluster: str, facts: Facts, offer: pb.AdapterReply) -> None:
    """Puts back the weights that `distrust` took out of use, under a number that this cluster has given them."""
    doubted = folder.doubted(cluster)
    with folder.alone():
        if Facts.read(doubted) != facts:  # another process has seen to it
            return
        if offer.kept_version and offer.model == facts.model:
            version = min(facts.version, offer.kept_version)
            facts._replace(cluster=offer.label or cluster, version=version, era=offer.era).write(doubted)
            folder.trust_again(cluster, facts.sha256)
            return
        if _has_successor(offer, facts) and folder.link_of(cluster).is_symlink():
            remove(doubted)
        else:
            folder.drop(cluster)
    log.warning("Its adapter of %s is deleted, since the ledger does not vouch for it.", cluster)


def _carry_into_era(folder: AdapterFolder, cluster: str, facts: Facts, offer: pb.AdapterReply, era: int) -> None:
    link = folder.link_of(cluster)
    with folder.alone():
        if Facts.read(link) != facts:  # another process has seen to it
            return
        if offer.cluster and offer.model == facts.model and not offer.is_kept_withdrawn:
            with suppress(OSError):  # a full disk: it asks again
                facts._replace(era=era).write(link)
            return
        if _has_successor(offer, facts) and link.is_symlink():
            folder.empty(cluster)
        else:
            folder.drop(cluster)
    log.warning("Version %d of %s is withdrawn by a restore or a new model.", facts.version, cluster)


def _has_successor(offer: pb.AdapterReply, lost: Facts) -> bool:
    """Whether the task of those weights still has a release, for which their links should stay."""
    is_same_task = offer.is_rolled_back or offer.label in ("", lost.cluster)
    return offer.model == lost.model and offer.is_released and is_same_task
