//go:build unported

package replica

// asRelease1 leaves out the pending removals that a sender of release 1.0 keeps for the end of a split record.
func asRelease1(p Part) Part {
	p.Pending = slices.DeleteFunc(p.Pending, func(r causal.Pending) bool { return !p.Last && r.Key > p.Through })
	return p
}

