package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/machine"
)

// queuedBeforeALink lets nothing leave until all is queued.
func queuedBeforeALink(t *testing.T, queue func(a *node), tune ...func(*limits)) (b *node) {
	a, b := pair(t, Options{}, tune...)
	p := a.lookup("b")
	p.mu.Lock()
	p.running = true
	p.mu.Unlock()
	queue(a)
	a.senders.Go(p.run)
	return b
}

func wantArrivals(t *testing.T, b *node, want ...string) {
	t.Helper()
	for i, body := range want {
		if got := await(t, b.inbox); got.body != body {
			t.Fatalf("message %d is %d bytes of %.1q, want %d of %.1q", i, len(got.body), got.body, len(body), body)
		}
	}
}

func TestOwnersTakeTurnsAndANoteOvertakesNothing(t *testing.T) {
	huge, large := strings.Repeat("h", 5_000_000), strings.Repeat("l", 100_000)
	b := queuedBeforeALink(t, func(a *node) {
		a.SendFor("b", 1, []byte(huge))
		a.SendFor("b", 1, []byte("its next"))
		a.Send("b", Bulk, []byte("note"))
		a.SendFor("b", 2, []byte(large))
	})
	wantArrivals(t, b, large, huge, "its next", "note")
}

func TestOneOwnerCannotKeepAnotherOutOfTheQueue(t *testing.T) {
	greedy, other := strings.Repeat("g", 300_000), strings.Repeat("o", 200_000)
	b := queuedBeforeALink(t, func(a *node) {
		for a.SendFor("b", 1, []byte(greedy)) {
		}
		if !a.SendFor("b", 2, []byte(other)) || a.SendFor("b", 1, []byte(greedy)) {
			t.Error("the queue is not shared")
		}
		a.Send("b", Bulk, []byte("end"))
	}, func(l *limits) { l.queued = 1_000_000 })
	wantArrivals(t, b, other, greedy, greedy, "end")
}

func TestPartsJoinUpWithinTheQueuesLimit(t *testing.T) {
	const limit = 1 << 20
	rng := rand.New(rand.NewPCG(1, 2))
	var q bulkQueue
	var stream assembler
	j := joiner{partial: map[uint64]partialMessage{}, limit: limit}
	var sent [][]byte
	for turn := 0; turn < 3000 || q.bytes > 0; turn++ {
		size := []int{0, 1, maxPart, maxPart + 1, 2 * maxPart, rng.IntN(limit / 2)}[rng.IntN(6)]
		if msg := bytes.Repeat([]byte{byte(turn)}, size); turn < 3000 && rng.IntN(4) > 0 {
			if q.add(rng.Uint64N(5), [][]byte{msg}, size, limit) {
				sent = append(sent, msg)
			}
			continue
		}
		err := stream.feed(q.appendParts(nil), func(part []byte) {
			err := j.feed(part, func(msg []byte) {
				at := slices.IndexFunc(sent, func(m []byte) bool { return bytes.Equal(m, msg) })
				if at < 0 {
					t.Fatalf("%d bytes have come that were not sent", len(msg))
				}
				sent = slices.Delete(sent, at, at+1)
			})
			if err != nil {
				t.Fatal(err)
			}
		})
		if err != nil || q.bytes > limit {
			t.Fatalf("%v, with %d bytes queued", err, q.bytes)
		}
	}
	if len(q.lanes)+len(j.partial)+j.promised != 0 {
		t.Errorf("%d lanes and %d messages are left", len(q.lanes), len(j.partial))
	}
}

func TestLargeMessagesAreInTheNodesAccount(t *testing.T) {
	const owner, size = 77, 4 << 20
	for _, room := range []bool{true, false} {
		var q bulkQueue
		var stream assembler
		j := joiner{partial: map[uint64]partialMessage{}, limit: 4 * size}
		for range 2 {
			q.add(owner, [][]byte{make([]byte, size)}, size, j.limit)
		}
		if held := machine.Relayed.Held(owner); held < 2*size {
			t.Errorf("what is queued counts for %d bytes", held)
		}
		if !room {
			machine.Account.Book(machine.Memory())
			defer machine.Account.Repay(machine.Memory())
		}
		delivered := 0
		for len(q.lanes[0].messages) == 2 || q.lanes[0].cut < size/2 {
			stream.feed(q.appendParts(nil), func(part []byte) {
				if err := j.feed(part, func(msg []byte) { delivered += len(msg) }); err != nil {
					t.Fatal(err)
				}
			})
		}
		q.clear()
		if held := machine.Relayed.Held(owner); room != (delivered == size) || room != (held >= size/2) {
			t.Errorf("with room %v, %d bytes were delivered, and half a message counts for %d", room, delivered, held)
		}
		if j.clear(); machine.Relayed.Held(owner) != 0 {
			t.Errorf("%d bytes stay lent", machine.Relayed.Held(owner))
		}
	}
}
