package undo

import (
	"depotledger.example/depot/internal/causal"
)

// A target is what a record should be without the chosen edits (U1).
type target struct {
	// wanted has everybody else's live values, and those that the chosen edits removed and that may come back.
	// A field whose order is unknown is as it is now, since that is for a person to judge.
	wanted causal.Record
	// withheld has the fields whose old values stay away, and old has those values.
	withheld map[string]Reason
	old      causal.Record
}

// A judgement is what an order has said of each part and tally.
type judgement struct {
	withheld map[string]Reason
	// returns has the parts that the chosen edits removed, and says whether nothing hinders their return.
	returns map[*part]bool
	tallies []tally
	offsets []causal.Count // that each tally should have
}

func (j *judgement) withhold(path string, why Reason) {
	if why != "" && j.withheld[path] != OrderUnknown {
		j.withheld[path] = why
	}
}

func (r *record) judge(work *budget) *judgement {
	r.noteRemovals(work)
	o := newOrder(r.edits, work)
	j := &judgement{withheld: map[string]Reason{}, returns: map[*part]bool{}, tallies: r.tallies()}
	touched := map[string]bool{} // by a chosen $max or $min
	for _, e := range r.edits {
		for _, p := range e.Parts {
			if e.chosen && p.Extreme {
				touched[p.Path] = true
			}
		}
	}
	for _, v := range r.versions {
		for i := range v.parts {
			p := &v.parts[i]
			if v.repeat || p.replaced || len(p.removers) == 0 || !touched[p.Path] && !anyChosen(p.removers) {
				continue
			}
			why := o.hindrance(p.Path, p.removers...)
			j.returns[p] = why == ""
			j.withhold(p.Path, why)
		}
	}
	for i := range j.tallies {
		t := &j.tallies[i]
		work.spend(len(t.removals) * len(t.others) / 16)
		if work.spent() {
			break
		}
		offset, why := t.judge(o)
		j.offsets = append(j.offsets, offset)
		j.withhold(t.sum.Path, why)
	}
	return j
}

func anyChosen(edits []*edit) bool {
	for _, e := range edits {
		if e.chosen {
			return true
		}
	}
	return false
}

// target reports false if the record takes too long to work out.
func (r *record) target() (t target, ok bool) {
	var work budget
	j := r.judge(&work)
	if work.spent() {
		return t, false
	}
	t.withheld = j.withheld
	t.wanted.Versions = r.keeping(func(v *version, p *part) bool {
		if j.withheld[p.Path] == OrderUnknown {
			return p.live
		}
		return p.live && !v.chosen() || j.returns[p]
	})
	for i := range j.tallies {
		tally := &j.tallies[i]
		why := j.withheld[tally.sum.Path]
		if why == OrderUnknown {
			addCount(&t.wanted.Header, tally.sum, r.Now.Offsets.Find(tally.sum.Path, tally.sum.Dot.Origin))
		} else {
			tally.addTo(&t.wanted.Header, j.offsets[i])
		}
		if why != "" {
			tally.addTo(&t.old.Header, tally.offset)
		}
	}
	if len(j.withheld) > 0 {
		t.old.Versions = r.keeping(func(v *version, p *part) bool {
			returns, removed := j.returns[p]
			if j.withheld[p.Path] == OrderUnknown {
				return removed || p.live && !v.chosen()
			}
			return removed && !returns
		})
	}
	return t, true
}

// keeping returns the versions with only some of their parts.
func (r *record) keeping(keeps func(*version, *part) bool) (kept []causal.Version) {
	for _, v := range r.versions {
		cut := causal.CutParts(v.count, func(number int) bool {
			p := v.part(number)
			return p == nil || !keeps(v, p)
		})
		if cut != causal.CutAll {
			kept = append(kept, v.Version)
			kept[len(kept)-1].Cut = cut
		}
	}
	return kept
}
