"""Regular expressions, which Django and SQLAlchemy give Python's meaning on a file. A node's are RE2's, whose classes are ASCII."""

import functools
import re
from collections.abc import Sequence
from typing import Any

from ._errors import NotSupportedError
from ._sql import tokens

_MEMBERS = {"w": r"\pL\pN_", "d": r"\p{Nd}", "s": r"\t-\r\x1c-\x1f\x85\pZ"}
# Within a class, RE2 cannot negate those.
_OTHERS = {
    "W": r"\pC\pM\pS\pZ\p{Pd}\p{Ps}\p{Pe}\p{Pi}\p{Pf}\p{Po}\x{203f}\x{2040}\x{2054}\x{fe33}\x{fe34}\x{fe4d}-\x{fe4f}\x{ff3f}",
    "D": r"\P{Nd}", "S": r"\x00-\x08\x0e-\x1b\x7f-\x84\x86-\x9f\pL\pM\pN\pP\pS\p{Cf}\p{Co}\p{Cn}",
}
_NO_WORD = f"[^{_MEMBERS['w']}]"

_PIECES = re.compile(r"\[\^?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|\\.|\$|\{,\d+\}", re.S)
_IS_MULTILINE = re.compile(r"\(\?[a-zA-Z]*m")
# RE2 cannot look around, so a boundary can only be a character that is taken along, beside one that is surely of a word.
_OF_A_WORD = r"\\[wd]|\[(?:[a-z]-[a-z]|[A-Z]-[A-Z]|[0-9]-[0-9]|\w)+\]|\((?:\?:)?\w+(?:\|\w+)*\)"
_FIRST_BOUNDARY = re.compile(rf"\A(\(\?[a-z]+\))?\\b(?=(?:{_OF_A_WORD}|\w)(?![?*]|\{{[0,]))")
_LAST_BOUNDARY = re.compile(rf"(?<!\\)((?:{_OF_A_WORD}|\w)(?:\+|\{{[1-9][\d,]*\}})?)\\b\Z")


def _member(escape: re.Match[str]) -> str:
    return _MEMBERS.get(escape[1]) or _OTHERS.get(escape[1], escape[0])


@functools.lru_cache(maxsize=256)
def translate(pattern: str) -> str:
    multiline = _IS_MULTILINE.search(pattern) is not None

    def piece(match: re.Match[str]) -> str:
        text, letter = match[0], match[0][-1]
        if text[0] == "[":
            return re.sub(r"\\(.)", _member, text)
        if text[0] == "{":
            return "{0" + text[1:]
        if text == "$":
            return text if multiline else r"(?:\n?\z)"
        if letter in "bB":
            raise NotSupportedError(rf"Flotilla has \b only at either end of a pattern, next to a word, and no \B: {pattern!r}")
        if members := _MEMBERS.get(letter.lower()):
            return f"[{members}]" if letter.islower() else f"[^{members}]"
        return r"\z" if letter == "Z" else text

    bounded = _FIRST_BOUNDARY.sub(lambda m: rf"{m[1] or ''}(?:\A|{_NO_WORD})", pattern)
    return _PIECES.sub(piece, _LAST_BOUNDARY.sub(lambda m: rf"{m[1]}(?:\z|{_NO_WORD})", bounded))


_OPERATOR = re.compile(r"REGEXP\s", re.I)  # and not the function
_IGNORING_CASE = ["'(?i)'", "|", "|"]  # as Django puts it ahead of a pattern
_FAILING = "(?P<a computed pattern cannot have the classes of words, digits and spaces, nor boundaries"


def _operand_length(texts: list[str]) -> int:
    """Counts the tokens of a pattern: names, values and calls, joined by ||."""
    depth, wants_more = 0, True
    for i, text in enumerate(texts):
        is_doubled_quote = i > 0 and text[0] == texts[i - 1][0] == "'"
        if depth == 0 and not wants_more and text not in ("(", ".", "|") and not is_doubled_quote:
            return i
        depth += (text == "(") - (text == ")")
        wants_more = text in (".", "|")
    return len(texts)


def _failing_if_it_differs(sql: str) -> str:
    """A pattern that a statement computes cannot be translated."""
    return functools.reduce(lambda inner, letter: f"replace({inner},'\\{letter}','{_FAILING}')", "bBdDsSwW", sql)


def translate_all(sql: str, parameters: Sequence[Any]) -> tuple[str, Sequence[Any]]:
    """Returns a statement whose placeholders are ?, and its arguments, with the pattern of each REGEXP translated."""
    if "regexp" not in sql.lower() or "sqlite_master" in sql:  # as Django searches the schema
        return sql, parameters
    found = list(tokens(sql))
    texts, arguments, pieces, end = [match[0] for match in found], list(parameters), list[str](), 0
    for first in (i + 1 for i, match in enumerate(found) if _OPERATOR.match(sql, match.start())):
        first += len(_IGNORING_CASE) * (texts[first:][:3] == _IGNORING_CASE)
        operand = texts[first:][:_operand_length(texts[first:])]
        if not operand or found[first].start() < end:
            continue
        if operand == ["(", "?", ")"]:
            operand = ["?"]
        start, stop, index = found[first].start(), found[first + len(operand) - 1].end(), texts[:first].count("?")
        if operand != ["?"]:
            is_literal = all(text[0] == "'" for text in operand)
            pieces += [sql[end:start], f"'{translate(sql[start + 1:stop - 1])}'" if is_literal else _failing_if_it_differs(sql[start:stop])]
            end = stop
        elif index < len(arguments) and isinstance(arguments[index], str):
            arguments[index] = translate(arguments[index])
    return "".join(pieces) + sql[end:], arguments
