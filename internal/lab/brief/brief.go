// Package brief lets a large benchmark run in seconds under -short, as `make bench-briefly` runs them all.
package brief

import "testing"

// Size returns full, or a hundredth of it under -short.
func Size[N int | uint64](full N) N {
	if testing.Short() {
		return max(full/100, 1)
	}
	return full
}
