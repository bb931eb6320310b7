import contextlib
import datetime
import decimal
import json
import math
import os
import random
import re
import sqlite3
import subprocess
import sys
from collections.abc import Callable, Iterator
from typing import Any

import pandas
import pytest
from conftest import NODE, TOKEN, Proxy, administer

import flotilla
from flotilla import Connection, Outcome, _call, _http, _patterns

Stored = Callable[[], str | None]
INSERT = "INSERT INTO t VALUES (1)"


@pytest.fixture
def db(name: str, proxy: Proxy) -> Connection:
    return flotilla.connect(f"{proxy.url}/db/{name}", auth_token=lambda: TOKEN, only_given_nodes=True)


@contextlib.contextmanager
def fails(kind: type[flotilla.Error], outcome: Outcome = Outcome.NOT_APPLIED, match: str | None = None) -> Iterator[Any]:
    with pytest.raises(kind, match=match) as caught:
        yield caught
    assert caught.value.outcome is outcome


def test_values_come_back_as_they_went_in(db: Connection) -> None:
    for value in [None, -2**63, 2**63 - 1, 1.0, -0.0, 0.1, 1e22, 5e-324, math.inf, -math.inf, "", "\ufeff\"\\\n\0é😀", b"", b"\0\xff"]:
        assert repr(db.execute("SELECT ?", [value]).fetchone()[0]) == repr(value)
    given = {"a": True, "b": decimal.Decimal("0.10"), "c": datetime.datetime(2027, 1, 2), "d": memoryview(b"x"), "unused": object()}
    assert db.execute("SELECT :a, @b, $c, :d, :a", given).fetchone() == (1, "0.10", "2027-01-02 00:00:00", b"x", 1)
    for bad, error in [(2**63, OverflowError), (math.nan, flotilla.DataError), ("\ud83d", UnicodeError), (object(), flotilla.ProgrammingError)]:
        with pytest.raises(error):
            db.execute("SELECT ?", [bad])
    for bad in (pandas.NaT, decimal.Decimal("NaN"), decimal.Decimal("-Infinity")):
        with fails(flotilla.DataError):
            db.execute("SELECT ?", [bad])
    with fails(flotilla.ProgrammingError, match="set"):
        db.execute("SELECT ?, ?", {"debit", "credit"})
    db.row_factory = flotilla.Row
    assert dict(db.execute("SELECT 1 AS a").fetchone()) == {"a": 1}


def test_random_sessions_agree_with_sqlite3(name: str) -> None:
    texts = [
        INSERT, INSERT, "INSERT INTO t VALUES (NULL)", "INSERT OR FAIL INTO t VALUES (2), (NULL)", "UPDATE t SET v = v + 1", "BEGIN",
        "DELETE FROM t WHERE v > 2", "SELECT group_concat(v) FROM t", "COMMIT", "ROLLBACK", "PRAGMA recursive_triggers = 1",
        "PRAGMA recursive_triggers = 0", "PRAGMA recursive_triggers", "CREATE INDEX IF NOT EXISTS i ON t (v) WHERE 0", "SELECT * FROM missing",
    ]
    dice = random.Random(1)
    ours, file = flotilla.connect(f"{NODE}/db/{name}", auth_token=TOKEN), sqlite3.connect(":memory:")
    file.execute("CREATE TABLE t (v NOT NULL)")

    def outcome(db: Any, method: str, sql: str) -> object:
        try:
            cursor = getattr(db, method)(*[sql] * bool(sql))
            return db.in_transaction, method == "execute" and (cursor.fetchall(), cursor.rowcount)
        except (sqlite3.Error, flotilla.Error) as e:
            if method == "executescript":  # ours has rolled back a transaction that the script was to end
                db.rollback()
            return db.in_transaction, type(e).__name__

    for step in range(600):
        if step % 100 == 0:
            ours.isolation_level = file.isolation_level = dice.choice(["", None])
        method = dice.choice(["execute"] * 8 + ["executescript", "commit", "rollback"])
        sql = {"execute": dice.choice(texts), "executescript": "\n;".join(dice.sample(texts, 3))}.get(method, "")
        assert outcome(ours, method, sql) == outcome(file, method, sql), (step, method, sql)


def test_scripts_say_what_they_have_committed(db: Connection, stored: Stored) -> None:
    db.executescript("""\ufeffCREATE TABLE log (v);\r\n CREATE TRIGGER logs AFTER INSERT ON t BEGIN
        INSERT INTO log VALUES (CASE 1 WHEN 1 THEN ';' END); END; /* ; */ INSERT INTO t VALUES ('a;''b'); -- COMMIT;""")
    for rest in ["INSERT INTO t VALUES (NULL)", "BEGIN; INSERT INTO t VALUES (NULL)"]:
        with fails(flotilla.IntegrityError, Outcome.PARTLY_APPLIED), db:
            db.executescript(f"{INSERT}; {rest}")
    with fails(flotilla.IntegrityError):
        db.batch([INSERT, "INSERT INTO t VALUES (NULL)"])
    with fails(flotilla.ProgrammingError):
        db.batch([INSERT, "COMMIT"])
    assert [c.fetchall() for c in db.batch(["PRAGMA recursive_triggers = 1", ("SELECT ?", [7])])] == [[], [(7,)]]
    assert stored() == "a;'b,1,1"
    with fails(flotilla.OperationalError, Outcome.PARTLY_APPLIED):
        db.executescript(f"PRAGMA foreign_keys = ON; {INSERT}; COMMIT")


def test_executemany_commits_all_or_nothing(db: Connection, stored: Stored, proxy: Proxy) -> None:
    db.isolation_level = None
    for rows in (3, 3000):
        with fails(flotilla.IntegrityError):
            db.executemany("INSERT INTO t VALUES (?)", [["x" * 1000]] * rows + [[None]])
    assert stored() is None and not db.in_transaction
    before = proxy.calls
    assert db.executemany("INSERT INTO t VALUES (length(?))", (["x" * 1000] for _ in range(3000))).rowcount == 3000
    assert proxy.calls - before < 10 and stored() == ",".join(["1000"] * 3000)


def test_executemany_leaves_nothing_to_a_later_commit(db: Connection, stored: Stored) -> None:
    for rows, bad in [(2, None), (3000, None), (3000, object())]:
        for verb in ("INSERT", "INSERT OR FAIL"):
            with fails(flotilla.Error):
                db.executemany(f"{verb} INTO t VALUES (?)", [["x" * 1000]] * rows + [[bad]])
    assert db.executemany("INSERT INTO t VALUES (?)", [[1], [2]]).rowcount == 2
    db.commit()
    assert stored() == "1,2"


@pytest.mark.parametrize("level", ["", None])
def test_releasing_the_first_savepoint_commits(db: Connection, stored: Stored, level: str | None) -> None:
    db.isolation_level = level
    for sql in ["SAVEPOINT a", INSERT, "SAVEPOINT b", "DELETE FROM t", "ROLLBACK TO b", "RELEASE b"]:
        db.execute(sql)
    with fails(flotilla.OperationalError, match="no such savepoint"):
        db.execute("RELEASE c")
    with fails(flotilla.ProgrammingError, match="by itself"):
        db.batch([INSERT, "RELEASE a"])
    assert db.in_transaction and stored() is None
    db.execute("RELEASE a")
    db.executescript("SAVEPOINT a; INSERT INTO t VALUES (2); RELEASE a")
    assert not db.in_transaction and stored() == "1,2"


def test_the_work_of_transact_is_one_transaction(db: Connection, stored: Stored) -> None:
    def work(end: Callable[[], object]) -> None:
        db.execute(INSERT)
        db.executescript("INSERT INTO t VALUES (2); INSERT INTO t VALUES (3)")
        with db:
            db.execute("INSERT INTO t VALUES (4)")
        db.commit()
        end()

    with fails(flotilla.IntegrityError):
        db.transact(lambda _: work(lambda: db.execute("INSERT INTO t VALUES (NULL)")))
    with fails(flotilla.ProgrammingError, match="also undone"):
        db.transact(lambda _: work(db.rollback))

    def hides_an_error(_: Connection) -> None:
        db.execute(INSERT)
        with contextlib.suppress(flotilla.IntegrityError), db:
            db.execute("INSERT INTO t VALUES (NULL)")

    for halved in (hides_an_error, lambda _: [db.execute(INSERT), db.rollback(), db.execute(INSERT)]):
        with fails(flotilla.ProgrammingError, match="also undone"):
            db.transact(halved)
    db.transact(lambda _: [db.execute(INSERT), db.rollback(), db.execute("SELECT 1")])
    assert stored() is None
    assert flotilla.once("k", lambda: db.transact(lambda _: work(lambda: None))) and stored() == "1,2,3,4"


def test_a_write_belongs_within_the_block_of_its_key(db: Connection, stored: Stored) -> None:
    with fails(flotilla.ProgrammingError, Outcome.UNKNOWN, "written nothing"), flotilla.with_key("k"):
        pass
    with flotilla.with_key("k"):
        db.execute("SELECT 1")
    db.execute(INSERT)
    with fails(flotilla.ProgrammingError, match="began without"), db, flotilla.with_key("k"):
        db.commit()
    with db, flotilla.with_key("k"):  # which commits after the block
        db.execute("INSERT INTO t VALUES (2)")
    with fails(flotilla.OperationalError, Outcome.KEY_COMMITTED), db, flotilla.with_key("k"):
        db.execute("INSERT INTO t VALUES (2)")
    assert stored() == "2"
    with db, flotilla.with_key("unchanged"):
        db.execute("DELETE FROM t WHERE 0")
    with fails(flotilla.OperationalError, Outcome.KEY_COMMITTED), flotilla.with_key("outer"), flotilla.with_key("unchanged"):
        db.execute("DELETE FROM t")


def test_what_changes_no_row_leaves_the_key_to_the_rest(db: Connection, stored: Stored) -> None:
    def work() -> None:
        db.transact(lambda db: db.execute("DELETE FROM t"))
        db.execute("SELECT 1")

    assert [flotilla.once("k", work), db.in_transaction, flotilla.once("k", work)] == [True, False, False]
    db.isolation_level = None
    for _ in range(2):
        with flotilla.with_key("save"):  # as Django's does
            if db.execute("UPDATE t SET v = 1").rowcount == 0:
                db.execute(INSERT)
    assert stored() == "1"


def test_an_answer_to_another_request_is_none(db: Connection, stored: Stored, proxy: Proxy) -> None:
    proxy.fates += [("INSERT", "another's")]
    db.batch([INSERT])
    assert stored() == "1"


def test_a_token_that_only_reads_can_have_a_transaction(name: str) -> None:
    token = json.loads(administer("POST", f"{name}/tokens", b'{"read_only": true}'))["token"]
    db = flotilla.connect(f"{NODE}/db/{name}", auth_token=token)
    assert db.transact(lambda db: db.execute("SELECT count(*) FROM t").fetchone()) == (0,)
    with fails(flotilla.OperationalError, match="read-only"):
        db.transact(lambda db: db.execute(INSERT))


def test_a_refusal_of_a_repeat_leaves_the_doubt(db: Connection, stored: Stored, proxy: Proxy) -> None:
    db.execute(INSERT)
    proxy.fates += [("COMMIT", "lost"), ("COMMIT", "UNAUTHORIZED")]
    for _ in range(2):
        with fails(flotilla.OperationalError, Outcome.UNKNOWN):
            db.commit()
    db.rollback()

    db.isolation_level = None
    proxy.fates += [("INSERT", "lost"), ("INSERT", "UNAUTHORIZED")]
    with fails(flotilla.OperationalError, Outcome.UNKNOWN), flotilla.with_key("k"):
        db.execute("INSERT INTO t VALUES (2)")
    with flotilla.with_key("k"):
        assert db.execute("INSERT INTO t VALUES (2)").lastrowid == 2
    with fails(flotilla.ProgrammingError, match="would be wrong"):
        db.execute("SELECT last_insert_rowid()")
    with fails(flotilla.OperationalError, Outcome.KEY_USED), flotilla.with_key("k"):
        db.execute("DELETE FROM t")
    assert stored() == "1,2"


def test_a_write_that_a_proxy_has_swallowed_is_joined_by_another(db: Connection, stored: Stored, proxy: Proxy) -> None:
    proxy.fates += [("INSERT", "stuck")]
    assert db.batch([INSERT])[0].rowcount == 1
    assert stored() == "1"


def test_nothing_commits_after_a_step_without_an_answer(db: Connection, stored: Stored, proxy: Proxy, monkeypatch: pytest.MonkeyPatch) -> None:
    db.execute(INSERT)
    proxy.fates += [("INSERT", "lost")]
    for act in (lambda: db.execute(INSERT), lambda: db.execute("SELECT 1"), db.commit):
        with fails(flotilla.OperationalError) as caught:
            act()
        assert caught.value.retryable
    db.rollback()

    def interrupt(*_: object) -> None:
        monkeypatch.undo()
        raise KeyboardInterrupt

    db.execute(INSERT)
    monkeypatch.setattr(_call._Call, "exchange", interrupt)
    with pytest.raises(KeyboardInterrupt):
        db.execute(INSERT)
    with fails(flotilla.OperationalError):
        db.commit()
    assert stored() is None


def test_a_key_names_one_piece_of_work(db: Connection, stored: Stored) -> None:
    def post() -> None:
        with db:
            assert db.execute("SELECT count(*) FROM t").fetchone() == (0,), "a repeat has got past its first read"
            db.execute(INSERT)

    assert [flotilla.once("k", post), flotilla.once("k", post)] == [True, False]
    with fails(flotilla.ProgrammingError, Outcome.PARTLY_APPLIED, "second"):
        flotilla.once("twice", lambda: [db.transact(lambda db: db.execute(INSERT)) for _ in range(2)])
    with fails(flotilla.ProgrammingError, Outcome.UNKNOWN, "without committing"), db:
        flotilla.once("forgotten", lambda: db.execute(INSERT))
    with flotilla.with_key("after a read"):
        db.execute("SELECT 1")
        db.batch(["INSERT INTO t VALUES (2)"])
    assert stored() == "1,1,2"


def test_only_one_call_of_once_reports_that_its_batch_has_committed(db: Connection, stored: Stored) -> None:
    with fails(flotilla.OperationalError, match="missing"):
        flotilla.once("k", lambda: db.batch([INSERT, "INSERT INTO missing VALUES (1)"]))
    assert [flotilla.once("k", lambda: db.batch([("INSERT INTO t VALUES (?)", [n])])) for n in (1, 1, 2)] == [True, False, False]
    with fails(flotilla.ProgrammingError, match="with_key"):
        flotilla.once("alone", lambda: db.executescript(INSERT))
    assert stored() == "1"


def test_pragmas_outlast_their_stream(db: Connection, name: str) -> None:
    db.execute("PRAGMA foreign_keys = OFF")
    db.begin()
    db.execute("PRAGMA recursive_triggers = ON")
    db.execute("PRAGMA foreign_keys = ON")  # which SQLite ignores here
    db.rollback()
    administer("DELETE", name)
    administer("PUT", name)  # which takes none of the old one's batons
    assert [db.execute(f"PRAGMA {p}").fetchone()[0] for p in ("foreign_keys", "recursive_triggers")] == [0, 1]


def test_what_no_retry_can_mend_fails_with_its_cause(name: str) -> None:
    for url, token, cause in [
        (f"{NODE}/db/{name}", "x", "UNAUTHORIZED"), (f"{NODE}/db/missing", TOKEN, "no database"), (f"{NODE}/wrong/db/a", TOKEN, "NOT_FOUND"),
        (f"{NODE.replace('http', 'https')}/db/a", TOKEN, "SSL"), (f"{NODE}/db/{name}", "a\r\nb", "characters"),
    ]:
        with fails(flotilla.OperationalError, match=cause) as caught:
            flotilla.connect(url, auth_token=token).transact(lambda db: db.execute(INSERT))
        assert not caught.value.retryable
    for url in [NODE, f"{NODE}/db/Acme", f"{NODE}/db/a?token=secret", f"{NODE}/db/a?node=https://b", "acme.db", "http://a:port/db/a"]:
        with fails(flotilla.InterfaceError) as caught:
            flotilla.connect(url)
        assert "secret" not in str(caught.value)


def test_a_result_that_is_too_large_for_one_response_is_streamed(db: Connection, stored: Stored, proxy: Proxy) -> None:
    sql = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300) SELECT i, zeroblob(100000) FROM n"
    with db:
        db.execute(INSERT)
        rows = db.execute(sql)
        db.execute("INSERT INTO t VALUES (?)", [len(rows.fetchone()[1])])
    assert [row[0] for row in rows] == list(range(2, 301)) and stored() == "1,100000"
    proxy.fates += [("zeroblob", ""), ("zeroblob", "cut")]
    rows = db.execute(sql)
    for _ in range(2):
        with fails(flotilla.OperationalError, match="cut short"):
            rows.fetchall()


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_process_has_sockets_of_its_own(name: str) -> None:
    db = flotilla.connect(f"{NODE}/db/{name}", auth_token=TOKEN)
    db.execute("SELECT 1")
    child = os.fork()
    try:
        right = all(db.execute("SELECT ?", [child + i]).fetchone() == (child + i,) for i in range(200))
    except flotilla.Error:
        right = False
    if child == 0:
        os._exit(not right)
    assert right and os.waitpid(child, 0)[1] == 0


FORKS_IN_C = """
import ctypes, os, sys, flotilla
db = flotilla.connect(sys.argv[1], only_given_nodes=True)  # and so has no thread, which could stop such a child
db.execute("SELECT 1")
[(parents, _)] = db._session.stream.database.cluster.given[0].pool._idle
if (child := ctypes.PyDLL(None).fork()) == 0:
    os._exit(db.execute("SELECT 2").fetchone() != (2,) or parents.fileno() != -1)
sys.exit(os.waitpid(child, 0)[1] != 0 or db.execute("SELECT 3").fetchone() != (3,))
"""


def test_a_process_that_is_forked_in_c_drops_its_parents_socket(name: str) -> None:
    """uWSGI forks so, and runs none of Python's hooks."""
    subprocess.run([sys.executable, "-c", FORKS_IN_C, f"{NODE}/db/{name}?authToken={TOKEN}"], check=True)


def test_the_change_feed_is_followed_from_a_cursor(name: str) -> None:
    db = flotilla.connect(f"{NODE}/db/{name}/", auth_token=TOKEN, isolation_level=None)
    administer("PUT", f"{name}/feed")
    db.execute("INSERT INTO t VALUES (9223372036854775807), (x'01'), (-9e999), (1.0), (1)")
    feed = db.changes()
    on = next(feed)
    assert (on.event, on.resync) == ("on", True)
    assert [repr(c.new and c.new["v"]) for c in next(feed).changes] == [repr(2**63 - 1), repr(b"\1"), "-inf", "1.0", "1"]
    db.execute("DELETE FROM t WHERE rowid = 5")
    assert [(c.op, c.key, c.old, c.new) for c in next(feed).changes] == [("delete", {"rowid": 5}, {"v": 1}, None)]
    assert len(next(db.changes(on.cursor)).changes) == 5
    with pytest.raises(flotilla.Error, match="after"):
        next(db.changes("nonsense"))


def test_a_reader_of_the_feed_waits_for_less_than_its_timeout(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    administer("PUT", f"{name}/feed")
    paths, send = [], _http.Exchange.send
    monkeypatch.setattr(_http.Exchange, "send", lambda exchange, path, *rest: paths.append(path) or send(exchange, path, *rest))
    with contextlib.suppress(flotilla.OperationalError):  # only the request matters
        next(flotilla.connect(f"{NODE}/db/{name}/", auth_token=TOKEN, timeout=9).changes())
    assert any(path.endswith("wait=3.000s") for path in paths)


def test_patterns_have_the_meaning_that_they_have_in_python(db: Connection) -> None:
    texts = ["Müller", "José Ng", "a_b", "١٢٣", "12", "x\n", "a\u00a0b", "", "é-é", "über uber", "a$b", "a\\b", "²"]
    patterns = [
        r"^\w+$", r"^[\w ]+$", r"\W", r"^[^\W\d_]+$", r"^\d+$", r"\D", r"[\D]", r"\s", r"^\S+$", r"^[\s\S]$", r"^[\S]+\Z", r"x$", r"(?m)x$", r"x\Z",
        r"\bber\b", r"\buber\b", r"(?i)\b(ng|müller)\b", r"\b\d{2}\b", r"\b[a-z]+\b", r"^\d{,2}$", r"[$]", r"\$", r"a\\b", r"[]\w]", r"(?i)^\w{6}$",
    ]
    for pattern in patterns:
        for sql, arguments in [("SELECT ? REGEXP ?", [pattern]), ("SELECT ? regexp (?)", [pattern]), (f"SELECT ? REGEXP '{pattern}'", [])]:
            ours = db.batch([_patterns.translate_all(sql, [text, *arguments]) for text in texts])
            assert [bool(cursor.fetchone()[0]) for cursor in ours] == [bool(re.search(pattern, text)) for text in texts], pattern
    for pattern in (r"a\bb", r"\B", r"\b-"):
        with fails(flotilla.NotSupportedError):
            _patterns.translate(pattern)
    from_a_column = _patterns.translate_all("SELECT 'é' REGEXP lower(t.p) || '' FROM (SELECT ? AS p) t", [])[0]
    assert db.execute(from_a_column, ["^.$"]).fetchone() == (1,)
    with fails(flotilla.OperationalError, match="a computed pattern"):
        db.execute(from_a_column, [r"\w"])
