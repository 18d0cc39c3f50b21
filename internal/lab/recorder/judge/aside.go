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

// A watchedWrite is a write as one watch reports it for one key.
type watchedWrite struct {
	stream int
	key    string
	write  *write
}

// forgetAsideInWatch lets a write that an edge has set aside (W27) leave each key of each watch there, once.
// An event may lag, so that is at the first which lacks the write. If the write is shown again, it is owed.
func (j *Judge) forgetAsideInWatch(e *record.Entry, key string, shown showing) {
	stillShown := map[*write]bool{}
	for v := range shown.versions {
		stillShown[v.write] = true
	}
	for w := range j.aside {
		if watched := (watchedWrite{e.Stream, key, w}); w.any.Member == e.Member && !stillShown[w] && !j.leftWatch[watched] {
			if j.streams[e.Stream].look(key).forget(map[*write]bool{w: true}) {
				j.leftWatch[watched] = true
			}
		}
	}
}

// forget reports whether any fact was about those writes.
func (facts *recordFacts) forget(aside map[*write]bool) bool {
	known := len(facts.present) + len(facts.dead)
	maps.DeleteFunc(facts.present, func(v *version, _ fact) bool { return aside[v.write] })
	maps.DeleteFunc(facts.dead, func(v *version, f fact) bool {
		return aside[f.cause] || f.cause == nil && slices.ContainsFunc(v.removers, func(r remover) bool { return aside[r.write] })
	})
	return len(facts.present)+len(facts.dead) < known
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
