package node

import (
	"context"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/system/declared"
)

// Files returns what looks after the files' bytes. Their records are read and written as any others are.
func (n *Node) Files() *files.Site { return n.incarnation.Load().files }

// AdmitFile passes a key under which this member may save a file now.
func (n *Node) AdmitFile(ctx context.Context, key string) error {
	if r, err := admitRead(n, replica.Session{}); err != nil {
		return err
	} else if err := r.Format().Require("a file"); err != nil {
		return err
	}
	return n.Files().CheckKeepers(ctx, key)
}

// openShelves returns the store of files' bytes, which outlasts each incarnation.
func (n *Node) openShelves() *shelf.Store {
	return shelf.Open(shelf.Options{FS: n.opts.FS, Dir: n.opts.Dir, CacheBytes: n.opts.FileCache, Room: func() int64 {
		return shelf.RoomOn(n.volume.Load())
	}})
}

func (n *Node) newFiles(current *incarnation) *files.Site {
	n.volume.Store(current.replica.Volume())
	return files.New(files.Options{
		Self: n.Self().ID, Store: n.shelves, Ledger: &fileLedger{n: n, in: current}, Network: current.gossip,
		Budget: &n.budget, Logger: n.opts.Logger, Pins: keyset.Of(n.opts.PinFiles...), Memory: n.opts.Memory,
		Round: n.opts.GossipInterval, Sweep: n.opts.ScrubInterval,
	})
}

// A fileLedger is an incarnation as package files needs it.
type fileLedger struct {
	n     *Node
	in    *incarnation
	rules atomic.Pointer[fileRules]
}

// fileRules are the rules that were made of some declarations and a roster.
type fileRules struct {
	declared *declared.Snapshot
	members  *roster.Roster
	rules    keepers.Rules
}

func (l *fileLedger) Rules(ctx context.Context) (keepers.Rules, error) {
	if err := l.n.mayServe(l.in); err != nil {
		return nil, err
	}
	now, err := l.in.replica.Declarations().Current(ctx)
	if err != nil {
		return nil, syncingIfDamaged(err)
	}
	members, last := l.in.replica.Roster(), l.rules.Load()
	if last == nil || last.declared != now || last.members != members {
		last = &fileRules{now, members, keepers.New(now.All(declared.Keepers), members)}
		l.rules.Store(last)
	}
	return last.rules, nil
}

func (l *fileLedger) Versions(ctx context.Context, key string) ([]files.Version, error) {
	if err := l.n.mayServe(l.in); err != nil {
		return nil, err
	}
	item, _, err := l.in.replica.Get(ctx, fileref.Prefix+key)
	if err != nil {
		return nil, syncingIfDamaged(err)
	}
	defer item.Close()
	return files.VersionsOf(item)
}

func (l *fileLedger) Walk(ctx context.Context, prefix string, visit func(string, []files.Version)) error {
	return files.WalkPages(ctx, prefix, func(q replica.Query) (replica.Page, error) {
		if err := l.n.mayServe(l.in); err != nil {
			return replica.Page{}, err
		}
		page, _, err := l.in.replica.Scan(ctx, q)
		return page, err
	}, visit)
}

// Follow reads the log a few times a round, so that a busy member does not wake it for each edit.
func (l *fileLedger) Follow(ctx context.Context, changed func(string), reset func()) error {
	const looksPerRound = 4
	events, err := l.in.replica.Subscribe(ctx, engine.Position{})
	if err != nil {
		return err
	}
	var keys codec.Texts
	task := budget.Task{Budget: &l.n.budget, Priority: budget.Scrubbing}
	for reset(); events.Await(ctx) == nil && signal.Sleep(ctx, l.n.opts.GossipInterval/looksPerRound); {
		for until := l.in.replica.Applied(); ctx.Err() == nil; task.Yield(ctx) {
			next, err := events.NextUntil(until, nil)
			if err != nil {
				return err
			} else if len(next) == 0 {
				break
			}
			for _, e := range next {
				if e.Batch == nil {
					reset()
					continue
				}
				for key := range causal.BatchKeys(e.Batch, &keys) {
					if fileref.IsKey(key) {
						changed(strings.Clone(key[len(fileref.Prefix):]))
					}
				}
			}
		}
	}
	return ctx.Err()
}

func (l *fileLedger) Delivered(ctx context.Context) (files.Edits, error) {
	if err := l.n.mayServe(l.in); err != nil {
		return nil, err
	}
	clock, err := l.in.replica.DurableClock(ctx)
	return deliveredEdits{l.in.replica.Origins().With(clock), l.in.replica}, syncingIfDamaged(err)
}

type deliveredEdits struct {
	causal.Cover
	replica *replica.Replica
}

func (d deliveredEdits) Stable(context.Context) bool {
	return len(d.replica.Origins().With(d.replica.Watermark()).Lacking(d.Clock)) == 0
}

func (l *fileLedger) WentBack() bool { return l.n.folder.State().Get().Stale != "" }

func (l *fileLedger) Reaches(member causal.MemberID) bool { return l.in.gossip.Reaches(member) }

// adoptFiles takes the bytes that some salvaged folders hold, and this member lacks.
func (n *Node) adoptFiles(ctx context.Context, folders []string) error {
	for _, name := range folders {
		from := shelf.Inspect(n.opts.FS, n.opts.FS.PathJoin(n.opts.FS.PathDir(n.opts.FS.PathJoin(n.opts.Dir)), name))
		if err := n.Files().Adopt(ctx, from); err != nil {
			return err
		}
	}
	return nil
}

func fileFacts(s files.Status) health.Files {
	return health.Files{Unsent: health.FileBacklog(s.Unsent), Short: health.FileBacklog(s.Short), NoRoom: s.NoRoom}
}
