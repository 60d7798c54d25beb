"""Wrong wall clocks for a machine's servers, the store's included."""

import sysconfig
from pathlib import Path

HOUR_S = 3600
SKEWS_S = (5 * HOUR_S, -5 * HOUR_S, 20 * HOUR_S, 400 * 24 * HOUR_S)
_GO_EPOCH = b"\xbe" + (2_682_288_000).to_bytes(4, "little")
"""The x86 instruction in Go's `time.Now` that turns Unix seconds into seconds since 1885."""


def environment(skew_s: int) -> dict[str, str]:
    """For processes whose clock is to be wrong by so much, and that have `hooks/` on their path."""
    if not skew_s:
        return {}
    nats = Path(f"nats-server{skew_s:+}").resolve()
    if not nats.exists():
        nats.write_bytes(_skewed_nats(skew_s))
        nats.chmod(0o755)
    return {"CLOCK_SKEW_S": str(skew_s), "SKEWED_NATS": str(nats)}


def true_time(clock: float, near: float) -> float:
    """A run is far shorter than the gap between two skews, so any true time in it tells which one applies."""
    return min((clock - skew_s for skew_s in (0, *SKEWS_S)), key=lambda t: abs(t - near))


def _skewed_nats(skew_s: int) -> bytes:
    """Go reads the clock without the C library, so nothing can be preloaded. A copy with another constant does it."""
    binary = Path(sysconfig.get_path("scripts"), "nats-server").read_bytes()
    assert binary.count(_GO_EPOCH) == 1, "this build of the NATS server keeps its epoch in some other way"
    epoch_s = int.from_bytes(_GO_EPOCH[1:], "little") + skew_s
    return binary.replace(_GO_EPOCH, _GO_EPOCH[:1] + epoch_s.to_bytes(4, "little"))
