//go:build !linux

package accounts

func preferHugePages([]byte) {}

func avoidHugePages([]byte) {}
