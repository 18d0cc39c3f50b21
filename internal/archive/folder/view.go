package folder

import (
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/storage/disk"
)

// A View is a folder at one moment. It keeps that moment's files open until it is closed.
type View struct {
	Tables []*File // by their latest edits, the latest first, but those in memory come before all
	Bases  []*File // oldest first
	// Runs are those of the sound tables.
	Runs table.Runs

	folder *Folder
	held   []*File
}

func (f *Folder) viewFiles() *View {
	f.changing.Lock()
	defer f.changing.Unlock()
	return f.viewOf(f.now())
}

// viewOf needs changing.
func (f *Folder) viewOf(c *contents) *View {
	v := &View{Tables: c.tables, Bases: c.bases, Runs: c.runs, folder: f, held: c.files()}
	for _, file := range v.held {
		file.holds.Add(1)
	}
	return v
}

// View returns the present one. Of the rows that are in memory, it has only those of the chosen keys.
func (f *Folder) View(chosen func(stored string) bool) *View {
	if chosen == nil {
		return f.ViewRows(nil)
	}
	return f.ViewRows(func(row *table.Row) bool { return chosen(row.Key) })
}

// ViewRows is View for a reader that needs only some of a key's rows.
func (f *Folder) ViewRows(chosen func(*table.Row) bool) *View {
	f.changing.Lock()
	f.mu.Lock()
	v := f.viewOf(f.contents)
	var headers []table.Header
	var rows [][]table.Row
	for _, m := range f.memtables() {
		headers, rows = append(headers, m.header()), append(rows, m.rows)
	}
	f.mu.Unlock()
	f.changing.Unlock()
	for i, h := range headers {
		var some []table.Row
		for j := 0; chosen != nil && j < len(rows[i]); j++ {
			if chosen(&rows[i][j]) {
				some = append(some, rows[i][j])
			}
		}
		v.Tables = slices.Insert(slices.Clip(v.Tables), 0, &File{Table: table.InMemory(h, some), Dots: h.Runs.Dots()})
		v.Runs = table.NewRuns(slices.Concat(v.Runs, h.Runs)...)
	}
	return v
}

// Close lets go of the files.
func (v *View) Close() {
	for _, file := range v.held {
		file.release()
	}
}

// A Coverage says how much of a table a base has had.
type Coverage uint8

// The coverages. A table has some of both only after a crash, or if it came from another archive.
const (
	CoversNone Coverage = iota
	CoversSome
	CoversAll
)

// CoverageBy returns how many of a table's edits a base's clock covers.
func (f *File) CoverageBy(base *File) Coverage {
	if known, ok := f.covers.Load(base.Base.Time); ok {
		return known.(Coverage)
	}
	some, all := false, true
	for _, r := range f.Dots {
		had := base.Base.Clock[r.Origin]
		some, all = some || had > r.After, all && had >= r.Through
	}
	coverage := CoversNone
	if all {
		coverage = CoversAll
	} else if some {
		coverage = CoversSome
	}
	f.covers.Store(base.Base.Time, coverage)
	return coverage
}

// HasKeys reports whether the file has the rows of all the keys of a set.
func (f *File) HasKeys(keys keyset.Set) bool {
	return !slices.ContainsFunc(keys, func(prefix string) bool { return !f.Prefixes.Has(prefix) })
}

// Readable reports whether a base has its records.
func (f *File) Readable() bool { return f.Base.Whole && !f.damaged }

// NoteError is told of an error in reading one of the view's files, and reports whether that is damage. The file then
// no longer answers for its edits. The new name must be durable before another has them, or a start would keep this
// one.
func (v *View) NoteError(file *File, err error) (damage bool) {
	f := v.folder
	if damage = errors.Is(err, disk.ErrDamaged); !damage || file.damaged || file.handle == nil {
		return damage
	}
	name := file.name + damagedSuffix
	if f.opts.FS.Rename(f.path(file.name), f.path(name)) != nil { // it has gone, or the next reader tries again
		return true
	}
	f.opts.OnDamage(fmt.Errorf("%s: %w", file.name, err))
	if marked, err := f.open(name); err != nil {
		f.replace([]*File{file}, nil)
	} else if disk.SyncDir(f.opts.FS, f.opts.Dir) == nil {
		f.replace([]*File{file}, marked)
	} else {
		marked.release()
	}
	return true
}

// An Era is the edits that one base is the latest not to cover.
type Era struct {
	Prefixes keyset.Set
	// Gaps are those of them that a clock covers, and that the archive lacks.
	Gaps causal.DotSet
}

// Eras returns those that have gaps, the latest first. The clock has its retired origins.
func (v *View) Eras(clock causal.Clock) (eras []Era) {
	lacked := DotsOf(clock).Without(v.Runs.Dots())
	for i := len(v.Bases) - 1; i >= 0 && len(lacked) > 0; i-- {
		gaps := lacked.Without(DotsOf(v.Bases[i].Base.Clock))
		if len(gaps) > 0 {
			eras, lacked = append(eras, Era{v.Bases[i].Prefixes, gaps}), lacked.Without(gaps)
		}
	}
	return eras
}

// Bounds returns the times between which the edits of a gap were made. The first is zero if nothing is known of it,
// and the second is table.Never if it may be the present.
func (v *View) Bounds(gap causal.Range, runs table.Runs) (after, before table.Time) {
	before = table.Never
	if run, found := runs.Find(causal.Dot{Origin: gap.Origin, Counter: gap.After}); found {
		after = run.Latest
	}
	if run, found := runs.Find(causal.Dot{Origin: gap.Origin, Counter: gap.Through + 1}); found {
		before = run.Earliest
	}
	for _, base := range v.Bases {
		if base.Base.Clock.Covers(gap.Last()) {
			before = min(before, base.Base.Time)
		}
	}
	return min(after, before), before
}

// Needs returns those of some dots that belong in the archive, and are not safely on its disk.
func (f *Folder) Needs(dots causal.DotSet) causal.DotSet {
	c := f.now()
	var unknown []causal.Range
	for _, r := range dots.Without(c.dots) {
		r.After = max(r.After, c.floor[r.Origin])
		unknown = append(unknown, r)
	}
	return causal.NewDotSet(unknown...)
}
