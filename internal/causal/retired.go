package causal

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"

	"depotledger.example/depot/internal/codec"
)

// Retired gives the last counter of each origin that has been retired, and zero for any other.
// Such an origin may be left out of a clock, so that clocks do not grow with every start.
type Retired interface{ Last(Origin) uint64 }

// Last lets a Clock serve as Retired.
func (c Clock) Last(o Origin) uint64 { return c[o] }

// A Retirement is a permanent edit by which a member lets some of its stable, ended origins leave every clock.
// The edit waits for their last dots, so a clock that covers it covers those, and all that they retired in turn.
type Retirement struct {
	By Dot
	// Ends has each origin's last dot and stamp, in order. It is never empty.
	Ends []Dropped
	// Hashes has the hash of the batch at each end, where that is known. Whatever goes on with the origin must follow it.
	Hashes map[Origin]Hash
}

func (r *Retirement) add(end Dropped, hash Hash) {
	if r.Ends = append(r.Ends, end); hash == 0 {
		return
	} else if r.Hashes == nil {
		r.Hashes = map[Origin]Hash{}
	}
	r.Hashes[end.Dot.Origin] = hash
}

// RetireEdit returns the edit that retires some origins, whose ends are in order.
func RetireEdit(ends []Dropped, hashes map[Origin]Hash) Edit {
	e := Edit{Key: RetireKey, Versionless: true, Value: []byte{plainTag}, Awaits: make([]Awaited, len(ends))}
	for i, end := range ends {
		e.Awaits[i] = Awaited{Dot: end.Dot, Effect: Drops, Stamp: end.Stamp}
		e.Value = hashes[end.Dot.Origin].Append(e.Value)
	}
	return e
}

// Retirement returns what the batch's i-th edit retires, if it is a RetireEdit.
func (b *Batch) Retirement(i int) (r Retirement, retires bool) {
	if b.Edits[i].Key == RetireKey {
		hashes := codec.NewReader(b.Edits[i].Value)
		hashes.Narrow(1) // the tag
		for _, a := range b.Edits[i].Awaits {
			r.add(Dropped{a.Dot, a.Stamp}, ReadHash(hashes))
		}
	}
	r.By = b.Dot(i)
	return r, len(r.Ends) > 0
}

// Append appends r's encoding to b.
func (r Retirement) Append(b []byte) []byte {
	return codec.AppendList(r.By.Append(b), r.Ends, func(end Dropped, b []byte) []byte {
		return r.Hashes[end.Dot.Origin].Append(codec.AppendInt(end.Dot.Append(b), end.Stamp))
	})
}

// ReadRetirement reads what Retirement.Append wrote.
func ReadRetirement(r *codec.Reader) Retirement {
	read := Retirement{By: ReadDot(r)}
	for _, end := range codec.ReadList(r, dotBytes+1+hashBytes, readRetiree) {
		read.add(end.Dropped, end.hash)
	}
	if len(read.Ends) == 0 {
		r.Fail()
	}
	return read
}

func readRetiree(r *codec.Reader) retiree {
	return retiree{Dropped: Dropped{ReadDot(r), r.Int()}, hash: ReadHash(r)}
}

// AppendRetirements appends a list of them.
func AppendRetirements(b []byte, list []Retirement) []byte {
	return codec.AppendList(b, list, Retirement.Append)
}

// ReadRetirements reads what AppendRetirements wrote.
func ReadRetirements(r *codec.Reader) []Retirement {
	return codec.ReadList(r, 2*dotBytes, ReadRetirement)
}

// Retirements is a set of them, indexed by the retired origins. It takes 48 bytes for each, and never changes: With
// returns another that shares most of its memory. The nil set is empty.
type Retirements struct {
	pages   [retiredPages][]retiree // by the origins' random bits, and each in the order of its dots
	ends    Sum                     // of each origin's highest end
	names   Sum                     // of the retirements' own dots
	retired int
}

const retiredPages = 256

// A retiree is one end of a retirement. An origin has several if it went on after it was retired, or if an old disk retired it again.
type retiree struct {
	Dropped
	hash Hash
	by   Dot
}

func (r retiree) compare(other retiree) int {
	return cmp.Or(r.Dot.Compare(other.Dot), r.by.Compare(other.by))
}

// of returns an origin's retirees, the highest last.
func (t *Retirements) of(o Origin) []retiree {
	if t == nil {
		return nil
	}
	page := t.pages[o%retiredPages]
	first := sort.Search(len(page), func(i int) bool { return page[i].Dot.Origin >= o })
	end := first
	for end < len(page) && page[end].Dot.Origin == o {
		end++
	}
	return page[first:end]
}

// End returns the highest dot at which an origin has been retired, and its stamp. Both are zero if it has not been.
func (t *Retirements) End(o Origin) Dropped {
	if retirees := t.of(o); len(retirees) > 0 {
		return retirees[len(retirees)-1].Dropped
	}
	return Dropped{}
}

// Head returns the dot of End, and the hash there.
func (t *Retirements) Head(o Origin) Head {
	if retirees := t.of(o); len(retirees) > 0 {
		last := retirees[len(retirees)-1]
		return Head{last.Dot, last.hash}
	}
	return Head{}
}

// Last implements Retired.
func (t *Retirements) Last(o Origin) uint64 { return t.End(o).Dot.Counter }

// Has reports whether r is in the set.
func (t *Retirements) Has(r Retirement) bool {
	return slices.ContainsFunc(t.of(r.Ends[0].Dot.Origin), func(held retiree) bool { return held.by == r.By })
}

// Checksum is equal for two sets exactly when they have the same retirements.
func (t *Retirements) Checksum() Sum {
	if t == nil {
		return Sum{}
	}
	return t.names
}

// With returns the set with some more retirements, which it may have already.
func (t *Retirements) With(more ...Retirement) *Retirements {
	var with Retirements
	if t != nil {
		with = *t
	}
	var added [retiredPages][]retiree
	seen := make(map[Dot]bool, len(more))
	for _, r := range more {
		if seen[r.By] || t.Has(r) {
			continue
		}
		seen[r.By] = true
		with.names.Raise(r.By, 0)
		for _, end := range r.Ends {
			page := &added[end.Dot.Origin%retiredPages]
			*page = append(*page, retiree{end, r.Hashes[end.Dot.Origin], r.By})
		}
	}
	if len(seen) == 0 {
		return t
	}
	for number, page := range added {
		slices.SortFunc(page, retiree.compare)
		for i, r := range page {
			was := t.Last(r.Dot.Origin)
			if i > 0 && page[i-1].Dot.Origin == r.Dot.Origin {
				was = max(was, page[i-1].Dot.Counter)
			}
			with.ends.Raise(r.Dot, was)
		}
		if len(page) > 0 {
			with.pages[number] = mergeSorted(with.pages[number], slices.Clone(page), retiree.compare, func(r, _ retiree) retiree { return r })
			with.retired += len(page)
		}
	}
	return &with
}

// Len counts the ends of all the retirements.
func (t *Retirements) Len() int {
	if t == nil {
		return 0
	}
	return t.retired
}

func (t *Retirements) all() iter.Seq[retiree] {
	return func(yield func(retiree) bool) {
		for i := 0; t != nil && i < retiredPages; i++ {
			for _, r := range t.pages[i] {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// Select returns the retirements whose own dots are chosen, in the order of those.
func (t *Retirements) Select(chosen func(by Dot) bool) (list []Retirement) {
	ends := map[Dot][]retiree{}
	for r := range t.all() {
		if chosen(r.by) {
			ends[r.by] = append(ends[r.by], r)
		}
	}
	for _, by := range slices.SortedFunc(maps.Keys(ends), Dot.Compare) {
		r := Retirement{By: by}
		for _, end := range slices.SortedFunc(slices.Values(ends[by]), retiree.compare) {
			r.add(end.Dropped, end.hash)
		}
		list = append(list, r)
	}
	return list
}

// Implies reports whether a clock covers d, by itself or through retirements. The clock may be any replica's, of any moment.
// The answer is exact if the set has every retirement that the clock covers, and is otherwise only too often no.
func (t *Retirements) Implies(c Clock, d Dot) bool {
	if c.Covers(d) {
		return true
	} else if d.Counter > t.Last(d.Origin) {
		return false
	}
	seen := map[Dot]bool{}
	for next := []Dot{d}; len(next) > 0; {
		d, next = next[len(next)-1], next[:len(next)-1]
		for _, r := range t.of(d.Origin) {
			if r.Dot.Counter < d.Counter || seen[r.by] {
				continue
			} else if c.Covers(r.by) {
				return true
			}
			seen[r.by], next = true, append(next, r.by)
		}
	}
	return false
}

// Expand returns a copy of a clock, with all that it Implies.
func (t *Retirements) Expand(c Clock) Clock {
	whole := c.Clone()
	if t.Len() == 0 {
		return whole
	}
	byAuthor := map[Origin][]retiree{}
	for r := range t.all() {
		byAuthor[r.by.Origin] = append(byAuthor[r.by.Origin], r)
	}
	for risen := slices.Collect(maps.Keys(c)); len(risen) > 0; {
		author := risen[len(risen)-1]
		risen = risen[:len(risen)-1]
		for _, r := range byAuthor[author] {
			if whole.Covers(r.by) && !whole.Covers(r.Dot) {
				whole.Raise(r.Dot)
				risen = append(risen, r.Dot.Origin)
			}
		}
	}
	return whole
}

// Total counts the edits of a clock and of all the retired origins together.
func (t *Retirements) Total(c Clock) (edits uint64) {
	if t != nil {
		edits = t.ends.Edits
	}
	for o, n := range c {
		edits += n - min(n, t.Last(o))
	}
	return edits
}

// Digest is that of a clock and all the retired origins together.
func (t *Retirements) Digest(c Clock) string {
	var sum Sum
	if t != nil {
		sum = t.ends
	}
	for o, n := range c {
		sum.Raise(Dot{o, n}, t.Last(o))
	}
	return sum.Digest()
}
