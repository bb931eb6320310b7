import datetime
import decimal
import io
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
from django.db import IntegrityError, connection, connections, models, transaction
from django.db.models import F, Max, Value, functions
from django.db.models import ExpressionWrapper as Typed

import flotilla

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
    call_command("flush", interactive=False)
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
