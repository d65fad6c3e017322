//go:build !linux

package beat

// Adopt returns the connection as it is.
func Adopt(original Conn) Conn { return original }
