"""Spoils a good request, byte by byte or field by field."""

import math
import random
from collections.abc import Callable, Iterator

from google.protobuf.descriptor import FieldDescriptor as Field
from google.protobuf.message import DecodeError, Message

_INTEGERS = (0, 1, 2, 127, 191, 192, 193, 10**7 + 1, 2**31 - 1, 2**31, 2**32 - 1)
_FLOATS = (math.nan, math.inf, -math.inf, -1.0, 0.0, 1e-45, 0.5, 192.0, 3e38)
_STRINGS = ("", "\0", "x" * 33, "é" * 65, "%s%n{0}\r\n", "../" * 300)
_BYTES = (b"", b"\0", b"\xff" * 33)
_NAMES = ("", "\0", "c1", "c999", "é")
_NOT_INTEGERS = {Field.TYPE_FLOAT: _FLOATS, Field.TYPE_BYTES: _BYTES, Field.TYPE_STRING: _NAMES}


def spoiled(good: Message, is_sound: Callable[[Message], bool], dice: random.Random) -> Iterator[bytes]:
    """Endless, and never a message that parses and `is_sound`."""
    data = good.SerializeToString()
    while True:
        if good.DESCRIPTOR.fields and dice.random() < 0.6:
            request = type(good).FromString(data)
            for _ in range(dice.choice((1, 1, 2, 4))):
                spoil_field(request, dice)
            candidate = request.SerializeToString()
        else:
            candidate = _spoil_bytes(data, dice)
        try:
            if is_sound(type(good).FromString(candidate)):
                continue
        except DecodeError:
            pass
        yield candidate


def spoil_field(message: Message, dice: random.Random) -> None:
    field = dice.choice(list(message.DESCRIPTOR.fields))
    value = getattr(message, field.name)
    if dice.random() < 0.1:
        message.ClearField(field.name)
    elif field.type == Field.TYPE_MESSAGE:
        spoil_field(value.add() if field.is_repeated else value, dice)
    elif field.is_repeated:
        start = dice.randrange(len(value) + 1)
        odd = _NOT_INTEGERS.get(field.type, _INTEGERS)
        many = 100 if odd is _NAMES else 300  # more names could make a check-in too large to be read at all
        value[start : start + dice.choice((0, 1, 1, 9))] = dice.choices(odd, k=dice.choice((0, 1, 1, 1, many)))
    else:
        setattr(message, field.name, _spoil_value(field, value, dice))


def _spoil_value(field: Field, value, dice: random.Random):
    match field.type:
        case Field.TYPE_BYTES:
            return _spoil_bytes(value, dice)
        case Field.TYPE_STRING:
            return dice.choice(_STRINGS)
        case Field.TYPE_FLOAT:
            return dice.choice(_FLOATS)
        case Field.TYPE_BOOL:
            return not value
    limit = 2**32 if field.type == Field.TYPE_UINT32 else 2**64
    return dice.choice((*_INTEGERS, -1, limit // 2, value - 1, value + 1)) % limit


def _spoil_bytes(data: bytes, dice: random.Random) -> bytes:
    # Most of the structure, and a tensor's scales, are near the start.
    at = dice.randrange(min(len(data), dice.choice((32, 256, 1 << 30))) + 1)
    match dice.randrange(8):
        case 0:
            return data[:at]
        case 1:
            return data[:at] + dice.randbytes(dice.randint(1, 16)) + data[at:]
        case 2:
            return data[:at] + data[at + dice.randint(1, 16) :]
        case 3:
            return data[:at] + bytes(byte ^ 1 << dice.randrange(8) for byte in data[at : at + 1]) + data[at + 1 :]
        case 4:  # a NaN as a float of any width, or an endless varint
            return (data[:at] + b"\xff" * 12 + data[at + 12 :])[: max(len(data), 12)]
        case 5:  # a field that claims four gigabytes
            return data[:at] + b"\x0a\xff\xff\xff\xff\x0f" + data[at:]
        case 6:  # groups within groups
            return b"\x7b" * dice.randint(1, 200) + data
    return dice.randbytes(dice.randint(1, 200))
