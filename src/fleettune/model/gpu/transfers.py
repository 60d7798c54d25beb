"""Copies between the host and a GPU that take their turn in its stream, so that the host need not wait for them."""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor

T = TypeVar("T")


def upload(array: np.ndarray, device: torch.device) -> Tensor:
    """The array may be changed as soon as this returns."""
    staged = torch.empty(array.shape, dtype=getattr(torch, array.dtype.name), pin_memory=device.type == "cuda")
    staged.numpy()[:] = array
    return staged.to(device, non_blocking=True)


def download(*tensors: Tensor) -> Callable[[], list[np.ndarray]]:
    """Queues the copies. The function that is returned waits for them, on any thread."""
    copies, done = [x.to("cpu", non_blocking=True, copy=True) for x in tensors], None
    if tensors[0].is_cuda:
        (done := torch.cuda.Event(blocking=True)).record()

    def wait() -> list[np.ndarray]:
        if done:
            done.synchronize()
        return [x.numpy() for x in copies]

    return wait


class Pending(Sequence[T]):
    """A list that is made when it is first read. An engine issues its next job meanwhile."""

    def __init__(self, make: Callable[[], list[T]]) -> None:
        self._make = make

    @cached_property
    def _items(self) -> list[T]:
        return self._make()

    def __getitem__(self, index: Any) -> Any:
        return self._items[index]

    def __len__(self) -> int:
        return len(self._items)

    def __iter__(self) -> Iterator[T]:
        yield from self._items
