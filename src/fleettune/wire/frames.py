"""HTTP/2's frames (RFC 9113), as far as a server of unary gRPC calls needs them."""

import struct
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

from hpack import Decoder, Encoder, HPACKError, NeverIndexedHeaderTuple

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, RESET, SETTINGS, PING, GO_AWAY, WINDOW_UPDATE, CONTINUATION = 0, 1, 3, 4, 6, 7, 8, 9
END_STREAM, ACK, END_HEADERS, PADDED, PRIORITY = 1, 1, 4, 8, 32
MAX_CONCURRENT_STREAMS, INITIAL_WINDOW_SIZE, MAX_FRAME_SIZE = 3, 4, 5
FIRST_WINDOW, LARGEST_WINDOW, FIRST_FRAME_BYTES = 2**16 - 1, 2**31 - 1, 2**14
FRAME_BYTES, HEADER_BYTES = 64 << 10, 8 << 10
"""The most that a caller may send in one frame, and in one call's headers."""

SETTING = struct.Struct(">HI")
PREFIX = struct.Struct(">?I")  # whether a gRPC message is compressed, and its length
_HEAD = struct.Struct(">IBI")  # three bytes of length and one of kind, the flags, the stream


class Frame(NamedTuple):
    kind: int
    flags: int
    stream: int
    payload: bytes | memoryview


def frame(kind: int, flags: int, stream: int, payload: bytes | memoryview = b"") -> bytes:
    return _HEAD.pack(len(payload) << 8 | kind, flags, stream) + payload


def whole_frames(received: memoryview) -> tuple[list[Frame], memoryview]:
    """Returns the frames that are all there, without padding or priority, and the rest. None is copied.

    Raises `ConnectionError` for a frame that is too large.
    """
    found = []
    while len(received) >= _HEAD.size:
        length_and_kind, flags, stream = _HEAD.unpack_from(received)
        length, kind = divmod(length_and_kind, 256)
        if length > FRAME_BYTES:
            raise ConnectionError("its frame is too large")
        if len(received) < _HEAD.size + length:
            break
        payload, received = received[_HEAD.size : _HEAD.size + length], received[_HEAD.size + length :]
        if flags & PADDED and kind in (DATA, HEADERS) and payload:
            payload = payload[1 : len(payload) - payload[0]]
        if flags & PRIORITY and kind == HEADERS:
            payload = payload[5:]
        found.append(Frame(kind, flags, stream & LARGEST_WINDOW, payload))
    return found, received


def literal_headers(headers: Mapping[str, str]) -> bytes:
    """Indexes none of them, so the same bytes serve on any connection."""
    return Encoder().encode([NeverIndexedHeaderTuple(*each) for each in headers.items()], huffman=False)


def decoded(block: bytes, decoder: Decoder) -> dict[str, str]:
    return {str(name): str(value) for name, value in decoder.decode(block)}


@lru_cache(64)
def plain_headers(block: bytes) -> Mapping[str, str] | None:
    """Decodes headers that neither read nor change their connection's table, as a device's are. None for others."""
    decoder = Decoder(HEADER_BYTES)
    table_bytes = decoder.header_table_size
    try:
        headers = decoded(block, decoder)
    except HPACKError:
        return None
    return None if decoder.header_table.dynamic_entries or decoder.header_table_size != table_bytes else headers
