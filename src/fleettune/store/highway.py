"""HighwayHash-64, with which NATS ends each record. One hash is a chain of steps, so many are computed side by side."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

Lanes = NDArray[np.uint64]  # four for each message

_PACKET = 32
_SEEDS = (
    (0xDBE6D5D5FE4CCE2F, 0xA4093822299F31D0, 0x13198A2E03707344, 0x243F6A8885A308D3),
    (0x3BD39E10CB0EF593, 0xC0ACF169B5F18A8C, 0xBE5466CF34E90C6C, 0x452821E638D01377),
)
_ZIPPER = np.add.outer([0, 16], [3, 12, 2, 5, 14, 1, 15, 0, 11, 4, 10, 13, 9, 6, 8, 7]).ravel()
_HALF, _LOW = np.array(32, np.uint64), np.array(0xFFFFFFFF, np.uint64)


def hashes(keys: Sequence[bytes], messages: Sequence[bytes]) -> list[bytes]:
    """Each message's hash under its own key of 32 bytes."""
    sizes = np.array([len(message) for message in messages], np.int64)
    order = np.argsort(-sizes)  # so that those which have packets left are always the first
    whole, rest = np.divmod(sizes[order], _PACKET)
    packets = _lanes(b"".join(part for index in order for part in _padded(messages[index])))
    cursors = np.cumsum(whole + 1) - whole - 1

    key = _lanes(b"".join(keys))[order]
    mul0, mul1 = (np.tile(np.array(seed, np.uint64), (len(key), 1)) for seed in _SEEDS)
    state = np.stack([mul0 ^ key, mul1 ^ _swap_halves(key), mul0, mul1])
    done = 0
    for length in np.unique(whole):
        starts = cursors[whole >= length]
        _absorb(state[:, : len(starts)], (packets[step:].take(starts, 0) for step in range(done, length)))
        done = length

    uneven = rest > 0
    tails, size = state[:, uneven].copy(), rest[uneven, None].astype(np.uint32)
    tails[0] += size.astype(np.uint64) * np.uint64(0x100000001)
    words = tails[1].view(np.uint32)
    words[:] = words << size | words >> (32 - size)
    _absorb(tails, [packets[(cursors + whole)[uneven]]])
    state[:, uneven] = tails

    for _ in range(4):
        _absorb(state, [_swap_halves(state[0][:, [2, 3, 0, 1]])])
    sums = state[:, :, 0].sum(axis=0)[np.argsort(order)].tobytes()
    return [sums[start : start + 8] for start in range(0, len(sums), 8)]


def _absorb(state: Lanes, packets: Iterable[Lanes]) -> None:
    v0, v1, mul0, mul1 = state
    zipped = np.empty_like(v0)
    bytes0, bytes1, zipped_bytes = (lanes.view(np.uint8) for lanes in (v0, v1, zipped))
    for packet in packets:
        v1 += mul0 + packet
        mul0 ^= (v1 & _LOW) * (v0 >> _HALF)
        v0 += mul1
        mul1 ^= (v0 & _LOW) * (v1 >> _HALF)
        bytes1.take(_ZIPPER, 1, zipped_bytes, "wrap")
        v0 += zipped
        bytes0.take(_ZIPPER, 1, zipped_bytes, "wrap")
        v1 += zipped


def _swap_halves(lanes: Lanes) -> Lanes:
    return lanes << _HALF | lanes >> _HALF


def _padded(message: bytes) -> tuple[memoryview, bytes]:
    """Its whole packets, and one more for the bytes that are left."""
    split = len(message) - len(message) % _PACKET
    words, odd = message[split : len(message) & ~3], message[len(message) & ~3 :]
    if len(words) >= 16:
        last = words.ljust(28, b"\0") + message[-4:]
    else:
        last = words.ljust(16, b"\0") + (bytes([odd[0], odd[len(odd) // 2], odd[-1]]) if odd else b"")
    return memoryview(message)[:split], last.ljust(_PACKET, b"\0")


def _lanes(data: bytes) -> Lanes:
    return np.frombuffer(data, np.uint64).reshape(-1, 4)
