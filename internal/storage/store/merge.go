package store

import (
	"cmp"
	"errors"
	"io"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/merge"
	"depotledger.example/depot/internal/storage/wide"
)

// chainMax is how many changes a record may gather before it is worth rewriting whole.
const chainMax = 32

// A record keeps GoneStoredMax entries of Gone in a table, and goneReadMax while its latest changes are in memory.
// Each in a table adds 14 bytes to every record that is edited during a long absence. The second is the higher, so
// that a busy record's contexts seldom need a horizon while all members are present. See journal/long-absence.md.
const (
	GoneStoredMax = 2
	goneReadMax   = 16
)

// A mergeOperator is a [merge.Operator] in the form that the tree calls.
type mergeOperator merge.Operator

// readOperator goes by the latest watermark. The memtable may keep its results, and is flushed with that watermark or a later one.
func (s *Store) readOperator() mergeOperator {
	return mergeOperator{Stable: s.stable, GoneMax: cmp.Or(s.opts.GoneMax, goneReadMax)}
}

// stable reports whether the latest watermark covers d, or its origin was retired with it.
func (s *Store) stable(d causal.Dot) bool {
	return s.Watermark().Covers(d) || d.Counter <= s.Retirements().Last(d.Origin)
}

// operatorUnder goes by the progress in a flush's metadata, since a crash may lose any later watermark.
func (s *Store) operatorUnder(metadata []byte) mergeOperator {
	p := progressOf(metadata)
	// An origin that has a version here, and has left the clock, is retired.
	stable := func(d causal.Dot) bool {
		return p.Watermark.Covers(d) || p.retirements.Edits > 0 && p.Clock[d.Origin] == 0
	}
	retirements := s.Retirements()
	if retirements.Checksum() != p.retirements { // a later one may cover edits that these tables lack
		retirements = nil
	}
	return mergeOperator{
		Stable: stable, GoneMax: cmp.Or(s.opts.GoneMax, GoneStoredMax), Flushed: p.frontier(retirements),
		DropsSpent: s.opts.Format.Disk() == format.Current,
	}
}

// fold is an lsm.MergeOperator. Only records have changes: all else is set whole.
func (m mergeOperator) fold(b []byte, changes [][]byte, whole bool) ([]byte, error) {
	folded, err := merge.Operator(m).Fold(b, changes, whole)
	return folded, damaged("record", err)
}

// foldWide is an lsm.LongOperator.
func (m mergeOperator) foldWide(out io.Writer, changes []lsm.Operand, whole bool) ([]byte, error) {
	narrow, err := merge.Operator(m).FoldWide(out, operands(changes), whole)
	return narrow, readError(err)
}

// longForm is how the tree keeps wide records.
func (s *Store) longForm() *lsm.LongForm {
	return &lsm.LongForm{
		ShortBytesMax: wide.NarrowBytesMax,
		Lengthen:      lengthen,
		OperatorUnder: func(metadata []byte) lsm.LongOperator { return s.operatorUnder(metadata).foldWide },
	}
}

func lengthen(narrow []byte) ([]byte, error) {
	c, err := new(causal.Parser).Change(narrow)
	return wide.Append(make([]byte, 0, len(narrow)*5/4), c), damaged("record", err)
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
