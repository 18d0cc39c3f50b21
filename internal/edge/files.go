package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/peercall"
)

// An edge is a site of package files that keeps nothing. A file's record goes by the outbox and the pull, as a value
// does, and its bytes by calls that the parent relays.

// fileRound and fileSweep are a member's defaults.
const fileRound, fileSweep = time.Second, 24 * time.Hour

func (e *Edge) newFiles() *files.Site {
	volume := e.store.DB.Volume
	store := shelf.Open(shelf.Options{FS: e.opts.FS, Dir: e.opts.Dir, CacheBytes: e.opts.FileCache, Room: func() int64 {
		forPending := max(volume.Room(), 0) - e.store.RoomForWrites()
		return shelf.RoomOn(volume) - forPending
	}})
	return files.New(files.Options{
		Store: store, Ledger: fileLedger{e}, Network: fileNetwork{e.link}, Budget: new(budget.Budget),
		Logger: e.opts.Logger, Pins: keyset.Of(e.opts.PinFiles...), Memory: e.opts.Memory, Round: fileRound, Sweep: fileSweep,
	})
}

// Files returns what looks after the files' bytes. Their records are read and written as any others are.
func (e *Edge) Files() *files.Site { return e.files }

// Require passes a feature of level 4, once a parent has said that the cluster is at that.
func (e *Edge) Require(feature string) error {
	st := e.store.State()
	if err := st.Unready(); err != nil {
		return err
	}
	return st.Require(feature)
}

// AdmitFile passes a key under which this edge may save a file now.
func (e *Edge) AdmitFile(ctx context.Context, key string) error {
	if err := e.Require("a file"); err != nil {
		return err
	} else if err := e.store.Grant().CheckHeld(e.store.State(), fileref.Prefix+key); err != nil {
		return err
	}
	return e.files.CheckKeepers(ctx, key)
}

// A fileLedger is an edge as package files needs it.
type fileLedger struct{ e *Edge }

func (l fileLedger) Rules(context.Context) (keepers.Rules, error) {
	st := l.e.store.State()
	return st.Keepers, st.Unready()
}

func (l fileLedger) Versions(ctx context.Context, key string) ([]files.Version, error) {
	item, _, err := l.e.Get(ctx, engine.Session{}, fileref.Prefix+key)
	if errors.Is(err, ErrNotHeld) {
		return nil, files.ErrNotHeld
	} else if err != nil {
		return nil, err
	}
	return files.VersionsOf(item)
}

func (l fileLedger) Walk(ctx context.Context, prefix string, visit func(string, []files.Version)) error {
	return files.WalkPages(ctx, prefix, func(q kv.Query) (kv.Page, error) {
		page, _, err := l.e.Scan(ctx, engine.Session{}, q)
		if errors.Is(err, ErrNotHeld) {
			return kv.Page{}, nil
		}
		return page, err
	}, visit)
}

func (l fileLedger) Follow(ctx context.Context, changed func(string), reset func()) error {
	watcher, _, err := l.e.Follow(ctx, engine.Session{}, fileref.Prefix, engine.Session{}, true)
	if err != nil {
		return err
	}
	defer watcher.Close()
	for reset(); ; {
		changes, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		for _, change := range changes {
			if change.Reset {
				reset()
			} else {
				changed(strings.TrimPrefix(change.Item.Key, fileref.Prefix))
			}
		}
	}
}

func (l fileLedger) Delivered(ctx context.Context) (files.Edits, error) {
	store, had := l.e.store, edits{e: l.e}
	err := store.DB.View(ctx, func() error {
		st := store.State()
		had.clock, had.mayBeLost = store.Clock(), st.OrphanedAt > 0 || st.DamagedAt > 0
		for id, stream := range st.Outbox.Unsettled() {
			had.unsettled = append(had.unsettled, causal.Dot{Origin: id, Counter: stream.Last})
		}
		return st.Unready()
	})
	return had, err
}

func (l fileLedger) WentBack() bool { return l.e.store.State().Stale }

func (l fileLedger) Reaches(member causal.MemberID) bool {
	_, known := l.e.store.State().Members[member]
	return known && l.e.link.State().Parent != 0
}

// edits are those that an edge had at one moment.
type edits struct {
	e     *Edge
	clock causal.Clock
	// unsettled has the last label of each stream of which some member may have lacked an operation.
	unsettled []causal.Dot
	mayBeLost bool
}

// Covers needs no dot. The only copies that an edge must keep are those that it has saved, and it has had their writes
// unless it is waiting for an operator to accept the loss of some.
func (had edits) Covers(causal.Dot) bool { return !had.mayBeLost }

// Stable asks the parent, since an edge has no watermark.
func (had edits) Stable(ctx context.Context) bool {
	e := had.e
	pull := e.link.State()
	if !pull.Following || slices.ContainsFunc(had.unsettled, e.store.State().Outbox.Unsettled().Holds) {
		return false
	}
	said, err := e.link.AskPolicy(ctx, pull.Address, wire.Known{Spread: had.clock})
	return err == nil && (said.Spread || len(had.clock) == 0)
}

// A fileNetwork calls members through the parent. Nobody calls an edge.
type fileNetwork struct{ link *link.Link }

func (fileNetwork) Handle(string, peercall.Handler) {}

// Call leaves it to the caller to close the call when ctx ends, as package files does.
func (n fileNetwork) Call(ctx context.Context, to causal.MemberID, _ string) (peercall.Conn, error) {
	conn, err := n.link.Tunnel(ctx, to)
	if status := link.RefusalOf(err).Status; status != 0 && status < http.StatusInternalServerError {
		return nil, fmt.Errorf("%w: %v", files.ErrNoRelay, err)
	} else if err != nil {
		return nil, err
	}
	return conn, nil
}
