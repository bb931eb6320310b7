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
_OF_A_WORD = r"\\[wd]|\((?:\?:)?\w+(?:\|\w+)*\)"
_FIRST_BOUNDARY = re.compile(rf"\A(\(\?[a-z]+\))?\\b(?=(?:{_OF_A_WORD}|\w)(?![?*]|\{{[0,]))")
_LAST_BOUNDARY = re.compile(rf"(?<!\\)((?:{_OF_A_WORD}|\w)(?:\+|\{{[1-9][\d,]*\}})?)\\b\Z")

# A pattern that a statement computes cannot be translated. One that would need it is replaced by one that fails.
_IF_TRANSLATED = (r"iif({0} GLOB '*\[bBdDsSwW]*', "
                  r"'(?P<write the pattern as a constant, or without \b, \d, \s and \w', {0})")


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


_IGNORING_CASE = re.compile(r"\s*(?:'\(\?i\)' \|\| )?")
_LITERAL = re.compile(r"(?:'[^']*')+")
_COLUMN = re.compile(r"""(?:"[^"]*"|\w+)(?:\.(?:"[^"]*"|\w+))*""")
_GOES_ON = re.compile(r"\s*(?:\|\||\()")


def translate_all(sql: str, parameters: Sequence[Any]) -> tuple[str, Sequence[Any]]:
    """Returns a statement whose placeholders are ?, and its arguments, with the pattern of each REGEXP translated."""
    if "REGEXP" not in sql:
        return sql, parameters
    arguments, pieces, end, placeholders = list(parameters), list[str](), 0, 0
    for match in tokens(sql):
        placeholders += match[0] == "?"
        if match[0] != "REGEXP":
            continue
        start = _IGNORING_CASE.match(sql, match.end()).end()  # pyright: ignore[reportOptionalMemberAccess]
        operand = _LITERAL.match(sql, start) or _COLUMN.match(sql, start)
        is_argument = sql.startswith("?", start) and not _GOES_ON.match(sql, start + 1)
        if is_argument:
            if placeholders < len(arguments) and isinstance(arguments[placeholders], str):
                arguments[placeholders] = translate(arguments[placeholders])
        elif operand and not _GOES_ON.match(sql, operand.end()):
            text = operand[0]
            pieces += [sql[end:start], f"'{translate(text[1:-1])}'" if text[0] == "'" else _IF_TRANSLATED.format(text)]
            end = operand.end()
        else:
            raise NotSupportedError("the pattern of a regular expression must be a constant or a column, so that it has Python's meaning")
    return "".join(pieces) + sql[end:], arguments
