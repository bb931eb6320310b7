package auth

import "context"

type standingKey struct{}

// WithStanding lets work that waits, or takes long, have its caller's token judged again.
func WithStanding(ctx context.Context, judge func() error) context.Context {
	return context.WithValue(ctx, standingKey{}, judge)
}

// Standing fails if the token for which some work is done has ended. Call it just before that takes effect.
func Standing(ctx context.Context) error {
	if judge, ok := ctx.Value(standingKey{}).(func() error); ok {
		return judge()
	}
	return nil
}
