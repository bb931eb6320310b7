package work

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/flotilla-db/flotilla/internal/cluster/outcome"
)

func TestOwnersThatAreStuckLeaveSlotsToTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewShares[string](8)
		ctx, cancel := context.WithCancel(t.Context())
		ask := func(owner string) chan error {
			answers := make(chan error, 20)
			for range cap(answers) {
				go func() { answers <- s.Take(ctx, owner) }()
			}
			synctest.Wait()
			return answers
		}
		a, b, c := ask("a"), ask("b"), ask("c")
		if len(a) != 8 || len(b) != 4 || len(c) != 2 {
			t.Fatalf("they got %d, %d and %d", len(a), len(b), len(c))
		}
		s.Free("c")
		if synctest.Wait(); len(a) != 8 || len(c) != 3 {
			t.Errorf("a slot that was freed went to the one that holds most")
		}
		down := errors.New("down")
		s.TurnAway("a", down)
		cancel()
		synctest.Wait()
		for owner, c := range map[string]struct {
			answers chan error
			granted int
			refusal error
		}{"a": {a, 8, down}, "b": {b, 4, outcome.ErrNotApplied}} {
			for i := range cap(c.answers) {
				if err := <-c.answers; (err == nil) != (i < c.granted) || err != nil && !errors.Is(err, c.refusal) {
					t.Errorf("answer %d of %s is %v", i, owner, err)
				}
			}
		}
	})
}
