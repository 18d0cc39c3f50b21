package folder

import (
	"context"
	"io"
	"iter"
	"slices"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
)

// A Part is some of a record, whose values are decoded.
type Part struct {
	Key string
	causal.Record
}

// Mark makes a base with no records yet. History begins at the first, and later edits are kept under its prefixes.
func (f *Folder) Mark(ctx context.Context, prefixes keyset.Set, at table.Time, clock causal.Clock) error {
	return f.writeBase(ctx, table.Header{Prefixes: prefixes, Base: &table.Base{Time: at, Clock: clock}}, nil)
}

// Complete puts a base in the place of its mark. The parts are in the order of their keys.
func (f *Folder) Complete(ctx context.Context, prefixes keyset.Set, at table.Time, clock causal.Clock,
	parts iter.Seq2[Part, error]) error {
	header := table.Header{Prefixes: prefixes, Base: &table.Base{Time: at, Clock: clock, Whole: true}}
	return f.writeBase(ctx, header, parts)
}

func (f *Folder) writeBase(ctx context.Context, h table.Header, parts iter.Seq2[Part, error]) error {
	file, err := f.create(ctx, func(out io.Writer) error {
		w := table.NewWriter(out, h)
		if parts == nil {
			return w.Finish()
		}
		var row table.Row
		for part, err := range parts {
			if err != nil {
				return err
			} else if row.Time++; part.Key != row.Key {
				row.Key, row.Time = part.Key, 0
			}
			part.Gone, part.Floor = nil, 0
			row.Fold = part.Change().Append(row.Fold[:0])
			if err := w.Add(&row); err != nil {
				return err
			}
		}
		return w.Finish()
	}, nil)
	if err == nil {
		f.replace(nil, file)
	}
	return err
}

// Trim removes what no reader of the time from a cutoff on needs: the bases before the last readable one that is no
// later, and the tables that all the others cover. It also removes the damaged tables whose edits have all come again.
func (f *Folder) Trim(cutoff table.Time) {
	c := f.now()
	first := 0
	for i, base := range c.bases {
		if base.Base.Time <= cutoff && base.Readable() {
			first = i
		}
	}
	gone, kept := slices.Clone(c.bases[:first]), c.bases[first:]
	for _, t := range c.tables {
		expired := len(kept) > 0 &&
			!slices.ContainsFunc(kept, func(base *File) bool { return t.CoverageBy(base) != CoversAll })
		if expired || t.damaged && len(f.Needs(t.Dots)) == 0 {
			gone = append(gone, t)
		}
	}
	if len(gone) > 0 {
		f.replace(gone, nil)
	}
}

// Bases returns the present ones, oldest first. Only their headers may be read.
func (f *Folder) Bases() []*File { return f.now().bases }

// BytesSince returns the size of the tables that have edits which a base lacks.
func (f *Folder) BytesSince(base *File) (bytes int64) {
	for _, t := range f.now().tables {
		if t.CoverageBy(base) != CoversAll {
			bytes += t.Size
		}
	}
	return bytes
}

// Size returns that of all the files.
func (f *Folder) Size() (bytes int64) {
	for _, file := range f.now().files() {
		bytes += file.Size
	}
	return bytes
}

// DropBasesAfter removes the bases that a wrong clock has dated in the future, if an earlier one can stand in for them.
func (f *Folder) DropBasesAfter(future table.Time) {
	bases := f.now().bases
	i := slices.IndexFunc(bases, func(base *File) bool { return base.Base.Time > future })
	if i > 0 && slices.ContainsFunc(bases[:i], (*File).Readable) {
		f.replace(bases[i:], nil)
	}
}
