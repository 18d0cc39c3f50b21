package store

import (
	"errors"
	"io"
	"math"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/wide"
)

// chainMax is how many changes a record may gather before it is worth rewriting whole.
const chainMax = 32

// A record keeps goneStoredMax entries of Gone in a table, and goneReadMax while its latest changes are in memory.
// The second is the higher, so that a busy record's contexts seldom need a horizon while all members are present.
const goneStoredMax, goneReadMax = math.MaxInt, math.MaxInt

var parsers = sync.Pool{New: func() any { return new(causal.Parser) }}

// A mergeOperator folds a record's changes.
type mergeOperator struct {
	stable  func(causal.Dot) bool
	goneMax int
	// flushed, unless it is nil, covers only edits that are among the changes of any whole record. The operator then trims those.
	flushed *causal.Frontier
}

// readOperator goes by the latest watermark. The memtable may keep its results, and is flushed with that watermark or a later one.
func (s *Store) readOperator() mergeOperator {
	return mergeOperator{stable: s.stable, goneMax: goneReadMax}
}

// stable reports whether the latest watermark covers d. It does not know of retired origins.
func (s *Store) stable(d causal.Dot) bool { return s.watermark.Load().Covers(d) }

// operatorUnder goes by the progress in a flush's metadata, since a crash may lose any later watermark.
func operatorUnder(metadata []byte) mergeOperator {
	p := progressOf(metadata)
	// An origin that has a version here, and has left the clock, is retired.
	stable := func(d causal.Dot) bool { return p.Watermark.Covers(d) || p.retired.Edits > 0 && p.Clock[d.Origin] == 0 }
	return mergeOperator{stable, goneStoredMax, p.frontier()}
}

// fold is an lsm.MergeOperator. Only records have changes: all else is set whole.
func (m mergeOperator) fold(b []byte, changes [][]byte, whole bool) (_ []byte, unread error) {
	if len(changes) == 1 && causal.OneValue(changes[0]) { // as most of a transfer and a compaction are
		return append(b, changes[0]...), nil
	}
	parser := parsers.Get().(*causal.Parser)
	defer parsers.Put(parser)
	defer parser.Reset()
	var folded causal.Change
	for i, encoded := range changes {
		change, err := parser.Change(encoded)
		if err != nil {
			unread = damaged("record", err)
			continue
		}
		if folded = m.then(folded, change, i == 0); whole {
			// Concurrent edits remove the same dot, and only one of them finds it.
			folded.Removes, folded.Cuts = folded.Removes[:0], folded.Cuts[:0]
		}
	}
	if whole && m.flushed != nil {
		folded.Trim(m.flushed, m.stable)
	}
	if folded.CapGone(m.goneMax); folded.Empty() {
		return b, unread
	}
	return folded.Append(b), unread
}

// then folds in the next change, without its Gone if it is settled. A record that is never
// settled as a whole so remembers only what has gone since the watermark.
func (m mergeOperator) then(folded, next causal.Change, first bool) causal.Change {
	if (len(next.Gone) > 0 || next.Floor != 0) && next.Settled(m.stable) {
		next.ForgetGone()
	}
	if first {
		return next
	}
	return folded.Then(next)
}

// longForm is how the tree keeps wide records.
var longForm = &lsm.LongForm{
	ShortBytesMax: wide.NarrowBytesMax,
	Lengthen:      lengthen,
	OperatorUnder: func(metadata []byte) lsm.LongOperator { return operatorUnder(metadata).foldWide },
}

func lengthen(narrow []byte) ([]byte, error) {
	c, err := new(causal.Parser).Change(narrow)
	return wide.Append(make([]byte, 0, len(narrow)*5/4), c), damaged("record", err)
}

// foldWide is fold for a wide record. The header is written first, so a record that is to be trimmed is read twice.
func (m mergeOperator) foldWide(out io.Writer, changes []lsm.Operand, whole bool) ([]byte, error) {
	r, w := wide.NewReader(operands(changes)), wide.Writer{Out: out}
	more, settled := r.Next(), false
	header := r.Header()
	if whole && m.flushed != nil {
		var err error
		if settled, err = m.trimWide(&header, changes); err != nil {
			return nil, err
		}
	}
	header.CapGone(m.goneMax)
	err := w.Add(causal.Change{Header: header})
	for ; more && err == nil; more = r.Next() {
		c := r.Load()
		if whole {
			c.Removes, c.Cuts = nil, nil
		}
		if !settled || len(c.Adds) > 0 && !c.Adds[0].Tombstone {
			err = w.Add(c)
		}
	}
	if err != nil {
		return nil, err
	}
	narrow, err := w.Close()
	return narrow, errors.Join(err, readError(r.Err()))
}

// trimWide does to a wide record's header what causal.Change.Trim would, and reports whether the record is settled.
func (m mergeOperator) trimWide(header *causal.Header, changes []lsm.Operand) (settled bool, _ error) {
	r, live := wide.NewReader(operands(changes)), map[causal.Origin]bool{}
	for settled = true; (settled || len(header.Bans) > 0) && r.Next(); {
		for _, v := range r.Change().Adds {
			settled, live[v.Dot.Origin] = settled && m.stable(v.Dot), live[v.Dot.Origin] || !v.Tombstone
		}
	}
	if header.TrimBans(m.flushed, func(o causal.Origin) bool { return live[o] }); settled {
		header.ForgetGone()
	}
	return settled, readError(r.Err())
}

func operands(changes []lsm.Operand) []wide.Operand {
	all := make([]wide.Operand, len(changes))
	for i, o := range changes {
		all[i] = wide.Operand(o)
	}
	return all
}

// readError marks as damage an error of a wide.Reader's own.
func readError(err error) error {
	if errors.Is(err, codec.ErrMalformed) {
		return damaged("record", err)
	}
	return err
}
