"""A device that its application has given limits."""

from fleettune.device.limits import Limits
from fleettune.wire.link import GrpcLink
from tests.support.nights import Meddler
from tests.support.servers import sums

CAP = 1 << 20


def limited(servers, name: str, count: int, after=lambda call, reply: reply, **limits):
    limits = Limits(**limits)
    link = Meddler(GrpcLink(servers.trio.authority.issue("device", name), limits.traffic), after)
    return servers.device(name, sums(count), link, limits=limits), limits.traffic
