package store

import (
	"errors"
	"io"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/wide"
)

// chainMax is how many changes a record may gather before it is worth rewriting whole.
const chainMax = 32

var parsers = sync.Pool{New: func() any { return new(causal.Parser) }}

// A mergeOperator folds changes, and drops the ancestors of what is stable.
type mergeOperator struct{ Progress }

// stable also knows that an origin which has a version here, and has left the clock, is retired (R17).
func (f mergeOperator) stable(d causal.Dot) bool {
	return f.Watermark.Covers(d) || f.retired.Edits > 0 && f.Clock[d.Origin] == 0
}

// operatorUnder goes by the watermark in a flush's metadata, since a crash may lose any later one (R10).
func operatorUnder(metadata []byte) lsm.MergeOperator {
	return mergeOperator{progressOf(metadata)}.fold
}

// fold is an lsm.MergeOperator. Only records have changes: all else is set whole.
func (f mergeOperator) fold(b []byte, changes [][]byte, whole bool) (_ []byte, unread error) {
	if len(changes) == 1 && causal.OnlyAdds(changes[0]) { // as most of a transfer does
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
		if i == 0 {
			folded = change
		} else {
			change.Inherit(folded.Adds)
			folded = folded.Then(change)
		}
		if whole {
			// Concurrent edits remove the same dot, and only one of them finds it.
			folded.Removes, folded.Cuts = folded.Removes[:0], folded.Cuts[:0]
		}
	}
	if whole {
		// Nobody needs a stable version's ancestors (R10), and they are a tenth of the disk.
		for i := range folded.Adds {
			if v := &folded.Adds[i]; len(v.Ancestors) > 0 && f.stable(v.Dot) {
				v.ForgetAncestors()
			}
		}
	}
	if folded.Empty() {
		return b, unread
	}
	return folded.Append(b), unread
}

// longForm is how the tree keeps wide records.
var longForm = &lsm.LongForm{ShortBytesMax: wide.NarrowBytesMax, Lengthen: lengthen, OperatorUnder: func([]byte) lsm.LongOperator { return foldWide }}

func lengthen(narrow []byte) ([]byte, error) {
	c, err := new(causal.Parser).Change(narrow)
	return wide.Append(make([]byte, 0, len(narrow)*5/4), c), damaged("record", err)
}

func foldWide(out io.Writer, changes []lsm.Operand, whole bool) ([]byte, error) {
	r, w := wide.NewReader(operands(changes)), wide.Writer{Out: out}
	for r.Next() {
		c := r.Load()
		if whole {
			c.Removes, c.Cuts = nil, nil
		}
		if err := w.Add(c); err != nil {
			return nil, err
		}
	}
	narrow, err := w.Close()
	return narrow, errors.Join(err, readError(r.Err()))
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
