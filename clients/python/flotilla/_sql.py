"""What a statement does, as far as retries and transactions are concerned."""

import enum
import functools
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from ._errors import ProgrammingError


class Verb(enum.Enum):
    READ = enum.auto()
    WRITE = enum.auto()  # or anything else that is not known to be harmless
    PRAGMA = enum.auto()  # which may write too, but is never what a caller's key names
    BEGIN = enum.auto()
    COMMIT = enum.auto()
    ROLLBACK = enum.auto()
    SAVEPOINT = enum.auto()  # sets one, releases it or rolls back to it


SQLITE_VERSION = (3, 50, 0)  # every node has this or a later one
RESERVED_PREFIX = "libsql_flotilla_"  # of Flotilla's own tables

# The counters that SQLite keeps for a connection, as bits.
LAST_ROWID, CHANGES = 1, 2
ALL_COUNTERS = LAST_ROWID | CHANGES

# The PRAGMAs that last as long as a stream, with the values that they have on a new one.
INITIAL_SETTINGS = {"foreign_keys": 1, "ignore_check_constraints": 0, "legacy_alter_table": 0, "query_only": 0, "recursive_triggers": 0}

_VERBS = {
    "select": Verb.READ, "values": Verb.READ, "explain": Verb.READ, "pragma": Verb.PRAGMA, "begin": Verb.BEGIN, "commit": Verb.COMMIT,
    "end": Verb.COMMIT, "rollback": Verb.ROLLBACK, "savepoint": Verb.SAVEPOINT, "release": Verb.SAVEPOINT,
}
_STORED_PRAGMAS = ("user_version", "application_id")
_SET_BY = {"insert": ALL_COUNTERS, "replace": ALL_COUNTERS, "update": CHANGES, "delete": CHANGES}
_COUNTER_OF = {"last_insert_rowid": LAST_ROWID, "changes": CHANGES}

# Space or a comment, or else a token. A doubled quote looks like two tokens, which does no harm.
_TOKENS = re.compile(
    r"""[ \t-\r\ufeff]+|--[^\n]*|/\*.*?(?:\*/|\Z)|('[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|\?[0-9]*|[:@]?[\w$\x80-\U0010ffff]+|.)""", re.S)
_HAS_BODY = re.compile(r"(?:explain (?:query plan )?)?create (?:temp |temporary )?(trigger|virtual)(?: |\Z)")


@dataclass(frozen=True)
class Statement:
    sql: str
    verb: Verb
    word: str = ""  # the first, or the one after a WITH clause, in lower case
    setting: str | None = None  # the PRAGMA of a stream that it sets
    names: tuple[str, ...] = ()  # of its parameters, each with its prefix
    reads: int = 0  # the counters that it takes from earlier statements
    sets: int = 0
    is_bare: bool = False  # it has nothing behind its first word but TRANSACTION

    @property
    def may_write(self) -> bool:
        return self.verb is Verb.WRITE or self.verb is Verb.PRAGMA

    @property
    def begins_or_ends(self) -> bool:
        return self.verb is Verb.BEGIN or self.verb is Verb.COMMIT or self.verb is Verb.ROLLBACK

    @property
    def changes_rows(self) -> bool:
        return self.sets != 0


def tokens(sql: str) -> Iterator[re.Match[str]]:
    return (match for match in _TOKENS.finditer(sql) if match.lastindex)


class _Reader:
    """Takes the tokens of one statement."""

    def __init__(self, start: int) -> None:
        self.start = start
        self.head: list[str] = []  # its first tokens, in lower case
        self.names: dict[str, None] = {}
        self.previous = self.after_with = ""
        self.depth = self.reads = 0
        self.returning = self.body_ended = False

    def is_inside_body(self) -> bool:
        """A semicolon ends nothing in a trigger's body, or in a virtual table's arguments."""
        match = _HAS_BODY.match(" ".join(self.head))
        return match is not None and (not self.body_ended if match[1] == "trigger" else self.depth > 0)

    def take(self, text: str) -> None:
        token = text.lower()
        if len(self.head) < 6:
            self.head.append(token)
        if token == "(":
            self.depth += 1
            if not self.returning and self.head[0] != "create":
                self.reads |= _COUNTER_OF.get(self.previous, 0)
        elif token == ")":
            self.depth -= 1
        elif token[0] in ":@$" and len(token) > 1:
            self.names[text] = None
        elif self.depth == 0 and self.previous == ")" and token not in ("as", ","):
            self.after_with = self.after_with or token
        self.returning = self.returning or token == "returning"
        self.body_ended = self.body_ended or self.previous == ";" and token == "end"
        self.previous = token

    def end(self, sql: str) -> Statement:
        head, setting = self.head, None
        word = self.after_with if head[0] == "with" else head[0]
        verb = _VERBS.get(word, Verb.WRITE)
        if verb is Verb.ROLLBACK and "to" in head:
            verb = Verb.SAVEPOINT
        elif verb is Verb.PRAGMA:
            rest = head[3:] if head[2:3] == ["."] else head[1:]
            name = rest[0].strip("\"'`[]") if rest else ""
            if name in INITIAL_SETTINGS:  # all that it changes is in the baton
                verb, setting = Verb.READ, name if len(rest) > 1 else None
            elif name in _STORED_PRAGMAS and len(rest) > 1:
                verb = Verb.WRITE
        return Statement(sql, verb, word, setting, tuple(self.names), self.reads, _SET_BY.get(word, 0), head[1:] in ([], ["transaction"]))


def split(script: str) -> list[Statement]:
    """Splits a script where SQLite would."""
    if "\0" in script:
        raise ProgrammingError("the SQL has a NUL character")
    statements: list[Statement] = []
    reader = None
    for match in tokens(script):
        if match[0] != ";" or reader and reader.is_inside_body():
            reader = reader or _Reader(match.start())
            reader.take(match[0])
        elif reader:
            statements.append(reader.end(script[reader.start:match.start()]))
            reader = None
    return statements + [reader.end(script[reader.start:])] if reader else statements


def _analyse(sql: str) -> Statement | None:
    statements = split(sql)
    if len(statements) > 1:
        raise ProgrammingError("the text has several statements; use executescript() or batch()")
    return statements[0] if statements else None


_analysed = functools.lru_cache(maxsize=1000)(_analyse)


def analyse(sql: str) -> Statement | None:
    """For a text that has at most one statement. Programs send the same few again and again."""
    return _analysed(sql) if len(sql) <= 8192 else _analyse(sql)


def check_counters(statements: Iterable[Statement], lacking: int) -> None:
    """Refuses statements that would read a counter which their stream lacks."""
    for s in statements if lacking else ():
        if s.reads & lacking:
            raise ProgrammingError(
                "last_insert_rowid() or changes() would be wrong here, since a write under a key of the caller's, or in a cluster "
                "before version 4, shares none with other calls; use one batch or transaction, RETURNING, or lastrowid")
        lacking &= ~s.sets
