"""Each poison spoils the one tensor that it names, and nothing else."""

from types import SimpleNamespace

import numpy as np
import pytest

from fleettune.lab.emulator.devices.behaviours import Poisonous
from fleettune.lab.workloads.poisons import HUGE, POISONS
from fleettune.model.adapter import initial_adapter, of_layers, pack
from fleettune.model.base import SMALL_MODEL
from fleettune.model.codec import Codec, encode
from fleettune.model.config import ModelConfig
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb

CONFIG = ModelConfig.load(SMALL_MODEL)


@pytest.mark.parametrize("poison", POISONS)
def test_a_poison_spoils_what_it_names_and_a_repeat_is_the_same(poison):
    notes = []
    setting = SimpleNamespace(spec=SimpleNamespace(behaviour=poison), note=notes.append)
    link = Poisonous(SimpleNamespace(call=lambda address, call, request, timeout_s: request), setting, CONFIG)
    ticket = pb.Ticket(cut=1, rank=2, codec=Codec.EXACT)
    link.call("", calls.OPEN, pb.OpenRequest(ticket=pb.Sealed(body=ticket.SerializeToString())), 1)
    rows = encode(np.random.default_rng(0).standard_normal((5, CONFIG.width), np.float32), Codec.EXACT)
    factors = pack(of_layers(initial_adapter(CONFIG, 4), range(1)), Codec.EXACT)
    honest = {
        "activations": (calls.FORWARD, "hidden", rows),
        "gradients": (calls.BACKWARD, "gradient", rows),
        "factors": (calls.HAND_IN, "factors", factors),
    }
    how, spoilt = POISONS[poison]
    for what, (call, field, data) in honest.items():
        first, again = (getattr(link.call("", call, call.request(**{field: data}), 1), field) for _ in range(2))
        assert first == again
        true, sent = np.frombuffer(data, np.float32), np.frombuffer(first, np.float32)
        if what == spoilt and how == "made_up":
            assert np.linalg.norm(sent) == pytest.approx(np.linalg.norm(true), rel=1e-3)
            assert abs(np.corrcoef(true, sent)[0, 1]) < 0.2
        else:
            scale = {"nan": np.nan, "huge": HUGE, "reversed": -1}[how] if what == spoilt else 1
            np.testing.assert_allclose(sent, scale * true, rtol=1e-6)
    assert notes == [poison]
