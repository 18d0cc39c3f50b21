package causal

import (
	"cmp"
	"slices"
	"strings"

	"depotledger.example/depot/internal/codec"
)

// A Context is what a client has seen of one key: the versions that it was shown or wrote, and all that those had replaced.
// It names them by ranges of dots, which also span the origins' edits of other keys. Its lists are never changed in place.
type Context struct {
	// Seen also has the labels of the remakings among them.
	Seen DotSet
	// Horizon covers more, if the record had a floor.
	Horizon Horizon
	// Except has the versions that a partial read left out. Neither Seen nor Horizon covers those.
	Except DotSet
	// Partial says that Unshown has the dots of Seen that a partial read was not shown. See [Context.Showing].
	Partial bool
	Unshown DotSet
	// Needs is the stable part of Seen, in the order of the origins. Stable versions may have been trimmed, and nothing then
	// names what they replaced, so a replica that lacks these refuses the context. A sound one never does.
	Needs []Dot
	// Witnesses are stable edits of any key, which a replica needs likewise. A context has some only while a member is expired,
	// since a record that has been trimmed whole no longer names the delete which that member lacks.
	Witnesses []Dot
	// Bans are those of the record whose versions had yet to arrive.
	Bans Bans
	// Firsts stands in for the bans of first makings in a partial read, since those could not spare what it left out.
	// Except then has the labels that were left out too.
	Firsts []First
	Tally
	// Mark is the last batch of the origin that issued the context, which shows if that origin has forked.
	Mark Head
	Provenance
	// Epoch shows whether a salvage has revoked it.
	Epoch Epoch
	// Ancestry is an encoded [Ancestry]. Only an edge's context has one, since Seen then names just the versions shown.
	Ancestry string
	// Sealed says that it has seen its document sealed. Package document gives that its meaning.
	Sealed bool
}

// A Tally is what a context has seen of a document's counters. Package document gives it its meaning.
type Tally struct {
	// Counts has how much of each running sum was seen.
	Counts Counts
	// Mixed has the client's own increments that went into one sum with others which it had not seen. They have no amounts.
	Mixed Counts
	// Markers has the client's own empty objects that stand for others which it had not seen. They have no amounts either.
	Markers Counts
	// Summary stands for the counts that the context has no room for.
	Summary string
}

// Origins returns those that c names in its mark, ranges, bans and counts. Some may come twice.
func (c Context) Origins() []Origin {
	origins := []Origin{c.Mark.Origin}
	for _, r := range c.Seen {
		origins = append(origins, r.Origin)
	}
	for _, b := range c.Bans {
		for _, r := range b.Dots {
			origins = append(origins, r.Origin)
		}
		for _, d := range b.Until {
			origins = append(origins, d.Origin)
		}
	}
	for _, count := range c.Counts {
		origins = append(origins, count.Dot.Origin)
	}
	return origins
}

// Empty reports whether c has seen nothing.
func (c Context) Empty() bool {
	return len(c.Seen)+len(c.Bans)+len(c.Counts)+len(c.Mixed) == 0 && c.Horizon.Floor == 0 && c.Summary == ""
}

// A Reading gathers a read's context, from the versions of its record in dot order.
type Reading struct {
	shown         DotSet
	except        DotSet
	remade        []Range   // the labels of the remakings that are shown
	spared        []Range   // the labels that are left out
	sparedStreams int       // how many ranges those took when they were last joined
	takers        Clock     // the last of each origin that is left out, and may have replaced something
	taken         bool      // some version that is shown has lost a part
	cited         Citations // in the versions, shown or not
}

// exceptRangesMax keeps the context of a partial read within some tens of kilobytes. Past it, one range spans all that
// an origin has left out. The context then misses what has gone from between those, which may show until its removal arrives.
const exceptRangesMax = 4096

// Show notes a version that the reader is given, or a tombstone.
func (r *Reading) Show(v *Version) {
	r.shown, r.cited = r.shown.extend(UpTo(v.Dot)), r.cited.With(CitationsIn(v.Author))
	r.taken = r.taken || v.Tombstone || v.Cut != ""
	if label, remade := making(v.Author); remade && !v.Tombstone {
		r.remade = append(r.remade, Only(label))
	}
}

// LeaveOut notes a version that the reader is not given.
func (r *Reading) LeaveOut(v *Version) {
	r.leaveOut(v.Dot)
	r.cited = r.cited.With(CitationsIn(v.Author))
	label := v.Name()
	if label != v.Dot {
		r.spared = append(r.spared, Only(label))
	}
	if label == v.Dot || label.IsCopyLabel() || len(ancestryIn(v.Author)) > 0 { // an edge's write lists all that it replaces
		r.noteTaker(v.Dot)
	}
	if len(r.spared) > 2*r.sparedStreams+exceptRangesMax {
		r.spared = spans(NewDotSet(r.spared...))
		r.sparedStreams = len(r.spared)
	}
}

func (r *Reading) noteTaker(d Dot) {
	if r.takers == nil {
		r.takers = Clock{}
	}
	r.takers.Raise(d)
}

// spans returns one range for each origin, which has all its dots.
func spans(dots DotSet) (joined DotSet) {
	for _, r := range dots {
		if last := len(joined) - 1; last >= 0 && joined[last].Origin == r.Origin {
			joined[last].Through = r.Through
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

func (r *Reading) leaveOut(d Dot) {
	if last := len(r.except) - 1; last >= exceptRangesMax && r.except[last].Origin == d.Origin {
		r.except[last].Through = d.Counter
	} else {
		r.except = r.except.extend(Only(d))
	}
}

// LeaveOutRest notes all that another reading, of later versions, has left out.
func (r *Reading) LeaveOutRest(rest Reading) {
	r.except, r.spared = r.except.Union(rest.except), append(r.spared, rest.spared...)
	for _, d := range rest.takers.Entries() {
		r.noteTaker(d)
	}
}

// NeedsFrontier reports whether a context of a record with this header depends on the replica's clock.
func (h *Header) NeedsFrontier() bool { return h.Floor != 0 || !h.Bans.OnlyFirsts() }

// Context returns what the reader has seen, apart from counters. If the header needs a frontier, f must be of the
// record's own moment: a later one would cover versions that were never shown. Otherwise only its watermark is used.
func (r *Reading) Context(h *Header, f *Frontier) Context {
	tops := append(make([]Range, 0, len(r.shown)+len(h.Gone)), r.shown...)
	for _, d := range h.Gone {
		tops = append(tops, UpTo(d.Dot))
	}
	// A stream's earlier writes are all shown or replaced, unless the read is partial. Their labels then merge into one range.
	partial := len(r.except) > 0
	for _, label := range r.remade {
		if !partial && !label.Last().IsCopyLabel() { // a later salvage may yet copy an earlier dot
			label.After = 0
		}
		tops = append(tops, label)
	}
	// Release 2.0 may have copied a context's abridged bans into the record, where they mean nothing.
	c := Context{Seen: NewDotSet(tops...), Except: r.except, Bans: h.Bans.spelled().toCome(f, noOrigin).abridged()}
	c.Branches = r.cited.of(c.Bans)
	if partial {
		c.Firsts = c.Bans.At(Everything).Firsts
		c.Bans = c.Bans.WithoutFirsts(func(First) bool { return true })
	}
	for _, seen := range c.Seen {
		if stable := min(seen.Through, f.stableUpTo(seen.Origin)); stable > 0 {
			c.Needs = append(c.Needs, Dot{seen.Origin, stable})
		}
	}
	if h.Floor != 0 {
		var listed []Range
		c.Horizon, listed = f.horizon(h.Floor, r.except)
		c.Seen = NewDotSet(interleave(listed, c.Seen)...)
	} else {
		// A version that is left out may have taken something that the context covers, so the context must name it (R34).
		mayHaveTaken := r.taken || len(h.Gone) > 0 || !h.Bans.OnlyFirsts()
		c.Except = filter(c.Except, func(left Range) bool {
			return left.After < c.Seen.Last(left.Origin) ||
				mayHaveTaken && DotSet{left}.Has(Dot{left.Origin, r.takers[left.Origin]}) && !f.Stable(left.Last())
		})
	}
	if len(c.Firsts) > 0 {
		c.Except = c.Except.Union(NewDotSet(slices.Clone(r.spared)...).Of(func(label Dot) bool {
			_, found := slices.BinarySearchFunc(c.Firsts, First{Label: label}, First.compare)
			return found
		}))
	}
	return c
}

// labelsLacked returns the labels of the first makings that a partial read has seen, and that a replica lacks. They may
// be lost, and then remade. The write bans them as it would if it had seen the remakings, which is for good.
func (c *Context) labelsLacked(f *Frontier) DotSet {
	var labels []Range
	for _, first := range c.Firsts {
		if !f.Covers(first.Dot) {
			labels = append(labels, UpTo(first.Label))
		}
	}
	return NewDotSet(labels...).Without(c.Except)
}

// With returns c and all that more has seen, with the latter's mark, provenance, epoch and witnesses. more must have no horizon, and leave nothing out.
func (c Context) With(more Context) Context {
	c.Seen, c.Bans, c.Mark = c.Seen.Union(more.Seen), c.Bans.Union(more.Bans), more.Mark
	if len(more.Seen) == 0 && len(c.Witnesses)+len(c.LeftBehind) > 0 { // an increment's answer, whose member has checked no witness
		more.Witnesses, more.LeftBehind = c.Witnesses, c.LeftBehind
	}
	c.Except, c.Epoch, c.Witnesses = c.Except.Without(more.Seen), more.Epoch, more.Witnesses
	c.Provenance = more.Provenance
	c.Needs = mergeSorted(c.Needs, more.Needs, byOrigin, func(a, b Dot) Dot { return Dot{a.Origin, max(a.Counter, b.Counter)} })
	c.Counts, c.Markers = c.Counts.Join(more.Counts), c.Markers.Join(more.Markers)
	c.Mixed = c.Mixed.Join(more.Mixed).Keep(func(m Count) bool { return !c.Counts.Covers(m) })
	return c
}

// Memory estimates what c holds.
func (c Context) Memory() int {
	const rangeBytes = 24
	return rangeBytes*(len(c.Seen)+len(c.Except)+len(c.Unshown)+len(c.Needs)+2*len(c.Firsts)) + c.Bans.Size() +
		c.Counts.Memory() + c.Mixed.Memory() + c.Markers.Memory() + len(c.Summary) + len(c.Ancestry)
}

// A context's flags say which of its rarer parts follow.
const (
	contextMark = 1 << iota
	contextHorizon
	contextExcept
	contextBans
	contextTally
	contextEpoch
	contextFirsts
	contextAncestry
	contextSealed // which only level 4 can set
	contextFlagsEnd
)

// witnessesTag begins no encoded [Ancestry]. Witnesses follow it in that part of the encoding,
// which a member of release 2.0 ignores. It would refuse a new flag.
const witnessesTag = "\x00\x00"

// Append appends c's encoding to b. Its length does not depend on the amounts, which its holder may have no right to read.
func (c Context) Append(b []byte) []byte {
	if c.Ancestry = c.prepend(c.prependUnshown(c.Ancestry), c.Seen); len(c.Witnesses) > 0 {
		c.Ancestry = string(codec.AppendList([]byte(witnessesTag), c.Witnesses, Dot.Append)) + c.Ancestry
	}
	tally := len(c.Counts)+len(c.Mixed)+len(c.Markers)+len(c.Summary) > 0
	flags := flag(c.Mark.Counter > 0, contextMark) | flag(c.Horizon.Floor != 0, contextHorizon) |
		flag(len(c.Except) > 0, contextExcept) | flag(len(c.Bans) > 0, contextBans) | flag(tally, contextTally) |
		flag(c.Epoch != Epoch{}, contextEpoch) | flag(len(c.Firsts) > 0, contextFirsts) | flag(c.Ancestry != "", contextAncestry) |
		flag(c.Sealed, contextSealed)
	b = codec.AppendUint(c.Seen.Append(codec.AppendUint(b, flags)), len(c.Needs))
	for _, need := range c.Needs { // each is at or a little below the end of a range
		i := c.Seen.lastRange(need.Origin)
		b = codec.AppendUint(codec.AppendUint(b, i), c.Seen[i].Through-need.Counter)
	}
	if flags&contextMark != 0 {
		b = c.Mark.Append(b)
	}
	if flags&contextHorizon != 0 {
		b = codec.AppendInt(c.Horizon.Baseline.append(b), c.Horizon.Floor)
		b = codec.AppendList(b, c.Horizon.Exceptions, func(o Origin, b []byte) []byte { return codec.AppendUint(b, c.Seen.lastRange(o)) })
	}
	if flags&contextExcept != 0 {
		b = c.Except.Append(b)
	}
	if flags&contextBans != 0 {
		b = c.Bans.Append(b)
	}
	if tally {
		b = codec.AppendBytes(c.Markers.Append(c.Mixed.Append(c.Counts.append(b, true))), c.Summary)
	}
	if flags&contextEpoch != 0 {
		b = codec.AppendUint(codec.AppendUint(b, c.Epoch.Generation), c.Epoch.Salvage)
	}
	if flags&contextFirsts != 0 {
		b = codec.AppendList(b, c.Firsts, First.append)
	}
	if flags&contextAncestry != 0 {
		b = codec.AppendBytes(b, c.Ancestry)
	}
	return b
}

// ParseContext reads what Context.Append wrote.
func ParseContext(b []byte) (Context, error) {
	r := codec.NewReader(b)
	c := ReadContext(r)
	return c, r.Done()
}

// ReadContext is ParseContext for one that is followed by more.
func ReadContext(r *codec.Reader) (c Context) {
	flags := r.Uint()
	c.Seen, c.Sealed = readDotSet(r), flags&contextSealed != 0
	seenRange := func(r *codec.Reader) Range {
		if i := r.Uint(); i < uint64(len(c.Seen)) {
			return c.Seen[i]
		}
		r.Fail()
		return Range{}
	}
	c.Needs = codec.ReadList(r, 2, func(r *codec.Reader) Dot {
		need, below := seenRange(r).Last(), r.Uint()
		if below >= need.Counter {
			r.Fail()
		}
		return Dot{need.Origin, need.Counter - below}
	})
	if flags&contextMark != 0 {
		c.Mark = ReadHead(r)
	}
	if flags&contextHorizon != 0 {
		c.Horizon = Horizon{Baseline: readBaselineName(r), Floor: r.Int()}
		c.Horizon.Exceptions = codec.ReadList(r, 1, func(r *codec.Reader) Origin { return seenRange(r).Origin })
	}
	if flags&contextExcept != 0 {
		c.Except = readDotSet(r)
	}
	if flags&contextBans != 0 {
		c.Bans = ReadBans(r)
	}
	if flags&contextTally != 0 {
		c.Tally = Tally{ReadCounts(r), ReadCounts(r), ReadCounts(r), string(r.Bytes())}
	}
	if flags&contextEpoch != 0 {
		c.Epoch = Epoch{r.Uint(), r.Uint()}
	}
	if flags&contextFirsts != 0 {
		c.Firsts = codec.ReadList(r, 2*dotBytes, readFirst)
	}
	if flags&contextAncestry != 0 {
		c.Ancestry = string(r.Bytes())
	}
	if rest, found := strings.CutPrefix(c.Ancestry, witnessesTag); found {
		inner := codec.NewReader([]byte(rest))
		c.Witnesses, c.Ancestry = codec.ReadList(inner, dotBytes, ReadDot), string(inner.Rest())
		if inner.Failed() || len(c.Witnesses) == 0 {
			r.Fail()
		}
	}
	var sound bool
	c.Provenance, c.Ancestry, sound = cutProvenance(c.Ancestry, c.Seen)
	if !sound || !c.cutUnshown() || flags >= contextFlagsEnd || !rising(c.Needs, byOrigin) || !slices.IsSortedFunc(c.Horizon.Exceptions, cmp.Compare) {
		r.Fail()
	}
	return c
}
