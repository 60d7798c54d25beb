"""Keeps `adapter` at the cluster that the ledger records for this device, and asks to move it when its task changes."""

from fleettune.device.adapter_files import Facts
from fleettune.device.adapter_folder import AdapterFolder
from fleettune.device.comparing import Comparer
from fleettune.device.deciding import Step, next_step_of_link
from fleettune.device.servers import Servers
from fleettune.wire import fleet_pb2 as pb


class Linker:
    def __init__(self, servers: Servers, folder: AdapterFolder, comparer: Comparer) -> None:
        self._servers, self._folder, self._comparer = servers, folder, comparer

    def follow(self, recorded: pb.AdapterLink) -> None:
        """Points `adapter` where the ledger has it, which mends a lost, old or copied disk.

        If the ledger has no record, or a restore has undone the one that this disk knows, it tells the ledger instead.
        """
        folder = self._folder
        self._return_loan()
        own, has_own = folder.preferred(), self._has_own_link()
        if has_own and not self._is_up_to_date(recorded):
            recorded = self._ask_for(own)
        if not recorded.cluster or (has_own and not self._is_up_to_date(recorded)):
            return
        if own not in ("", recorded.cluster):
            with folder.changing_memo() as memo:
                memo.tasks = []  # the link has moved on since the application named those
        self._adopt(recorded)

    def move(self, offer: pb.AdapterReply) -> bool:
        """Moves `adapter` to the offer's cluster if it should go there. Returns False if that cannot be told yet.

        Raises `Unmeasured`, or `Refused` at the byte cap, if it cannot measure now.
        """
        if not self._folder.version_of(offer.cluster):
            return True
        sha256 = self._folder.sha256_of(offer.cluster)
        step = self._next_step(offer, sha256)
        if step == Step.MEASURE:
            step = Step.TAKE if self._is_no_worse(offer, sha256) else Step.KEEP
        if step != Step.TAKE:
            return step == Step.KEEP
        is_first = self._is_first(offer)
        recorded = self._ask_for(offer.cluster)
        if recorded.cluster == offer.cluster:
            self._adopt(recorded)
        elif is_first and not recorded.cluster:  # the application need not wait for the store, which `follow` tells
            self._folder.prefer(offer.cluster)
        return self._folder.preferred() == offer.cluster

    def measure_ahead(self, offer: pb.AdapterReply) -> None:
        """Makes the passes that `move` will need once the release is here, since the split servers may go."""
        if self._next_step(offer, offer.sha256.hex()) == Step.MEASURE:
            self._is_no_worse(offer, offer.sha256.hex())

    def _next_step(self, offer: pb.AdapterReply, sha256: str) -> Step:
        folder, own = self._folder, self._folder.preferred()
        names = folder.memo().tasks
        heirs = (self._servers.adapter(pb.AdapterRequest(cluster=name)).heir for name in names)
        return next_step_of_link(
            offer,
            sha256,
            is_first=self._is_first(offer),
            is_named=offer.label in names or offer.cluster in heirs,
            awaits_other=bool(own) and folder.awaits_successor(own),
        )

    def _is_first(self, offer: pb.AdapterReply) -> bool:
        """Whether the device has no task's adapter to lose."""
        return not (offer.link.cluster or self._has_own_link())

    def _has_own_link(self) -> bool:
        """Whether `adapter` leads to a release, or did until that was withdrawn or lost."""
        own = self._folder.preferred()
        return bool(own and (self._folder.version_of(own) or self._folder.awaits_successor(own)))

    def _is_no_worse(self, offer: pb.AdapterReply, sha256: str) -> bool:
        in_use = Facts.read(self._folder.in_use)
        return self._comparer.may_move(offer, sha256, in_use.sha256 if in_use else "")

    def _is_up_to_date(self, recorded: pb.AdapterLink) -> bool:
        return recorded.number >= max(self._folder.memo().linked_in, 1)

    def _ask_for(self, cluster: str) -> pb.AdapterLink:
        """Returns the ledger's link after the request, which it may have refused."""
        request = pb.AdapterRequest(cluster=cluster, replaces_link=self._folder.memo().linked_in)
        return self._servers.adapter(request).link

    def _adopt(self, recorded: pb.AdapterLink) -> None:
        self._folder.prefer(recorded.cluster)
        if self._folder.memo().linked_in != recorded.number:
            with self._folder.changing_memo() as memo:
                memo.linked_in = recorded.number

    def _return_loan(self) -> None:
        """Release 0.3.0 lent the link to unconfirmed clusters. Such a link goes back before it is recorded."""
        loans, own = self._folder.memo().loans, self._folder.preferred()
        if not loans:
            return
        if own in loans:
            borrower, lender = (self._servers.adapter(pb.AdapterRequest(cluster=each)) for each in (own, loans[own]))
            if lender.is_released and not borrower.is_confirmed:
                self._folder.prefer(lender.cluster)
        with self._folder.changing_memo() as memo:
            memo.loans = {}
