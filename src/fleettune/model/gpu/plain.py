"""The form in which a GPU takes weights and gives sums, for the cores beside it. It needs no PyTorch."""

from fleettune.model.arrays import Adapter
from fleettune.model.base import BaseModel
from fleettune.model.kernels import PORTABLE
from fleettune.model.server_half import ServerHalf


class PlainHalf(ServerHalf):
    """A half whose prepared weights and sums are plain float32, laid out as the parameters are."""

    def __init__(self, base: BaseModel, version: Adapter, cut: int, exact: bool) -> None:
        super().__init__(base, version, cut, exact)
        self._run = PORTABLE
