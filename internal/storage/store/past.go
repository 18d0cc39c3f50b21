package store

import (
	"hash/crc32"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A store's past is some of the clocks that its flushes carried, kept as steps back from the
// latest. What was flushed by the time of a clock holds nothing new to an asker that covers it.
// See journal/block-ages.md.
const (
	pastFormat = 1
	// The past is written with every flush and compaction. Beyond pastBytesMax, which holds
	// some thirty steps in which a thousand members wrote, the oldest are forgotten.
	pastBytesMax = 128 << 10
	// Up to pastBytesWhole it keeps every flush, since thinning it would save little.
	pastBytesWhole = 8 << 10
)

// seqNum orders a store's flushes by their metadata. Its clock only rises, but for what is swept, so the lower total is the covered clock.
func seqNum(metadata []byte) uint64 {
	p := progressOf(metadata)
	return p.Clock.Total() + p.swept
}

// A step counts each origin's edits between two clocks.
type step map[causal.Origin]uint64

func (s step) edits() uint64 { return causal.Clock(s).Total() }

func (s step) names(origins causal.Clock) bool {
	for o := range origins {
		if s[o] > 0 {
			return true
		}
	}
	return false
}

func (s step) undo(c causal.Clock) {
	for o, n := range s {
		if c[o] -= n; c[o] == 0 {
			delete(c, o)
		}
	}
}

// remember is a tree's Remember.
func remember(past, earlier, metadata []byte) []byte {
	was, now := progressOf(earlier), progressOf(metadata)
	before, steps := was.Clock, parsePast(past, was.Clock)
	// A step cannot name an origin that has left the clock. Every asker has that origin's edits, so the past may end there.
	gone := before.Beyond(now.Clock)
	if gone.Total() != now.swept-was.swept {
		return nil
	}
	if i := slices.IndexFunc(steps, func(s step) bool { return s.names(gone) }); i >= 0 {
		steps = steps[:i]
	}
	latest := step{}
	for o, n := range now.Clock.Beyond(before) {
		latest[o] = n - before[o]
	}
	if latest.edits() > 0 {
		steps = slices.Insert(steps, 0, latest)
	}
	if len(past) > pastBytesWhole {
		steps = thin(steps)
	}
	// An asker that lacks part of the watermark is sent everything.
	then, needed := now.Clock.Clone(), 0
	for ; needed < len(steps) && !now.Watermark.CoversAll(then); needed++ {
		steps[needed].undo(then)
	}
	return appendPast(nil, steps[:needed], now.Clock)
}

// thin joins steps, newest first, where that at most doubles the edits that seem new to any asker.
// So there are no more than two for each doubling.
func thin(steps []step) (kept []step) {
	var near, far uint64 // edits since each end of the last that is kept
	for _, s := range steps {
		edits := s.edits()
		if edits > 0 && far+edits > 2*near {
			kept, near = append(kept, s), far
		} else {
			for o, n := range s {
				kept[len(kept)-1][o] += n
			}
		}
		far += edits
	}
	return kept
}

// appendPast names an origin by how many places it is after the last, among now's.
func appendPast(b []byte, steps []step, now causal.Clock) []byte {
	if len(steps) == 0 {
		return b
	}
	b = codec.AppendUint(b, pastFormat)
	origins := now.Origins()
	for _, s := range steps {
		longer, last := codec.AppendUint(b, len(s)), 0
		for _, d := range causal.Clock(s).Dots() {
			place, _ := slices.BinarySearch(origins, d.Origin)
			longer, last = codec.AppendUint(codec.AppendUint(longer, place-last), d.Counter), place
		}
		if len(longer)+pastCheckBytes > pastBytesMax {
			break
		}
		b = longer
	}
	return codec.AppendFixed(b, pastCheck(b, now))
}

const pastCheckBytes = 8

// pastCheck ties a past to its clock: read with another, it would hide records.
func pastCheck(past []byte, now causal.Clock) uint64 {
	return now.Total()<<32 | uint64(crc32.ChecksumIEEE(past))
}

// parsePast returns no steps, which costs only a pass, unless it can trust them all.
func parsePast(past []byte, now causal.Clock) (steps []step) {
	end := len(past) - pastCheckBytes
	if end < 0 || codec.NewReader(past[end:]).Fixed() != pastCheck(past[:end], now) {
		return nil
	}
	r, origins := codec.NewReader(past[:end]), now.Origins()
	if r.Uint() != pastFormat {
		return nil
	}
	for r.More() {
		n := r.Count(2)
		s, place := make(step, n), uint64(0)
		for range n {
			if place += r.Uint(); place >= uint64(len(origins)) {
				return nil
			}
			s[origins[place]] = r.Uint()
		}
		steps = append(steps, s)
	}
	if r.Done() != nil {
		return nil
	}
	return steps
}
