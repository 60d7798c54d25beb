"""The frozen model in a Hugging Face folder. Only what is asked for is read, so the folder may hold just a part."""

import filecmp
import json
from functools import cached_property
from pathlib import Path

import numpy as np

from fleettune.errors import UserError
from fleettune.model.arrays import Floats, Indices
from fleettune.model.config import ModelConfig
from fleettune.model.kernels.portable import soft_cap, times_cap_slope
from fleettune.model.multimodal import loaded_name
from fleettune.model.tokens import DEFAULT_LIMIT, SMALL_MODEL_LIMIT, Encoder
from fleettune.model.weights import Weight, read_index

SMALL_MODEL = Path(__file__).parent / "small"


def default_limit(folder: Path | str) -> int:
    """The token limit of a deployment that sets none. The small model has only ever seen short texts."""
    is_small_model = Path(folder).joinpath("config.json").is_file() and filecmp.cmp(
        Path(folder) / "config.json", SMALL_MODEL / "config.json", shallow=False
    )
    return SMALL_MODEL_LIMIT if is_small_model else DEFAULT_LIMIT


class BaseModel:
    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)
        self.config = ModelConfig.load(self.folder)

    @property
    def weight_files(self) -> list[Path]:
        return _weight_files(self.folder)

    @cached_property
    def tensors(self) -> dict[str, Weight]:
        """What transformers would load from the folder for the text model, by the names that it then gives them."""
        if (self.folder / "adapter_config.json").exists():
            raise UserError(f"{self.folder} has an adapter, which transformers would add: merge it, or move it away.")
        if not (paths := self.weight_files):
            raise UserError(f"{self.folder} has no .safetensors file: download the model's weights in that format.")
        tensors = dict[str, Weight]()
        for stored, weight in (each for path in paths for each in read_index(path).items()):
            name = loaded_name(stored, self.config.wrapper) if self.config.wrapper else stored
            if name and (first := tensors.setdefault(name, weight)) is not weight:
                raise UserError(f"{first.path} and {weight.path.name} both hold {name}: remove one.")
        return tensors

    @property
    def embedding(self) -> Weight:
        return self._tensor(f"{self.config.trunk}.embed_tokens.weight", self.config.vocab, self.config.width)

    @cached_property
    def head(self) -> Weight:
        if self.config.tied_head and "lm_head.weight" not in self.tensors:
            return self.embedding
        head = self._tensor("lm_head.weight", self.config.vocab, self.config.width)
        if not self.config.tied_head:
            return head
        tiles = zip(head.tiles(), self.embedding.tiles(), strict=True)
        if not all(np.array_equal(ours, tied) for (_, ours), (_, tied) in tiles):
            raise UserError(f"{self.folder} has a head of its own: set tie_word_embeddings to false in config.json.")
        return self.embedding

    @property
    def final_norm(self) -> Floats:
        """The gain that gives the head's input, whose products with the head's rows are the logits."""
        config = self.config
        return self._gain(f"{config.trunk}.{config.final_norm_name}.weight", config.width) * config.logit_scale

    def embed(self, ids: Indices) -> Floats:
        """The first layer's input."""
        return self.embedding.rows(ids) * self.config.embedding_scale

    def logits_of(self, labels_A: Indices, hidden_AD: Floats) -> tuple[Floats, Floats]:
        """Each label's logit, and its gradient at the head's input."""
        rows_AD, cap = self.head.rows(labels_A), self.config.logit_cap
        logits_A = soft_cap(np.vecdot(hidden_AD, rows_AD), cap)
        return logits_A, times_cap_slope(rows_AD, logits_A[:, None], cap)

    def matrix(self, layer: int, projection: str) -> Weight:
        """The same object each time, since it keeps what the kernels make of it."""
        (name, rows, height), shape = self.config.place(layer, projection), self.config.shape(projection)
        if (whole := self._tensor(f"{name}.weight", height, shape[1])).shape == shape:
            return whole
        return whole.derived.setdefault(projection, whole.part(rows))

    def bias(self, layer: int, projection: str) -> Floats | None:
        if projection not in self.config.biased:
            return None
        name, rows, height = self.config.place(layer, projection)
        return self._tensor(f"{name}.bias", height).values[rows]

    def gains(self, layer: int) -> dict[str, Floats]:
        """The gains of those norms that the layer has, by what they norm."""
        config = self.config
        return {
            role: self._gain(config.in_layer(layer, f"{name}.weight"), config.norm_width(role))
            for role, name in config.norms.items()
            if role not in ("query", "key") or config.mixer_at(layer) == "attention"
        }

    def constants(self, layer: int) -> dict[str, Floats]:
        """The other frozen tensors of the layer's mixer, by their roles. A convolution's have a row for each tap."""
        config, constants = self.config, {}
        for role, shape in config.constant_shapes(layer).items():
            if role in config.constants:
                values = self._tensor(config.in_layer(layer, config.constants[role]), *shape).values
                constants[role] = values[:, 0].T.copy() if role == "taps" else values
        return constants

    def _gain(self, name: str, width: int) -> Floats:
        return self._tensor(name, width).values + self.config.gain_offset

    def _tensor(self, name: str, *shape: int) -> Weight:
        weight = self.tensors.get(name)
        if weight is None or weight.shape != shape:
            raise UserError(f"{self.folder} has no tensor {name} of shape {shape}: download the whole model again.")
        _ = weight.stored_as  # it refuses a type that is not computed
        return weight


def _weight_files(folder: Path) -> list[Path]:
    """One file, or those that an index lists, as transformers looks for them. A device's parts have no index."""
    whole, index = folder / "model.safetensors", folder / "model.safetensors.index.json"
    paths = sorted(folder.glob("*.safetensors"))
    if whole in paths or not index.exists():
        return [whole] if whole in paths else paths
    try:
        listed = set(json.loads(index.read_bytes())["weight_map"].values())
    except (OSError, ValueError, LookupError, TypeError, AttributeError):
        raise UserError(f"{index} cannot be read: download it again.") from None
    return [path for path in paths if path.name in listed]


def check_whole(folder: Path) -> None:
    """Checks at start-up that the model is complete, so that a server does not fail in the middle of a night."""
    base = BaseModel(folder)
    _ = base.embedding, base.head, base.final_norm
    for layer in range(base.config.layers):
        base.gains(layer)
        base.constants(layer)
        for projection in base.config.projections(layer):
            base.matrix(layer, projection)
            base.bias(layer, projection)
    Encoder(folder)
