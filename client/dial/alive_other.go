//go:build !linux

package dial

import "time"

func limitUnacknowledged(uintptr, time.Duration) {}
