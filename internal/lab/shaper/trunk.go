package shaper

import "time"

// A Trunk is a line that some members share to reach all the others.
type Trunk struct {
	bitsPerSecond int64
	in, out       line
}

// ShareTrunk puts some members behind one trunk, beside their own lines. With zero it only counts their bytes.
func (n *Network) ShareTrunk(members []int, bitsPerSecond int64) *Trunk {
	t := &Trunk{bitsPerSecond: bitsPerSecond}
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, member := range members {
		n.ports[member].trunk.Store(t)
	}
	return t
}

// Bytes returns how much the trunk has carried towards its members, and away from them.
func (t *Trunk) Bytes() (in, out int64) { return t.in.bytes.Load(), t.out.bytes.Load() }

// carry books one direction for n bytes, and returns when they will have left.
func (t *Trunk) carry(direction *line, now time.Duration, n int) time.Duration {
	if direction.bytes.Add(int64(n)); t.bitsPerSecond == 0 {
		return now
	}
	return direction.book(now, time.Duration(int64(n)*8*int64(time.Second)/t.bitsPerSecond))
}
