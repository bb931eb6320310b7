package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// The job stops at a database that it only read, while a later one is on its way.
func TestAnInterruptedImportSaysThatOthersMayHaveArrived(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	r := &remote{errs: io.Discard}
	s, err := r.copyAll(ctx, "Importing", []string{"compared", "sent"}, 2,
		func(ctx context.Context, name string) (copySummary, error) {
			if name == "sent" {
				interrupt()
				return copySummary{}, &hrana.Error{Code: hrana.CodeOutcomeUnknown}
			}
			<-ctx.Done()
			return copySummary{}, ctx.Err()
		})
	if s.Unknown != 1 || !errors.Is(err, context.Canceled) ||
		!strings.Contains(fmt.Sprint(err), "OUTCOME_UNKNOWN") {
		t.Errorf("%+v: %v", s, err)
	}
}
