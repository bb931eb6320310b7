import contextlib
import datetime
import decimal
import io
import json
import random
import uuid
import zoneinfo
from collections.abc import Iterator
from typing import Any

import django
import pytest
from conftest import NODE, TOKEN, Proxy
from django.conf import settings
from django.core.management import call_command
from django.db import DatabaseError, IntegrityError, NotSupportedError, connection, connections, models, transaction
from django.db.models import F, Max, Q, Value, functions
from django.db.models import ExpressionWrapper as Typed
from django.utils import timezone

import flotilla
from flotilla.django import functions as own_functions

settings.configure(
    USE_TZ=True, DEBUG=True, SECRET_KEY="-", DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"],
    DATABASES={
        "default": {"ENGINE": "flotilla.django", "HOST": NODE, "NAME": f"db-{uuid.uuid4()}", "PASSWORD": TOKEN},
        "file": {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"},
    },
)
django.setup()


class Entry(models.Model):
    at = models.DateTimeField(null=True)
    day = models.DateField(null=True)
    time = models.TimeField(null=True)
    took = models.DurationField(null=True)
    memo = models.CharField(max_length=20, null=True)
    amount = models.DecimalField(max_digits=12, decimal_places=2, default=0)
    details = models.JSONField(null=True)

    class Meta:
        app_label = "books"


class Line(models.Model):
    entry = models.ForeignKey(Entry, models.CASCADE)

    class Meta:
        app_label = "books"


@pytest.fixture(scope="module", autouse=True)
def database() -> Iterator[None]:
    """Is made, migrated and deleted as by `manage.py test`."""
    name = settings.DATABASES["default"]["NAME"]
    connection.creation.create_test_db(verbosity=0)
    for alias in connections:
        with connections[alias].schema_editor() as editor:
            editor.create_model(Entry)
            editor.create_model(Line)
    yield
    connection.creation.destroy_test_db(name, verbosity=0)


def test_models_and_commands() -> None:
    from django.contrib.auth.models import Group, User

    user = User.objects.create(username="100%")
    user.groups.add(Group.objects.create(name="clerks"))
    with transaction.atomic():
        with pytest.raises(IntegrityError), transaction.atomic():
            User.objects.create(username="100%")
        Entry.objects.create(memo="rent", amount=decimal.Decimal("12.50"), details={"a": [1]}).line_set.create()
    with pytest.raises(IntegrityError), transaction.atomic():
        Line.objects.create(entry_id=99)  # which only its COMMIT finds
    assert User.objects.get(groups__name__iregex="^CL", username__endswith="%").date_joined == user.date_joined
    assert "'rent'" in (Entry.objects.filter(memo="rent").first(), connection.queries[-1]["sql"])[1]

    wider = models.CharField(max_length=40, default="")
    wider.set_attributes_from_name("memo")
    for old, new in [(Entry._meta.get_field("memo"), wider), (wider, Entry._meta.get_field("memo"))]:
        with connection.schema_editor() as editor:
            editor.alter_field(Entry, old, new)
    assert Line.objects.get(entry__details__a=[1]).entry.amount == decimal.Decimal("12.50")

    out = io.StringIO()
    call_command("inspectdb", stdout=out)
    assert "books_entry" in out.getvalue() and "libsql" not in out.getvalue()
    call_command("flush", interactive=False, allow_cascade=True)
    assert User.objects.count() == 0


def test_atomic_posts_once(proxy: Proxy, monkeypatch: pytest.MonkeyPatch) -> None:
    connection.close()
    monkeypatch.setitem(connection.settings_dict, "HOST", proxy.url)
    monkeypatch.setitem(connection.settings_dict, "OPTIONS", {"only_given_nodes": True})

    @transaction.atomic
    def post() -> None:
        entry = Entry.objects.create(memo="once")
        with transaction.atomic():
            entry.line_set.create()

    proxy.fates += [("books_line", "lost"), ("COMMIT", "lost")]
    assert [flotilla.once("k", post), flotilla.once("k", post)] == [True, False]
    assert Entry.objects.filter(memo="once").count() == Line.objects.filter(entry__memo="once").count() == 1
    connection.close()


def test_atomic_does_not_return_if_its_transaction_is_lost(proxy: Proxy, monkeypatch: pytest.MonkeyPatch) -> None:
    connection.close()
    monkeypatch.setitem(connection.settings_dict, "HOST", proxy.url)
    monkeypatch.setitem(connection.settings_dict, "OPTIONS", {"only_given_nodes": True})

    @transaction.atomic
    def post() -> None:
        entry = Entry.objects.create(memo="lost")
        with contextlib.suppress(DatabaseError), transaction.atomic():
            entry.line_set.create()

    proxy.fates += [("books_line", "lost")] * 3
    with pytest.raises(flotilla.OperationalError, match="is lost"):
        post()
    try:
        raise KeyError
    except KeyError:
        with pytest.raises(flotilla.OperationalError, match="is lost"):
            post()
    flotilla.retry(post)
    assert Entry.objects.filter(memo="lost").count() == Line.objects.filter(entry__memo="lost").count() == 1
    connection.close()


def test_bulk_operations_are_split_into_what_a_node_takes() -> None:
    Entry.objects.bulk_create([Entry(id=1000 + i, memo="bulk") for i in range(7000)])
    entries = list(Entry.objects.filter(memo="bulk"))
    assert len(entries) == 7000
    for entry in entries:
        entry.memo, entry.amount = "changed", 1
    Entry.objects.bulk_update(entries, ["memo", "amount"])
    assert Entry.objects.filter(memo="changed", amount=1).delete()[0] == 7000


def test_a_schema_has_nested_functions_and_is_read_back() -> None:
    rule = Q(at__date__week_day__gt=1, due__lte=functions.TruncDate("at") + datetime.timedelta(days=90))

    class Invoice(models.Model):
        at, due = models.DateTimeField(), models.DateField()

        class Meta:
            app_label, unique_together = "books", [("at", "due")]
            constraints = [models.CheckConstraint(name="terms", **{"check" if django.VERSION < (5, 1) else "condition": rule})]
            indexes = [models.Index(functions.ExtractYear(functions.TruncMonth("at")), name="by_year")]

    with timezone.override("Europe/Berlin"), connection.schema_editor() as editor:
        editor.create_model(Invoice)
    with connection.schema_editor() as editor:
        editor.alter_unique_together(Invoice, [("at", "due")], [])
    Invoice.objects.create(at="2027-01-03 23:30Z", due="2027-04-04")  # a Monday in Berlin
    for at, due in [("2027-01-02 23:30Z", "2027-02-01"), ("2027-01-03 23:30Z", "2027-04-05")]:
        with pytest.raises(IntegrityError):
            Invoice.objects.create(at=at, due=due)
    with connection.schema_editor() as editor:
        editor.delete_model(Invoice)


def test_a_random_argument_is_drawn_once_for_each_row_or_refused() -> None:
    Entry.objects.bulk_create([Entry(memo="drawn") for _ in range(200)])
    drawn, number = Entry.objects.filter(memo="drawn"), functions.Cast(functions.Random() * 10**6, models.IntegerField())
    for pad in (functions.LPad, functions.RPad):
        codes = list(drawn.annotate(code=pad(functions.Cast(number, models.TextField()), 6, Value("0"))).values_list("code", flat=True))
        assert {len(code) for code in codes} == {6} and len(set(codes)) > 100
    with pytest.raises(NotSupportedError, match="random"):
        list(drawn.annotate(bits=number.bitxor(5)))
    assert drawn.filter(memo__regex=r"^\w+$").update(memo="Müller") == Entry.objects.filter(memo__iregex=r"^m\w+\b").delete()[0] == 200


def expressions() -> Iterator[Any]:
    days = ["year", "quarter", "month", "week", "day"]
    hours = ["hour", "minute", "second"]
    zones: Any = zoneinfo.ZoneInfo if django.VERSION >= (4,) else __import__("pytz").timezone
    for zone in map(zones, ["UTC", "Europe/Berlin", "America/St_Johns", "Australia/Lord_Howe"]):
        yield from (functions.Extract("at", part, tzinfo=zone) for part in days + hours + ["iso_year", "week_day", "iso_week_day"])
        yield from (functions.Cast(functions.Trunc("at", part, tzinfo=zone), models.TextField()) for part in days + hours)
        yield from (functions.TruncDate("at", tzinfo=zone), functions.TruncTime("at", tzinfo=zone))
    yield from (kind("day", part) for kind in (functions.Extract, functions.Trunc) for part in days)
    yield from (kind("time", part) for kind in (functions.Extract, functions.Trunc) for part in hours)
    stamp, span = models.DateTimeField(), models.DurationField()
    many = F("at")
    for _ in range(6):
        many = Typed(many + F("took"), stamp)
    for sum_ in (many, F("at") + F("took"), F("took") + F("at"), F("at") - datetime.timedelta(days=30), F("day") - F("took"), F("day") + F("took")):
        yield functions.Cast(Typed(sum_, stamp), models.TextField())
    yield from (Typed(F("at") - Value(datetime.datetime(2000, 1, 1, tzinfo=datetime.timezone.utc), stamp), span), Typed(F("at") - F("day"), span))
    yield from (Typed(F("time") - Value(datetime.time(1, 2, 3, 4), models.TimeField()), span), F("id").bitxor(5))
    yield from (pad("memo", length, Value("xy")) for pad in (functions.LPad, functions.RPad) for length in (1, 7))
    yield from (functions.LPad("memo", length, Value("0")) for length in (0, 1, 7))
    yield functions.Cast(Typed(F("time") + F("took"), models.TimeField()), models.TextField())
    yield from (functions.Repeat("memo", 3), functions.ExtractYear(Max("at")))


def test_its_functions_give_what_they_do_on_a_file() -> None:
    dice, utc = random.Random(1), datetime.timezone.utc
    edges = [datetime.datetime(*parts, tzinfo=utc) for parts in [(2027, 3, 28, 1), (2026, 10, 25, 1), (2027, 1, 1), (2021, 1, 4), (1969, 7, 1)]]
    times = [edge + datetime.timedelta(microseconds=off) for edge in edges for off in (-1, 0, 1)]
    times += [datetime.datetime.fromtimestamp(round(dice.uniform(0, 2e9), 6), utc) for _ in range(40)]
    took = [datetime.timedelta(seconds=dice.choice([0, 86400, dice.uniform(-1e6, 1e6)])) for _ in times]
    for alias in connections:
        for model in (Line, Entry):
            model.objects.using(alias).all().delete()
        rows = [Entry(i + 1, t, t.date(), t.time(), d, "é00"[:i % 4]) for i, (t, d) in enumerate(zip(times, took))]
        Entry.objects.using(alias).bulk_create([*rows, Entry(id=99)])
    for expression in expressions():
        ours, file = (list(Entry.objects.using(a).values("id").annotate(x=expression).filter(id__gt=0).order_by("id")) for a in connections)
        assert ours == file, expression
    assert 0 < sum(e.x for e in Entry.objects.annotate(x=functions.Random())) < Entry.objects.count()


@pytest.mark.parametrize("zone", ["Europe/Berlin", "Africa/Cairo", "America/St_Johns", "Asia/Tokyo", "Etc/GMT+10"])
def test_a_schema_converts_times_as_a_query_does(zone: str) -> None:
    offsets = own_functions._offsets(zone)
    changes = [datetime.datetime.fromisoformat(since) for since, _ in offsets[1:]]
    times = [str(change + datetime.timedelta(seconds=off)) for change in changes for off in (-1, 0, 86400 * 2)]
    times += ["0001-01-01 00:00:00", "9999-12-31 23:59:59.5"]
    by_search, by_table = (offset_at("value", offsets) for offset_at in (own_functions._offset_at, own_functions._offset_by_table))
    with connection.cursor() as cursor:
        cursor.execute(f"SELECT value FROM json_each(%s) WHERE {by_search} IS NOT {by_table}", [json.dumps(times)])
        assert cursor.fetchall() == []
