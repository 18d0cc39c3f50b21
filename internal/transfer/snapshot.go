package transfer

import (
	"context"
	"errors"
	"io"
	"slices"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// A part of a state delta ends at whichever of these comes first. Its values count as they were written.
	PartBytesMax   = 128 << 10
	partRecordsMax = 4096
	// stepRecords are sent or staged between two chances to give way to crews.
	stepRecords = 64
)

// An Ask is what the asker of a state delta has, from one moment (R6).
type Ask struct {
	Clock causal.Clock // which stands for all that its retirements imply
	Full  bool         // a full resync: every key counts as sent
	// TakeHoles says that no sound member can send what the asker lacks, so it will refuse the keys that the sender cannot read.
	TakeHoles bool
	// Split is how far a transfer that is resumed had come within the next record, if it had begun one.
	Split store.Queued `json:"-"`
	// Named are keys to send whatever they hold. The asker adds them once it has seen the offer.
	Named []string `json:"-"`
}

// An Offer describes the snapshot from which a state delta is sent.
type Offer struct {
	Snapshot  string
	Clock     causal.Clock
	Hashes    store.Hashes
	Watermark causal.Clock
	Lives     causal.Lives
	// Retirements are the sender's that the asker is not known to have. The clocks may leave out the origins of any.
	Retirements []causal.Retirement
	Full        bool
	Records     uint64 // about how many the pass reads
	Bytes       int64  // about how much disk the asker needs
	// Holes are the keys that the sender cannot read, in order. They become the asker's holes too.
	Holes store.Ranges
	// Roster and Dictionaries stand in for any records of those in the Holes, and for dictionaries that are retired.
	Roster, Dictionaries [][]byte
	// Checked is Conflicts.Checked of the snapshot. It is nil if the parts list no conflicts, as on link 3.
	Checked causal.Clock `json:",omitempty"`
}

// SameMoment reports whether two offers are of the same records. A sender with a full disk has no snapshot but
// its store, which may have been trimmed between two connections, and no tombstone may go without its watermark (R10).
func (o *Offer) SameMoment(other Offer) bool {
	return o.Clock.Digest() == other.Clock.Digest() && o.Watermark.Digest() == other.Watermark.Digest() &&
		slices.Equal(o.Holes, other.Holes)
}

// A Part is the state delta for the keys after the previous part's, up to and
// including Through, and perhaps the start of the next. The last part covers all the rest.
type Part struct {
	Deltas  causal.Columns // which name origins by the Offer's clock
	Through string
	Last    bool
	Read    int // records that the sender read for it
	Sent    int
	// Conflicts are those of its keys that the sender lists as having one, in order.
	Conflicts []string
}

// A Snapshot is the store at one moment. It stays on the disk, across restarts
// too, until it is dropped.
type Snapshot struct {
	store.Progress
	name  string
	store *store.Store
	holes []store.Range // that were known when it was opened
	// checked is Conflicts.Checked.
	checked causal.Clock

	scheduler *budget.Scheduler
}

// TakeSnapshot makes a snapshot that covers the current clock.
func (t *Transfers) TakeSnapshot(ctx context.Context, name string) (err error) {
	eng := t.eng
	if err := eng.Enter(); err != nil {
		return err
	}
	defer eng.Leave()
	if eng.Volume().Full() {
		return engine.ErrDiskFull
	}
	t.conflicts.Save()
	if err := eng.Barrier(ctx); err != nil {
		return err
	}
	ctx, cancel := eng.Volume().UnlessFull(ctx)
	defer cancel()
	defer context.AfterFunc(eng.Context(), cancel)()
	dir := eng.Path(SnapshotsDir, name)
	// Unlike an edit that was accepted, a snapshot must not wait for space.
	files := disk.Impatient(eng.Volume())
	if !disk.Exists(files, eng.Path(SnapshotsDir)) {
		err = disk.MakeDir(files, eng.Path(SnapshotsDir))
	}
	if err == nil {
		err = eng.Store().Checkpoint(ctx, files, dir)
	}
	if disk.NoSpace(err) || err != nil && disk.NoSpace(context.Cause(ctx)) {
		err = engine.ErrDiskFull
	} else if errors.Is(err, disk.ErrDamaged) {
		err = errors.Join(engine.ErrDamaged, err)
	} else if disk.Unwritable(files, eng.Options().Dir, err) {
		eng.Fail(err)
		err = eng.Explain(err)
	}
	if err != nil {
		return errors.Join(err, t.DropSnapshot(name))
	}
	return nil
}

// Snapshots returns the names of the snapshots on the disk. One that was being
// taken or dropped during a crash is among them, and fails to open.
func (t *Transfers) Snapshots() []string {
	names, _ := t.eng.Volume().List(t.eng.Path(SnapshotsDir)) // there may be no such folder yet
	return names
}

// DropSnapshot removes a snapshot that is not open.
func (t *Transfers) DropSnapshot(name string) error {
	eng := t.eng
	return disk.RemoveGently(eng.Context(), eng.Volume(), eng.Path(SnapshotsDir, name))
}

// OpenSnapshot opens a snapshot for reading. It must be closed. One that a full or failed disk could
// not take is the store as it was last flushed. That lacks only edits that are still in the log.
func (t *Transfers) OpenSnapshot(name string) (*Snapshot, error) {
	eng := t.eng
	dir := eng.Path(SnapshotsDir, name)
	if !disk.Exists(eng.Volume(), dir) && (eng.Volume().Full() || eng.OnlySends()) {
		dir = eng.Path(engine.StoreDir)
	}
	db, err := store.Open(store.Options{
		FS: eng.Volume(), Dir: dir, Memory: eng.Options().Memory / 64, MustExist: true, ReadOnly: true,
		GoneMax: eng.Options().GoneMax, OnDamage: eng.Damage().NoteInSnapshot,
	})
	if err != nil {
		return nil, err
	}
	if db.RetirementsLost() {
		db.SupplyRetirements(eng.Origins().All())
	}
	if db.RetirementsLost() {
		return nil, errors.Join(engine.ErrDamaged, engine.ErrRetirementsLost, db.Close())
	}
	return &Snapshot{
		Progress: db.Progress(), name: name, store: db, holes: db.Holes().Ranges(),
		checked: t.conflicts.Checked(db.Conflicts()), scheduler: eng.Options().Budget.Scheduler(),
	}, nil
}

// Export writes the snapshot's files, each to the writer that next gives. It checks every
// byte on its way, and fails with ErrDamaged unless the copy is whole.
func (s *Snapshot) Export(next func(name string, size int64) (io.Writer, error)) error {
	err := s.store.Export(next)
	if store.IsHole(err) || errors.Is(err, disk.ErrDamaged) {
		return errors.Join(engine.ErrDamaged, err)
	}
	return err
}

// Damaged reports whether the snapshot is known to have a hole among its records.
func (s *Snapshot) Damaged() bool { return len(s.store.Holes().Records()) > 0 }

// Close releases the snapshot, but leaves it on the disk.
func (s *Snapshot) Close() error { return s.store.Close() }

// Offer answers an Ask. An asker that lacks part of the snapshot's watermark
// may hold what a trimmed tombstone deleted, so it gets every key (R11).
func (s *Snapshot) Offer(ask Ask) Offer {
	records, retirements := s.store.Entries(), s.store.Retirements()
	asked := retirements.Expand(ask.Clock)
	lacked := retirements.Select(func(by causal.Dot) bool { return !asked.Covers(by) })
	full, edits := ask.Full || !asked.CoversAll(s.Watermark), asked.Lacks(s.Clock)
	for _, r := range lacked {
		for _, end := range r.Ends { // which is stable, and may have left the watermark
			if origin := end.Dot.Origin; !asked.Covers(end.Dot) {
				if full = true; s.Clock[origin] == 0 {
					edits += end.Dot.Counter - asked[origin]
				}
			}
		}
	}
	changed := min(1, float64(edits)/float64(max(records, 1)))
	return Offer{
		Snapshot:    s.name,
		Clock:       s.Clock,
		Hashes:      s.Hashes,
		Watermark:   s.Watermark,
		Lives:       s.Lives,
		Retirements: lacked,
		Full:        full || s.store.Holes().Overlap(recheckKeys),
		Holes:       s.holes,
		Checked:     s.checked,
		Records:     records,
		Bytes:       int64(changed * float64(s.store.Size())),
	}
}

// keyAfter returns the first possible key after key, or the first of all.
func keyAfter(key string) string {
	if key == "" {
		return ""
	}
	return key + "\x00"
}
