package migrate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareOnlyAReadThatHasNotBegun(t *testing.T) {
	began, answers := make(chan struct{}), make(chan *catalog)
	s := &sharedRead{read: func(context.Context) (*catalog, error) {
		began <- struct{}{}
		return <-answers, nil
	}, gap: func(time.Duration) time.Duration { return 0 }}
	first := s.join()
	<-began
	second, third := s.join(), s.join()
	if second == first || third != second {
		t.Fatal("callers that came during a read must all wait for the one after it")
	}
	answers <- new(catalog)
	<-began
	answers <- &catalog{history: history{{id: 1}}}
	<-first.done
	<-second.done
	if len(first.catalog.history) != 0 || len(second.catalog.history) != 1 {
		t.Errorf("they got %v and %v", first.catalog.history, second.catalog.history)
	}
}

func TestANodeSpacesItsReadsOfTheRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &sharedRead{
			read: func(context.Context) (*catalog, error) { return nil, nil },
			gap:  func(time.Duration) time.Duration { return time.Second },
		}
		began := time.Now()
		for i := range 3 {
			s.get(t.Context())
			if waited := time.Since(began); waited != time.Duration(i)*time.Second {
				t.Errorf("read %d began after %v", i, waited)
			}
		}
		time.Sleep(time.Second) // for the last gap
	})
}

func TestOnlyASlowRootMakesALargeClusterWait(t *testing.T) {
	if gap(1000, time.Millisecond) != gap(10, time.Millisecond) || gap(1000, time.Second) != 3*time.Second {
		t.Fatal(gap(10, time.Millisecond), gap(1000, time.Millisecond), gap(1000, time.Second))
	}
}
