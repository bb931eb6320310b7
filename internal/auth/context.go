package auth

import "context"

type standingKey struct{}

type standing struct {
	token Identity
	judge func() error
}

// WithStanding lets work that waits, or takes long, have its caller's token judged again.
func WithStanding(ctx context.Context, token Identity, judge func() error) context.Context {
	return context.WithValue(ctx, standingKey{}, standing{token, judge})
}

// Caller returns the token for which some work is done, for another node to judge.
func Caller(ctx context.Context) Identity {
	s, _ := ctx.Value(standingKey{}).(standing)
	return s.token
}

// Standing fails if the token for which some work is done has ended. Call it just before that takes effect.
func Standing(ctx context.Context) error {
	if s, ok := ctx.Value(standingKey{}).(standing); ok {
		return s.judge()
	}
	return nil
}

type blindKey struct{}

// WithoutRows marks the work of a caller who may not see tenants' rows.
func WithoutRows(ctx context.Context) context.Context {
	return context.WithValue(ctx, blindKey{}, true)
}

// SeesRows reports whether the caller may be shown text that a tenant or SQLite wrote, which can quote any value.
func SeesRows(ctx context.Context) bool { return ctx.Value(blindKey{}) == nil }
