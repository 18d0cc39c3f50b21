package local

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
)

// An edge whose disk is old catches up before it answers. Three things can show that it is: the marker,
// a client's session from the disk's other life, and a parent's receipts for that life's writes.

const (
	// markerPrefix begins the name of an empty file whose identity no copy has. As at a member, it is replaced
	// at each start and stop, and every MarkerEvery between, since rsync leaves an unchanged file in place.
	markerPrefix = "marker-"
	MarkerEvery  = time.Minute
)

var errStale = fmt.Errorf("%w, since those on its disk are out of date", ErrFilling)

// Unready returns why the edge has no records to show, or nil.
func (m *Meta) Unready() error {
	if m.Parent == 0 {
		return ErrFilling
	} else if m.Stale {
		return errStale
	}
	return nil
}

// DistrustDisk notes that the disk may lack writes, and the idempotency records of those.
func (m *Meta) DistrustDisk() {
	m.Stale = true
	m.DoubtRetries()
}

// isCopy reports whether the folder's files are not those that the edge last used.
func (s *Store) isCopy(st *State) (bool, error) {
	stored, err := s.DB.Tree.Get(markerKey)
	name, want, marked := strings.Cut(string(stored), " ")
	if !marked {
		name, want = ownerFile, st.Folder
	}
	if err != nil || want == "" {
		return false, err
	}
	identity, err := datadir.Identify(s.FS, s.Path(name))
	if errors.Is(err, fs.ErrNotExist) || disk.Unreadable(err) {
		return true, nil
	}
	return identity != want, err
}

// RenewMarker removes the old marker only once the state names the new one. If it fails, the old one still serves.
func (s *Store) RenewMarker(ctx context.Context) error {
	return s.Update(ctx, func() error {
		tx, files, name := s.Begin(), s.FS, markerPrefix+rand.Text()
		if err := disk.WriteFile(files, s.Path(name), nil); err != nil {
			return err
		}
		identity, err := datadir.Identify(files, s.Path(name))
		if err != nil {
			return err
		}
		tx.Put(markerKey, []byte(name+" "+identity))
		if err := tx.Commit(ctx); err != nil {
			return err
		} else if err := s.Sync(ctx); err != nil {
			return err
		}
		names, err := files.List(s.Dir)
		for _, old := range names {
			if !strings.HasPrefix(old, markerPrefix) || old == name {
				continue
			} else if failure := disk.RemoveAll(files, s.Path(old)); !disk.BadInode(failure) { // such a file vouches for no folder
				err = errors.Join(err, failure)
			}
		}
		return err
	})
}

// Heed acts on a call's error, if that shows that its session is from another life of the disk. Once after each start
// is enough. A session that is older than the disk's last run says nothing new of the records, and nor does any once a
// parent has answered.
func (s *Store) Heed(ctx context.Context, session engine.Session, err error) {
	if err != errSessionAhead || s.heeded.Load() {
		return
	}
	change := (*Meta).DoubtRetries
	if session.Began >= s.lastRunBegan && !s.CaughtUp.Load() && !s.AcceptStaleData {
		change = (*Meta).DistrustDisk
	}
	s.heeded.Store(s.ChangeMeta(ctx, change) == nil)
}

// HeedReceipts makes a change if a parent has a receipt for operations that the disk never wrote.
func (s *Store) HeedReceipts(ctx context.Context, receipts []wire.Receipt, change func(*Meta)) error {
	return s.Change(ctx, func(tx *Tx) error {
		unwritten, err := s.Tables.Unwritten(receipts)
		if len(unwritten) == 0 {
			return err
		}
		change(tx.Meta())
		s.Logger.Warn("the cluster has writes of this edge that its disk lacks",
			"stream", unwritten[0].Stream, "answering", !tx.next.Stale)
		return nil
	})
}

// Unwritten returns those of some receipts that are for operations which the disk never wrote.
func (t Tables) Unwritten(receipts []wire.Receipt) (unwritten []wire.Receipt, _ error) {
	for _, r := range receipts {
		if s, err := t.Stream(r.Stream); err != nil {
			return unwritten, err
		} else if r.Made > s.Last {
			unwritten = append(unwritten, r)
		}
	}
	return unwritten, nil
}
