//go:build !unix

package secret

// Owner reports that this system has no numbered owners.
func Owner(string) (user, group int, ok bool) { return 0, 0, false }
