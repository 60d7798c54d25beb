"""HTTP/2's frames (RFC 9113), as far as a client that makes one call at a time needs them."""

import struct
from typing import NamedTuple

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, RESET, SETTINGS, PING, GO_AWAY, WINDOW_UPDATE, CONTINUATION = 0, 1, 3, 4, 6, 7, 8, 9
END_STREAM, ACK, END_HEADERS, PADDED, PRIORITY = 1, 1, 4, 8, 32
ENABLE_PUSH, INITIAL_WINDOW_SIZE, MAX_FRAME_SIZE = 2, 4, 5
FIRST_WINDOW, LARGEST_WINDOW, FIRST_FRAME_BYTES = 2**16 - 1, 2**31 - 1, 2**14

SETTING = struct.Struct(">HI")
_HEAD = struct.Struct(">IBI")  # three bytes of length and one of kind, the flags, the stream


class Frame(NamedTuple):
    kind: int
    flags: int
    stream: int
    payload: bytes | bytearray


def frame(kind: int, flags: int, stream: int, payload: bytes | bytearray = b"") -> bytes:
    return _HEAD.pack(len(payload) << 8 | kind, flags, stream) + payload


def take_frame(received: bytearray) -> Frame | None:
    """Removes the first frame, if all of it is there. Its payload comes without padding or priority."""
    if len(received) < _HEAD.size:
        return None
    length_and_kind, flags, stream = _HEAD.unpack_from(received)
    kind, start, end = length_and_kind & 255, _HEAD.size, _HEAD.size + (length_and_kind >> 8)
    if len(received) < end:
        return None
    payload = received[start:end]
    del received[:end]
    if flags & PADDED and kind in (DATA, HEADERS) and payload:
        payload = payload[1 : len(payload) - payload[0]]
    if flags & PRIORITY and kind == HEADERS:
        payload = payload[5:]
    return Frame(kind, flags, stream & LARGEST_WINDOW, payload)


def literal_headers(headers: dict[str, str]) -> bytes:
    """Uncompressed, so the same bytes serve on any connection. Each name and value must be under 127 bytes."""
    return "".join(f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in headers.items()).encode("ascii")
