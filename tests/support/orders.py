"""Orders for tests that care about few of their fields."""

from fleettune.wire.steps import Share, Step


def a_step(**fields) -> Step:
    return Step(**{"cluster": "c1", "replica": 1, "number": 1, "window_s": 1, "patience_s": 1} | fields)


def a_share(data: bytes) -> Share:
    return Share(cluster="c1", replica=1, number=1, layers=[data])
