package rig

import "time"

// A line is a member's slow way to the network. All of its links share it, in both directions.
type line struct {
	member string
	rate   int       // bytes a second
	free   time.Time // when it has carried all that is queued
	mended chan bool
}

// Slow limits a member's links to some bytes a second in all.
func (n *Network) Slow(member string, rate int) (mend func()) {
	l := &line{member: member, rate: rate, mended: make(chan bool)}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lines[l] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.lines, l)
		close(l.mended)
	}
}

// lineBetween gives a slow line that a link passes over, if any. The caller holds the lock.
func (n *Network) lineBetween(a, b string) *line {
	for l := range n.lines {
		if l.member == a || l.member == b {
			return l
		}
	}
	return nil
}

// burst is how many bytes a link may take at once, so that those of a slow line trickle.
func (n *Network) burst(a, b string, most int) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.lineBetween(a, b); l != nil {
		return min(most, l.rate/20)
	}
	return most
}

// queue waits until a link's slow line has carried some bytes, or is mended.
func (n *Network) queue(a, b string, size int) {
	n.mu.Lock()
	l := n.lineBetween(a, b)
	if l == nil {
		n.mu.Unlock()
		return
	}
	wait := max(time.Until(l.free), 0) + time.Duration(size)*time.Second/time.Duration(l.rate)
	l.free = time.Now().Add(wait)
	n.mu.Unlock()
	select {
	case <-time.After(wait):
	case <-l.mended:
	}
}
