"""Django's backend for SQLite, on a connection to Flotilla.

NAME is the database, HOST a node or a load balancer such as https://a:8080, and PASSWORD the token.
OPTIONS are those of `flotilla.connect`. `atomic()` takes the write lock with its first statement.
"""

import re
import ssl
import sys
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Mapping
from typing import Any, cast

import django.db
from django.core.exceptions import ImproperlyConfigured
from django.db.backends.base.client import BaseDatabaseClient
from django.db.backends.base.creation import BaseDatabaseCreation
from django.db.backends.sqlite3 import base, features, introspection, operations
from django.utils import dateparse

import flotilla
from .._patterns import translate_all
from .._sql import RESERVED_PREFIX, SQLITE_VERSION
from .._values import Parameters
from .functions import expand, literal

# By a column's declared type, as Django registers them with sqlite3.
_CONVERTERS: dict[str, Callable[[Any], Any]] = {
    "bool": lambda value: value == 1, "date": dateparse.parse_date, "time": dateparse.parse_time,
    "datetime": dateparse.parse_datetime, "timestamp": dateparse.parse_datetime,
}
_PLACEHOLDER = re.compile(r"%(?:\((\w+)\))?([s%])")
# Before 5.2, Django looks for a table's or an index's name as a string in double quotes, which a node does not take.
_SCHEMA_LOOKUP = re.compile(r'''(SELECT sql FROM sqlite_master WHERE type='\w+' (?:and|AND) name=)"(.*)"''')


def _with_placeholders(query: str) -> str:
    return _PLACEHOLDER.sub(lambda m: "%" if m[2] == "%" else f":{m[1]}" if m[1] else "?", query)


class Cursor(flotilla.Cursor):
    """Takes %s and %(name)s for its placeholders."""

    def execute(self, sql: str, parameters: Parameters | None = None, /) -> flotilla.Cursor:
        if parameters is None and (lookup := _SCHEMA_LOOKUP.fullmatch(sql)):
            sql, parameters = f"{lookup[1]}%s", [lookup[2]]
        sql, parameters = (sql, ()) if parameters is None else (_with_placeholders(sql), parameters)
        if not isinstance(parameters, Mapping):
            sql, parameters = expand(*translate_all(sql, parameters))
        super().execute(sql, parameters)
        converters = [_CONVERTERS.get((column[1] or "").lower()) for column in self.description or ()]
        if any(converters):
            self._rows = map(lambda row: tuple([c(v) if c and v is not None else v for c, v in zip(converters, row)]), self._rows)
        return self

    def executemany(self, sql: str, parameters: Iterable[Parameters], /) -> flotilla.Cursor:
        return super().executemany(_with_placeholders(sql), parameters)


class DatabaseFeatures(features.DatabaseFeatures):
    can_clone_databases = can_share_in_memory_db = False
    test_db_allows_multiple_connections = True
    max_query_params = cast(Any, 4096)  # a node takes eight times as many, but Django only estimates what a batch binds


class DatabaseOperations(operations.DatabaseOperations):
    def bulk_batch_size(self, fields: Any, objs: Any) -> int:
        size = super().bulk_batch_size(fields, objs)
        return size if cast(Any, django).VERSION >= (4, 1) else min(size, 500)  # which joins rows with UNION ALL

    def _quote_params_for_last_executed_query(self, params: Iterable[Any]) -> Any:
        return tuple(map(literal, params))  # where Django would ask the database


class DatabaseIntrospection(introspection.DatabaseIntrospection):
    def get_table_list(self, cursor: Any) -> Any:
        return [table for table in super().get_table_list(cursor) if not table.name.startswith(RESERVED_PREFIX)]


class DatabaseClient(BaseDatabaseClient):
    executable_name = "flotilla"

    @classmethod
    def settings_to_cmd_args_env(cls, settings_dict: Any, parameters: Any) -> Any:
        environment = {"FLOTILLA_URL": settings_dict["HOST"], "FLOTILLA_TOKEN": settings_dict["PASSWORD"]}
        return [cls.executable_name, "sql", settings_dict["NAME"], *parameters], environment


class DatabaseCreation(BaseDatabaseCreation):
    """Makes and deletes the database of `manage.py test`, which needs an admin token."""

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        name = self._get_test_db_name()
        if not self._administer("PUT", name) and not keepdb:
            if not autoclobber and input(f"Type 'yes' to delete the database {name!r}, which exists: ") != "yes":
                raise SystemExit("Tests cancelled.")
            self._administer("DELETE", name)
            self._administer("PUT", name)
        return name

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        self._administer("DELETE", test_database_name)

    def _administer(self, method: str, name: str) -> bool:
        """Returns False if the database to be made exists."""
        settings = self.connection.settings_dict
        request = urllib.request.Request(f"{settings['HOST'].rstrip('/')}/v1/databases/{name}", method=method)
        request.add_unredirected_header("Authorization", f"Bearer {settings['PASSWORD']}")
        try:
            with urllib.request.urlopen(request, timeout=60, context=ssl.create_default_context(cafile=settings["OPTIONS"].get("ca_file"))):
                return True
        except urllib.error.HTTPError as e:
            if method == "PUT" and e.code == 409:
                return False
            raise flotilla.OperationalError(e.read().decode()) from e


class DatabaseWrapper(base.DatabaseWrapper):
    display_name = "Flotilla"
    Database = cast(Any, flotilla)
    client_class = cast(Any, DatabaseClient)
    creation_class = cast(Any, DatabaseCreation)
    features_class = DatabaseFeatures
    introspection_class = DatabaseIntrospection
    ops_class = DatabaseOperations
    _lost: BaseException | None = None  # why the open transaction could not go back to a savepoint
    _handled: BaseException | None = None  # by the code that began it

    def get_connection_params(self) -> dict[str, Any]:
        settings = self.settings_dict
        if not settings["NAME"] or not settings["HOST"] or settings["PORT"]:
            raise ImproperlyConfigured("Give the database as NAME, and a node with its port as HOST, such as https://a:8080.")
        return {"url": f"{settings['HOST'].rstrip('/')}/db/{settings['NAME']}/", "auth_token": settings["PASSWORD"], **settings["OPTIONS"]}

    def get_new_connection(self, conn_params: dict[str, Any]) -> Any:
        return flotilla.connect(**conn_params)

    def get_database_version(self) -> Any:
        return SQLITE_VERSION

    def create_cursor(self, name: object = None) -> Any:
        return cast(flotilla.Connection, self.connection).cursor(Cursor)

    def is_in_memory_db(self) -> bool:
        return False

    def _start_transaction_under_autocommit(self) -> None:
        self._lost, self._handled = None, sys.exc_info()[1]
        self.cursor().execute("BEGIN IMMEDIATE")

    def _savepoint_rollback(self, sid: str) -> None:
        try:
            cast(Any, super())._savepoint_rollback(sid)
        except django.db.Error as e:
            if getattr(e.__cause__, "code", None) != "SQLITE_ERROR":  # as for a savepoint that does not exist
                self._lost = e.__cause__
            raise

    def rollback(self) -> None:
        """If a block catches the error of an inner one whose transaction has ended, Django rolls back in silence, and
        `atomic()` seems to have committed. It would swallow an error of its own here too."""
        lost, self._lost = self._lost, None
        super().rollback()
        if lost and self.commit_on_exit and sys.exc_info()[1] in (None, self._handled):
            raise lost
