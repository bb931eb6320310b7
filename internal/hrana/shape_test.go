package hrana

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

// knowing returns a Pipeline that has learned the shape of body, if body is valid.
func knowing(body string) *Pipeline {
	p := &Pipeline{shapes: shapes{misses: learnEvery - 1}}
	buffer := []byte(body)
	_ = p.Decode(buffer)
	clear(buffer) // a shape must not depend on the body that taught it
	return p
}

// sameAsFresh checks that p decodes a body as a Pipeline that knows no shapes does.
func sameAsFresh(t *testing.T, p *Pipeline, body string) {
	t.Helper()
	var fresh Pipeline
	got, want := p.Decode([]byte(body)), fresh.Decode([]byte(body))
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("%s: got %v, want %v", body, got, want)
	}
	// Printing makes nil and empty arenas alike.
	if want == nil && (fmt.Sprint(p.Requests) != fmt.Sprint(fresh.Requests) ||
		!reflect.DeepEqual(p.Baton, fresh.Baton)) {
		t.Fatalf("%s:\ngot  %v\nwant %v", body, p.Requests, fresh.Requests)
	}
}

const withHoles = `{"baton":%s,"requests":[{"type":"execute","stmt":{"sql":"x","args":[` +
	`{"type":"integer","value": %s},{"value":%s,"type":"float"},{"type":"blob","base64":%s}],` +
	`"named_args":[{"name":"a","value":{"type":"text","value":"ignored","value":%s}}]}}]}`

var taught = fmt.Sprintf(withHoles, `"b"`, `"1"`, `2`, `"AA"`, `"t"`)

func TestOnlyValuesMayDiffer(t *testing.T) {
	p := knowing(taught)
	other := fmt.Sprintf(withHoles, `"baton"`, `"-77"`, ` 1e999`, `""`, `"\"\u00e9"`)
	if !p.decodeKnown([]byte(other)) {
		t.Fatal("the shape was not recognised")
	}
	sameAsFresh(t, p, other)
	otherSQL := strings.Replace(other, `"x"`, `"y"`, 1)
	for _, body := range []string{otherSQL, other + " ", other + "}"} {
		if p.decodeKnown([]byte(body)) {
			t.Fatalf("%s was taken for a known shape", body)
		}
	}
}

func TestShapesAreBounded(t *testing.T) {
	p := knowing(taught)
	for i := range 2 * maxShapes * learnEvery {
		sameAsFresh(t, p, string(Steps(SQL(fmt.Sprint("SELECT ", i), i))))
		if !p.decodeKnown([]byte(taught)) {
			t.Fatal("a shape in use was forgotten")
		}
	}
	if len(p.shapes.recent) != maxShapes {
		t.Fatalf("%d shapes", len(p.shapes.recent))
	}
}

func FuzzHolesChangeNothing(f *testing.F) {
	f.Add(`null`, `7`, `-0.5`, `"AQI="`, `null`)
	f.Add(`""`, `"7"`, `1,"value":3`, `"\u0041A"`, `"a"}},{"name":"b","value":{"type":"null"`)
	f.Add(`"b"`, `"1"`, `01`, `"AA"`, `"\ud800"`)
	f.Add("\"\xff\"", `"1"`, `1`, `"AA"`, `"t"`)
	f.Add(`"b"`, `"1"`, `1`, `"AA"`, "\"caf\xc3\"")
	p := knowing(taught)
	f.Fuzz(func(t *testing.T, baton, integer, float, blob, text string) {
		sameAsFresh(t, p, fmt.Sprintf(withHoles, baton, integer, float, blob, text))
	})
}

func FuzzShapesChangeNothing(f *testing.F) {
	f.Add(taught, uint(10), "c")
	f.Add(stockBatch, uint(300), "9")
	f.Fuzz(func(t *testing.T, body string, at uint, insert string) {
		p := knowing(body)
		at %= uint(len(body) + 1)
		sameAsFresh(t, p, body[:at]+insert+body[at:])
		sameAsFresh(t, p, body)
	})
}

func BenchmarkDecode(b *testing.B) {
	var p Pipeline
	for name, decode := range map[string]func([]byte) error{
		"known": p.Decode, "unknown": p.decodeUnknown,
	} {
		b.Run(name, func(b *testing.B) {
			body := []byte(stockBatch)
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				if err := decode(body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestNumbersInHolesAreReadAsAnywhere(t *testing.T) {
	const body = `{"requests":[{"type":"execute","stmt":{"sql":"x","args":[{"type":"integer","value":%s},{"type":"float","value":%s}]}}]}`
	p := knowing(fmt.Sprintf(body, `"1"`, `2`))
	for n := range strings.FieldsSeq(`7 -7 0 -0 07 - +7 7.5 7e2 7x 999999999999999 9007199254740993 -9223372036854775808 9223372036854775808`) {
		sameAsFresh(t, p, fmt.Sprintf(body, `"`+n+`"`, `2`))
		sameAsFresh(t, p, fmt.Sprintf(body, n, `2`))
		sameAsFresh(t, p, fmt.Sprintf(body, `"1"`, n))
	}
}

func TestAMemoLastsAsLongAsItsShape(t *testing.T) {
	p := knowing(taught)
	sameAsFresh(t, p, taught)
	*p.Memo = "noted"
	if sameAsFresh(t, p, stockBatch); p.Memo != nil {
		t.Error("a call of another shape has a memo")
	}
	if sameAsFresh(t, p, strings.Replace(taught, `"t"`, `"other"`, 1)); *p.Memo != "noted" {
		t.Errorf("the memo is %v", *p.Memo)
	}
}
