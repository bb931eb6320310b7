"""The functions that Django defines in Python for SQLite, as plain SQL, since a node cannot call back.

They are replaced in the text of a statement, whose form has not changed between releases of Django as its methods have.
"""

import bisect
import datetime
import enum
import functools
import re
import zoneinfo
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from .._errors import NotSupportedError, OperationalError
from .._sql import tokens


class _Argument(str):
    """SQL in parentheses, with its value if it is a constant text."""

    constant: str | None = None
    wants_few_tokens = False  # it is in a schema, which Django parses with a limit on those


def literal(value: Any) -> str:
    if value is None or isinstance(value, (int, float)):
        return "NULL" if value is None else repr(value + 0)
    if isinstance(value, (bytes, bytearray, memoryview)):
        return f"X'{value.hex().upper()}'"
    return "'" + str(value).replace("'", "''") + "'"


_FIRST_YEAR, _LAST_YEAR = 1840, 2100  # a zone keeps its offset beyond these
_SHIFTED_ZONE = re.compile(r"(.*?)(?:(?<!GMT)([-+])(\d\d?)(?::?(\d\d))?)?")  # Etc/GMT+10 is a name


@functools.lru_cache(maxsize=64)
def _offsets(zone_name: str) -> list[tuple[str, int]]:
    """Returns from when on, in UTC, a zone is how many seconds ahead."""
    name, sign, hours, minutes = _SHIFTED_ZONE.fullmatch(zone_name).groups("0")  # pyright: ignore[reportOptionalMemberAccess]
    zone, shift = zoneinfo.ZoneInfo(name or "UTC"), (int(hours) * 3600 + int(minutes) * 60) * (-1 if sign == "-" else 1)
    start = datetime.datetime(_FIRST_YEAR, 1, 1, tzinfo=datetime.timezone.utc)

    def offset(second: int) -> int:
        ahead = (start + datetime.timedelta(seconds=second)).astimezone(zone).utcoffset()
        return int(ahead.total_seconds() if ahead else 0) + shift

    offsets, stride = [("", offset(0))], 3 * 86400  # no offset has lasted less than that
    for early in range(0, int((_LAST_YEAR - _FIRST_YEAR) * 365.2425 * 86400), stride):
        if offset(late := early + stride) != offsets[-1][1]:
            while late - early > 1:
                middle = (early + late) // 2
                early, late = (middle, late) if offset(middle) == offsets[-1][1] else (early, middle)
            offsets.append((f"{start + datetime.timedelta(seconds=late):%Y-%m-%d %H:%M:%S}", offset(late)))
    return offsets


def _offset_at(time: str, offsets: list[tuple[str, int]]) -> str:
    if len(offsets) == 1:
        return str(offsets[0][1])
    half = len(offsets) // 2
    return f"iif({time}<'{offsets[half][0]}',{_offset_at(time, offsets[:half])},{_offset_at(time, offsets[half:])})"


def _offset_by_table(time: str, offsets: list[tuple[str, int]]) -> str:
    """Is _offset_at in a few tokens, and slower. Time is cut into slots with one change at most, and a text has a
    character for each, which counts the changes before it."""
    epoch = datetime.datetime(_FIRST_YEAR, 1, 1)
    changes = [int((datetime.datetime.fromisoformat(since) - epoch).total_seconds()) for since, _ in offsets[1:]]
    if not changes:
        return str(offsets[0][1])
    slot = min([32 * 86400, *(late - early for early, late in zip(changes, changes[1:]))])
    counts = "".join(chr(0x100 + bisect.bisect_left(changes, start)) for start in range(0, changes[-1] + slot + 1, slot))
    second = f"(unixepoch(substr({time}, 1, 19)) - unixepoch('{epoch}'))"
    before = f"(unicode(substr('{counts}', max(1, min({len(counts)}, {second} / {slot} + 1)), 1)) - 256)"

    def entry(numbers: list[int], index: str) -> str:
        width = max(len(str(number)) for number in numbers)
        return f"CAST(substr('{''.join(str(n).zfill(width) for n in numbers)}', {index} * {width} + 1, {width}) AS INTEGER)"

    return entry([offset for _, offset in offsets], f"({before} + ({second} >= {entry([*changes, 10**12], before)}))")


def _local(time: str, zone: _Argument | None = None, stored_zone: _Argument | None = None) -> str:
    """Drops the fraction of a second, which SQLite would round."""
    whole = f"substr({time}, 1, iif(substr({time}, 3, 1) = ':', 8, 19))"
    if zone is None or stored_zone is None or zone.constant in (None, stored_zone.constant):
        return whole
    if stored_zone.constant != "UTC":
        raise NotSupportedError("Flotilla converts between time zones only if the database's TIME_ZONE is UTC")
    offset_at = _offset_by_table if isinstance(time, _Argument) and time.wants_few_tokens else _offset_at
    return f"datetime({whole}, {offset_at(time, _offsets(zone.constant))} || ' seconds')"


_FIELDS = {
    "year": "%Y", "iso_year": "%G", "month": "%m", "quarter": "%m", "week": "%V", "day": "%d", "week_day": "%w", "iso_week_day": "%u",
    "hour": "%H", "minute": "%M", "second": "%S",
}
_TRUNCATED = {
    "year": "%Y-01-01 00:00:00", "month": "%Y-%m-01 00:00:00", "day": "%Y-%m-%d 00:00:00",
    "hour": "%Y-%m-%d %H:00:00", "minute": "%Y-%m-%d %H:%M:00", "second": "%Y-%m-%d %H:%M:%S",
}


def _for_part(formats: dict[str, str], part: _Argument) -> str:
    if part.constant not in formats:
        raise OperationalError(f"{part.constant!r} is no part of a date or a time")
    return formats[part.constant]


def _extract(part: _Argument, time: str, *zones: _Argument) -> str:
    number = f"CAST(strftime('{_for_part(_FIELDS, part)}', {_local(time, *zones)}) AS INTEGER)"
    return {"quarter": f"({number} + 2) / 3", "week_day": f"{number} + 1"}.get(part.constant or "", number)


def _truncate(part: _Argument, time: str, *zones: _Argument) -> str:
    local = _local(time, *zones)
    if part.constant == "week":
        return f"datetime({local}, 'start of day', '-6 days', 'weekday 1')"
    if part.constant == "quarter":
        return f"datetime({local}, 'start of month', -((strftime('%m', {local}) - 1) % 3) || ' months')"
    return f"strftime('{_for_part(_TRUNCATED, part)}', {local})"


def _fraction(time: str) -> str:
    return f"CAST(substr(substr({time}, 21) || '000000', 1, 6) AS INTEGER)"


def _decimals(fraction: str) -> str:
    return f"replace(printf('.%06d', {fraction}), '.000000', '')"


def _microseconds(time: str) -> str:
    return f"(unixepoch(substr({time}, 1, 19)) * 1000000 + {_fraction(time)})"


def _is_one_call(sql: str, function: str) -> bool:
    outside: list[str] = []
    depth, wrapping = 0, len(sql) - len(sql.lstrip("("))
    for match in tokens(sql):
        depth += (match[0] == "(") - (match[0] == ")")
        if depth <= wrapping and match[0] not in "()":
            outside.append(match[0])
    return outside == [function]


def _shift(time: str, sign: str, duration: str) -> str:
    """A date moves by whole days, as in Python, and a time of day gives NULL, as in Django."""
    total, day = f"({_microseconds(time)} {sign} {duration})", 86400 * 10**6
    fraction = f"(({total} % 1000000 + 1000000) % 1000000)"
    days = f"(({duration} - ({duration} % {day} + {day}) % {day}) / {day})"
    on_a_day = f"date({time}, ({sign}{days}) || ' days')"
    if _is_one_call(time, "date"):  # which spares a constraint a dozen copies of a time zone
        return on_a_day
    return (f"iif(length({time}) = 10, {on_a_day}, iif(substr({time}, 3, 1) = ':', NULL, "
            f"datetime(({total} - {fraction}) / 1000000, 'unixepoch') || {_decimals(fraction)}))")


def _with_duration(connector: _Argument, left: str, right: str) -> str:
    sign = (connector.constant or "").strip()
    if sign in ("*", "/"):
        return f"{left} * {right}" if sign == "*" else f"1.0 * {left} / {right}"
    swapped = f" WHEN typeof({right}) = 'text' THEN {_shift(right, sign, left)}" if sign == "+" and not _is_one_call(left, "date") else ""
    return f"CASE WHEN typeof({left}) = 'text' THEN {_shift(left, sign, right)}{swapped} ELSE {left} {sign} {right} END"


def _repeat(text: str, count: str) -> str:
    return f"iif({count} ISNULL, NULL, replace(hex(zeroblob({count})), '00', {text})) || substr({text}, 1, 0)"


def _pad_left(text: str, length: str, fill: _Argument) -> str:
    filled, cut = _repeat(fill, length), f"substr({text}, 1, {length})"
    if isinstance(fill.constant, str) and len(fill.constant) == 1:  # so the text is needed only once, and may be random
        return f"substr({filled} || {cut}, -{length})"
    return f"substr({filled}, 1, max({length} - length({text}), 0)) || {cut}"


_MIDNIGHT = "'1970-01-01 ' || "
_FUNCTIONS: dict[str, Callable[..., str]] = {
    "django_date_extract": _extract,
    "django_datetime_extract": _extract,
    "django_time_extract": _extract,
    "django_datetime_trunc": _truncate,
    "django_date_trunc": lambda *arguments: f"date({_truncate(*arguments)})",
    "django_time_trunc": lambda *arguments: f"time({_truncate(*arguments)})",
    "django_datetime_cast_date": lambda *arguments: f"date({_local(*arguments)})",
    "django_datetime_cast_time": lambda time, *zones: f"time({_local(time, *zones)}) || {_decimals(_fraction(time))}",
    "django_timestamp_diff": lambda left, right: f"{_microseconds(left)} - {_microseconds(right)}",
    "django_time_diff": lambda left, right: f"{_microseconds(_MIDNIGHT + left)} - {_microseconds(_MIDNIGHT + right)}",
    "django_format_dtdelta": _with_duration,
    "BITXOR": lambda left, right: f"({left} | {right}) & ~({left} & {right})",
    "COT": lambda angle: f"1 / tan({angle})",
    "RAND": lambda: "(random() & 9007199254740991) / 9007199254740992.0",
    "REPEAT": _repeat,
    "LPAD": _pad_left,
    "RPAD": lambda text, length, fill: f"substr({text} || {_repeat(fill, length)}, 1, {length})",
}
_NEEDS_ITS_QUERY = re.compile(r"\b(?:(?i:OVER)|MIN|MAX|SUM|AVG|COUNT)\b")
_IS_RANDOM = re.compile(r"\brandom(?:blob)?\(", re.I)
_DEFINES = re.compile(r"\s*(?:CREATE (?:UNIQUE )?(INDEX)|CREATE|ALTER)\b", re.I)
_SPACE_AFTER_COMMA = re.compile(r"""('[^']*'|"[^"]*")|, """)
_MAX_EXPRESSION = 1 << 20  # a schema is parsed whenever its database is opened
_CALLS_ONE = re.compile(rf"\b(?:{'|'.join(_FUNCTIONS)})\(")


class _Place(enum.Enum):
    QUERY = enum.auto()
    PLAIN_INDEX = enum.auto()  # on one function, which serves only a query that has the same expression
    SCHEMA = enum.auto()


def expand(sql: str, parameters: Sequence[Any]) -> tuple[str, Sequence[Any]]:
    """Returns a statement whose placeholders are ?, without those functions, and its arguments."""
    if not _CALLS_ONE.search(sql):
        return sql, parameters
    # A placeholder gets a number, since it may be repeated. One that has been taken as a constant leaves a gap, which SQLite allows.
    numbers = iter(range(1, len(sql)))
    pieces: list[str] = []
    end = 0
    for match in tokens(sql):
        pieces += [sql[end:match.start()], f"?{next(numbers)}" if match[0] == "?" else match[0]]
        end = match.end()
    defines = _DEFINES.match(sql)
    is_plain_index = defines and defines[1] and len(_CALLS_ONE.findall(sql)) == 1
    place = _Place.PLAIN_INDEX if is_plain_index else _Place.SCHEMA if defines else _Place.QUERY
    expanded = _until_its_end(iter(filter(None, pieces)), parameters, place)[0]
    last = max((int(match[0][1:]) for match in tokens(expanded) if match[0][0] == "?"), default=0)
    return expanded, parameters[:last] if next(numbers) == len(parameters) + 1 else parameters


def _until_its_end(pieces: Iterator[str], parameters: Sequence[Any], place: _Place, inside: bool = False) -> list[str]:
    """Expands up to the parenthesis that closes a list, and returns its members."""
    members: list[list[str]] = [[]]
    for piece in pieces:
        member = members[-1]
        if piece == ")" and inside:
            break
        if piece == "," and inside:
            members.append([])
        elif piece != "(":
            member.append(piece)
        else:
            inner = _until_its_end(pieces, parameters, place, inside=True)
            if member and member[-1] in _FUNCTIONS:
                member[-1] = _apply(member[-1], [_argument(text, parameters) for text in inner if text.strip()], place)
            else:
                member.append(f"({','.join(inner)})")
    return ["".join(member) for member in members]


def _apply(name: str, arguments: list[_Argument], place: _Place) -> str:
    """Most repeat their arguments. So a long one, as from another such function, gets a name in a subquery. That is not
    possible in a schema, nor for one that needs its own query's rows, nor for one that is drawn anew for each row."""
    function = _FUNCTIONS[name]

    def with_names(named: list[int]) -> str:
        return function(*[_Argument(f"flotilla_{i}") if i in named else sql for i, sql in enumerate(arguments)])

    drawn = [i for i, sql in enumerate(arguments) if _IS_RANDOM.search(sql)]
    if any(with_names([i]).count(f"flotilla_{i}") > 1 for i in drawn):
        raise NotSupportedError(f"on Flotilla, {name} would draw a random argument several times; store that in a column first")
    long = [i for i, sql in enumerate(arguments) if len(sql) > 300 and i not in drawn]
    named = [i for i in long if place is _Place.QUERY and not drawn and not _NEEDS_ITS_QUERY.search(arguments[i])]
    for argument in arguments:
        argument.wants_few_tokens = place is _Place.SCHEMA
    body = with_names(named)
    if place is not _Place.QUERY:  # Django takes a comma and a space for the end of a column's definition
        body = _SPACE_AFTER_COMMA.sub(lambda match: match[1] or ",", body)
    if len(body) > _MAX_EXPRESSION:
        raise NotSupportedError(f"on Flotilla, {name} of such an argument is too long here; give the inner function a column of its own")
    names = ", ".join(f"{arguments[i]} AS flotilla_{i}" for i in named)
    return f"(SELECT {body} FROM (SELECT {names}))" if named else f"({body})"


def _argument(sql: str, parameters: Sequence[Any]) -> _Argument:
    sql = sql.strip()
    argument = _Argument(f"({sql})")
    if re.fullmatch(r"\?\d+", sql):
        argument.constant = parameters[int(sql[1:]) - 1]
    elif re.fullmatch(r"'[^']*'", sql):
        argument.constant = sql[1:-1]
    return argument
