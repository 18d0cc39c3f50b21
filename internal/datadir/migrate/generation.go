package migrate

import "github.com/cespare/xxhash/v2"

// A history sums up the events of release 1.x that changed records without an ordinary edit. No state delta can bring
// one to a member that lacks it, so members may link only if they have been through the same.
type history struct {
	// weight rises with every event, so an old backup has a lower generation than its cluster, and gives way to that.
	weight uint64
	digest uint64
}

// add takes in an event, in any order. Every member that has been through it must give it the same name.
func (h *history) add(weight uint64, name []byte) {
	h.weight, h.digest = h.weight+weight, h.digest+xxhash.Sum64(name)
}

// generation returns the cluster's first, which is zero if there has been no event.
func (h history) generation() uint64 {
	const digestBits = 16
	return h.weight<<digestBits | h.digest%(1<<digestBits)
}
