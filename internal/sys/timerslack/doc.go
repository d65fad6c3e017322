// Package timerslack lets Linux end the process's sleeps late: up to half a millisecond, and 2 ms for Go's monitor thread.
// Importing it is all its use.
//
// While any goroutine runs, that thread sleeps for 20 µs at a time, and starts afresh after each long call of C or
// the kernel. A signer makes several for each block, so with quick blocks it took an eighth of its time. Go's own
// timers are no finer than a millisecond anyway. See journal/cheap-blocks.md.
package timerslack
