// Package prefetch asks the processor to bring memory into its cache, and does not wait for it.
//
// A member wakes for a few dozen edits at a time, and finds its tables gone from the cache. Asked for
// together, their lines come in the time that one would take. Go has the instruction only for its runtime.
// No answer depends on this package, and on other processors it does nothing.
package prefetch

import "unsafe"

// Of fetches the start of what p points to. p may be nil.
func Of[T any](p *T) { lines(unsafe.Pointer(p), 1) }

// All fetches the items of a slice, which should be no more than some kilobytes.
func All[T any](items []T) {
	if len(items) > 0 {
		lines(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}
