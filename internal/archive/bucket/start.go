package bucket

import "context"

type startKey struct{}

// WithStart returns a context whose listings may leave out the names that sort before a start. A server that keeps versions
// steps over a marker for every object that was ever deleted, so a folder with few objects can take minutes to list whole.
func WithStart(ctx context.Context, start string) context.Context {
	return context.WithValue(ctx, startKey{}, start)
}

// StartOf returns what WithStart was given, or nothing.
func StartOf(ctx context.Context) string {
	start, _ := ctx.Value(startKey{}).(string)
	return start
}
