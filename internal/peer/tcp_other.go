//go:build !linux

package peer

func tuneSocket(int, bool) {}
