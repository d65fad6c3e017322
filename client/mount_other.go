//go:build !unix

package client

func isMountPoint(string) bool { return false }
