package client

import (
	"context"
	"errors"
)

// Sequence runs several statements in one call, inside an open transaction that none of them may end.
// After an error, that can only be rolled back.
func (s *Stream) Sequence(ctx context.Context, sql string) error {
	if s.transaction != open {
		return errors.New("not run, since no transaction is open")
	}
	s.transaction = broken
	if err := CheckSQL(sql); err != nil {
		return err
	}
	answers, err := s.call(ctx, request{Type: "sequence", SQL: sql})
	if err != nil {
		return err
	} else if answers[0].Err != nil {
		return answers[0].Err
	}
	s.transaction = open
	return nil
}
