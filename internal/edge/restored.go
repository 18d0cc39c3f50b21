package edge

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
)

// An edge whose disk is old catches up before it answers. Three things can show that it is: the marker,
// a client's session from the disk's other life, and a parent's receipts for that life's writes.

const (
	// markerPrefix begins the name of an empty file whose identity no copy has. As at a member, it is replaced
	// at each start and stop, and every markerEvery between, since rsync leaves an unchanged file in place.
	markerPrefix = "marker-"
	markerEvery  = time.Minute
)

var errStale = fmt.Errorf("%w, since those on its disk are out of date", ErrFilling)

// unready returns why the edge has no records to show, or nil.
func (m *meta) unready() error {
	if m.Parent == 0 {
		return ErrFilling
	} else if m.Stale {
		return errStale
	}
	return nil
}

// distrustDisk notes that the disk may lack writes, and the idempotency records of those.
func (m *meta) distrustDisk() {
	m.Stale = true
	m.doubtRetries()
}

// isCopy reports whether the folder's files are not those that the edge last used.
func (e *Edge) isCopy(st *state) (bool, error) {
	stored, err := e.db.Tree.Get(markerKey)
	name, want, marked := strings.Cut(string(stored), " ")
	if !marked {
		name, want = ownerFile, st.Folder
	}
	if err != nil || want == "" {
		return false, err
	}
	identity, err := datadir.Identify(e.opts.FS, e.path(name))
	if errors.Is(err, fs.ErrNotExist) || disk.Unreadable(err) {
		return true, nil
	}
	return identity != want, err
}

// renewMarker removes the old marker only once the state names the new one. If it fails, the old one still serves.
func (e *Edge) renewMarker(ctx context.Context) error {
	return e.update(ctx, func() error {
		b, files, name := new(db.Batch), e.opts.FS, markerPrefix+rand.Text()
		if err := disk.WriteFile(files, e.path(name), nil); err != nil {
			return err
		}
		identity, err := datadir.Identify(files, e.path(name))
		if err != nil {
			return err
		}
		b.Put(markerKey, []byte(name+" "+identity))
		if err := e.commit(ctx, b, *e.state.Load()); err != nil {
			return err
		} else if err := e.db.Sync(ctx, e.state.Load().position); err != nil {
			return err
		}
		names, err := files.List(e.opts.Dir)
		for _, old := range names {
			if !strings.HasPrefix(old, markerPrefix) || old == name {
				continue
			} else if failure := disk.RemoveAll(files, e.path(old)); !disk.BadInode(failure) { // such a file vouches for no folder
				err = errors.Join(err, failure)
			}
		}
		return err
	})
}

// heed acts on a call's error, if that shows that its session is from another life of the disk. Once after each start is enough.
// A session that is older than the disk's last run says nothing new of the records, and nor does any once a parent has answered.
func (e *Edge) heed(ctx context.Context, session engine.Session, err error) {
	if err != errSessionAhead || e.heeded.Load() {
		return
	}
	change := (*meta).doubtRetries
	if session.Began >= e.lastRunBegan && !e.caughtUp.Load() && !e.opts.AcceptStaleData {
		change = (*meta).distrustDisk
	}
	e.heeded.Store(e.updateMeta(ctx, change) == nil)
}

// hearParents runs once after a start, until each parent has answered. The disk's other life may have moved to another parent,
// whose receipts the pull cannot bring while its own parent is down or cut off.
// clock is the view's at the start.
func (e *Edge) hearParents(clock causal.Clock) {
	var asked, heard sync.WaitGroup
	st := e.state.Load()
	if st.unready() == nil || st.AcceptedStale { // or else checkSource asks them
		for _, address := range e.opts.Parents {
			asked.Add(1)
			heard.Go(func() { e.hearParent(address, clock, sync.OnceFunc(asked.Done)) })
		}
	}
	asked.Wait()
	<-e.link.greeting.Done()
	e.link.endHearing()
	if heard.Wait(); st.AcceptedStale && e.ctx.Err() == nil {
		_ = e.updateMeta(e.ctx, func(m *meta) { m.AcceptedStale = false }) // or the next start does
	}
}

// hearParent returns once the disk has every write that a parent knows of, or is known to be stale. It calls asked after each try.
// The parent's receipts only put retries in doubt if an operator has accepted a loss, or if it lacks some of the clock.
// The edge cannot have moved to such a parent, which may have been removed by force.
func (e *Edge) hearParent(address string, clock causal.Clock, asked func()) {
	defer asked()
	for pause, doubted := retryMin, false; ; pause = nextRetry(pause) {
		if link := e.link.state(); link.address == address && link.following { // its pull has brought them
			return
		} else if link.address != address && e.state.Load().unready() == nil {
			switch lacking, stalled, err := e.askReceipts(address, clock); {
			case err != nil:
			case len(lacking) == 0:
				return
			case !stalled && !e.state.Load().AcceptedStale:
				if e.heedReceipts(e.ctx, lacking, (*meta).distrustDisk) == nil {
					e.link.restart()
					return
				}
			case !doubted:
				doubted = e.heedReceipts(e.ctx, lacking, (*meta).doubtRetries) == nil
			}
		}
		if asked(); !signal.Sleep(e.ctx, pause) {
			return
		}
	}
}

// askReceipts returns a parent's receipts for operations that the disk never wrote. One that has no such call gives none.
func (e *Edge) askReceipts(address string, clock causal.Clock) (lacking []wire.Receipt, stalled bool, _ error) {
	said, err := e.askPolicy(e.ctx, address, wire.Known{Started: true, Clock: clock})
	if err != nil && refusalOf(err).Status != http.StatusNotFound {
		return nil, false, err
	}
	for id, made := range said.Receipts {
		if s, err := readStream(e.db.Tree, id); err != nil {
			return nil, false, err
		} else if made > s.last {
			lacking = append(lacking, wire.Receipt{Stream: id, Made: made})
		}
	}
	return lacking, said.Stalled, nil
}

// heedReceipts makes a change if a parent has a receipt for operations that the disk never wrote.
func (e *Edge) heedReceipts(ctx context.Context, receipts []wire.Receipt, change func(*meta)) error {
	return e.update(ctx, func() error {
		for _, r := range receipts {
			if s, err := readStream(e.db.Tree, r.Stream); err != nil {
				return err
			} else if r.Made > s.last {
				b, next := new(db.Batch), *e.state.Load()
				change(&next.meta)
				e.opts.Logger.Warn("the cluster has writes of this edge that its disk lacks", "stream", r.Stream, "answering", !next.Stale)
				next.meta.save(b)
				return e.commit(ctx, b, next)
			}
		}
		return nil
	})
}

// awaitGreeting holds up a call just after a start, until the parents have had the time to say whether the disk is old.
// If patient is set, it waits for as long as its own parent is answering.
func (e *Edge) awaitGreeting(ctx context.Context, patient bool) error {
	for _, wait := range []context.Context{e.link.hearing, e.link.greeting} {
		if wait.Err() == nil {
			select {
			case <-wait.Done():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		_, answered := e.link.answerers.Load(e.link.state().address)
		if !patient || !answered {
			break
		}
	}
	return nil
}
