package causal

import "slices"

// A Delta is one key's part of a state delta: the sender's whole record, with values only for the versions
// that the asker lacks. A key is sent if it has a version or a running sum that the asker lacks.
type Delta struct {
	Key string
	Header
	Lacked []Version
	Shared []Dot        // the sender's other versions, in order
	Cuts   []VersionCut // what has been cut from those, in dot order
	// Through is set if the record is too large for one Delta. This one then speaks of the dots
	// up to that, from where the one before left off, and the next is of the same key.
	Through Dot
}

// NewDelta describes a record to an asker that has at least asked.
func NewDelta(key string, r Record, asked Cover) Delta {
	d := Delta{Key: key, Header: r.Header}
	for _, v := range r.Versions {
		if !asked.Covers(v.Dot) {
			d.Lacked = append(d.Lacked, v)
			continue
		}
		d.Shared = append(d.Shared, v.Dot)
		if cut := v.wholeCut(); cut != "" {
			d.Cuts = append(d.Cuts, VersionCut{v.Dot, cut})
		}
	}
	return d
}

// HasSumBeyond reports whether h has a running sum that a clock does not cover.
// It passes over the sums of streams: an edge's increment leaves a version, which tells instead.
func (h *Header) HasSumBeyond(covers func(Dot) bool) bool {
	return slices.ContainsFunc(h.Sums, func(c Count) bool { return !covers(c.Dot) && !c.OfStream() })
}

// Join returns the change that brings the asker's record up to the sender's. It adds the sender's header and the versions
// that the asker's clock lacks, and removes what the sender's clock covers and its record no longer holds. It may share d's memory.
func (d Delta) Join(held Record, asker, sender Cover) (c Change) {
	d.JoinInto(&c, held.Versions, asker, sender)
	return c
}

// JoinInto is Join, in the memory of c's Removes and Cuts.
func (d *Delta) JoinInto(c *Change, held []Version, asker, sender Cover) {
	c.Header, c.Adds, c.Removes, c.Cuts = d.Header, d.Lacked, c.Removes[:0], c.Cuts[:0]
	for i := range d.Lacked {
		if asker.Covers(d.Lacked[i].Dot) {
			c.Adds = slices.DeleteFunc(slices.Clone(d.Lacked), func(v Version) bool { return asker.Covers(v.Dot) })
			break
		}
	}
	for i := range held {
		v := &held[i]
		cut, holds := d.cut(v.Dot)
		if !holds && sender.Covers(v.Dot) {
			c.Removes = append(c.Removes, v.Dot)
		} else if cut != "" && cut != v.wholeCut() {
			c.Cuts = append(c.Cuts, VersionCut{v.Dot, cut})
		}
	}
}

// cut returns what the sender's version of a dot has lost, and whether the sender holds one.
func (d *Delta) cut(dot Dot) (_ Cut, holds bool) {
	if i, found := findCut(d.Cuts, dot); found {
		return d.Cuts[i].Cut, true
	} else if i, found := findVersion(d.Lacked, dot); found {
		return d.Lacked[i].wholeCut(), true
	}
	_, shared := slices.BinarySearchFunc(d.Shared, dot, Dot.Compare)
	return "", shared
}
