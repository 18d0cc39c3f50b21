// Package folder keeps the files of one archive: tables of edits, and the bases that past states are worked out from.
//
// It has no manifest. Each file says what it holds and arrives by a rename, so whatever a crash leaves is an archive.
// Nothing records a gap either: that is any edit which a clock covers, some base does not, and no table has.
package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	tablePattern, basePattern = "edits-%016x", "base-%016x"
	// damagedSuffix ends the name of a table that has a bad block, and unreadableSuffix of one that cannot be opened.
	damagedSuffix, unreadableSuffix = ".damaged", ".unreadable"
)

// Options says where a folder is and how it behaves.
type Options struct {
	FS  vfs.FS
	Dir string
	// HasRoom is asked as a file grows. Once it says no, that file is given up with disk.ErrNoRoom.
	HasRoom  func() bool
	OnDamage func(error)
}

// A Folder is safe for concurrent use.
type Folder struct {
	opts     Options
	unpacker *zstd.Decoder
	numbered atomic.Uint64 // the last table's
	taken    atomic.Uint64
	flushing signal.Mutex
	// changing is held to change the files, and to take a hold on them. Nothing waits for a sync under it.
	changing sync.Mutex

	mu       sync.Mutex // is taken after changing
	contents *contents
	live     *Memtable   // or nil
	frozen   []*Memtable // oldest first
	pass     table.Pass
}

// A File is a table or a base on the disk.
type File struct {
	*table.Table
	Dots causal.DotSet

	name    string
	handle  vfs.File
	holds   atomic.Int64 // by the folder, and by views
	damaged bool
	merging bool     // needs changing
	clearOf sync.Map // the names of erasures
	covers  sync.Map // a Coverage for each base, by its time
}

// Damaged reports whether a block is known to be bad. Its edits are then wanted again, so other tables may have them
// too.
func (f *File) Damaged() bool { return f.damaged }

func (f *File) release() {
	if f.handle != nil && f.holds.Add(-1) == 0 {
		_ = f.handle.Close() // it was only read
	}
}

// contents are the files at one moment, and never change.
type contents struct {
	tables []*File // by their latest edits, the latest first
	bases  []*File // oldest first
	// runs and dots are those of the sound tables, and floor covers what every base does.
	runs  table.Runs
	dots  causal.DotSet
	floor causal.Clock
}

func newContents(files []*File) *contents {
	c := &contents{}
	var runs []table.Run
	for _, f := range files {
		if f.Base != nil {
			c.bases = append(c.bases, f)
		} else if c.tables = append(c.tables, f); !f.damaged {
			runs = append(runs, f.Runs...)
		}
	}
	slices.SortFunc(c.tables, func(a, b *File) int { return cmp.Compare(b.Latest, a.Latest) })
	slices.SortFunc(c.bases, func(a, b *File) int { return cmp.Compare(a.Base.Time, b.Base.Time) })
	c.runs = table.NewRuns(runs...)
	c.dots = c.runs.Dots()
	for i, base := range c.bases {
		if i == 0 {
			c.floor = base.Base.Clock.Clone()
		}
		c.floor.Meet(base.Base.Clock)
	}
	return c
}

func (c *contents) files() []*File { return slices.Concat(c.tables, c.bases) }

// Open opens the folder in opts.Dir, or makes it.
func Open(opts Options) (*Folder, error) {
	f := &Folder{opts: opts, unpacker: table.NewUnpacker(), flushing: signal.NewMutex(), contents: &contents{}}
	if err := disk.MakeDir(opts.FS, opts.Dir); err != nil {
		return nil, err
	}
	names, err := opts.FS.List(opts.Dir)
	var files []*File
	for i := 0; i < len(names) && err == nil; i++ {
		var file *File
		if file, err = f.recover(names[i]); file != nil {
			files = append(files, file)
		}
	}
	if f.contents = newContents(files); err != nil {
		f.Close()
		return nil, err
	}
	f.replace(f.contents.superseded(), nil)
	return f, nil
}

// recover returns the file of a name that a start has found, or nil if that is of no use.
func (f *Folder) recover(name string) (*File, error) {
	var number uint64
	if _, err := fmt.Sscanf(name, tablePattern, &number); err == nil {
		f.numbered.Store(max(f.numbered.Load(), number))
	} else if _, err := fmt.Sscanf(name, basePattern, &number); err != nil {
		return nil, nil
	}
	if strings.HasSuffix(name, disk.TempSuffix) {
		_ = f.opts.FS.Remove(f.path(name)) // or the next start does
		return nil, nil
	} else if strings.HasSuffix(name, unreadableSuffix) {
		return nil, nil
	}
	file, err := f.open(name)
	if errors.Is(err, disk.ErrDamaged) || disk.BadInode(err) {
		f.opts.OnDamage(fmt.Errorf("%s: %w", name, err))
		_ = f.opts.FS.Rename(f.path(name), f.path(name+unreadableSuffix)) // or the next start finds the same
		return nil, nil
	}
	return file, err
}

// superseded returns the inputs of any merge that a crash has left beside its output.
func (c *contents) superseded() (inputs []*File) {
	var kept causal.DotSet
	largestFirst := func(a, b *File) int { return cmp.Compare(Count(b.Dots), Count(a.Dots)) }
	for _, t := range slices.SortedFunc(slices.Values(c.tables), largestFirst) {
		if len(t.Dots.Without(kept)) == 0 {
			inputs = append(inputs, t)
		} else if !t.damaged {
			kept = kept.Union(t.Dots)
		}
	}
	return inputs
}

func (f *Folder) path(name string) string { return f.opts.FS.PathJoin(f.opts.Dir, name) }

func (f *Folder) open(name string) (*File, error) {
	handle, err := f.opts.FS.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	file := &File{name: name, handle: handle, damaged: strings.HasSuffix(name, damagedSuffix)}
	info, err := handle.Stat()
	if err == nil {
		file.Table, err = table.Open(handle, info.Size(), f.unpacker)
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	file.Dots = file.Runs.Dots()
	file.holds.Store(1)
	return file, nil
}

// Close lets go of the files, and of all that has not been flushed. Views stay open.
func (f *Folder) Close() {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.mu.Lock()
	files := f.contents.files()
	f.contents, f.live, f.frozen = &contents{}, nil, nil
	f.mu.Unlock()
	for _, file := range files {
		file.release()
	}
}

func (f *Folder) now() *contents {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.contents
}

// replace takes some files out of the folder and removes them, and puts another in unless that is nil. A memtable may
// go in the same step. The removals need no sync: a file that comes back is found needless again.
func (f *Folder) replace(gone []*File, added *File, flushed ...*Memtable) {
	f.changing.Lock()
	var files, left []*File
	for _, file := range f.now().files() {
		if slices.Contains(gone, file) || added != nil && file.name == added.name {
			left = append(left, file)
		} else {
			files = append(files, file)
		}
	}
	if added != nil {
		files = append(files, added)
	}
	next := newContents(files)
	f.mu.Lock()
	f.contents = next
	f.frozen = slices.DeleteFunc(slices.Clone(f.frozen), func(m *Memtable) bool { return slices.Contains(flushed, m) })
	f.mu.Unlock()
	f.changing.Unlock()
	for _, file := range left {
		if added == nil || file.name != added.name {
			_ = f.opts.FS.Remove(f.path(file.name)) // or the next start does
		}
		file.release()
	}
}

// create durably makes a file, which is not yet among the contents. It reads it back first, since others will go for
// it.
func (f *Folder) create(ctx context.Context, fill func(io.Writer) error,
	accept func(*File) error) (_ *File, err error) {
	name := fmt.Sprintf(tablePattern, f.numbered.Add(1))
	temp := name + disk.TempSuffix
	if !f.opts.HasRoom() {
		return nil, disk.ErrNoRoom
	}
	out, err := f.opts.FS.Create(f.path(temp))
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = f.opts.FS.Remove(f.path(temp)) // or the next start does
		}
	}()
	out = vfs.WriteBehind(out, roomStep)
	if err = fill(&guardedWriter{ctx: ctx, out: out, hasRoom: f.opts.HasRoom}); err == nil {
		err = out.Sync()
	}
	if err = cmp.Or(err, out.Close()); err != nil {
		return nil, err
	}
	file, err := f.open(temp)
	if err != nil {
		return nil, err
	} else if file.name = name; file.Base != nil {
		file.name = fmt.Sprintf(basePattern, file.Base.Time)
	}
	if err = file.Verify(ctx.Err); err == nil && accept != nil {
		err = accept(file)
	}
	if err == nil {
		err = f.opts.FS.Rename(f.path(temp), f.path(file.name))
	}
	if err == nil {
		if err = disk.SyncDir(f.opts.FS, f.opts.Dir); err != nil && file.Base == nil {
			temp = file.name // its edits will be written again
		}
	}
	if err != nil {
		file.release()
		return nil, err
	}
	return file, nil
}

// roomStep is how far a file grows between two questions about room.
const roomStep = 1 << 20

// A guardedWriter fails once its context has ended, or the disk has no room.
type guardedWriter struct {
	ctx       context.Context
	out       io.Writer
	hasRoom   func() bool
	unchecked int
}

func (w *guardedWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	} else if w.unchecked += len(data); w.unchecked >= roomStep {
		if w.unchecked = 0; !w.hasRoom() {
			return 0, disk.ErrNoRoom
		}
	}
	return w.out.Write(data)
}

// DotsOf returns all that a clock covers.
func DotsOf(c causal.Clock) causal.DotSet {
	ranges := make([]causal.Range, 0, len(c))
	for origin := range maps.Keys(c) {
		ranges = append(ranges, causal.Range{Origin: origin, Through: c[origin]})
	}
	return causal.NewDotSet(ranges...)
}

// Common returns the dots that are in both sets.
func Common(a, b causal.DotSet) causal.DotSet { return a.Without(a.Without(b)) }

// Count counts some dots.
func Count(dots causal.DotSet) (n uint64) {
	for _, r := range dots {
		n += r.Through - r.After
	}
	return n
}
