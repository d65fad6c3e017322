//go:build !unix

package service

func deviceOf(string) (device uint64, known bool) { return 0, false }
