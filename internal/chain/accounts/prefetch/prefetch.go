// Package prefetch asks the processor for memory that will soon be read. Unlike a read, that holds up no later instruction.
package prefetch

import "unsafe"

// At begins to fetch the cache line in which a value begins.
func At[T any](value *T) { line(unsafe.Pointer(value)) }
