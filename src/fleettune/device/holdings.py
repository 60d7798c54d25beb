"""What a device tells the coordinators of its adapters, for `status` and so that the store keeps their weights."""

from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.memo import Finding
from fleettune.wire import fleet_pb2 as pb

MOST_HOLDINGS = 32
"""So many fit in one request to a coordinator."""


def holdings_in(folder: AdapterFolder, era: int) -> pb.HoldingsRequest:
    """Returns the report. If there are too many, the adapter in use and those that lag behind a release go first."""
    memo, request = folder.memo(), pb.HoldingsRequest(era=era)
    clusters = folder.paths().keys() | memo.findings.keys() | memo.unmeasured.keys()
    behind = memo.unmeasured.keys() | {name for name, each in memo.findings.items() if each.is_worse}
    in_order = sorted(clusters, key=lambda name: (name != folder.preferred(), name not in behind, name))
    for cluster in in_order[:MOST_HOLDINGS]:
        unmeasured = memo.unmeasured.get(cluster)
        finding = Finding(unmeasured) if unmeasured else memo.findings.get(cluster, Finding())
        request.holdings.add(
            cluster=cluster,
            sha256=bytes.fromhex(folder.sha256_of(cluster)),
            offered_sha256=bytes.fromhex(finding.offered_sha256),
            examples=finding.examples,
            loss=finding.loss,
            former_loss=finding.former_loss,
            is_worse=finding.is_worse,
            is_answered_badly=finding.is_answered_badly,
        )
    return request
