package lsm

import "slices"

// lullsMax bounds the metadata that one hole keeps in the manifest.
const lullsMax = 16

// A Lull is a run of flushes that had no entry in a hole.
// Whatever the owner applied between those two checkpoints' metadata, it did not change the hole's keys.
type Lull struct {
	From, To []byte // To is nil while the lull lasts
}

// trackLulls returns h's aside once a change has been made to a tree that had some metadata.
// An ingest may have left out entries for a hole, so none is part of a lull.
func (a *aside) trackLulls(c change, h Hole, metadata []byte) *aside {
	ingested := c.ingested && len(c.replaced) == 0 // a Replace changes only the keys whose holes it ends
	if ingested || c.flushed && !c.missed[h.serial] {
		return a.endLull(metadata)
	} else if !c.flushed || a.inLull() || len(a.lulls) == lullsMax {
		return a
	}
	begun := *a
	begun.lulls = append(slices.Clip(a.lulls), Lull{From: metadata})
	return &begun
}

func (a *aside) inLull() bool { return len(a.lulls) > 0 && a.lulls[len(a.lulls)-1].To == nil }

// endLull returns the aside without a lull that lasts.
func (a *aside) endLull(metadata []byte) *aside {
	if !a.inLull() {
		return a
	}
	ended, last := *a, len(a.lulls)-1
	ended.lulls = append(slices.Clone(a.lulls[:last]), Lull{a.lulls[last].From, metadata})
	return &ended
}

// Lulls returns those of one of r's holes, as of the last flush before r was made.
func (r *AsideReader) Lulls(h Hole) []Lull { return h.aside.endLull(r.metadata).lulls }
