"""Hrana's JSON for arguments and rows."""

import binascii
import datetime
import decimal
import math
import operator
from collections.abc import Callable, Mapping, Sequence
from json.encoder import encode_basestring as quote
from typing import Any

from ._errors import Failure, ProgrammingError
from ._sql import Statement

Parameters = Sequence[Any] | Mapping[str, Any]
WireRow = list[dict[str, Any]]


def _integer(value: int) -> str:
    if not -(1 << 63) <= value < 1 << 63:
        raise OverflowError("Python int too large to convert to SQLite INTEGER")
    return '{"type":"integer","value":"%d"}' % value


def _float(value: float) -> str:
    if math.isnan(value):
        raise Failure("SQLITE_MISMATCH", "SQLite cannot store a NaN; pass None").error()
    return '{"type":"float","value":%s}' % float.__repr__(value).replace("inf", "9e999")


def _text(value: str) -> str:
    return '{"type":"text","value":%s}' % quote(value)


def _blob(value: bytes) -> str:
    return '{"type":"blob","base64":"%s"}' % binascii.b2a_base64(bytes(value), newline=False).decode()


def _datetime(value: datetime.datetime) -> str:
    if value != value:
        raise Failure("SQLITE_MISMATCH", f"SQLite cannot store {value}; pass None").error()
    return _text(value.isoformat(" "))


def _decimal(value: decimal.Decimal) -> str:
    if not value.is_finite():
        raise Failure("SQLITE_MISMATCH", f"a Decimal of {value} would be stored as that word; pass None or a float").error()
    return _text(str(value))


# A subclass comes before its base.
_ENCODERS: dict[type, Callable[[Any], str]] = {
    type(None): lambda _: '{"type":"null"}', bool: _integer, int: _integer, float: _float, str: _text,
    bytes: _blob, bytearray: _blob, memoryview: _blob,
    datetime.datetime: _datetime, datetime.date: lambda v: _text(v.isoformat()),
    datetime.time: lambda v: _text(v.isoformat()), decimal.Decimal: _decimal,
}


def _other(value: Any) -> str:
    for kind, encode in _ENCODERS.items():
        if isinstance(value, kind):
            return encode(value)
    if hasattr(value, "__index__"):  # as NumPy's integers have
        return _integer(operator.index(value))
    raise ProgrammingError(f"an argument of the type {type(value).__name__} is not supported")


def encode_arguments(statement: Statement, parameters: Parameters) -> str:
    """Returns the field of a statement that has them, after a comma."""
    encoder: Callable[[Any, Any], Callable[[Any], str]] = _ENCODERS.get
    if isinstance(parameters, (tuple, list)) or not isinstance(parameters, Mapping):
        if not hasattr(parameters, "__getitem__"):  # a set has no order
            raise ProgrammingError(f"the arguments must be a sequence or a mapping, and not a {type(parameters).__name__}")
        return ',"args":[%s]' % ",".join([encoder(v.__class__, _other)(v) for v in parameters])
    try:
        values = [(name, parameters[name[1:]]) for name in statement.names]
    except KeyError as missing:
        raise ProgrammingError(f"there is no argument named {missing}") from None
    return ',"named_args":[%s]' % ",".join(['{"name":%s,"value":%s}' % (quote(n), encoder(v.__class__, _other)(v)) for n, v in values])


_DECODERS: dict[str, Callable[[dict[str, Any]], Any]] = {
    "null": lambda _: None,
    "float": lambda v: v["value"],
    "blob": lambda v: binascii.a2b_base64(v["base64"] + "=" * (-len(v["base64"]) % 4)),
}


def decode_row(row: WireRow) -> tuple[Any, ...]:
    return tuple([
        v["value"] if (kind := v["type"]) == "text" else int(v["value"]) if kind == "integer" else _DECODERS[kind](v) for v in row
    ])
