package folder

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/disk"
)

// An Erasure chooses the values of some keys that a clock covers. A table goes on answering for their dots, so they
// make no gap. Deletes and offsets stay, since a later increment is counted from those.
type Erasure struct {
	// Name is another for every other erasure.
	Name string
	// Has passes a run of the clients' keys, which begins at First.
	First string
	Has   func(key string) bool
	Clock causal.Clock // with the retired origins
	// It also chooses the values from up to its Stamp that the member has lost, as when all have been restored.
	Stamp     int64
	Delivered func(causal.Origin) uint64
}

func (e *Erasure) chooses(d causal.Dot, stamp int64) bool {
	return e.Clock.Covers(d) || stamp <= e.Stamp && d.Counter > e.Delivered(d.Origin)
}

// ErrUnreadable says that the folder has a file which could not be opened, and which nothing removes.
var ErrUnreadable = errors.New("it has files that end in " + unreadableSuffix)

var errBusy = errors.New("a file is being merged, or is damaged")

func (e *Erasure) hasKey(stored string) bool {
	key, kept := ClientKey(stored)
	return kept && e.Has(key)
}

// without returns a row of one of the erasure's keys as it should be, or nil if it should go.
func (e *Erasure) without(row *table.Row, inBase bool) (_ *table.Row, changed bool, _ error) {
	if !inBase && len(row.Value) > 0 && e.chooses(row.Dot, row.Time.Millis()) {
		left, err := offsetsOf(row)
		return left, true, err
	} else if !inBase { // a writer makes its own folds, from the rows that it is given
		return row, false, nil
	}
	change, err := new(causal.Parser).Change(row.Fold)
	all := len(change.Adds)
	change.Adds = slices.DeleteFunc(change.Adds, func(v causal.Version) bool { return e.chooses(v.Dot, v.Time) })
	if err != nil || len(change.Adds) == all {
		return row, false, err
	}
	left := *row
	left.Fold = change.Append(nil)
	return &left, true, nil
}

// offsetsOf returns a delete that has only a row's offsets, or nil if it has none. No later edit repeats those.
func offsetsOf(row *table.Row) (*table.Row, error) {
	b, err := row.Batch()
	if err != nil || len(b.Edits[0].Offsets) == 0 {
		return nil, err
	}
	left, e := *row, causal.Edit{Tombstone: true, Offsets: b.Edits[0].Offsets}
	left.Value, left.Awaits, left.Fold, left.Extras = nil, nil, nil, e.AppendExtras(nil)
	return &left, nil
}

// holds reads the erasure's keys in a file, unless it has been found clear of them before.
func (v *View) holds(ctx context.Context, file *File, e *Erasure) (bool, error) {
	if _, known := file.clearOf.Load(e.Name); known {
		return false, nil
	}
	for _, space := range []string{document.Prefix, ""} {
		c := file.Cursor()
		row := c.Seek(table.Position{Key: space + e.First})
		for ; row != nil && strings.HasPrefix(row.Key, space+e.First) && e.hasKey(row.Key); row = c.Next() {
			if _, changed, err := e.without(row, file.Base != nil); changed || err != nil || ctx.Err() != nil {
				return changed, errors.Join(err, ctx.Err())
			}
		}
		if err := c.Err(); err != nil {
			v.NoteError(file, err)
			return false, err
		}
	}
	file.clearOf.Store(e.Name, true)
	return false, nil
}

// Holds reports whether any file has a value that an erasure chooses.
func (f *Folder) Holds(ctx context.Context, e Erasure) (bool, error) {
	v := f.viewFiles()
	defer v.Close()
	for _, file := range v.held {
		if holds, err := v.holds(ctx, file, &e); holds || err != nil {
			return holds, err
		}
	}
	names, err := f.opts.FS.List(f.opts.Dir)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, unreadableSuffix) }) {
		return false, ErrUnreadable
	}
	return false, err
}

// Taken counts the files that have come from other archives since the folder was opened.
func (f *Folder) Taken() uint64 { return f.taken.Load() }

// Erase writes each file again that has a value which some erasures choose. It calls rest often.
func (f *Folder) Erase(ctx context.Context, erasures []Erasure, rest func()) (failed error) {
	for _, file := range f.now().files() {
		failed = errors.Join(failed, f.eraseIn(ctx, file, erasures, rest))
	}
	return errors.Join(failed, disk.SyncDir(f.opts.FS, f.opts.Dir))
}

func (f *Folder) eraseIn(ctx context.Context, file *File, erasures []Erasure, rest func()) error {
	v := f.viewFiles() // one at a time, so that no file which has been replaced keeps its room for long
	defer v.Close()
	if !slices.Contains(v.held, file) {
		return errBusy
	}
	var found []*Erasure
	for i := range erasures {
		if holds, err := v.holds(ctx, file, &erasures[i]); err != nil {
			return err
		} else if holds {
			found = append(found, &erasures[i])
		}
	}
	if len(found) == 0 {
		return nil
	}
	f.changing.Lock()
	busy := file.merging || file.damaged || !slices.Contains(f.now().files(), file)
	if file.merging = file.merging || !busy; busy {
		f.changing.Unlock()
		return errBusy
	}
	claimed := f.viewOf(f.now())
	f.changing.Unlock()
	defer f.endMerge(claimed, []*File{file})
	clean, err := f.create(ctx, func(out io.Writer) error { return writeWithout(out, file, found, rest) }, nil)
	if err != nil {
		return err
	}
	f.replace([]*File{file}, clean)
	return nil
}

func writeWithout(out io.Writer, file *File, erasures []*Erasure, rest func()) (err error) {
	w, c := table.NewWriter(out, file.Header), file.Cursor()
	for row := c.Seek(table.Position{}); row != nil && err == nil; row = c.Next() {
		for _, e := range erasures {
			if row != nil && err == nil && e.hasKey(row.Key) {
				row, _, err = e.without(row, file.Base != nil)
			}
		}
		if rest(); row != nil && err == nil {
			err = w.Add(row)
		}
	}
	if err = errors.Join(err, c.Err()); err != nil {
		return err
	}
	return w.Finish()
}
