package judge

import (
	"cmp"
	"maps"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// wasSettingAside says whether an edge set writes aside between two times.
func (j *Judge) wasSettingAside(edge string, from, until int64) bool {
	return slices.ContainsFunc(j.events, func(f *record.Entry) bool {
		return f.What == record.SetAside && f.Member == edge && f.End >= from && f.Start <= until
	})
}

// forgetAside has an edge's disk no longer owe the writes that its export lists as set aside, nor their removals.
// Whatever a member has shown of them is still owed.
func (j *Judge) forgetAside(e *record.Entry) {
	keys := map[string][]string{} // by label
	for _, line := range e.Listed {
		keys[line.Note] = append(keys[line.Note], record.StoreKey(line.Docs, line.Key))
	}
	aside := map[*write]bool{}
	for _, w := range j.writes {
		if w.any.Member == e.Member && w.any.Start < e.Start && j.isListed(w, keys) {
			aside[w], j.aside[w] = true, cmp.Or(j.aside[w], e.Start)
		}
	}
	j.Counts["excused writes in doubt that an edge set aside and exported"] = len(j.aside)
	for _, facts := range j.lives[e.Life].facts.records {
		facts.forget(aside)
	}
}

// forgetAsideInWatch does the same for one key of a watch at that edge, which is sent the record without those writes.
func (j *Judge) forgetAsideInWatch(e *record.Entry, stream *knowledge, key string) {
	aside := map[*write]bool{}
	for w := range j.aside {
		aside[w] = w.any.Member == e.Member
	}
	stream.look(key).forget(aside)
}

func (facts *recordFacts) forget(aside map[*write]bool) {
	maps.DeleteFunc(facts.present, func(v *version, _ fact) bool { return aside[v.write] })
	maps.DeleteFunc(facts.dead, func(v *version, f fact) bool {
		return aside[f.cause] || f.cause == nil && slices.ContainsFunc(v.removers, func(r remover) bool { return aside[r.write] })
	})
}

// retriesAside says whether a call repeats a write that its edge had begun to set aside.
func (j *Judge) retriesAside(e *record.Entry) bool {
	began, aside := j.aside[j.writes[e.Write]]
	return aside && began < e.End
}

// isListed says whether a write has one of some labels. If its client never learned its label, only its keys can tell.
func (j *Judge) isListed(w *write, keys map[string][]string) bool {
	if w.acked != nil {
		return keys[w.acked.Dots[0]] != nil
	}
	for label, written := range keys {
		sameKey := func(op record.Op, key string) bool { return record.StoreKey(op.Docs, op.Key) == key }
		if j.dots["label "+label] == "" && slices.EqualFunc(w.ops, written, sameKey) {
			return true
		}
	}
	return false
}
