package folder

import (
	"context"
	"errors"
	"io"
	"slices"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/storage/vfs"
)

// ErrUnasked refuses a file from another archive that is not what was asked for.
var ErrUnasked = errors.New("another archive has sent a table that was not asked for")

// CopyEdits writes a table of those wanted edits that one sound table has, or nothing if none has any for all the keys.
func (f *Folder) CopyEdits(out io.Writer, wanted causal.DotSet, prefixes keyset.Set, rest func()) error {
	v := f.viewFiles()
	defer v.Close()
	for _, t := range v.Tables {
		runs := t.Runs.Within(wanted)
		if len(runs) == 0 || t.damaged || !t.HasKeys(prefixes) {
			continue
		} else if slices.Equal(runs, t.Runs) && slices.Equal(prefixes, t.Prefixes) {
			return v.copyWhole(out, t, rest)
		}
		chosen := func(row *table.Row) bool { return wanted.Has(row.Dot) && Keeps(prefixes, row.Key) }
		return v.merge(out, table.Header{Prefixes: prefixes, Runs: runs}, []*File{t}, chosen, rest)
	}
	return nil
}

// CopyBase writes the latest readable base that is before a time, or nothing if there is none.
func (f *Folder) CopyBase(out io.Writer, before table.Time, rest func()) error {
	v := f.viewFiles()
	defer v.Close()
	for _, base := range slices.Backward(v.Bases) {
		if base.Readable() && base.Base.Time < before {
			return v.copyWhole(out, base, rest)
		}
	}
	return nil
}

// copyWhole checks the file first. The receiver would find any damage too, but would then ask for the same file for
// ever.
func (v *View) copyWhole(out io.Writer, file *File, rest func()) error {
	if err := file.Verify(func() error { rest(); return nil }); err != nil {
		v.NoteError(file, err)
		return err
	}
	_, err := io.Copy(out, io.NewSectionReader(file.handle, 0, file.Size))
	return err
}

// TakeEdits adds what CopyEdits wrote. Nothing else may add the wanted edits meanwhile.
func (f *Folder) TakeEdits(ctx context.Context, in io.Reader, wanted causal.DotSet) error {
	return f.take(ctx, in, func(file *File) bool {
		return file.Base == nil && len(file.Dots) > 0 && len(file.Dots.Without(wanted)) == 0
	})
}

// TakeBase adds what CopyBase wrote. The edits since that base are then gaps, until they have been fetched too.
func (f *Folder) TakeBase(ctx context.Context, in io.Reader, before table.Time) error {
	return f.take(ctx, in, func(file *File) bool {
		return file.Base != nil && file.Base.Whole && file.Base.Time < before
	})
}

func (f *Folder) take(ctx context.Context, in io.Reader, asked func(*File) bool) error {
	file, err := f.create(ctx, func(out io.Writer) error {
		_, err := io.Copy(out, in)
		return err
	}, func(file *File) error {
		if !asked(file) {
			return ErrUnasked
		}
		return nil
	})
	if err == nil {
		f.taken.Add(1)
		f.replace(nil, file)
	}
	return err
}

// Scrub reads every file from the disk, so that damage is found while another archive still has a good copy.
// It calls rest after each block, and stops at its error.
func (f *Folder) Scrub(rest func() error) error {
	for _, file := range f.now().files() {
		v := f.viewFiles() // one at a time, so that no file which has been merged stays on the disk for long
		var err error
		if slices.Contains(v.held, file) && !file.damaged {
			vfs.Uncache(file.handle)
			if err = file.Verify(rest); err != nil && v.NoteError(file, err) {
				err = nil
			}
		}
		if v.Close(); err != nil {
			return err
		}
	}
	return nil
}
