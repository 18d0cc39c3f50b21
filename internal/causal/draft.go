package causal

import (
	"errors"
	"slices"
)

// ErrLacksStable refuses a context at a replica that lacks stable edits which the context has seen.
// Only a member that has expired, or whose disk has gone back in time, can.
var ErrLacksStable = errors.New("this member has been away, and lacks edits that the context has seen and that " +
	"all other members have: read here and send the context that you get, or try again once it has caught up")

// A Draft works out what a write does to its record. The writer shows it every version, in dot order,
// with Drop, Cut or Leave. It then gives the causal part of the edit, and the context of the answer.
type Draft struct {
	// context is what the write goes by. It is the request's, unless the replica needs only the shown part of that.
	context, request Context
	at               *Frontier
	header           *Header
	origin           Origin // of the edit
	baseline         *Baseline
	// unpassed has the open origins that the context covers by a stamp which the replica has yet to pass.
	unpassed []Deadline

	awaits             []Awaited
	values, tombstones int     // that Replace has been given to drop
	reading            Reading // of the record's versions
	ownTop             Dropped // the origin's highest dot in the record, alive or gone
	// unseen has the versions that keep a part which the context has not seen.
	unseen     Reading
	lastUnseen Dot
	// opaque says that the writer could not look inside some versions, and uncut has those that the context covers.
	opaque bool
	uncut  DotSet
	// joined has the spans in which the context's gaps have been closed, and present the versions that a new span must spare.
	joined, present DotSet
	inherited       Citations // of the unstable versions that it drops
	err             error
}

// NewDraft begins a write that an origin makes with a context, to a record with that header.
// f is the replica's frontier at the record's moment.
func NewDraft(c Context, h *Header, f *Frontier, origin Origin) (*Draft, error) {
	d := &Draft{context: c, at: f, header: h, origin: origin}
	lacks := func(need Dot) bool { return !f.Covers(need) }
	if lacks(c.Horizon.Baseline.Dot) || slices.ContainsFunc(c.Needs, lacks) || slices.ContainsFunc(c.Witnesses, lacks) {
		return nil, ErrLacksStable
	}
	if d.joined = c.Bans.At(joinedScope).Dots; d.lacksJoined() {
		return nil, ErrLacksReplacements
	}
	if len(c.Firsts) > 0 {
		d.context.Seen = c.Seen.Union(c.labelsLacked(f))
	}
	if i, found := slices.BinarySearchFunc(h.Gone, Dropped{Dot: Dot{Origin: origin}}, Dropped.compare); found {
		d.ownTop = h.Gone[i]
	}
	d.request = d.context
	if shown, held := c.onlyShown(f); held {
		d.context = Context{Seen: shown}
	} else if c.lacksLeftOut(f) {
		return nil, ErrLacksUnshown
	}
	if d.context.Horizon.Baseline.Counter == 0 {
		return d, nil
	}
	var err error
	if d.baseline, err = f.Baselines(c.Horizon.Baseline); err != nil {
		return nil, err
	}
	for _, o := range f.mayLag(d.baseline, c.Horizon.Floor) {
		if !f.passed(o, c.Horizon.Floor) && d.coversByStamp(o) {
			d.unpassed = append(d.unpassed, Deadline{o, c.Horizon.Floor})
		}
	}
	return d, nil
}

// Sees reports whether the context covers v, so that the write replaces all of v's parts within its scope.
func (d *Draft) Sees(v *Version) bool {
	switch c := &d.context; {
	case c.Except.Has(v.Dot):
		return false
	case (Selection{Dots: c.Seen}).Has(v) || c.Bans.At(Everything).Has(v):
		return true
	case d.baseline == nil:
		return false
	}
	return d.coversByStamp(v.Dot.Origin) && v.Time <= d.context.Horizon.Floor || d.at.Retirements.Implies(d.baseline.Clock, v.Dot)
}

func (d *Draft) coversByStamp(o Origin) bool {
	_, exception := slices.BinarySearch(d.context.Horizon.Exceptions, o)
	return !exception && d.baseline.IsOpen(o)
}

// Drop has the edit remove v, which has no part left.
func (d *Draft) Drop(v *Version) {
	effect := Drops
	if v.Tombstone {
		effect = DropsTombstone
	}
	if cited := CitationsIn(v.Author); len(cited) > 0 && !d.at.Stable(v.Dot) {
		d.inherited = d.inherited.With(cited)
	}
	d.await(v, Awaited{Dot: v.Dot, Effect: effect, Stamp: v.Time})
}

// Cut has the edit take some of v's parts, and leave others.
func (d *Draft) Cut(v *Version, cut Cut) {
	d.await(v, Awaited{Dot: v.Dot, Effect: Cuts, Cut: cut})
	d.keep(v)
}

// Leave has the edit take nothing from v. It still waits for v, unless v is stable or of its own origin.
func (d *Draft) Leave(v *Version) {
	if v.Dot.Origin == d.origin || d.at.Stable(v.Dot) {
		d.note(v)
	} else {
		d.await(v, Awaited{Dot: v.Dot})
	}
	d.keep(v)
}

// Ban is Leave for a version that the writer has no memory to look inside. If the context covers it, the edit bans it.
func (d *Draft) Ban(v *Version) {
	d.opaque = true
	if d.Leave(v); !d.Sees(v) {
		return
	}
	// One range spans a run of them. Whatever else lay between has been removed, by an edit that this one waits for.
	if last := len(d.uncut) - 1; last >= 0 && d.uncut[last].Origin == v.Dot.Origin && d.lastUnseen.before(d.uncut[last].Last()) {
		d.uncut[last].Through = v.Dot.Counter
	} else {
		d.uncut = d.uncut.extend(Only(v.Dot))
	}
}

func (d *Draft) await(v *Version, a Awaited) {
	if last := len(d.awaits) - 1; last >= 0 && d.awaits[last].Effect == Leaves && d.awaits[last].Dot.Origin == v.Dot.Origin {
		d.awaits = d.awaits[:last] // an origin's edits are delivered in order
	}
	d.awaits = append(d.awaits, a)
	d.note(v)
}

func (d *Draft) note(v *Version) {
	d.notePresent(v)
	if d.reading.Show(v); v.Dot.Origin == d.origin && v.Dot.Counter > d.ownTop.Dot.Counter {
		d.ownTop = Dropped{v.Dot, v.Time}
	}
}

func (d *Draft) keep(v *Version) {
	if !v.Tombstone && !d.Sees(v) {
		d.unseen.leaveOut(v.Dot)
		d.lastUnseen = v.Dot
	}
}

// Lacked returns the versions that the context covers and that the replica may lack, which the edit must ban within its scope.
func (d *Draft) Lacked() Selection {
	c := &d.context
	lacked := Selection{Dots: c.Seen.Without(c.Except)}.toCome(d.at, noOrigin)
	return Selection{Dots: lacked.Dots.Union(d.uncut), Until: d.unpassed}
}

// MayBan reports whether Bans could return any, which it seldom does.
func (d *Draft) MayBan() bool { return len(d.context.Bans) > 0 || !d.Lacked().Empty() }

// Bans returns those that the edit makes within its scopes, which are in order. A ban in the context counts only
// where it meets a scope, which meet says: it returns the place that both have, if there is one.
// A ban that the record has already is left out, since the edit waits for its writer.
func (d *Draft) Bans(scopes []Scope, meet func(Scope) []Scope) (bans Bans) {
	if lacked := d.Lacked(); !lacked.Empty() {
		for _, scope := range scopes {
			bans = append(bans, Ban{scope, lacked})
		}
	}
	inherited := d.context.Bans.toCome(d.at, noOrigin)
	if d.opaque { // such a version may have arrived under one
		inherited = d.context.Bans
	}
	var met Bans
	for _, b := range inherited.spelled().beyond(d.header.Bans) {
		for _, scope := range meet(b.Scope) {
			met = append(met, Ban{scope, b.Selection})
		}
	}
	return bans.Union(met.sorted()).beyond(d.header.Bans)
}

// AwaitIncrements has the edit wait for the increments that its offsets replace, so that no feed lists them after it.
// Those that the replica lacks are not waited for, since nobody may have them. It comes after the last version.
func (d *Draft) AwaitIncrements(offsets Counts) {
	latest := Clock{}
	for _, c := range offsets {
		if c.Dot.Origin != d.origin && d.at.Covers(c.Dot) && !d.at.Stable(c.Dot) {
			latest[c.Dot.Origin] = max(latest[c.Dot.Origin], c.Dot.Counter)
		}
	}
	if len(latest) == 0 {
		return
	}
	for _, a := range d.awaits {
		if a.Dot.Counter >= latest[a.Dot.Origin] { // an origin's edits are delivered in order
			delete(latest, a.Dot.Origin)
		}
	}
	for origin, counter := range latest {
		d.awaits = append(d.awaits, Awaited{Dot: Dot{origin, counter}})
	}
	slices.SortFunc(d.awaits, func(a, b Awaited) int { return a.Dot.Compare(b.Dot) })
}

// Awaits returns what the edit waits for.
func (d *Draft) Awaits() []Awaited { return d.awaits }

// Inherited returns the citations that the edit's version must make in place of those that it drops.
func (d *Draft) Inherited() Citations { return d.inherited }

// Replace is Drop, Ban or Leave, as a put or a delete of a plain value needs. It reports whether v is left with no value.
// Any write clears its record's tombstones, since they have nothing left to lose.
func (d *Draft) Replace(v *Version) (replaced bool) {
	if d.Doubts(v) {
		d.err = ErrLacksReplacements
	}
	switch replaced = v.Tombstone || d.Sees(v); {
	case v.Tombstone && d.tombstones < DropsMax:
		d.tombstones++
		d.Drop(v)
	case v.Tombstone || !replaced:
		d.Leave(v)
	case d.values < DropsMax:
		d.values++
		d.Drop(v)
	default:
		d.Ban(v)
	}
	return replaced
}

// FinishValue fills in the causal part of a plain value's edit, and returns its answer.
func (d *Draft) FinishValue(e *Edit) Answer {
	e.Cite(Byline{}, d.inherited)
	if e.Awaits = d.awaits; d.MayBan() {
		e.Bans = d.Bans([]Scope{Everything}, func(s Scope) []Scope { return []Scope{s} })
	}
	return d.Answer(true)
}

// DropsMax bounds the values that one edit drops by their dots, and likewise the tombstones. A context of a
// few bytes may cover any number, and an edit that no link could carry would block its origin for good.
const DropsMax = 8192
