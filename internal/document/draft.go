package document

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Write is a client's patch or delete, and what its replica knows as it accepts that.
type Write struct {
	Patch []byte // from CheckPatch; nil for a delete
	// Checked says that Patch is just what CheckPatch returned in this process, so that its syntax need not be checked again.
	Checked bool
	Context causal.Context
	// Blind says that no context came with it. That of a missing document is empty too.
	Blind bool
	// WriteOnly says that the writer has no right to read, so that no refusal may depend on a count.
	WriteOnly bool
	// EditOnly says that the writer has no right to delete, and so may not leave a document that has fields with none.
	EditOnly  bool
	ValuesMax int // that a field may have before another is refused
	// Check, unless it is nil, is given the document as the patch would leave it, and may refuse the write.
	Check func(doc []byte) error
	// ShowResult says that the caller will ask the document for its fields as the edit leaves them.
	ShowResult bool
	// Sealing, unless it is nil, says that the patch writes a mark. It is given the outcome, and may refuse the write.
	Sealing func(View) error
	// Amends lets a delete remove a sealed document.
	Amends bool

	Origin   causal.Origin    // that the edit will have
	Frontier *causal.Frontier // at the record's moment
	// AtEdge says that an edge accepts it, and so will send it again if the members lose it.
	AtEdge bool
}

// A Drafted write lacks only its counter, so a large document can be drafted while its origin goes on with other keys.
type Drafted struct {
	// Edit has no key, and no value: that is the patch.
	Edit causal.Edit
	// Work is about how much memory drafting it went through.
	Work int
	// Thinned has, in dot order, the extremes and markers that the edit cuts whether or not its context has seen them.
	// At an edge it also has the parts that the context has seen without the rest of their patches.
	Thinned []causal.VersionCut

	answer causal.Answer
	own    causal.Tally
}

// Answer returns what makes the writer's context, once the edit has its dot.
func (d Drafted) Answer(dot causal.Dot) causal.Answer {
	return d.answer.At(dot, !d.Edit.Versionless, d.own)
}

// Size returns about how many bytes the edit takes beside its patch. Its bans and counts spell out whole paths,
// and so can be a hundred times as long as that. It does not depend on any amount.
func (d Drafted) Size() int {
	size := len(d.Edit.Terms)
	for _, a := range d.Edit.Awaits {
		size += causal.AwaitedBytes + len(a.Cut)
	}
	for _, b := range d.Edit.Bans {
		size += len(b.Path)
	}
	if len(d.Edit.Bans) > 0 {
		size += len(d.Edit.Bans.Append(nil))
	}
	path := ""
	for _, c := range slices.Concat(d.Edit.Sums, d.Edit.Offsets) {
		if size += countBytes; c.Path != path {
			size, path = size+len(c.Path), c.Path
		}
	}
	return size
}

// A draft is a write on its way to being an edit.
type draft struct {
	Write
	doc    *Document
	fields []field
	scoped scope         // nil until scope is called
	counts causal.Counts // all that the context has seen
	kernel *causal.Draft // nil if the write only increments
	// thinned has the markers and extremes to cut, though the context may not have seen them.
	thinned map[*part]bool
	// thinnedCuts has the same parts by their numbers.
	thinnedCuts []causal.VersionCut
	// thinnedBans has those of them that are a remaking's.
	thinnedBans causal.Bans
	// metUnseen says that an extreme competed with one that the context has not seen. The answer
	// then takes that one to be live, so that it does not tell a writer who may not read which of them won.
	metUnseen bool

	edit causal.Edit
	own  causal.Tally // what the edit adds to its writer's context
}

// Prepare drafts the edit that a write makes. Afterwards d is of no further use, except for Field if w.ShowResult is set.
func (d *Document) Prepare(w Write) (Drafted, error) {
	if d.inventory != nil {
		return d.inventory.prepare(w)
	}
	text := w.Patch
	if text == nil {
		text = []byte("null")
	}
	fields, err := d.fieldsToDraft(w, text)
	if err == nil {
		err = d.checkSeal(&w, fields)
	}
	if err != nil {
		return Drafted{}, err
	}
	counts, whole := d.expand(w.Context.Tally)
	dr := &draft{Write: w, doc: d, fields: fields, counts: counts, thinned: map[*part]bool{}}
	if dr.edit.Versionless = dr.onlyIncrements(fields); !dr.edit.Versionless {
		dr.spellOutBans()
		if dr.kernel, err = causal.NewDraft(dr.Context, &d.record.Header, w.Frontier, w.Origin); err != nil {
			return Drafted{}, err
		}
	}
	if err := cmp.Or(dr.checkExact(!whole), dr.checkUnknownBans()); err != nil {
		return Drafted{}, err
	}
	work := d.Memory() + d.parsed + len(text)
	for _, f := range fields {
		if err := dr.add(f); err != nil {
			return Drafted{}, err
		}
		work += partBytes + len(f.path)
	}
	answer, err := dr.finish(text)
	return Drafted{Edit: dr.edit, Work: work, Thinned: dr.thinnedCuts, answer: answer, own: dr.own}, err
}

// firstBytesMax is too short for any patch to take a new document past a limit.
const firstBytesMax = 8 << 10

// fieldsToDraft returns the fields of a write's patch. The first patch of a document, if it has seen nothing and has no operator,
// replaces nothing and meets nothing. Its edit is then that of an empty object, so it is not parsed.
func (d *Document) fieldsToDraft(w Write, text []byte) ([]field, error) {
	first := d.record.Empty() && w.Context.Empty() && len(w.Context.Markers) == 0
	if first && w.Checked && w.Check == nil && !w.ShowResult && w.Patch != nil && len(text) <= firstBytesMax &&
		bytes.IndexByte(text, '$') < 0 && !bytes.Contains(text, []byte(`\u0024`)) {
		return []field{{kind: kindMarker}}, nil
	}
	return fieldsOf(text, w.Checked)
}

// scope returns the patch's. That of a new document is seldom needed.
func (d *draft) scope() scope {
	if d.scoped == nil {
		d.scoped = scopeOf(d.fields)
	}
	return d.scoped
}

// onlyIncrements reports whether the write can replace nothing, and leaves no part. The objects around
// an increment replace a value that the context has seen there, so those count unless it has seen none.
func (d *draft) onlyIncrements(fields []field) bool {
	return !slices.ContainsFunc(fields, func(f field) bool { return f.kind != kindIncrement && f.kind != kindObject }) &&
		(!d.scope().replaces() || d.Context.Empty())
}

// add takes in one field of the patch, unless that may not be written to the document as it is here.
func (d *draft) add(f field) error {
	n := d.doc.nodes[f.path]
	switch {
	case f.kind == kindIncrement:
		d.increment(f)
		return n.checkIncrement(f, d.WriteOnly)
	case f.isExtreme():
		d.thinExtremes(n, f)
		return n.checkExtreme(f)
	case !n.present():
	case d.Blind && (d.scope()[f.path] || len(n.values) > 0):
		return fmt.Errorf("%q exists, and %w: read the document, and send the context that you get", f.path, ErrContextRequired)
	case f.kind == kindMarker:
		d.thinMarkers(n)
	case f.kind == kindValue && d.crowded(n, f):
		return fmt.Errorf("%q: %w", f.path, ErrTooManyValues)
	}
	return nil
}

// sees reports whether the context has seen a part, or has a ban of it.
func (d *draft) sees(p *part) bool {
	return d.kernel.Sees(&p.of.Version) || p.bannedBy(d.Context.Bans)
}

// crowded reports whether a value would only add to too many different ones.
func (d *draft) crowded(n *node, f field) bool {
	if len(n.parts) < d.ValuesMax {
		return false
	}
	var unseen distinctValues
	for _, p := range n.parts {
		if p.kind == kindValue {
			if unseen.add(p.value()); d.sees(p) {
				return false
			}
		}
	}
	before := len(unseen.values)
	unseen.add(Value{JSON: f.text})
	return len(unseen.values) > max(before, d.ValuesMax)
}

// markersMax is how many unseen markers a write leaves at one path. Only the slow model changes it.
var markersMax = 16

// thinMarkers cuts all but a few of the markers at a path that the context has not seen. They all say the same, and patches
// without a context would otherwise pile them up. The write's own then stands for those, so its context may not remove the object.
func (d *draft) thinMarkers(n *node) {
	unseen := 0
	for _, p := range n.parts {
		if p.kind == kindMarker && !p.dead && !d.sees(p) {
			unseen++
			d.thinned[p] = unseen > markersMax
		}
	}
	if unseen > markersMax {
		d.own.Markers = append(d.own.Markers, causal.Count{Path: n.path})
	}
}

// finish completes the edit, whose patch is text, and applies it to the document to check the limits.
func (d *draft) finish(text []byte) (answer causal.Answer, _ error) {
	for _, counts := range []causal.Counts{d.edit.Sums, d.own.Counts, d.own.Mixed, d.own.Markers} {
		slices.SortFunc(counts, causal.Count.Compare)
	}
	before, memory, contested := d.doc.size(d.WriteOnly), d.doc.memory, d.doc.mayConflict()
	mustKeepField := d.EditOnly && d.doc.hasField()
	existed := d.doc.nodes[""].present()
	if !d.edit.Versionless {
		d.replace()
		d.edit.Tombstone = !slices.ContainsFunc(d.fields, field.isPart)
		answer = d.kernel.Answer(d.sawCounters() && !d.metUnseen)
	}
	mayEmptyElsewhere := d.EditOnly && d.removesElsewhere()
	if d.Check == nil && d.Sealing == nil && !d.ShowResult && !mayEmptyElsewhere && d.beginsSmall() {
		return answer, d.checkHeader()
	}
	if !d.edit.Versionless {
		d.doc.add(versionOf(d.fields))
	}
	d.recount()
	d.edit.Contested = contested || d.doc.mayConflict()

	switch after := d.doc.size(d.WriteOnly); {
	case mustKeepField && !d.doc.hasField():
		return answer, ErrEmptied
	case mayEmptyElsewhere && !d.doc.hasField():
		return answer, fmt.Errorf("%w; this site has yet to get the fields that the context has seen, and cannot tell whether any would be left", ErrEmptied)
	case after.fields > max(before.fields, DocumentFieldsMax):
		return answer, fmt.Errorf("%w: a document may have at most %d fields", ErrTooLarge, DocumentFieldsMax)
	case after.bytes > max(before.bytes, BytesMax) || len(d.Patch) > BytesMax:
		return answer, fmt.Errorf("%w: a document may have at most %d bytes", ErrTooLarge, BytesMax)
	case d.Patch != nil && d.doc.memory > max(memory, ownMemoryMax) && after.fields+after.bytes >= before.fields+before.bytes:
		return answer, fmt.Errorf("%w: the document's fields hold too many concurrent values; read it, and write them again", ErrTooLarge)
	}
	if err := d.checkHeader(); err != nil {
		return answer, err
	} else if d.Sealing != nil {
		return answer, cmp.Or(d.Sealing(d.doc.View()), d.check(existed))
	}
	return answer, d.check(existed)
}

// removesElsewhere reports whether the patch may remove fields that have yet to arrive.
func (d *draft) removesElsewhere() bool {
	return len(d.edit.Bans)+len(d.edit.Offsets) > 0 && slices.ContainsFunc(d.fields, func(f field) bool { return f.kind == kindNull })
}

func (d *Document) hasField() bool { return slices.ContainsFunc(d.nodes[""].children, (*node).present) }

// beginsSmall reports whether the document has no fields yet, and the patch is too small to take it past a limit.
// One patch has no conflict with itself either, so the document need not be worked out with it.
func (d *draft) beginsSmall() bool {
	if len(d.doc.nodes) > 1 || len(d.doc.versions)+len(d.doc.record.Sums)+len(d.doc.record.Offsets)+len(d.edit.Sums)+len(d.edit.Offsets) > 0 {
		return false
	}
	memory := len(d.Patch)
	for _, f := range d.fields {
		memory += partBytes + len(f.path)
	}
	return memory <= min(BytesMax, ownMemoryMax) // it is no less than the size, and the parser has limited the fields
}

// checkHeader refuses a patch that adds entries to a header which is too large already. The limits on fields do not
// bound a header, which is always held whole: removing a counter frees no sum, and a ban may be of any path.
func (d *draft) checkHeader() error {
	h := d.doc.record.Header
	if d.Patch == nil || len(d.edit.Sums)+len(d.edit.Bans) == 0 || h.Memory() <= ownMemoryMax {
		return nil
	}
	h.TrimBans(d.Frontier, func(causal.Origin) bool { return d.doc.partial }) // as a collapse would have
	if h.Memory() <= ownMemoryMax {
		return nil
	} else if slices.ContainsFunc(d.edit.Sums, func(c causal.Count) bool { return h.Sums.Find(c.Path, d.Origin).Dot.Counter == 0 }) {
		return fmt.Errorf("%w: the document has too many running sums; move its fields to a new document, and delete this one", ErrTooLarge)
	} else if len(d.edit.Bans) > 0 {
		return fmt.Errorf("%w: the document has no room to note what this context has seen elsewhere; "+
			"read it here, and send the context that you get", ErrTooLarge)
	}
	return nil
}

// replace has the edit take what the context has seen within its scope: by number from the versions here, and by a ban from any other.
func (d *draft) replace() {
	d.doc.each(func(head *causal.Version, v *version) {
		switch {
		case v != nil:
			d.cut(v)
		case head.Tombstone:
			d.kernel.Replace(head)
		default:
			d.kernel.Ban(head)
		}
	})
	if d.AtEdge && len(d.Context.Bans) > 0 {
		d.thinPartsShown()
	}
	d.edit.Offsets = d.offsets()
	if d.Sealing != nil { // or a member that lacked an increment which was signed would show an amendment
		d.kernel.AwaitIncrements(slices.Concat(d.edit.Offsets, d.doc.record.Sums))
	} else {
		d.kernel.AwaitIncrements(d.edit.Offsets)
	}
	d.edit.Awaits = d.kernel.Awaits()
	d.edit.Cite(causal.Byline{}, d.kernel.Inherited())
	if d.edit.Bans = d.thinnedBans; !d.kernel.MayBan() {
		return
	}
	sorted := d.scope().sorted()
	d.edit.Bans = d.kernel.Bans(sorted, func(s causal.Scope) []causal.Scope { return d.scope().meet(s, sorted) }).Union(d.thinnedBans)
	for i := range d.edit.Bans {
		d.spareStandIns(&d.edit.Bans[i])
	}
}

// cut takes from v the parts that the write replaces, and drops v if none is left.
func (d *draft) cut(v *version) {
	seen, took, left, thins := d.kernel.Sees(&v.Version), false, false, false
	for i := range v.parts {
		p := &v.parts[i]
		if p.dead = d.thinned[p] || (seen || p.bannedBy(d.Context.Bans)) && d.scope().covers(p.path); p.dead {
			d.doc.memory -= p.memory()
		}
		took, left, thins = took || p.dead, left || !p.dead, thins || d.thinned[p]
	}
	if thins {
		thinned := v.cutOf(false, func(p *part) bool { return d.thinned[p] })
		d.thinnedCuts = append(d.thinnedCuts, causal.VersionCut{Dot: v.Dot, Cut: thinned})
		d.thinnedBans = d.thinnedBans.Union(v.thinning(thinned))
	}
	switch {
	case !left:
		d.kernel.Drop(&v.Version)
	case took:
		d.kernel.Cut(&v.Version, v.cutOfWrite())
	default:
		d.kernel.Leave(&v.Version)
	}
}

// spareStandIns keeps a ban from taking a marker that stands for others, and that has yet to arrive.
// A reader here would not have seen those others, and could then remove the object.
func (d *draft) spareStandIns(b *causal.Ban) {
	for _, m := range d.Context.Markers {
		if m.Path == b.Path {
			b.Dots = b.Dots.Without(causal.DotSet{causal.Only(m.Dot)})
		}
	}
}

// recount works the document's values out again, with the edit's sums and offsets.
func (d *draft) recount() {
	if len(d.edit.Sums)+len(d.edit.Offsets) > 0 {
		sums := slices.Clone(d.edit.Sums)
		for i := range sums {
			sums[i].Dot = causal.Dot{Origin: d.Origin, Counter: d.Frontier.Last(d.Origin) + 1}
		}
		for _, n := range d.doc.nodes {
			n.counter = nil
		}
		d.doc.count(d.doc.record.Sums.Join(sums), d.doc.record.Offsets.Join(d.edit.Offsets))
	}
	d.doc.nodes[""].settle()
}
