package stream

import (
	"encoding/binary"
	"testing"

	"github.com/flotilla-db/flotilla/internal/format"
)

func TestABatonWithAFlagOfALaterReleaseIsRefused(t *testing.T) {
	var codec Codec
	for flags, want := range map[int64]error{knownFlags &^ hasHome: nil, knownFlags + 1: ErrBaton} {
		b := append(binary.AppendVarint([]byte{format.Baton, 0, 0, 0}, flags), 0, 0, 0, 0)
		baton := batonEncoding.AppendEncode(nil, append(b, codec.sign(b, 1)...))
		if err := codec.Decode(new(State), baton, 1); err != want {
			t.Errorf("flags %b: %v", flags, err)
		}
	}
}

func FuzzBaton(f *testing.F) {
	f.Add([]byte{format.Baton, 0, 0, 0, 0, 0, 0, 0, 2, 2, 'x'})
	f.Fuzz(func(t *testing.T, payload []byte) {
		var codec Codec
		var s, again State
		signed := append(payload[:len(payload):len(payload)], codec.sign(payload, 1)...)
		if codec.Decode(&s, batonEncoding.AppendEncode(nil, signed), 1) != nil {
			return
		}
		err := codec.Decode(&again, codec.Encode(&s, 1), 1)
		if err != nil || again.Session != s.Session || again.storedBytes != s.storedBytes {
			t.Errorf("%+v came back as %+v, %v", s, again, err)
		}
	})
}
