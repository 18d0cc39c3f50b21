//go:build !unix

package api

import "math"

// descriptorLimit returns how many files the process may have open.
func descriptorLimit() int64 { return math.MaxInt32 }
