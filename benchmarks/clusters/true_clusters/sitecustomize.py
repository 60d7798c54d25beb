"""Put on PYTHONPATH, this gives each task one cluster from the start. A device's kind is the name of its cluster."""

import os

import numpy as np

from fleettune.coordinator.clusters import clustering
from fleettune.ledger.records import NewCluster
from fleettune.wire.fingerprint import WIDTH, encode_centre

_FIRST = clustering.Regrouping({}, [NewCluster(encode_centre(np.zeros(WIDTH)), None)] * int(os.environ["TASKS"]))

clustering.regroup = lambda _, centres: None if centres else _FIRST
clustering.cluster_for = lambda request, centres, *_: request.kind if centres else None
