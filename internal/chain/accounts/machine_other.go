//go:build !linux

package accounts

func preferHugePages([]byte) {}
