package hrana

import (
	"bytes"
	"reflect"
	"testing"
)

// around writes five answers, of which the second has rows. Each bit of failed turns one into an error.
func around(rows, failed int) []byte {
	const decoy = `},{"type":"ok","response":`
	var w Writer
	w.Reset(nil, false)
	for i := range 5 {
		switch {
		case failed>>i&1 != 0:
			w.Fail("CODE", decoy)
		case i != 1:
			w.OK(CloseSQL)
		default:
			w.Begin(Execute)
			w.BeginStmt(AppendCols(nil, []Col{{Name: decoy}}))
			for range rows {
				w.BeginRow()
				w.Value(Value{Type: Text, Bytes: []byte(decoy + "{")})
				w.EndRow()
			}
			w.EndStmt(0, 0)
			w.End()
		}
	}
	return w.Finish([]byte("baton"))
}

func TestSplitAroundAgreesWithSplitResponse(t *testing.T) {
	for failed := range 1 << 5 {
		body := around(2, failed)
		wantBaton, want, wantErr := SplitResponse(body)
		baton, got, err := SplitAround(body, 1, 3)
		if err != nil || wantErr != nil || !bytes.Equal(baton, wantBaton) || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %q, %q, %v", body, baton, got, err)
		}
	}
}

func BenchmarkSplit(b *testing.B) {
	body := around(200, 0)
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			SplitResponse(body)
		}
	})
	b.Run("around", func(b *testing.B) {
		for b.Loop() {
			SplitAround(body, 1, 3)
		}
	})
}
