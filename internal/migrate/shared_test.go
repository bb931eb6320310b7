package migrate

import (
	"context"
	"testing"
)

func TestCallersShareOnlyAReadThatHasNotBegun(t *testing.T) {
	began, answers := make(chan struct{}), make(chan history)
	s := &sharedRead{read: func(context.Context) (history, error) {
		began <- struct{}{}
		return <-answers, nil
	}}
	first := s.join()
	<-began
	second, third := s.join(), s.join()
	if second == first || third != second {
		t.Fatal("callers that came during a read must all wait for the one after it")
	}
	answers <- nil
	<-began
	answers <- history{{id: 1}}
	<-first.done
	<-second.done
	if len(first.history) != 0 || len(second.history) != 1 {
		t.Errorf("they got %v and %v", first.history, second.history)
	}
}
