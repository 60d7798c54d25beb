"""The privacy that the operator wants now: the strictest that any coordinator's deployment file asks for.

What a night gives away cannot be taken back. So these settings, unlike others, do not wait for a restart, and the
ledger keeps what each file last asked for.
"""

import asyncio
import json
import logging
from contextlib import suppress
from functools import lru_cache
from typing import NoReturn

from fleettune.errors import UserError
from fleettune.ledger.privacy import why_not_open
from fleettune.ledger.records import PrivacyWish
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.presence import BEAT_S
from fleettune.wire.seal import Seal

log = logging.getLogger(__name__)


class WantedPrivacy:
    def __init__(self, context: Context, ledger: Ledger) -> None:
        self._context, self._ledger = context, ledger
        self._own = context.wish(context.replace, context.guarantee)
        """That of this coordinator's file. A rule that is taken out of the file stays until a restart."""
        self.why_not_open = ""
        """Why the schedule may open no round."""

    def refresh(self) -> None:
        """Reads the file again."""
        context, why = self._context, ""
        try:
            rules, guarantee = context.read_privacy()
            self._own = context.wish([*dict.fromkeys([*context.replace, *rules])], guarantee)
        except UserError:  # its message may quote a rule, and so a secret
            why = f"{context.name} cannot read [privacy] in its deployment file: correct the file"
        if unmet := why_not_open(self._ledger.state, self._own):
            why = f"{unmet}: see `fleettune rebase`"
        if why and why != self.why_not_open:
            log.warning("No scheduled round will open, since %s.", why)
        self.why_not_open = why

    async def keep_recorded(self) -> NoReturn:
        while True:
            await self.record()
            await asyncio.sleep(BEAT_S / 4)

    async def record(self) -> None:
        """A replaced machine's file is an old one. One that was just edited also says which coordinators are gone."""
        state, name = self._ledger.state, self._context.name
        if self._own != state.wishes.get(name, PrivacyWish(name)) and not state.has_replaced(name, self._context.term):
            gone = state.wishes.keys() - {name, *self._context.coordinators} if name in state.wishes else ()
            with suppress(StoreUnavailable):
                for wish in (*map(PrivacyWish, gone), self._own):
                    await self._ledger.propose(wish)

    def rules(self) -> list[str]:
        """The secrets that devices must replace."""
        wishes = self._own, *self._ledger.state.wishes.values()
        return [*dict.fromkeys(rule for each in wishes for rule in _rules_in(each.replace, self._context.seal))]

    def allows_a_round(self) -> bool:
        self.refresh()
        return not self.why_not_open


@lru_cache(64)
def _rules_in(encrypted: bytes, seal: Seal) -> tuple[str, ...]:
    return tuple(json.loads(seal.decrypt(encrypted) or b"[]"))
