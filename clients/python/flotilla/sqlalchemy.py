"""The dialect of SQLAlchemy, for URLs such as flotilla+https://:TOKEN@a:8080/db/acme?node=https://b:8080.

A transaction may hold the database's one write lock, so it begins as late as its level of isolation allows:

- READ COMMITTED, the default, with its first write, savepoint or `with_for_update()`, or within `once` at the start. From then on it is serializable.
- SERIALIZABLE, with its first statement.
- AUTOCOMMIT, never.
"""

import types
from typing import Any, cast
from urllib.parse import urlencode

from sqlalchemy import exc, pool
from sqlalchemy.dialects.sqlite.base import SQLiteCompiler, SQLiteDialect

import flotilla
from ._connection import IsolationLevel
from ._patterns import translate_all
from ._sql import RESERVED_PREFIX, SQLITE_VERSION, Verb, analyse

# A connection keeps its level as one of sqlite3's, which are all the same to it.
_LEVELS: dict[str, IsolationLevel] = {"READ COMMITTED": "", "SERIALIZABLE": "EXCLUSIVE", "AUTOCOMMIT": None}
_FOR_UPDATE = " /* FOR UPDATE */"


class Compiler(SQLiteCompiler):
    def for_update_clause(self, select: Any, **kw: Any) -> Any:
        return _FOR_UPDATE


def _own(connection: Any) -> flotilla.Connection:
    return getattr(connection, "dbapi_connection", connection)  # which may be the pool's proxy


def _dbapi(_: object) -> Any:
    module = types.ModuleType("flotilla")
    vars(module).update(vars(flotilla), sqlite_version_info=SQLITE_VERSION)
    return module


class Dialect(SQLiteDialect):
    driver = "flotilla"
    default_paramstyle = "qmark"
    statement_compiler = Compiler
    supports_statement_cache = True
    returns_native_bytes = True
    import_dbapi = dbapi = cast(Any, classmethod(_dbapi))  # the second is its name in 1.4

    @classmethod
    def get_pool_class(cls, url: Any) -> Any:
        return pool.QueuePool

    def create_connect_args(self, url: Any) -> Any:
        scheme = url.drivername.partition("+")[2] or "https"
        host = f"[{url.host}]" if ":" in (url.host or "") else url.host or ""
        query = dict(url.query)
        options: dict[str, Any] = {"auth_token": url.password} if url.password else {}
        for name, (option, parse) in _OPTIONS.items():
            if name in query:
                options[option] = parse(query.pop(name))
        return [f"{scheme}://{host}{f':{url.port}' if url.port else ''}/{url.database or ''}?{urlencode(query, doseq=True)}"], options

    def connect(self, *args: Any, **options: Any) -> Any:
        connection = flotilla.connect(*args, **options)
        connection._session.writes_late = True
        return connection

    def _get_server_version_info(self, connection: Any) -> Any:
        return SQLITE_VERSION

    def do_ping(self, dbapi_connection: Any) -> bool:
        return True  # it holds no socket that could have broken

    def get_isolation_level_values(self, dbapi_connection: Any) -> Any:
        return list(_LEVELS)

    def get_isolation_level(self, connection: Any) -> Any:
        own = _own(connection).isolation_level
        return next((name for name, level in _LEVELS.items() if level == own), "READ COMMITTED")

    def detect_autocommit_setting(self, dbapi_conn: Any) -> bool:
        return _own(dbapi_conn).isolation_level is None

    def set_isolation_level(self, connection: Any, level: str) -> None:
        if (name := level.replace("_", " ")) not in _LEVELS:
            raise exc.ArgumentError(f"Invalid value {level!r} for isolation_level. Valid isolation levels for {self.name} are {', '.join(_LEVELS)}")
        _own(connection).isolation_level = _LEVELS[name]

    def do_execute(self, cursor: Any, statement: str, parameters: Any, context: Any = None) -> None:
        _begin_for(cursor.connection, statement)
        cursor.execute(*translate_all(statement, parameters) if isinstance(parameters, (tuple, list)) else (statement, parameters))

    def do_executemany(self, cursor: Any, statement: str, parameters: Any, context: Any = None) -> None:
        if "regexp" in statement.lower():
            translated = [translate_all(statement, arguments) for arguments in parameters]
            statement, parameters = translated[0][0], [arguments for _, arguments in translated]
        cursor.executemany(statement, parameters)

    def do_execute_no_params(self, cursor: Any, statement: str, context: Any = None) -> None:
        self.do_execute(cursor, statement, (), context)

    def do_commit(self, dbapi_connection: Any) -> None:
        with _own(dbapi_connection):  # SQLAlchemy may not roll back after a failure
            pass

    def get_table_names(self, connection: Any, schema: str | None = None, **kw: Any) -> Any:
        """Leaves out Flotilla's own, which Alembic would offer to drop."""
        return [name for name in super().get_table_names(connection, schema=schema, **kw) if not name.startswith(RESERVED_PREFIX)]


def _flag(text: str) -> bool:
    if text not in ("true", "false"):
        raise exc.ArgumentError("onlyGivenNodes must be true or false")
    return text == "true"


_OPTIONS: dict[str, tuple[str, Any]] = {"timeout": ("timeout", float), "caFile": ("ca_file", str), "onlyGivenNodes": ("only_given_nodes", _flag)}


def _begin_for(connection: flotilla.Connection, sql: str) -> None:
    if connection.in_transaction or connection.isolation_level is None or (statement := analyse(sql)) is None:
        return
    # Some PRAGMAs have no effect in a transaction, and VACUUM cannot run in one.
    if statement.word in ("pragma", "vacuum") or statement.begins_or_ends:
        return
    if statement.verb is not Verb.READ or connection.isolation_level == _LEVELS["SERIALIZABLE"] or _FOR_UPDATE in sql:
        connection.begin()
