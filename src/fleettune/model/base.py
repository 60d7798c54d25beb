"""The frozen model in a Hugging Face folder. Only what is asked for is read, so the folder may hold just a part."""

from functools import cached_property
from pathlib import Path

from fleettune.errors import UserError
from fleettune.model.arrays import Floats, Indices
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
        return self._gain("model.norm.weight", self.config.width)

    def embed(self, ids: Indices) -> Floats:
        """The first layer's input."""
        return self.embedding.rows(ids) * self.config.embedding_scale

    def matrix(self, layer: int, projection: str) -> Weight:
        return self._tensor(f"{module_name(layer, projection)}.weight", *self.config.shape(projection))

    def bias(self, layer: int, projection: str) -> Floats | None:
        if projection not in self.config.biased:
            return None
        return self._tensor(f"{module_name(layer, projection)}.bias", self.config.shape(projection)[0]).values

    def gains(self, layer: int) -> dict[str, Floats]:
        """The gains of those norms that the layer has, by what they norm."""
        config = self.config
        names = {"attention_input": "input_layernorm", "mlp_input": "post_attention_layernorm"}
        if config.output_norms:
            names["attention_output"] = "post_attention_layernorm"
            names |= {"mlp_input": "pre_feedforward_layernorm", "mlp_output": "post_feedforward_layernorm"}
        gains = {role: self._gain(f"model.layers.{layer}.{name}.weight", config.width) for role, name in names.items()}
        for role in ("query", "key") if config.head_norms else ():
            gains[role] = self._gain(f"model.layers.{layer}.self_attn.{role[0]}_norm.weight", config.head_dim)
        return gains

    def _gain(self, name: str, width: int) -> Floats:
        return self._tensor(name, width).values + self.config.gain_offset

    def _tensor(self, name: str, *shape: int) -> Weight:
        weight = self.tensors.get(name)
        if weight is None or weight.shape != shape:
            raise UserError(f"{self.folder} has no tensor {name} of shape {shape}: download the whole model again.")
        return weight


def check_whole(folder: Path) -> None:
    """Checks at start-up that the model is complete, so that a server does not fail in the middle of a night."""
    base = BaseModel(folder)
    base.matrix(base.config.layers - 1, "down")
    Encoder(folder)
