//go:build !linux

package ports

import "io"

// Elsewhere a bound socket would keep the listener out too, so only the choice of range keeps outgoing connections off.
func reserve(int) (io.Closer, error) { return io.NopCloser(nil), nil }
