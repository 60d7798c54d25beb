"""The privacy that the operator wants now: the strictest that any coordinator's deployment file asks for.

What a night gives away cannot be taken back. So these settings, unlike others, do not wait for a restart.
"""

import logging

from fleettune.errors import UserError
from fleettune.store.context import Context
from fleettune.store.presence import Member, Roster

log = logging.getLogger(__name__)


class WantedPrivacy:
    def __init__(self, context: Context, coordinators: Roster) -> None:
        self._context, self._coordinators = context, coordinators
        self._others: dict[str, Member] = {}
        """Each one's last heartbeat. What it asked for stands while it is down."""
        self.own_rules = list(context.replace)
        """Those of this coordinator's file. One that is taken out of the file stays until a restart."""
        self.awaits_rebase = False
        """Whether that file has a `privacy.epsilon` which is not in force."""
        self.why_not_open = ""
        """Why the schedule may open no round."""

    def refresh(self) -> None:
        """Reads the file again."""
        context, why = self._context, ""
        try:
            rules, guarantee = context.read_privacy()
            self.own_rules = [*dict.fromkeys([*context.replace, *rules])]
            self.awaits_rebase = guarantee not in (None, context.guarantee)
        except UserError:  # its message may quote a rule, and so a secret
            why = f"{context.name} cannot read [privacy] in its deployment file: correct the file"
        waiting = [context.name] * self.awaits_rebase + [each.name for each in self._heard() if each.awaits_rebase]
        if waiting:
            why = f"the privacy.epsilon and delta in the file of {waiting[0]} are not in force: see `fleettune rebase`"
        if why and why != self.why_not_open:
            log.warning("No scheduled round will open, since %s.", why)
        self.why_not_open = why

    def rules(self) -> list[str]:
        """The secrets that devices must replace."""
        return [*dict.fromkeys([*self.own_rules, *(rule for each in self._heard() for rule in each.replace)])]

    def allows_a_round(self) -> bool:
        self.refresh()
        return not self.why_not_open

    def _heard(self) -> list[Member]:
        self._others |= {each.name: each for each in self._coordinators.alive() if each.name != self._context.name}
        return list(self._others.values())
