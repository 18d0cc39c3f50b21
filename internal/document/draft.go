package document

import (
	"cmp"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// describedBytesMax bounds the descriptions in one edit. Each version that a
// context names and the replica lacks takes all the patch's paths.
const describedBytesMax = 1 << 20

// A Write is a client's patch or delete, and what its replica knows as it accepts that.
type Write struct {
	Patch   []byte // from CheckPatch; nil for a delete
	Context causal.Context
	// Blind says that no context came with it. That of a missing document is empty too.
	Blind bool
	// WriteOnly says that the writer has no right to read, so that no refusal may depend on a count.
	WriteOnly bool
	// Wraps says that a running sum may pass 64 bits, which format 1 cannot store. There it ends, and another begins.
	Wraps bool
	// Repeats says that a write repeats some of those before it, which it does not in format 1.
	Repeats bool
	Stable  causal.Clock // the watermark
	// Others is how many other writes are in its batch, which share the room for such repeats.
	Others int

	Dot   causal.Dot // that the edit will have
	Cover causal.Cover
	Forks causal.Forks
	// Foreign, unless it is nil, reports whether a delivered dot that has gone from the record came as another edit's (R15).
	Foreign   func(causal.Marked) bool
	ValuesMax int   // that a field may have before another is refused
	Loss      *Loss // nil unless one has been accepted over its key
}

// A draft is a write on its way to being an edit.
type draft struct {
	Write
	doc   *Document
	scope scope
	seen  sight
	// spent has the parts to cut for other reasons than that the patch overwrites them.
	spent map[*part]bool
	// needed has the versions that the edit must wait for (R3), even if it cuts nothing from them.
	needed map[*version]bool
	// reliedOn has the versions whose offsets it repeats, or leaves to stand for those that it cuts.
	reliedOn []causal.Dot
	// cutBefore has the cuts that it need not make, since the context has seen an edit that made them.
	cutBefore map[causal.Dot]causal.Cut
	// repeatedBytes is what it takes to say again what edits that may be lost have said.
	repeatedBytes int
	// continued is the edit's Sums: where each series that it goes on with had stood.
	continued []byte
	// inherited says of each counter that the edit adds to whether its sum includes increments that the context had not seen. It has each [standIn] too.
	inherited map[string]bool
	// padding is what the edit's running sums lack of their longest. It counts towards the limits of a writer who may not know how long they are.
	padding struct{ value, sums int }
	// sequels are those of [Drafted].
	sequels [][]byte
	// foreign has the versions that the context saw of another branch than is held here. Context leaves them out.
	foreign causal.Context
	// behind and foreignBehind have the ancestors of those, which are of the branch that is held and of the other.
	behind, foreignBehind []causal.Ancestor
}

func newDraft(d *Document, w Write, fields []field) *draft {
	return &draft{
		Write: w, doc: d, scope: scopeOf(fields), seen: sightOf(w.Context),
		spent: map[*part]bool{}, needed: map[*version]bool{}, inherited: map[string]bool{}, cutBefore: map[causal.Dot]causal.Cut{},
	}
}

// Prepare drafts the edit that a write makes, without its key and with its value not yet encoded.
// Its dot may yet become a later one of the same origin, so a large document can be drafted
// while that origin goes on with other keys. Afterwards d is of no further use.
func (d *Document) Prepare(w Write) (Drafted, error) { return d.prepare(w, (*draft).checkArrived) }

// prepare takes the check that release 1.0 lacks, so that tests can make the edits which that still sends.
func (d *Document) prepare(w Write, checkArrived func(*draft) error) (Drafted, error) {
	text := w.Patch
	if text == nil {
		text = []byte("null")
	}
	fields, _, err := parsePatch(text)
	if err != nil {
		return Drafted{}, err
	}
	seen := d.spellOut(w.Context)
	foreign := d.setForeignApart(&w, seen)
	dr := newDraft(d, w, fields)
	dr.seeBehind(foreign)
	if err := cmp.Or(dr.checkExact(seen, fields), dr.seeReplaced(seen), dr.placeSums(), checkArrived(dr), dr.checkTraces(seen)); err != nil {
		return Drafted{}, err
	}
	drafted := Drafted{Work: d.memory + len(text), textBytes: len(text), inherited: dr.inherited}
	for _, f := range fields {
		if err := dr.check(f); err != nil {
			return Drafted{}, err
		}
		drafted.Work += partBytes + len(f.path)
	}
	mine := dr.version(text, fields)
	drafted.edit, drafted.written, err = dr.edit(mine)
	drafted.Sequels, drafted.repeatedBytes = dr.sequels, dr.repeatedBytes
	drafted.padding = dr.padding.value + dr.padding.sums
	drafted.keepCounters(mine)
	return drafted, err
}

// checkTraces refuses a write that could leave a value which is older than one that it replaces (R29).
func (d *draft) checkTraces(ctx causal.Context) error {
	if d.scope.replaces() && !ctx.Traces(d.lacks) {
		return causal.ErrTooFarAhead
	}
	return nil
}

// lacks reports whether a version has not come, though another edit may have under its dot (R15).
func (d *draft) lacks(m causal.Marked) bool {
	if d.doc.record.Holds(m.Dot) {
		return d.doc.record.Mistaken(m)
	}
	return !d.Cover.Covers(m.Dot) || d.Foreign != nil && d.Foreign(m)
}

// check passes a field that may be written to the document as it is here.
func (d *draft) check(f field) error {
	n := d.doc.nodes[f.path]
	switch {
	case f.kind == kindIncrement:
		return n.checkIncrement(f, d.WriteOnly)
	case !n.present():
	case d.Blind && (d.scope[f.path] || len(n.values) > 0):
		return fmt.Errorf("%q exists, and %w: read the document, and send the context that you get", f.path, ErrContextRequired)
	case f.kind == kindValue:
		unseen := 0
		for _, p := range n.parts {
			if !p.dead && p.kind == kindValue {
				if unseen++; d.seen.dots[p.of.Dot] {
					return nil
				}
			}
		}
		if unseen >= d.ValuesMax {
			return fmt.Errorf("%q: %w", f.path, ErrTooManyValues)
		}
	}
	return nil
}

// version returns the version that the edit adds.
func (d *draft) version(text []byte, fields []field) *version {
	v := &version{Version: causal.Version{Dot: d.Dot}}
	for _, f := range fields {
		p := part{field: f}
		switch f.kind {
		case kindIncrement:
			d.increment(&p)
		case kindMarker:
			d.thinMarkers(f.path)
		}
		if f.isPart() {
			v.parts = append(v.parts, p)
		}
	}
	offsets := d.offsets()
	offsets = append(offsets, d.repeatOffsets(len(text), offsets)...)
	if d.Patch == nil {
		offsets, d.sequels = splitOffsets(offsets)
	}
	v.parts = append(v.parts, offsets...)
	for i := range v.parts {
		v.parts[i].of = v
	}
	if v.Tombstone = len(v.parts) == 0; !v.Tombstone {
		v.Value = appendCounters(slices.Clip(text), v.parts)
	}
	return v
}

// splitOffsets returns as many of a delete's offsets as one value has room for, and values that hold the rest.
func splitOffsets(offsets []part) (first []part, sequels [][]byte) {
	const room = BytesMax - len("null\x00")
	var spelling []byte
	size, to := 0, len(offsets)
	for i := range slices.Backward(offsets) {
		if spelling = offsets[i].append(spelling[:0]); size+len(spelling) > room {
			sequels, size, to = append(sequels, appendCounters([]byte("null"), offsets[i+1:to])), 0, i+1
		}
		size += len(spelling)
	}
	return offsets[:to], sequels
}

// thinMarkers spends all but a few of the markers at a path that the context has not seen.
// They all say the same, and patches without a context would otherwise pile them up. The write's own then stands for those.
func (d *draft) thinMarkers(path string) {
	const markersMax = 16
	unseen := 0
	for _, p := range d.doc.nodes[path].allParts() {
		if p.kind == kindMarker && !p.dead && !d.seen.dots[p.of.Dot] {
			unseen++
			d.spent[p] = unseen > markersMax
		}
	}
	if unseen > markersMax {
		d.inherited[path+standIn] = true
	}
}

func (d *draft) edit(mine *version) (causal.Edit, causal.Context, error) {
	before, memory, contested := d.doc.size(d.WriteOnly), d.doc.memory, d.doc.Conflicted()
	kept := map[causal.Dot]bool{}
	replaces, err := d.cutAbsent(d.cutHeld(kept), kept)
	if err != nil {
		return causal.Edit{}, nil, err
	}
	replaces = slices.Concat(replaces, d.repeatCuts(kept), d.carriers())
	slices.SortFunc(replaces, byDot)
	all := append(d.waits(replaces), replaces...)
	slices.SortFunc(all, byDot)
	d.doc.add(mine)
	d.doc.nodes[""].settle()
	switch after, length := d.doc.size(d.WriteOnly), len(mine.Value)+d.padding.value; {
	case after.fields > max(before.fields, FieldsMax):
		err = fmt.Errorf("%w: a document may have at most %d fields", ErrTooLarge, FieldsMax)
	case length > BytesMax && len(d.seen.sums) > 0 && len(d.Patch) < BytesMax/2:
		err = fmt.Errorf("%w: the patch replaces too many running sums; set fewer counters at once, or %s", ErrTooLarge, moveIt)
	case after.bytes > max(before.bytes, BytesMax) || length > BytesMax:
		err = fmt.Errorf("%w: a document may have at most %d bytes", ErrTooLarge, BytesMax)
	case d.Patch != nil && d.doc.memory > max(memory, ownMemoryMax) && after.fields+after.bytes >= before.fields+before.bytes:
		err = fmt.Errorf("%w: the document is kept as too many patches; %s", ErrTooLarge, d.doc.cure())
	}
	return causal.Edit{Value: mine.Value, Tombstone: mine.Tombstone, Replaces: all, Sums: d.continued, Contested: contested || d.doc.Conflicted()}, d.written(mine, kept, replaces), err
}

func byDot(a, b causal.Replaced) int { return a.Dot.Compare(b.Dot) }

// waits makes an edit wait for the versions here that its context has seen, though it cuts nothing from them (R21). Any of them may have removed a
// value at its paths. The last of each origin is enough, and takes less room than its name did in the request, so these count towards no limit.
func (d *draft) waits(replaces []causal.Replaced) (waits []causal.Replaced) {
	awaited := causal.Clock{}
	for _, p := range replaces {
		if !p.Unseen {
			awaited.Raise(p.Dot)
		}
	}
	for _, v := range slices.Backward(d.seenHere()) {
		last := v
		if carrier, _ := d.Cover.Carrier(v.Dot); carrier != v.Dot { // the original may never come (R12)
			last = causal.Marked{Dot: carrier}
		}
		_, named := slices.BinarySearchFunc(replaces, causal.Replaced{Dot: last.Dot}, byDot)
		if !named && last.Dot.Origin != d.Dot.Origin && d.unstable(v.Dot) && !awaited.Covers(last.Dot) {
			awaited.Raise(last.Dot)
			wait := causal.Wait(last)
			waits, d.repeatedBytes = append(waits, wait), d.repeatedBytes+seenBytes+len(wait.Cut)
		}
	}
	return waits
}

// seenHere returns, in order, the versions that the context has seen and that have come here. An ancestor that has gone
// is among them, since a write that was made before it came may have replaced it, and then does not wait for it.
func (d *draft) seenHere() (seen []causal.Marked) {
	for _, v := range d.doc.versions {
		if d.seen.dots[v.Dot] {
			seen = append(seen, causal.Marked{Dot: v.Dot, Mark: v.Mark()})
		}
	}
	for _, a := range nearestFirst(d.Context) {
		if !d.doc.record.Holds(a.Dot) && !d.Forks.Doubles(a.Dot) && !d.lacks(a.Marked) {
			seen = append(seen, a.Marked)
		}
	}
	slices.SortFunc(seen, func(a, b causal.Marked) int { return a.Dot.Compare(b.Dot) })
	return seen
}

const moveIt = "write its fields to a new document, and delete this one"

// cure says what to do with a document that takes too much memory. No write gives back what its counters take (R23).
func (d *Document) cure() string {
	memory := 0
	for _, n := range d.nodes {
		for _, p := range n.parts {
			if !p.seenByDot() {
				memory += partBytes + len(p.path)
			}
		}
	}
	if memory > BytesMax/2 {
		return moveIt
	}
	return "write all its fields again in one"
}

// current reports whether the context is from a read that has seen all there is here, and so also whatever has cut what it saw.
// One from a patch is never current. The writer's earlier patches may have removed a value that this edit overwrites, and left nothing in its
// place to cut. Waiting for those would not do, since they may be lost and this edit recovered (R12). So it cuts that value again (R21).
func (d *draft) current() bool {
	return !slices.ContainsFunc(d.Context, func(s causal.Seen) bool { return s.Own }) &&
		!slices.ContainsFunc(d.doc.record.Versions, func(v causal.Version) bool { return !d.seen.dots[v.Dot] })
}

// takenFrom returns the paths at which the write replaces the parts of a version.
func (d *draft) takenFrom(dot causal.Dot) scope {
	if d.seen.dots[dot] {
		return d.scope
	}
	return d.scope.within(describedScope(d.seen.partly[dot].Descriptions()))
}

// cutHeld cuts by number from the versions that were read, and notes those that are kept (R21).
func (d *draft) cutHeld(kept map[causal.Dot]bool) (replaces []causal.Replaced) {
	current := d.current()
	for _, v := range d.doc.versions {
		wanted, taken := d.needed[v], d.takenFrom(v.Dot)
		if v.idle {
			kept[v.Dot] = true
		}
		chose := false
		cut, _ := causal.CutParts(len(v.parts)+v.dropped, func(i int) bool {
			if v.idle || i >= len(v.parts) { // elsewhere, the edit that cut it may be still to come
				return false
			}
			p := &v.parts[i]
			chosen := d.spent[p] || p.seenByDot() && taken.covers(p.path)
			if chosen {
				chose = true
				wanted = wanted || !p.cut || !current
				p.cut, p.dead = true, true
			}
			kept[v.Dot] = kept[v.Dot] || !p.cut
			return chosen
		})
		if wanted {
			replaces = append(replaces, causal.Replaced{Dot: v.Dot, Mark: v.Mark(), Cut: cut, Unseen: !d.Cover.Delivered(v.Dot)})
		} else if chose {
			d.cutBefore[v.Dot] = cut
		}
		if !kept[v.Dot] {
			d.doc.memory -= v.memory()
		}
	}
	for _, v := range d.doc.record.Versions {
		if v.Tombstone {
			replaces, kept[v.Dot] = append(replaces, causal.Replaced{Dot: v.Dot, Mark: v.Mark(), Tombstone: true, Unseen: !d.Cover.Delivered(v.Dot)}), false
		}
	}
	return replaces
}

// cutAbsent cuts by description from the other versions that the context has seen (R21).
// Some have yet to arrive. The rest have gone from here, but perhaps not from everywhere.
func (d *draft) cutAbsent(replaces []causal.Replaced, kept map[causal.Dot]bool) ([]causal.Replaced, error) {
	var described causal.Cut
	room := describedBytesMax
	removal := func(s causal.Seen) causal.Replaced {
		p := causal.Replaced{Dot: s.Dot, Mark: s.Mark, Tombstone: s.Tombstone, Unseen: !d.Cover.Delivered(s.Dot)}
		if !s.Tombstone && (d.Patch != nil || s.Note != "") {
			if described == "" {
				described = causal.CutDescribed(d.scope.descriptions()...)
			}
			p.Cut = described
		}
		return p
	}
	cut := func(s causal.Seen, inherited bool) {
		if _, done := kept[s.Dot]; done {
			return
		}
		p := removal(s)
		if p.Inherited = inherited; !d.seen.dots[s.Dot] {
			if p.Cut = causal.CutDescribed(d.takenFrom(s.Dot).descriptions()...); p.Cut == "" { // which would take it all
				return
			}
		}
		if kept[s.Dot] = p.Cut != "" && d.awaits(s.Dot); kept[s.Dot] || room > describedBytesMax/2 {
			replaces, room = append(replaces, p), room-len(p.Cut)
		}
	}
	for _, s := range d.Context {
		cut(s, false)
	}
	for _, s := range d.foreign {
		p := removal(s)
		p.Unseen = true
		replaces, room = append(replaces, p), room-len(p.Cut)
	}
	for _, a := range d.behind {
		cut(causal.Seen{Dot: a.Dot, Mark: a.Mark, Note: "unknown"}, true)
	}
	for _, a := range d.foreignBehind {
		taken := d.scope
		if a.Cut != "" {
			taken = taken.within(describedScope(a.Cut.Descriptions()))
		}
		if cut := causal.CutDescribed(taken.descriptions()...); cut != "" {
			replaces, room = append(replaces, causal.Replaced{Dot: a.Dot, Mark: a.Mark, Cut: cut, Unseen: true, Inherited: true}), room-len(cut)
		}
	}
	// A replica that gets this edit may hold an ancestor that has gone from here: until s arrives,
	// or if an edit that the context has not seen removed it.
	doubted := 0
	if !d.current() {
		doubted = causal.AncestorsMax
	}
	for _, a := range nearestFirst(d.Context) {
		if _, done := kept[a.Dot]; done {
			continue
		}
		if ahead := !d.Cover.Delivered(a.Dot) || !d.Cover.Delivered(a.of); ahead || doubted > 0 {
			cut(causal.Seen{Dot: a.Dot, Mark: a.Mark, Note: "unknown"}, true)
			if !ahead {
				doubted--
			}
		}
	}
	if room < 0 {
		return nil, fmt.Errorf("%w: the context has seen too much that this replica lacks, for a patch of so many fields; read the document here", ErrTooLarge)
	}
	return replaces, nil
}

// An ancestor is one that a context names, so many generations before a version.
type ancestor struct {
	causal.Marked
	of   causal.Dot
	back int
}

// nearestFirst returns those of the writer's last patch, and then the others a generation
// at a time, so that one field's long past does not crowd out another's last value.
func nearestFirst(ctx causal.Context) (all []ancestor) {
	for i, s := range ctx {
		for _, a := range s.Ancestors {
			back := int(a.Back)
			if i == 0 && s.Own {
				back = 0
			}
			all = append(all, ancestor{a.Marked, s.Dot, back})
		}
	}
	slices.SortStableFunc(all, func(a, b ancestor) int { return cmp.Compare(a.back, b.back) })
	return all
}

// awaits reports whether a version that was not read may still be shown here.
func (d *draft) awaits(dot causal.Dot) bool {
	return d.doc.record.Holds(dot) || !d.Cover.Delivered(dot)
}
