package judge

import (
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A feed is a stretch of one member's feed that is being judged.
type feed struct {
	*Judge
	list   *record.Entry
	places map[string]int // by dot
}

// checkFeed judges a stretch of one member's feed, given that member's pages of the survey that ended it, if any.
func (j *Judge) checkFeed(e *record.Entry, survey []*record.Entry) {
	f := &feed{Judge: j, list: e, places: map[string]int{}}
	for i, c := range e.Changes {
		j.Counts["check edits listed by a feed"]++
		if !f.wasWritten(c) && !f.wasSalvaged(c) {
			j.fail("D18 D2 D5", "feed-invented", "", e.Member, fmt.Sprintf("%s's feed lists %+v, which no client wrote", e.Member, c), e)
		}
		if _, twice := f.places[c.Dot]; twice {
			j.fail("D18", "feed-twice", "", e.Member, fmt.Sprintf("%s's feed lists %+v twice", e.Member, c), e)
		}
		f.places[c.Dot] = i
	}
	f.checkOrder()
	if e.Survey != 0 {
		f.checkHasAcked()
	}
	f.checkHasShown(survey)
}

// wasWritten says whether a change is an op of a write that may have been made, with its dot, value and writer.
func (f *feed) wasWritten(c record.Change) bool {
	key := record.StoreKey(c.Op == "patch" || c.Op == "delete_doc", c.Key)
	return slices.ContainsFunc(f.touching[key], func(w *write) bool {
		i := slices.IndexFunc(w.ops, func(op record.Op) bool { return record.StoreKey(op.Docs, op.Key) == key })
		// A put with no value is judged by checkHasShown.
		return (w.acked == nil || w.relayed || w.acked.Dots[i] == c.Dot) && w.ops[i].Verb() == c.Op &&
			(c.Name == "" || c.Name == w.ops[i].Set[""]) && w.first.Start < f.list.End && w.mayBeBy(c.Writer)
	})
}

// wasSalvaged says whether a change may be a salvage's own edit: one at the member that ran it, of a key with a stranded write.
func (f *feed) wasSalvaged(c record.Change) bool {
	key := record.StoreKey(c.Op == "patch" || c.Op == "delete_doc", c.Key)
	since, _ := f.phaseOf(f.list.Start) // the edit may arrive after the salvage has ended, but not after a survey
	if !f.happened(f.list, c.Member, since, record.KindSalvage) {
		return false
	} else if len(f.touching[key]) == 0 { // the writes that trained the dictionary are not in the record
		return c.Op == "delete" && strings.HasPrefix(c.Key, "b/") && f.happened(f.list, "", 0, "dictionary") && f.listedAsUndecodable(c, since)
	}
	return slices.ContainsFunc(f.touching[key], func(w *write) bool {
		writes := func(v *version) bool { return v.key == key && v.name == c.Name }
		removesUndecodable := f.happened(f.list, "", 0, "dictionary") && c.Name == ""
		return removesUndecodable || f.mayBeSalvaged(w, f.list) && (c.Name == "" || slices.ContainsFunc(w.versions, writes))
	})
}

// listedAsUndecodable says whether a salvage at a change's member has told the operator that its key's value cannot be decoded.
func (f *feed) listedAsUndecodable(c record.Change, since int64) bool {
	for _, e := range f.events {
		if e.Kind != record.KindSalvage || e.Member != c.Member || e.Start > f.list.End || e.End < since {
			continue
		}
		for _, line := range e.Listed {
			if !line.Docs && line.Key == c.Key && strings.Contains(line.Note, "cannot be decoded") {
				return true
			}
		}
	}
	return false
}

// checkOrder demands that an edit comes after those that it replaces, if its own disk had shown them.
func (f *feed) checkOrder() {
	j, e := f.Judge, f.list
	placeOf := func(w *write, key string) (int, bool) {
		if w.acked == nil {
			return 0, false
		}
		i := slices.IndexFunc(w.ops, func(op record.Op) bool { return record.StoreKey(op.Docs, op.Key) == key })
		place, listed := f.places[w.acked.Dots[i]]
		return place, listed
	}
	for _, w := range j.writes {
		for _, s := range w.removes {
			child, hasChild := placeOf(w, s.key)
			parent, hasParent := placeOf(s.write, s.key)
			if hasChild && hasParent && parent > child && !s.doubtful && f.readAtHome(w, s.key) {
				text := fmt.Sprintf("%s's feed lists %s after the write that replaced it", e.Member, s.version)
				j.fail("D18", "feed-out-of-order", "", e.Member, text, s.write.acked, w.acked, e)
			}
		}
	}
}

// readAtHome says whether an answered write's context for a key came from a read at the disk that took the write.
func (f *feed) readAtHome(w *write, key string) bool {
	return slices.ContainsFunc(w.ops, func(op record.Op) bool {
		return record.StoreKey(op.Docs, op.Key) == key && op.Context != 0 &&
			f.entry(op.Context).Kind == record.KindRead && f.entry(op.Context).Life == w.acked.Life
	})
}

// checkHasAcked demands every edit that a surveyed disk acknowledged after the feed's position was taken.
func (f *feed) checkHasAcked() {
	j, e := f.Judge, f.list
	survey := j.surveys[e.Survey-1]
	for _, w := range j.writes {
		if w.acked == nil || w.relayed || w.any.Start <= e.Start || w.acked.End > survey.Start || !slices.Contains(survey.Lives, w.acked.Life) {
			continue
		}
		for _, dot := range w.acked.Dots {
			j.Counts["check edits owed by a feed"]++
			if _, listed := f.places[dot]; !listed {
				text := fmt.Sprintf("%s's feed left out %s, and did not say position_gone", e.Member, dot)
				j.fail("D18", "feed-missed", "", e.Member, text, e, w.acked)
			}
		}
	}
}

// checkHasShown demands the value of each entry in a survey that was written after the feed's position was taken.
func (f *feed) checkHasShown(survey []*record.Entry) {
	j, e := f.Judge, f.list
	names := map[string]string{} // by key, since nothing overwrites an entry
	for _, c := range e.Changes {
		if names[c.Key] == "" {
			names[c.Key] = c.Name
		}
	}
	for _, page := range survey {
		for _, it := range page.Items {
			if page.Docs || !strings.HasPrefix(it.Key, "l/") {
				continue
			}
			for v := range j.decode(it.Key, it, nil).versions {
				switch name, listed := names[it.Key]; {
				case v.write.any.Start <= e.Start || name == v.name:
				case listed && name == "":
					text := fmt.Sprintf("%s's feed gave the put of %s with no value, and went on", e.Member, v)
					j.fail("D18 D39", "feed-without-value", "", e.Member, text, e, v.write.first, page)
				default:
					text := fmt.Sprintf("%s's feed left out %s, and did not say position_gone", e.Member, v)
					j.fail("D18", "feed-missed", "", e.Member, text, e, v.write.first, page)
				}
			}
		}
	}
}
