package backup

import (
	"strings"
	"testing"
	"time"
)

func TestParseAt(t *testing.T) {
	five := time.Date(2027, 1, 31, 17, 0, 0, 0, time.UTC)
	for _, text := range []string{"2027-01-31T17:00:00Z", " 2027-01-31t17:00:00z\r\n", "2027-01-31 18:00:00.000+01:00"} {
		if at, err := ParseAt(text); err != nil || !at.Time.Equal(five) {
			t.Errorf("%q is %v: %v", text, at, err)
		}
	}
	if at, err := ParseAt("00000000000000AB-12"); err != nil || at.Bookmark != (Bookmark{Group: 0xab, Index: 12}) {
		t.Errorf("a bookmark is %v: %v", at, err)
	}
	for _, text := range []string{"2027-01-31", "2027-01-31T17:00:00", "ab-12", "00000000000000ab-12x", "0001-01-01T00:00:00Z"} {
		if at, err := ParseAt(text); err == nil {
			t.Errorf("%q is %v", text, at)
		}
	}
}

// Objects that are in buckets must keep their meaning.
func TestNamesOfObjects(t *testing.T) {
	const key = "db/ab/01/000000000120-3-1801414800000-00000000000000ff_000000000100-2-0-00000000000000aa_0123456789abcdef.log"
	want := Object{Kind: Log, Key: key, random: "0123456789abcdef", From: Point{2, 100, 0, 0xaa, 0}, To: Point{3, 120, 1801414800000, 0xff, 0}}
	if got, ok := parseObject(key); !ok || got != want {
		t.Errorf("got %+v", got)
	}
	want.LostAt = 77
	if got, ok := parseObject(key + ".77.lost"); !ok || got != want {
		t.Errorf("its loss is %+v", got)
	}
	for _, stray := range []string{"db/ab/01/.DS_Store", key + ".bak", strings.Replace(key, "120", "12x", 1)} {
		if got, ok := parseObject(stray); ok {
			t.Errorf("%s is %+v", stray, got)
		}
	}
}

func TestATimeIsRestoredOnlyWhereNothingIsMissing(t *testing.T) {
	point := func(index, content uint64) Point {
		return Point{Index: index, Time: int64(index) * 1e6, Content: content}
	}
	idleUntil := point(30, 3)
	idleUntil.Time = 35e6
	h := &History{
		Database: Database{"acme", 1},
		Bases:    []Object{{Key: "first", To: point(10, 1)}, {Key: "second", From: idleUntil, To: point(50, 5)}},
		Logs: []Object{
			{From: point(10, 1), To: point(20, 2)},
			{From: point(22, 2), To: point(30, 3)}, // after two elections
			{From: point(40, 4), To: point(45, 9)}, // after a hole
			{From: point(48, 8), To: point(60, 6)},
		},
	}
	check := func(at At, want string) {
		t.Helper()
		got := "gap"
		if chain, gap := h.chainTo(at); gap == nil {
			got = chain[0].Key
		}
		if got != want {
			t.Errorf("at %d or %v: %s, want %s", at.Time.Unix(), at.Bookmark, got, want)
		}
	}
	for second, want := range map[int64]string{9: "gap", 10: "first", 21: "first", 35: "first", 36: "gap", 44: "gap", 50: "second", 99: "second"} {
		check(At{Time: time.Unix(second, 0)}, want)
	}
	for index, want := range map[uint64]string{9: "gap", 30: "first", 31: "gap", 60: "second", 61: "gap"} {
		check(At{Bookmark: Bookmark{Group: 1, Index: index}}, want)
	}
	check(At{}, "second")
	h.Doubt = 61e6
	check(At{}, "gap")
	check(At{Time: time.Unix(55, 0)}, "second")
	h.Doubt, h.Logs[3].LostAt = 0, 1
	check(At{}, "gap")
}
