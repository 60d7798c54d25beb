"""The frozen model in a Hugging Face folder. Only what is asked for is read, so the folder may hold just a part."""

from functools import cached_property
from pathlib import Path

from fleettune.errors import UserError
from fleettune.model.arrays import Floats
from fleettune.model.config import ModelConfig, module_name
from fleettune.model.tokens import Encoder
from fleettune.model.weights import Weight, read_index

SMALL_MODEL = Path(__file__).parent / "small"


class BaseModel:
    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)
        self.config = ModelConfig.load(self.folder)

    @cached_property
    def tensors(self) -> dict[str, Weight]:
        """Everything in the folder, by its Hugging Face name."""
        paths = sorted(self.folder.glob("*.safetensors"))
        if not paths:
            raise UserError(f"{self.folder} has no .safetensors file: download the model's weights in that format.")
        return {name: weight for path in paths for name, weight in read_index(path).items()}

    @property
    def embedding(self) -> Weight:
        return self._tensor("model.embed_tokens.weight", self.config.vocab, self.config.width)

    @property
    def head(self) -> Weight:
        if self.config.tied_head:
            return self.embedding
        return self._tensor("lm_head.weight", self.config.vocab, self.config.width)

    @property
    def final_norm(self) -> Floats:
        return self._tensor("model.norm.weight", self.config.width).values

    def matrix(self, layer: int, projection: str) -> Weight:
        return self._tensor(f"{module_name(layer, projection)}.weight", *self.config.shape(projection))

    def bias(self, layer: int, projection: str) -> Floats | None:
        if projection not in self.config.biased:
            return None
        return self._tensor(f"{module_name(layer, projection)}.bias", self.config.shape(projection)[0]).values

    def attention_norm(self, layer: int) -> Floats:
        return self._tensor(f"model.layers.{layer}.input_layernorm.weight", self.config.width).values

    def mlp_norm(self, layer: int) -> Floats:
        return self._tensor(f"model.layers.{layer}.post_attention_layernorm.weight", self.config.width).values

    def _tensor(self, name: str, *shape: int) -> Weight:
        weight = self.tensors.get(name)
        if weight is None or weight.shape != shape:
            raise UserError(f"{self.folder} has no tensor {name} of shape {shape}: download the whole model again.")
        return weight


def check_whole(folder: Path) -> None:
    """Finds at the start what a server would find only in mid-night."""
    base = BaseModel(folder)
    base.matrix(base.config.layers - 1, "down")
    Encoder(folder)
