package transport

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestMessagesSurviveAnyCutting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.SliceOf(rapid.String()).Draw(t, "messages")
		var stream []byte
		for _, m := range sent {
			stream = append(le.AppendUint32(stream, uint32(len(m))), m...)
		}
		var got []string
		for a := new(assembler); len(stream) > 0; {
			n := rapid.IntRange(1, len(stream)).Draw(t, "cut")
			err := a.feed(stream[:n], func(m []byte) { got = append(got, string(m)) })
			if err != nil {
				t.Fatal(err)
			}
			stream = stream[n:]
		}
		if !slices.Equal(got, sent) {
			t.Fatalf("got %q", got)
		}
	})
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	good := (&frame{slices: [channelCount][]byte{[]byte("raft"), []byte("calls")}}).encode(nil)
	for bit := range 8 * len(good) {
		bad := bytes.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if _, err := (&frameReader{from: bytes.NewReader(bad)}).next(); err == nil {
			t.Fatalf("bit %d went unnoticed", bit)
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	var b bytes.Buffer
	writeHello(&b, hello{From: "a"})
	b.Bytes()[len(magic)]++
	if _, err := readHello(&b); !errors.As(err, new(refusal)) {
		t.Fatal(err)
	}
}

func FuzzLink(f *testing.F) {
	var seed bytes.Buffer
	writeHello(&seed, hello{Cluster: "c", From: "a", To: "b"})
	seed.Write((&frame{slices: [channelCount][]byte{{1, 0, 0, 0, 'x'}}}).encode(nil))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		new(assembler).feed(data, func([]byte) {})
		r := bytes.NewReader(data)
		_, err := readHello(r)
		for frames := (frameReader{from: r}); err == nil; {
			_, err = frames.next()
		}
	})
}
