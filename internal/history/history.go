// Package history answers questions about the past from an archive's folder: which edits a record has had, and what it
// was at some time. Every answer names the gaps that may affect it.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/remaking"
)

// Why a question has no answer.
var (
	ErrNotArchived = errors.New("no archive keeps the history of that")
	ErrTooEarly    = errors.New("the archive does not go back that far")
	ErrNoBaseYet   = errors.New("the archive is still copying the records of that time; try again")
	ErrTooLarge    = errors.New("the record was too large then to be read from an archive")
)

// fetchesAtOnce is about the tables of a few hours.
const fetchesAtOnce = 24

// gapsMax bounds the gaps that an answer lists. It counts the others.
const gapsMax = 2000

// A Present is what an archive's own replica has.
type Present struct {
	// An edit beyond the Cover has been lost, as when every member is restored from a backup.
	causal.Cover
	// Followed, which has its retired origins, is the clock within which an edit that the folder lacks is a gap.
	Followed causal.Clock
	// Makings says how the writes of an edge's stream have been made.
	Makings func(stream causal.Origin) remaking.Makings
}

// A Gap is consecutive edits of one origin that the archive lacks. They may be of any keys.
type Gap struct {
	causal.Range
	Since, Until table.Time // as folder.View.Bounds gives them
}

// Limits say what an answer may lack.
type Limits struct {
	// Begins is when the archive began to keep the keys that were asked about, or has been trimmed to.
	Begins table.Time
	// Prefixes is nil unless the archive keeps only part of what was asked about. The rest of the limits are of that
	// part.
	Prefixes keyset.Set
	Gaps     []Gap
	// GapEdits counts the edits of all the gaps, and MoreGaps those gaps that are not listed.
	GapEdits uint64
	MoreGaps int
}

// A reader answers one question from one view.
type reader struct {
	Present
	view    *folder.View
	keys    keyset.Set // the part of what was asked about that is archived
	partly  bool       // that is not all of it
	sound   causal.DotSet
	cursors map[*folder.File]*table.Cursor
	lost    map[*folder.File]bool
	// unread are the tables in which it has met damage.
	unread []*folder.File
	// scanning says that it goes from key to key, so that its cursors are at their blocks already.
	scanning bool
	rows     int // that it has been through
}

func newReader(view *folder.View, now Present, asked keyset.Set, exact bool) (*reader, error) {
	r := &reader{Present: now, view: view, cursors: map[*folder.File]*table.Cursor{}, lost: map[*folder.File]bool{}}
	for _, base := range slices.Backward(view.Bases) {
		if r.keys = asked.Meet(base.Prefixes); len(r.keys) > 0 && (!exact || base.HasKeys(asked)) {
			r.partly = !base.HasKeys(asked)
			return r, nil
		}
	}
	return nil, ErrNotArchived
}

func (r *reader) cursor(file *folder.File) *table.Cursor {
	c := r.cursors[file]
	if c == nil {
		c = file.Cursor()
		r.cursors[file] = c
	}
	return c
}

// fetch has the cursors of some tables read their blocks of a position all at once, so that the disk's waits overlap.
// Each keeps its block, and the seek that follows meets any error again.
func (r *reader) fetch(tables []*folder.File, p table.Position) {
	var reads errgroup.Group
	reads.SetLimit(fetchesAtOnce)
	for _, t := range tables {
		c := r.cursor(t)
		reads.Go(func() error { c.SeekBefore(p); return nil })
	}
	_ = reads.Wait()
}

// check returns the error that has stopped a cursor, unless that is damage, which the answer names as a gap.
func (r *reader) check(file *folder.File) error {
	err := r.cursor(file).Err()
	if err == nil || !r.view.NoteError(file, err) {
		return err
	} else if !slices.Contains(r.unread, file) {
		r.unread = append(r.unread, file)
	}
	return nil
}

// counts reports whether a row is the archive's one copy of its edit.
func (r *reader) counts(file *folder.File, row *table.Row) bool {
	if !file.Damaged() {
		return true
	} else if r.sound == nil {
		r.sound = r.view.Runs.Dots()
	}
	return !r.sound.Has(row.Dot)
}

// hasLost reports whether a table has edits that the cluster no longer has.
func (r *reader) hasLost(file *folder.File) bool {
	lost, known := r.lost[file]
	if !known {
		lost = slices.ContainsFunc(file.Dots, func(run causal.Range) bool { return !r.Covers(run.Last()) })
		r.lost[file] = lost
	}
	return lost
}

// firstBase returns the oldest that has the keys.
func (r *reader) firstBase() *folder.File {
	return r.view.Bases[slices.IndexFunc(r.view.Bases, func(base *folder.File) bool { return base.HasKeys(r.keys) })]
}

// limits returns the gaps after a base that may have edits between two times. It comes after all the reading.
func (r *reader) limits(base *folder.File, since, until table.Time) Limits {
	answers := func(t *folder.File) bool { return t.HasKeys(r.keys) && !t.Damaged() && !slices.Contains(r.unread, t) }
	runs := r.view.Runs
	if slices.ContainsFunc(r.view.Tables, func(t *folder.File) bool { return !answers(t) }) {
		runs = nil
		for _, t := range r.view.Tables {
			if answers(t) {
				runs = append(runs, t.Runs...)
			}
		}
		runs = table.NewRuns(runs...)
	}
	l := Limits{Begins: r.firstBase().Base.Time}
	if r.partly {
		l.Prefixes = r.keys
	}
	for _, lacked := range folder.DotsOf(r.Followed.Beyond(base.Base.Clock)).Without(runs.Dots()) {
		lacked.After = max(lacked.After, base.Base.Clock[lacked.Origin])
		if lacked.After >= lacked.Through {
			continue
		} else if after, before := r.view.Bounds(lacked, runs); after <= until && before >= since {
			l.Gaps, l.GapEdits = append(l.Gaps, Gap{lacked, after, before}), l.GapEdits+lacked.Through-lacked.After
		}
	}
	slices.SortStableFunc(l.Gaps, func(a, b Gap) int { return cmp.Compare(b.Until, a.Until) })
	l.MoreGaps = max(0, len(l.Gaps)-gapsMax)
	l.Gaps = l.Gaps[:len(l.Gaps)-l.MoreGaps]
	return l
}

func tooEarly(begins table.Time) error {
	return fmt.Errorf("%w: it begins at %s", ErrTooEarly, begins.UTC().Format(time.RFC3339Nano))
}
