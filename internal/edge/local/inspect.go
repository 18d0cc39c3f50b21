package local

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/vfs"
)

// An Outbox is that of a data folder at one moment, as an operator reads it. The edge may be running or not.
type Outbox struct {
	folder Folder
	db     *db.DB
	state  *State
	damage error // of the state, which may then lack some streams
}

// An Entry is one operation of an Outbox.
type Entry struct {
	wire.Op
	Label causal.Dot
	Home  string
	Time  time.Time
	// Pending says that the edge has not seen it made. Otherwise it is kept only until every member has it.
	Pending bool
	// SetAside says that it was in doubt, and is kept in place of being made.
	SetAside bool
}

// ReadOutbox opens the outbox in a data folder, and changes nothing there. It must be closed.
func ReadOutbox(files vfs.FS, dir string) (o *Outbox, err error) {
	if used, err := usedByEdge(files, dir); !used {
		return nil, errors.Join(fmt.Errorf("%s is not the data folder of an edge that has run", dir), err)
	}
	o = &Outbox{folder: Folder{files, dir}}
	opts := o.folder.storage(64<<20, 4<<20)
	opts.ReadOnly = true
	const attempts = 5 // a running edge may replace files between the listing and the reading, which looks like damage
	for attempt := 1; ; attempt++ {
		if o.db, err = db.Open(opts); attempt == attempts || err == nil && o.db.Loss() < db.KeptLost {
			break
		} else if err == nil {
			o.Close()
		}
	}
	if err != nil {
		return nil, err
	}
	if o.state, _, o.damage = loadState(o.db); o.db.Loss() == db.KeptLost || o.state.DamagedAt > 0 {
		err := o.state.recount(Tables{o.db.Tree}, func(e outbox.Event) { o.state.Outbox, _ = o.state.Outbox.Step(e) })
		o.damage = errors.Join(o.damage, errors.New("every copy of part of the outbox is damaged"), err)
	}
	return o, nil
}

// Close lets go of the folder's files.
func (o *Outbox) Close() { _ = o.db.Close() } // nothing was written

// Entries yields the operations in the order in which they were written, then those that were set aside, and an error
// for each that cannot be read.
func (o *Outbox) Entries() iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		tables, listed := Tables{o.db.Tree}, o.state.Outbox.Unsettled()
		for op, err := range listed.InOrder(tables) {
			if aside, _ := tables.IsAside(op.Label); aside { // damage there is reported below
				continue
			}
			home := o.state.MemberName(listed[op.Label.Origin].Home)
			if !yield(Entry{op.Op, op.Label, home, time.UnixMilli(op.Time), listed.Pending(op.Label), false}, err) {
				return
			}
		}
		stop := errors.New("the caller wants no more")
		err := Each(o.db.Tree, asideTable.All(), func(key, value []byte) error {
			op, home, err := parseAside(key, bytes.Clone(value))
			if !yield(Entry{op.Op, op.Label, o.state.MemberName(home), time.UnixMilli(op.Time), false, true}, err) {
				return stop
			}
			return nil
		})
		if err == nil {
			err = Each(o.db.Tree, lostTable.All(), func(key, _ []byte) error {
				if label := parseLabel(key); !yield(Entry{Label: label}, fmt.Errorf("read operation %s: %w", label, outbox.ErrLost)) {
					return stop
				}
				return nil
			})
		}
		if err = cmp.Or(err, o.damage); err != nil && err != stop {
			yield(Entry{}, err)
		}
	}
}

// Spares counts the operations that Entries leaves out, since every member has had them.
func (o *Outbox) Spares() (count int) {
	for id, last := range o.state.Outbox.LastSpares() {
		count += int(last - o.state.Outbox.Streams[id].Released)
	}
	return count
}

// EachOrphan visits the writes that the edge has kept since the members lost them.
func (o *Outbox) EachOrphan(visit func(Orphan) error) error {
	return Each(o.db.Tree, orphanTable.All(), func(key, value []byte) error {
		orphan, err := parseOrphan(key, value)
		if err != nil {
			return err
		}
		return visit(orphan)
	})
}
