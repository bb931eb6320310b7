import datetime
from collections.abc import Callable
from typing import Any

import pandas
import pytest
import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from conftest import TOKEN, Proxy
from sqlalchemy import orm

import flotilla

Base: Any = orm.declarative_base()


class Entry(Base):
    __tablename__ = "entries"
    id = sa.Column(sa.Integer, primary_key=True)
    memo = sa.Column(sa.String(20), unique=True)
    posted = sa.Column(sa.DateTime)
    lines = orm.relationship("Line")


class Line(Base):
    __tablename__ = "lines"
    id = sa.Column(sa.Integer, primary_key=True)
    entry = sa.Column(sa.ForeignKey("entries.id", ondelete="CASCADE"))
    cents = sa.Column(sa.BigInteger)


@pytest.fixture
def engine(name: str, proxy: Proxy) -> Any:
    engine = sa.create_engine(f"flotilla+{proxy.url.replace('//', f'//:{TOKEN}@')}/db/{name}?onlyGivenNodes=true", future=True)
    Base.metadata.create_all(engine)
    return engine


def post(engine: Any, memo: str) -> None:
    with orm.Session(engine) as session, session.begin():
        session.add(Entry(memo=memo, posted=datetime.datetime(2027, 1, 31), lines=[Line(cents=2**62), Line(cents=-2**62)]))


def count(engine: Any, table: str) -> int:
    with engine.connect() as connection:
        return connection.scalar(sa.text(f"SELECT count(*) FROM {table}"))


def test_a_session_posts_once(engine: Any, proxy: Proxy) -> None:
    proxy.fates += [("INTO lines", "lost"), ("COMMIT", "lost")]
    assert [flotilla.once("k", lambda: post(engine, memo)) for memo in "ab"] == [True, False]
    with pytest.raises(sa.exc.IntegrityError):
        post(engine, "a")
    proxy.fates += [("COMMIT", "lost"), ("COMMIT", "UNAUTHORIZED")]
    with pytest.raises(sa.exc.OperationalError) as caught:
        flotilla.retry(lambda: post(engine, "c"))
    assert caught.value.orig.outcome is flotilla.Outcome.UNKNOWN
    with orm.Session(engine) as session, session.begin():  # on the same pooled connection
        with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
            session.add(Entry(memo="a"))
        assert [(e.memo, e.posted.day, e.lines[0].cents) for e in session.query(Entry)] == [("a", 31, 2**62), ("c", 31, 2**62)]


@pytest.mark.parametrize("level, statement, begins", [
    ("READ COMMITTED", sa.select(Entry), False), ("READ COMMITTED", sa.select(Entry).with_for_update(), True),
    ("READ COMMITTED", sa.text("DROP TABLE t"), True), ("SERIALIZABLE", sa.select(Entry), True), ("AUTOCOMMIT", sa.delete(Entry), False),
])
def test_a_transaction_begins_as_late_as_its_level_allows(engine: Any, level: str, statement: Any, begins: bool, stored: Callable[[], None]) -> None:
    with engine.connect().execution_options(isolation_level=level) as connection:
        connection.execute(statement)
        assert (connection.get_isolation_level(), connection.connection.in_transaction) == (level, begins)
    assert stored() is None


def test_alembic_rebuilds_a_table_and_keeps_its_children(engine: Any) -> None:
    post(engine, "a")
    with engine.begin() as connection:
        context = MigrationContext.configure(connection)
        assert [(change[0], change[1].name) for change in compare_metadata(context, Base.metadata)] == [("remove_table", "t")]
        with Operations(context).batch_alter_table("entries") as batch:
            batch.alter_column("memo", nullable=False)
    assert not sa.inspect(engine).get_columns("entries")[1]["nullable"]
    assert (count(engine, "entries"), count(engine, "lines")) == (1, 2)


@pytest.mark.filterwarnings("ignore:pandas only supports")
def test_pandas(engine: Any) -> None:
    frame = pandas.DataFrame({"n": [2**62, -1], "x": [0.1, None], "s": ["é", "b"], "at": pandas.to_datetime(["2027-01-31", "2027-02-28"])})
    raw = engine.raw_connection()
    for table, to in [("a", engine), ("b", raw.dbapi_connection)]:
        frame.to_sql(table, to, index=False)
        back = pandas.read_sql(f"SELECT * FROM {table}", raw.dbapi_connection, parse_dates=["at"])
        pandas.testing.assert_frame_equal(back, frame)
    with engine.connect() as connection:
        assert len(pandas.read_sql(sa.text("SELECT * FROM a"), connection)) == 2


def test_a_session_reads_back_what_once_has_committed(engine: Any) -> None:
    def pay() -> None:
        with orm.Session(engine.execution_options(isolation_level="SERIALIZABLE")) as session:
            session.add(entry := Entry(memo="Müller"))
            session.commit()
            assert entry.id == session.scalar(sa.select(Entry.id).where(Entry.memo.regexp_match(r"^\w+$"))) == 1

    assert [flotilla.once("k", pay), flotilla.once("k", pay)] == [True, False]


def test_a_wrapped_error_speaks_for_all_of_the_work(engine: Any) -> None:
    with pytest.raises(sa.exc.IntegrityError) as caught:
        flotilla.retry(lambda: [post(engine, "a"), post(engine, "a")])
    assert caught.value.orig.outcome is flotilla.Outcome.PARTLY_APPLIED


def test_a_refill_keeps_its_children_or_is_refused(engine: Any) -> None:
    post(engine, "a")
    with pytest.raises(sa.exc.IntegrityError, match="foreign_keys"), engine.begin() as connection:
        for sql in ["CREATE TABLE kept AS SELECT * FROM entries", "PRAGMA foreign_keys = OFF", "DELETE FROM entries"]:
            connection.exec_driver_sql(sql)
    assert count(engine, "lines") == 2


def test_a_session_may_outlive_its_key_but_not_flush_after_it(engine: Any) -> None:
    with orm.Session(engine.execution_options(isolation_level="SERIALIZABLE")) as session:
        def pay() -> None:
            session.add(entry := Entry(memo="a"))
            session.commit()
            assert entry.id == 1

        assert flotilla.once("k", pay)
        session.add(Entry(memo="b"))
        session.commit()
        assert not flotilla.once("k", pay)
    with pytest.raises(flotilla.ProgrammingError, match="flushes later"), orm.Session(engine) as session, session.begin(), flotilla.with_key("l"):
        session.get(Entry, 1)
        session.add(Entry(memo="c"))
    assert count(engine, "entries") == 2
