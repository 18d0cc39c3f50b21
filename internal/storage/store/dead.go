package store

import (
	"bytes"
	"slices"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/sstable"
)

// deadRangesMax is many more than the queues that one depot polls.
const deadRangesMax = 128

// deadRanges remembers the ranges of keys in which listings have found only deleted records, so that later ones can seek
// past them. A queue's reader would otherwise step over every key that it has ever deleted, until a compaction drops
// those, and none does while a member is away. They are kept only in memory, and need the store's mu.
//
// A listing reads an earlier moment than that at which it reports a range, and the range may have been edited between
// the two. So a range begins as a suspect, from which each edit cuts its key. It is proven once a listing finds it dead
// at a moment when it was already a suspect. Edits go on cutting it. See journal/dead-ranges.md.
type deadRanges struct {
	all     []deadRange // in order, and apart. Moments share it, so it is replaced and never changed
	reports uint64      // so far
}

type deadRange struct {
	Range         // which has an end
	proven bool   // or else it is a suspect
	report uint64 // that made it a suspect, or that last came upon it once it was proven
}

// emptyChange is what trimming gives a record, to bring its compaction on.
var emptyChange = new(causal.Change).Append(nil)

// cut takes out the keys of the records that some entries change.
func (d *deadRanges) cut(entries []sstable.Entry) {
	for i := 0; i < len(entries) && len(d.all) > 0; i++ {
		e := &entries[i]
		if e.Key[0] != tableRecords {
			continue
		}
		key := e.Key[1:]
		at := sort.Search(len(d.all), func(i int) bool { return d.all[i].To > string(key) })
		if at == len(d.all) || d.all[at].From > string(key) || len(e.Value) == 0 || bytes.Equal(e.Value, emptyChange) {
			continue
		}
		below, above := d.all[at], d.all[at]
		below.To, above.From = string(key), string(key)+"\x00"
		pieces := slices.DeleteFunc([]deadRange{below, above}, deadRange.empty)
		if len(d.all) >= deadRangesMax {
			pieces = pieces[:min(len(pieces), 1)]
		}
		d.all = slices.Concat(d.all[:at], pieces, d.all[at+1:])
	}
}

func (r deadRange) empty() bool { return r.From >= r.To }

// add takes in a range that was dead at a moment when there had been so many reports.
func (d *deadRanges) add(dead Range, reportsThen uint64) {
	d.reports++
	all := make([]deadRange, 0, len(d.all)+2)
	keep := func(r deadRange, from, to string) {
		r.From, r.To = max(r.From, from), min(r.To, to)
		if last := len(all) - 1; r.empty() {
			return
		} else if last >= 0 && all[last].To == r.From && all[last].proven && r.proven {
			all[last].To, all[last].report = r.To, max(all[last].report, r.report)
		} else {
			all = append(all, r)
		}
	}
	suspect := deadRange{Range: dead, report: d.reports} // what is left of dead, beyond all that has been kept
	for _, r := range d.all {
		keep(r, r.From, dead.From)
		keep(suspect, suspect.From, r.From)
		inside := r
		if r.proven || r.report <= reportsThen {
			inside.proven, inside.report = true, d.reports
		}
		keep(inside, dead.From, dead.To)
		keep(r, dead.To, r.To)
		suspect.From = max(suspect.From, r.To)
	}
	keep(suspect, suspect.From, suspect.To)
	for len(all) > deadRangesMax {
		all = withoutStalest(all)
	}
	d.all = all
}

// withoutStalest drops the range that has gone longest without a report, from whichever kind has more.
// So a scan of the whole store, which makes only suspects, leaves half of the places to those that are proven.
func withoutStalest(all []deadRange) []deadRange {
	proven := 0
	for _, r := range all {
		if r.proven {
			proven++
		}
	}
	stalest := -1
	for i, r := range all {
		if r.proven == (proven > len(all)/2) && (stalest < 0 || r.report < all[stalest].report) {
			stalest = i
		}
	}
	return slices.Delete(all, stalest, stalest+1)
}
