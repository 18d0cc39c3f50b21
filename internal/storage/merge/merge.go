// Package merge is the store's merge operator. It folds any run of a record's changes into one, in either stored
// form, and drops what the watermark has made needless. It does no I/O of its own, so the slow model runs it too.
package merge

import (
	"errors"
	"io"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/wide"
)

// An Operator folds a record's changes.
type Operator struct {
	// Stable must be as durable as the result will be.
	Stable func(causal.Dot) bool
	// GoneMax is how many entries of Gone a result keeps.
	GoneMax int
	// Flushed, unless it is nil, covers only edits that are among the changes of any whole record.
	// The operator then trims such a record.
	Flushed *causal.Frontier
	// DropsSpent lets it trim spent sums too. Every peer must then reconcile what it joins, which release 3.0 does not.
	DropsSpent bool
	// Respell, unless it is nil, gives each version of a whole record in other bytes, which read the same.
	Respell func(causal.Version, causal.Bans) causal.Version
}

// A folding is the memory of one Fold.
type folding struct {
	splicer      causal.Splicer
	folded, next causal.Change
}

var foldings = sync.Pool{New: func() any { return new(folding) }}

// Fold appends the merge of some encoded changes, which are oldest first, to b. whole says that they are all of their
// record's. If one is malformed, it returns the merge of the others and the error.
func (m Operator) Fold(b []byte, changes [][]byte, whole bool) (_ []byte, unread error) {
	// Most of a transfer and a compaction is lone changes with nothing to drop. Whoever reads one parses it, and so finds any damage.
	lone := len(changes) == 1 && m.Respell == nil
	if lone && (whole && m.Flushed == nil && causal.OnlyAdds(changes[0]) || causal.OneValue(changes[0])) {
		return append(b, changes[0]...), nil
	}
	f := foldings.Get().(*folding)
	defer foldings.Put(f)
	if m.Respell != nil {
		return m.foldParsed(b, changes, whole, f)
	}
	rules := causal.SpliceRules{Stable: m.Stable, GoneMax: m.GoneMax, Whole: whole, Trim: m.Flushed != nil}
	if m.DropsSpent {
		rules.Ended = m.Flushed
	}
	if spliced, usual := f.splicer.Merge(b, changes, rules); usual {
		return spliced, nil
	}
	return m.foldParsed(b, changes, whole, f)
}

// foldParsed is Fold for any changes at all.
func (m Operator) foldParsed(b []byte, changes [][]byte, whole bool, f *folding) (_ []byte, unread error) {
	folded, next := &f.folded, &f.next
	folded.Reset()
	var lists causal.Pile
	for i, encoded := range changes {
		if err := next.Parse(encoded); err != nil {
			unread = err
			continue
		}
		lists.Take(&next.Header)
		if m.ForgetSettled(next); i == 0 {
			folded, next = next, folded
		} else {
			folded.Merge(next)
		}
		if whole { // concurrent edits remove the same dot, and only one of them finds it
			folded.Removes, folded.Cuts = folded.Removes[:0], folded.Cuts[:0]
		}
	}
	if lists.Into(folded); whole {
		m.respell(folded.Adds, folded.Bans)
	}
	if whole && m.Flushed != nil {
		if m.DropsSpent && len(folded.Offsets) > 0 && folded.Settled(m.Stable) {
			folded.DropSpent(m.Flushed, m.Stable)
		}
		folded.Trim(m.Flushed, m.Stable)
	}
	if folded.CapGone(m.GoneMax); folded.Empty() {
		return b, unread
	}
	return folded.Append(b), unread
}

func (m Operator) respell(versions []causal.Version, bans causal.Bans) {
	for i := 0; i < len(versions) && m.Respell != nil; i++ {
		versions[i] = m.Respell(versions[i], bans)
	}
}

// ForgetSettled drops the Gone of a change that is about to be folded in, if that change is settled.
// A record that is never settled as a whole so remembers only what has gone since the watermark.
func (m Operator) ForgetSettled(next *causal.Change) {
	if (len(next.Gone) > 0 || next.Floor != 0) && next.Settled(m.Stable) {
		next.ForgetGone()
	}
}

// FoldWide is Fold for a wide record. It returns a result that is small, and writes any other to out.
// The header is written first, so a record that is to be trimmed is read twice.
func (m Operator) FoldWide(out io.Writer, changes []wide.Operand, whole bool) ([]byte, error) {
	r, w := wide.NewReader(changes), wide.Writer{Out: out}
	more, settled := r.Next(), false
	header := r.Header()
	if whole && m.Flushed != nil {
		var err error
		if settled, err = m.trimWide(&header, changes); err != nil {
			return nil, err
		}
	}
	header.CapGone(m.GoneMax)
	err := w.Add(causal.Change{Header: header})
	for ; more && err == nil; more = r.Next() {
		c := r.Load()
		if whole {
			c.Removes, c.Cuts = nil, nil
			m.respell(c.Adds, header.Bans)
		}
		if !settled || len(c.Adds) > 0 && !c.Adds[0].Tombstone {
			err = w.Add(c)
		}
	}
	if err != nil {
		return nil, err
	}
	narrow, err := w.Close()
	return narrow, errors.Join(err, r.Err())
}

// trimWide does to a wide record's header what causal.Change.Trim would, and reports whether the record is settled.
func (m Operator) trimWide(header *causal.Header, changes []wide.Operand) (settled bool, _ error) {
	r, live := wide.NewReader(changes), map[causal.Origin]bool{}
	for settled = true; (settled || len(header.Bans) > 0) && r.Next(); {
		for _, v := range r.Change().Adds {
			settled, live[v.Dot.Origin] = settled && m.Stable(v.Dot), live[v.Dot.Origin] || !v.Tombstone
		}
	}
	if header.TrimBans(m.Flushed, func(o causal.Origin) bool { return live[o] }); settled {
		header.ForgetGone()
	}
	if settled && m.DropsSpent {
		header.DropSpent(m.Flushed, m.Stable)
	}
	return settled, r.Err()
}
