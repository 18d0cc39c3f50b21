package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/signal"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
)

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
	// BatchBytes is as in salvage.Options.
	BatchBytes int `json:"-"`
}

// Salvage enters what some folders have and the cluster lacks, and lists what it cannot be sure of. The member goes on serving.
func (n *Node) Salvage(ctx context.Context, req SalvageRequest, observer salvage.Observer) (salvage.Report, error) {
	current := n.incarnation.Load()
	r, err := n.admit(replica.Session{})
	switch {
	case err != nil:
		return salvage.Report{}, err
	case n.departing():
		return salvage.Report{}, ErrRemoved
	case r.Damage().Any():
		return salvage.Report{}, fmt.Errorf("%w: this member has damaged records: use another, or wait until they are repaired", salvage.ErrRefused)
	case n.salvaging.Swap(true):
		return salvage.Report{}, fmt.Errorf("%w: another salvage is running at this member", salvage.ErrRefused)
	}
	defer n.salvaging.Store(false)
	opts := salvage.Options{
		Replica: r.Salvager(), DryRun: req.DryRun, Observer: observer, Budget: &n.budget, AskKeepers: current.gossip.AskKeepers,
		BatchBytes: req.BatchBytes,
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
	report, err := n.folder.Salvage(ctx, req.Folders, n.roster(), opts)
	if err == nil && !req.DryRun {
		err = n.adoptFiles(ctx, req.Folders)
	}
	return report, err
}

// dropDoubles runs salvage.DropDoubles in each round, until ctx ends.
func (n *Node) dropDoubles(ctx context.Context, current *incarnation) {
	for r := current.replica; signal.Sleep(ctx, n.opts.GossipInterval); {
		if len(r.Roster().Salvages()) == 0 || n.incarnation.Load() != current || !n.Ready() || n.departing() || r.Damage().Any() || r.Volume().Full() {
			continue
		} else if err := salvage.DropDoubles(ctx, r.Salvager(), &n.budget); err != nil {
			n.opts.Logger.Debug("cannot drop the values that two salvages have doubled", "error", err)
		}
	}
}

// GiveUp is datadir.GiveUp for the member that these options would start.
func GiveUp(ctx context.Context, opts Options, dryRun bool) (datadir.GivenUp, error) {
	opts = opts.withDefaults()
	opts.Logger = slog.New(slog.DiscardHandler)
	opts.GossipInterval = cmp.Or(opts.GossipInterval, DefaultGossipInterval)
	n := &Node{opts: opts, failure: signal.NewNudge()} // its edits have origins of their own, so it watches for no gap in time
	return datadir.GiveUp(ctx, opts.folder(), n.replicaOptions(), dryRun)
}
