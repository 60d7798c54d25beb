"""The bytes that a device says it has used. They ride on records that are written anyway, and decide nothing."""

import msgspec


class Spending(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What has crossed a device's link since a round opened, both ways, as its byte cap counts it."""

    round: int = 0
    bytes: int = 0

    def after(self, said: "Spending", tonight: int) -> "Spending":
        """Returns what is known once the device has said this too. Word of another round than `tonight` is stale."""
        is_news = said.round == tonight and said.bytes > self.of_round(tonight)
        return said if is_news else self

    def of_round(self, number: int) -> int:
        return self.bytes if self.round == number else 0
