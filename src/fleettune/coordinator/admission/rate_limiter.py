"""How often one device may cause a ledger record without training, so that it cannot fill the ledger."""


class RateLimiter:
    def __init__(self, burst: int, every_s: float) -> None:
        self._burst = burst
        self._every_s = every_s
        self._repaid_at: dict[str, float] = {}

    def take(self, device: str, now: float) -> bool:
        repaid_at = max(now, self._repaid_at.get(device, now)) + self._every_s
        if repaid_at > now + self._burst * self._every_s:
            return False
        self._repaid_at[device] = repaid_at
        return True
