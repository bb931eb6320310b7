package raftlog

import (
	"bytes"
	"testing"
)

func TestAWindowThatIsReadOnceTakesFewerTurns(t *testing.T) {
	const writes, size = 40, 100 << 10
	l := must(Open(newMem(), "log", Options{SegmentSize: 3 << 20}))
	streams := []*Stream{l.Create(1, Base{}, State{}), l.Create(2, Base{}, State{})}
	data := func(stream, i int) []byte { return bytes.Repeat([]byte{byte(stream), byte(i)}, size/2) }
	for i := range writes {
		for stream, s := range streams {
			s.Append([]Entry{{Index: s.Last() + 1, Term: 1, Data: data(stream, i)}})
		}
		round(l, 1<<30)
	}
	for once, stride := range map[bool]int{false: readAround, true: onceStride} {
		w, turns := Window{Once: once}, 0
		for _, s := range streams {
			w.Add(s, 1, writes+1, 1<<30)
		}
		read := must(w.Run(make([]byte, w.Size()), func(read func() error) error { turns++; return read() }))
		for stream := range streams {
			for i := range writes {
				if i >= len(read[stream]) || !bytes.Equal(read[stream][i].Data, data(stream, i)) {
					t.Fatalf("entry %d of stream %d is wrong", i, stream)
				}
			}
		}
		if least := w.Size() / stride; turns < least || turns > least+2 {
			t.Errorf("%d bytes took %d turns of %d", w.Size(), turns, stride)
		}
	}
}
