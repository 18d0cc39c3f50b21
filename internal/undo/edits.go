package undo

import (
	"slices"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
)

// An edit is a step of a chronicle, parsed. A plain value is read as a document that has one part, at the empty path.
type edit struct {
	*table.Row
	body causal.Edit
	// sums are the running sums that it brings.
	sums causal.Counts
	document.Footprint
	// label is zero unless it makes an edge's write, and repeat says that another making stands for that write.
	label          causal.Dot
	chosen, repeat bool
}

// A version is one that the base had or that an edit has added, whether or not it is still there.
type version struct {
	causal.Version
	by    *edit // nil if the base had it
	count int   // of the parts that it was written with
	parts []part
	// repeat is as in an edit.
	repeat bool
}

func (v *version) chosen() bool { return v.by != nil && v.by.chosen }

// A part is one value of one field.
type part struct {
	document.Part
	// live says that the record has it now, and replaced that an edit which is not chosen has written over it.
	live, replaced bool
	// removers are the edits by whose doing it has gone, unless it has been replaced.
	removers []*edit
}

// A record is a chronicle, parsed.
type record struct {
	*history.Chronicle
	edits    []*edit    // in the order of their times
	versions []*version // in dot order
	byDot    map[causal.Dot]*version
}

// A chooser reports whether an edit, which has some encoded author, is to be undone.
type chooser func(row *table.Row, author string) bool

func parseChronicle(chronicle *history.Chronicle, chooses chooser) (*record, error) {
	r := &record{Chronicle: chronicle, byDot: map[causal.Dot]*version{}}
	for _, v := range chronicle.Base.Versions {
		footprint, err := r.footprint(v, chronicle.Base.Bans)
		if err != nil {
			return nil, err
		}
		r.addVersion(v, &footprint, nil)
	}
	for _, row := range chronicle.Steps {
		if err := r.addEdit(row, chooses); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(r.versions, func(a, b *version) int { return a.Dot.Compare(b.Dot) })
	r.noteRepeats()
	for _, v := range chronicle.Now.Versions {
		footprint, err := r.footprint(v, chronicle.Now.Bans)
		if err != nil {
			return nil, err
		}
		for _, live := range footprint.Parts {
			if p := r.byDot[v.Dot].part(live.Number); p != nil {
				p.live = true
			}
		}
	}
	return r, nil
}

// wholeValue is the footprint of a plain value's put, and with no parts that of its delete.
var wholeValue = document.Footprint{Parts: []document.Part{{}}, Count: 1, Scopes: map[string]bool{"": true}}

func (r *record) footprint(v causal.Version, bans causal.Bans) (document.Footprint, error) {
	if document.IsKey(r.Key) {
		return document.FootprintOf(v, bans)
	} else if v.Tombstone || bans.At(causal.Everything).Has(&v) {
		return document.Footprint{Scopes: wholeValue.Scopes}, nil
	}
	return wholeValue, nil
}

func (r *record) addEdit(row *table.Row, chooses chooser) error {
	b, err := row.Batch()
	if err != nil {
		return err
	}
	e := &edit{Row: row, body: b.Edits[0], sums: b.Change(0).Sums, label: causal.ParseByline(row.Author).Label}
	v := causal.Version{Dot: row.Dot, Time: row.Stamp, Author: b.AuthorOf(0), Value: row.Value}
	v.Tombstone = e.body.Tombstone
	r.edits = append(r.edits, e)
	if e.body.Making == causal.Unmaking { // it waits like any edit, and takes nothing that a client wrote
		return nil
	} else if e.Footprint, err = r.footprint(v, r.Base.Bans); err != nil {
		return err
	}
	if e.chosen = chooses(row, string(v.Author)); e.body.Versionless {
		e.Scopes = nil
	} else if !v.Tombstone {
		r.addVersion(v, &e.Footprint, e)
	}
	return nil
}

func (r *record) addVersion(v causal.Version, footprint *document.Footprint, by *edit) {
	added := &version{Version: v, by: by, count: footprint.Count, parts: make([]part, len(footprint.Parts))}
	for i, p := range footprint.Parts {
		added.parts[i].Part = p
	}
	r.versions, r.byDot[v.Dot] = append(r.versions, added), added
}

func (v *version) part(number int) *part {
	if i, found := slices.BinarySearchFunc(v.parts, number, func(p part, n int) int { return p.Number - n }); found {
		return &v.parts[i]
	}
	return nil
}

// noteRepeats has one making stand for each write of an edge: the first, or else the remaking with the lowest dot.
// The write is chosen or not by that one's time.
func (r *record) noteRepeats() {
	var standing map[causal.Dot]*edit
	remade := func(e *edit) bool { return causal.ParseByline(e.Author).Remade }
	for _, e := range r.edits {
		if e.label.Counter == 0 || remade(e) && r.Repeats(e.label) {
			continue
		} else if standing == nil {
			standing = map[causal.Dot]*edit{}
		}
		if other := standing[e.label]; other == nil || remade(other) && (!remade(e) || e.Dot.Compare(other.Dot) < 0) {
			standing[e.label] = e
		}
	}
	for _, e := range r.edits {
		if other := standing[e.label]; e.label.Counter > 0 && other != e {
			e.repeat, e.chosen = true, other != nil && other.chosen
		}
	}
	met := map[causal.Dot]bool{}
	for _, v := range r.versions {
		if v.Remade() {
			label := v.Name()
			v.repeat, met[label] = met[label] || r.Repeats(label), true
		}
	}
}

// noteRemovals tells each part that has gone which edits have named it. It passes over the chosen edits' own parts.
func (r *record) noteRemovals(work *budget) {
	for _, e := range r.edits {
		for _, a := range e.body.Awaits {
			if v := r.byDot[a.Dot]; v != nil && !v.chosen() && (a.Effect == causal.Drops || a.Effect == causal.Cuts) {
				work.spend(len(v.parts))
				v.noteRemoval(e, func(p *part) bool { return a.Effect == causal.Drops || a.Cut.Takes(p.Number) })
			}
		}
		for _, ban := range e.body.Bans {
			for i := 0; i < len(r.versions) && work.spend(1); i++ {
				if v := r.versions[i]; !v.chosen() && ban.Has(&v.Version) {
					work.spend(len(v.parts))
					v.noteRemoval(e, func(p *part) bool {
						return p.Path == ban.Path || ban.Inside && document.Within(p.Path, ban.Path)
					})
				}
			}
		}
		if work.spent() {
			return
		}
	}
}

// noteRemoval takes a drop to mean only the parts at the edit's own paths. It names the whole version, since other
// edits had taken the rest, and those may be chosen.
func (v *version) noteRemoval(e *edit, names func(*part) bool) {
	for i := range v.parts {
		switch p := &v.parts[i]; {
		case p.live || p.replaced || !names(p):
		case e.Replaces(p.Path) && e.chosen:
			p.removers = append(p.removers, e)
		case e.Replaces(p.Path):
			p.replaced = true
		case p.Extreme:
			// Somebody else's $max that is no worse would have cut it in any case. A worse one cuts it only for two
			// that are better still, which may be chosen.
			if rival := e.extremeAt(p.Path); rival != nil && (e.chosen || p.Beats(rival)) {
				p.removers = append(p.removers, e)
			} else if rival != nil {
				p.replaced = true
			}
		}
	}
}

func (e *edit) extremeAt(path string) *document.Part {
	if i := slices.IndexFunc(e.Parts, func(p document.Part) bool { return p.Extreme && p.Path == path }); i >= 0 {
		return &e.Parts[i]
	}
	return nil
}

// A budget bounds the steps that one record's plan may take, some of which grow with the square of its edits.
type budget struct{ steps int }

// stepsMax is about a second.
const stepsMax = 50_000_000

// spend reports whether any are left.
func (b *budget) spend(steps int) bool {
	b.steps += steps
	return !b.spent()
}

func (b *budget) spent() bool { return b.steps > stepsMax }
