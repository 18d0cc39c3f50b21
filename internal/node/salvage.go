package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/storage/disk"
)

// scratchDir is the folder, inside the data folder, in which a salvage sorts logs.
const scratchDir = "sorting"

// A SalvageRequest says what to salvage.
type SalvageRequest struct {
	// Folders are data folders that have been set aside, named from the folder that holds this member's.
	// The logs that this member has set aside itself are salvaged too.
	Folders []string `json:"folders"`
	// Forked names members all of whose edits are in doubt.
	Forked []string `json:"forked"`
	DryRun bool     `json:"dry_run"`
	// Force goes on without the members that are out of reach.
	Force bool `json:"force"`
}

func refuseSalvage(format string, args ...any) error {
	return fmt.Errorf("%w: %w", salvage.ErrRefused, fmt.Errorf(format, args...))
}

// Salvage enters what some folders have and the cluster lacks, and lists what it cannot be sure of. The member goes on serving.
func (n *Node) Salvage(ctx context.Context, req SalvageRequest, observer salvage.Observer) (_ salvage.Report, err error) {
	current := n.incarnation.Load()
	r, err := n.admit(replica.Session{})
	switch {
	case err != nil:
		return salvage.Report{}, err
	case n.departing():
		return salvage.Report{}, ErrRemoved
	case r.Damage().Any():
		return salvage.Report{}, refuseSalvage("this member has damaged records: use another, or wait until they are repaired")
	case n.salvaging.Swap(true):
		return salvage.Report{}, refuseSalvage("another salvage is running at this member")
	}
	defer n.salvaging.Store(false)
	opts := salvage.Options{
		Replica: r.Salvager(), FS: n.opts.FS, Scratch: n.folder.path(scratchDir),
		DryRun: req.DryRun, Observer: observer, Budget: &n.budget, AskKeepers: current.gossip.AskKeepers,
		AwaitOthers: func(ctx context.Context, waiting func([]string) error) error {
			return current.gossip.AwaitOthers(ctx, req.Force, func(lacking []causal.MemberID) error {
				var names []string
				for _, id := range lacking {
					names = append(names, n.MemberName(id))
				}
				return waiting(names)
			})
		},
	}
	for _, name := range req.Forked {
		m, known := n.roster().Named(name)
		if !known {
			return salvage.Report{}, fmt.Errorf("%s: %w", name, ErrNoSuchMember)
		}
		opts.Forked = append(opts.Forked, m.ID)
	}
	if err := disk.RemoveAll(n.opts.FS, n.folder.path(convertedDir)); err != nil { // as a crash has left it
		return salvage.Report{}, err
	}
	defer func() { err = errors.Join(err, disk.RemoveAll(n.opts.FS, n.folder.path(convertedDir))) }()
	for _, name := range req.Folders {
		sources, lock, err := n.setAsideFolder(ctx, name, observer)
		if err != nil {
			return salvage.Report{}, err
		}
		defer lock.Close()
		opts.Sources = append(opts.Sources, sources...)
	}
	own := salvage.Source{Name: filepath.Base(n.opts.Dir), Member: n.Self().ID, Forked: n.folder.nodeState.Get().Forked}
	if opts.Sources = append(opts.Sources, n.folder.setAsideLogs(own)...); len(opts.Sources) == 0 {
		return salvage.Report{}, refuseSalvage("no folder is named, and this member has set no log aside")
	}
	if err := disk.RemoveAll(n.opts.FS, opts.Scratch); err != nil { // as a crash has left it
		return salvage.Report{}, err
	}
	defer func() { err = errors.Join(err, disk.RemoveAll(n.opts.FS, opts.Scratch)) }()
	return salvage.Run(ctx, opts)
}

// setAsideFolder checks and locks a data folder that is beside this member's, and returns its parts.
func (n *Node) setAsideFolder(ctx context.Context, name string, observer salvage.Observer) (_ []salvage.Source, lock io.Closer, err error) {
	files, opts := n.opts.FS, n.opts
	parent := files.PathDir(n.folder.path())
	if !filepath.IsLocal(name) {
		return nil, nil, refuseSalvage("%q is not a name within the member's folder, beside its data: move it there", name)
	}
	opts.Dir = files.PathJoin(parent, name)
	old := folder{opts: &opts}
	names, err := files.List(opts.Dir)
	switch {
	case old.path() == n.folder.path():
		return nil, nil, refuseSalvage("%s is in use: stop the member, rename that folder, and start it again", name)
	case err != nil:
		return nil, nil, refuseSalvage("the member cannot read %s: %w", name, err)
	case !slices.Contains(names, replica.StoreDir) && !slices.Contains(names, replica.LogDir):
		return nil, nil, refuseSalvage("%s is no data folder: it has neither a store nor a log", name)
	}
	if found, _ := migrate.FormatOf(files, opts.Dir); found != 0 && found < format.Current { // lockFolder meets any error
		return n.oldFolder(ctx, name, old, observer)
	}
	source := salvage.Source{
		Name: name, Store: old.path(replica.StoreDir), Log: old.path(replica.LogDir),
		Dictionaries: old.path(replica.DictionariesDir),
	}
	if source.Member = ownerIn(names, n.opts.Identity.Cluster()); source.Member == 0 {
		return nil, nil, refuseSalvage("%s has no owner file that names this cluster", name)
	}
	if lock, err = lockFolder(files, opts.Dir); err != nil {
		return nil, nil, refuseSalvage("%w", err)
	}
	if state, err := nodestate.Load(files, opts.Dir); err == nil { // without it, hashes still show a fork
		source.Forked = state.Get().Forked
	}
	return append([]salvage.Source{source}, old.setAsideLogs(source)...), lock, nil
}

// setAsideLogs returns those in a data folder. Each is a source of its own, since it may be of another life than the store.
func (f *folder) setAsideLogs(in salvage.Source) (sources []salvage.Source) {
	for _, name := range f.quarantined(quarantinedLogPrefix) {
		sources = append(sources, salvage.Source{
			Name: filepath.Join(in.Name, name), Within: in.Name, Member: in.Member, Forked: in.Forked,
			Log: f.path(name), Dictionaries: f.path(replica.DictionariesDir),
		})
	}
	return sources
}

// ownerIn returns the member of a cluster that a folder's files name as its owner, or zero.
func ownerIn(names []string, cluster string) (owner causal.MemberID) {
	for _, name := range names {
		var id causal.MemberID
		if _, err := fmt.Sscanf(name, ownerPrefix+"%d", &id); err != nil || strings.HasSuffix(name, disk.TempSuffix) {
			continue
		} else if name != ownerFile(id, cluster) {
			return 0
		}
		owner = id
	}
	return owner
}
