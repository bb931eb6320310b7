package backup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

func sealed(t testing.TB, k key, plain []byte) []byte {
	b, err := io.ReadAll(k.seal("label", bytes.NewReader(plain), int64(len(plain))))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestSealedStreamsOpenWholeOrNotAtAll(t *testing.T) {
	k, plain := key("key"), make([]byte, 3*pieceSize)
	rand.Read(plain)
	open := func(k key, label string, b []byte) ([]byte, error) {
		return io.ReadAll(k.open(label, bytes.NewReader(b)))
	}
	for _, size := range []int{0, 1, pieceSize - 1, pieceSize, pieceSize + 1, len(plain)} {
		if got, err := open(k, "label", sealed(t, k, plain[:size])); err != nil || !bytes.Equal(got, plain[:size]) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(got), err)
		}
	}
	refuses := func(what string, k key, label string, b []byte) {
		if got, err := open(k, label, b); !errors.Is(err, ErrDamaged) || !bytes.HasPrefix(plain, got) {
			t.Errorf("%s gave %d bytes: %v", what, len(got), err)
		}
	}
	small := sealed(t, k, plain[:100])
	for i := range small {
		refuses("a cut", k, "label", small[:i])
		flipped := slices.Clone(small)
		flipped[i] ^= 0x80
		refuses("a flipped bit", k, "label", flipped)
	}
	refuses("another key", key("other"), "label", small)
	refuses("another label", k, "other", small)
	refuses("a byte more", k, "label", append(small, 0))
	large := sealed(t, k, plain)
	salt, piece := large[:saltSize], slices.Collect(slices.Chunk(large[saltSize:], (len(large)-saltSize)/3))
	refuses("a cut between pieces", k, "label", slices.Concat(salt, piece[0], piece[1]))
	refuses("a piece less", k, "label", slices.Concat(salt, piece[0], piece[2]))
	refuses("swapped pieces", k, "label", slices.Concat(salt, piece[1], piece[0], piece[2]))
}

func TestOnlyTheObjectIsBlamedForDamage(t *testing.T) {
	k := key("key")
	broken := io.MultiReader(bytes.NewReader(sealed(t, k, []byte("text"))[:40]), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := io.ReadAll(k.open("label", broken)); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("a connection that broke: %v", err)
	}
	if _, err := io.ReadAll(k.seal("label", bytes.NewReader(nil), 1)); err == nil {
		t.Error("a source that ended early was sealed")
	}
}
