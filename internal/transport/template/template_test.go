package template

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// call has a binary head, and one of many forms.
func call(rng *rand.Rand, form int, texts ...string) []byte {
	b := make([]byte, 60+rng.IntN(40))
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	b = fmt.Appendf(b, `{"baton": %q,"requests":[`, texts[rng.IntN(len(texts))])
	for i := range 6 {
		b = fmt.Appendf(b, `{"type":"execute","stmt":{"sql":"INSERT INTO table%d_%d(a, b) VALUES (?, ?)","named_args":[],`+
			`"args":[{"type":"float","value":%d},{"type":"text","value":%q}],"want_rows":true}},`,
			form, i, rng.IntN(100_000), texts[rng.IntN(len(texts))])
	}
	return append(b, `{"type":"close"}]}`...)
}

var awkwardTexts = []string{"", "plain", `a "quote"`, `ends in \`, `}, {"value":`, `\\"`, "é"}

// A pair sends each message from one end to the other.
type pair struct {
	Encoder
	Decoder
	tb testing.TB
}

func (p *pair) send(message []byte) (encoded []byte) {
	original := bytes.Clone(message)
	encoded = p.Encoder.Append([]byte("before"), message)[len("before"):]
	clear(message) // as the buffers of both ends are used again
	arrived := bytes.Clone(encoded)
	got, err := p.Decoder.Append(nil, arrived, len(original))
	if clear(arrived); err != nil || !bytes.Equal(got, original) || len(encoded) > MaxGrowth*max(len(original), 4) {
		p.tb.Fatalf("%q has come as %q, in %d bytes: %v", original, got, len(encoded), err)
	}
	return encoded
}

func TestCommonMessagesShrinkAmongRareOnes(t *testing.T) {
	p, rng := &pair{tb: t}, rand.New(rand.NewPCG(1, 2))
	var whole, sent int
	for i := range 5000 {
		message := call(rng, i%3, awkwardTexts...)
		whole += len(message)
		sent += len(p.send(message))
		p.send(call(rng, 3+i, awkwardTexts...))
	}
	if sent > whole/4 {
		t.Errorf("%d bytes took %d", whole, sent)
	}
}

func TestTheSizeDoesNotTellWhetherAValueWasGuessed(t *testing.T) {
	p := &pair{tb: t}
	message := func(text string) []byte { return call(rand.New(rand.NewPCG(1, 2)), 0, text) }
	for range 10 * learnEvery {
		p.send(message("secret"))
	}
	if right, wrong := p.send(message("secret")), p.send(message("public")); len(right) != len(wrong) || right[0] < tagFill {
		t.Errorf("%q\n%q", right, wrong)
	}
}

func TestDamagedMessagesArriveAsTheyWere(t *testing.T) {
	p, rng := &pair{tb: t}, rand.New(rand.NewPCG(3, 4))
	insertions := []string{`"`, `\`, "}", ",", `"value":`, `{"`, ":", strings.Repeat(`"value":,`, 800), ""}
	for range 20_000 {
		m := call(rng, rng.IntN(2), awkwardTexts...)
		for range rng.IntN(3) {
			at := rng.IntN(len(m) + 1)
			end := min(len(m), at+[]int{0, 1, 30, len(m)}[rng.IntN(4)])
			m = append(append(m[:at:at], insertions[rng.IntN(len(insertions))]...), m[end:]...)
		}
		p.send(m)
	}
}

func FuzzDecoder(f *testing.F) {
	var e Encoder
	var encoded []byte
	rng := rand.New(rand.NewPCG(5, 6))
	for range 4 * learnEvery {
		encoded = e.Append(encoded[:0:0], call(rng, 0, "text"))
		f.Add(e.Append(encoded, call(rng, 0, "text")))
	}
	f.Add([]byte{tagFill, 0})
	f.Add([]byte{tagDefine, 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const limit = 4000
		got, err := new(Decoder).Append(nil, encoded, limit)
		if err == nil && len(got) > limit || len(got) > limit+maxSize+len(encoded) {
			t.Errorf("%d bytes gave %d: %v", len(encoded), len(got), err)
		}
	})
}

func BenchmarkBothEnds(b *testing.B) {
	var e Encoder
	var d Decoder
	var encoded, decoded []byte
	message := call(rand.New(rand.NewPCG(1, 2)), 0, "some text")
	for b.Loop() {
		encoded = e.Append(encoded[:0], message)
		decoded, _ = d.Append(decoded[:0], encoded, maxSize)
	}
}
