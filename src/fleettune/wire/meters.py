"""What a server counts about the calls that it answers. The counts are the process's, as Prometheus expects."""

from collections import Counter

import prometheus_client as prometheus

from fleettune.wire.calls import Call

refusals: Counter[str] = Counter()
"""Refusals by reason. A plain counter, since heartbeats carry it too."""

prometheus.disable_created_metrics()
_SECONDS = prometheus.Histogram(
    "fleettune_call_seconds",
    "From a call's arrival to its answer, with any wait for admission or for a slot.",
    ["call"],
    buckets=(0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30),
)
_BYTES = prometheus.Counter("fleettune_call_bytes", "Of requests (in) and replies (out).", ["call", "direction"])
_DELAYS = prometheus.Counter("fleettune_call_delays", 'Calls that were answered with "try again".', ["call"])


class CallMeter:
    """Looks its labels up once, and not at every step."""

    def __init__(self, call: Call) -> None:
        self.seconds, self.delays = _SECONDS.labels(call.name), _DELAYS.labels(call.name)
        self.bytes_in, self.bytes_out = _BYTES.labels(call.name, "in"), _BYTES.labels(call.name, "out")
