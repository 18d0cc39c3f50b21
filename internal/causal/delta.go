package causal

import "slices"

// A Delta is one key's part of a state delta: the sender's whole record, with
// values only for the versions that the asker lacks (R6).
type Delta struct {
	Key    string
	Lacked []Version
	Shared []Dot     // the sender's other versions, in order
	Cuts   []Removal // what has been cut from those, in dot order
	// Through is set if the record is too large for one Delta. This one then speaks of the dots
	// up to that, from where the one before left off, and the next is of the same key (R19).
	Through Dot
}

// NewDelta describes a record to an asker that has at least asked.
func NewDelta(key string, r Record, asked Cover) Delta {
	d := Delta{Key: key}
	for _, v := range r.Versions {
		if asked.Covers(v.Dot) {
			d.Shared = append(d.Shared, v.Dot)
			if v.Cut != "" {
				d.Cuts = append(d.Cuts, Removal{Dot: v.Dot, Cut: v.Cut})
			}
		} else {
			d.Lacked = append(d.Lacked, v)
		}
	}
	return d
}

// Join returns the change that brings the asker's record up to the sender's
// (R7). It adds what the asker's clock lacks, and removes what the sender's
// clock covers and its record no longer holds, be that a version or a part of one.
func (d Delta) Join(held Record, asker, sender Cover) Change {
	var c Change
	for _, v := range d.Lacked {
		if !asker.Covers(v.Dot) {
			c.Adds = append(c.Adds, v)
		}
	}
	for _, v := range held.Versions {
		if sender.Covers(v.Dot) && !d.holds(v.Dot) {
			c.Removes = append(c.Removes, v.Dot)
		} else if cut := d.cut(v.Dot); cut != "" && cut != v.Cut {
			c.Cuts = append(c.Cuts, Removal{Dot: v.Dot, Cut: cut})
		}
	}
	return c
}

func (d Delta) cut(dot Dot) Cut {
	if i, found := findRemoval(d.Cuts, dot); found {
		return d.Cuts[i].Cut
	} else if i, found := findVersion(d.Lacked, dot); found { // the asker had it as a copy
		return d.Lacked[i].Cut
	}
	return ""
}

func (d Delta) holds(dot Dot) bool {
	_, lacked := findVersion(d.Lacked, dot)
	_, shared := slices.BinarySearchFunc(d.Shared, dot, Dot.Compare)
	return lacked || shared
}
