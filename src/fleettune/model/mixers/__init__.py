"""The kinds of mixer: the part of a layer through which positions see earlier ones. `mixer.py` has their duties."""

from fleettune.model.mixers.attention import Attention
from fleettune.model.mixers.convolution import Convolution
from fleettune.model.mixers.delta_net import DeltaNet
from fleettune.model.mixers.mixer import Mixer

MIXERS: dict[str, type[Mixer]] = {"attention": Attention, "convolution": Convolution, "delta_net": DeltaNet}
"""By the names in `ModelConfig.mixers`."""
