package replicatest

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
)

// A Neighbourhood is the peers in a depot's reach.
type Neighbourhood struct {
	Peers []*Depot
	// meanwhile, if it is set, is called once, while the first copy is on its way.
	Meanwhile func()
	Largest   int // piece
}

func (n *Neighbourhood) Members() (linked, strangers []causal.MemberID) {
	for _, d := range n.Peers {
		linked = append(linked, d.Opts.Member)
	}
	return linked, nil
}

func (n *Neighbourhood) Fetch(
	ctx context.Context, from causal.MemberID, ask repair.Ask, put func(store.Piece) error,
) (repair.Label, int64, error) {
	peer := n.Peers[slices.IndexFunc(n.Peers, func(d *Depot) bool { return d.Opts.Member == from })]
	label, err := repair.Serve(ctx, peer.Damage(), ask, time.Second, func(p store.Piece) error {
		n.Largest = max(n.Largest, len(p.Change.Append(nil)))
		return put(p)
	})
	if meanwhile := n.Meanwhile; meanwhile != nil && len(label.Ranges) > 0 {
		n.Meanwhile = nil
		meanwhile()
	}
	return label, 0, err
}

// RepairAmong runs a repairer until no hole is left or it is stuck, and reports which. It needs fake time.
func (d *Depot) RepairAmong(n *Neighbourhood) (sound bool) {
	r := &repair.Repairer{Options: repair.Options{
		Replica: d.Damage(), Peers: n, FS: d.Volume(), Dir: d.Path(repair.Dir),
		Counters: new(repair.Counters), Logger: slog.New(slog.DiscardHandler), Round: time.Second, Rate: 1 << 20,
	}}
	ctx, stop := context.WithCancel(d.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { r.Run(ctx) })
	for seconds := 0; d.Damage().Any() && !r.Stuck(); seconds++ {
		if time.Sleep(time.Second); seconds > 100 {
			d.T.Fatalf("member %d neither repairs %q nor gives up", d.Opts.Member, d.Damage().Ranges())
		}
	}
	return !d.Damage().Any()
}

func (d *Depot) Repair(peers ...*Depot) {
	d.T.Helper()
	d.RepairWhile(nil, peers...)
}

func (d *Depot) RepairWhile(meanwhile func(), peers ...*Depot) {
	d.T.Helper()
	n := &Neighbourhood{Peers: peers, Meanwhile: meanwhile}
	if !d.RepairAmong(n) || n.Meanwhile != nil {
		d.T.Fatalf("member %d has fetched no copy, or still refuses %q", d.Opts.Member, d.Damage().Ranges())
	}
}

// Replace replaces the wagon's value.
func (d *Depot) Replace(value string) { d.Put(Wagon, value, d.MustGet(Wagon).Context) }

// Restful keeps a depot from compacting its tables for want of anything else to do.
func Restful(o *replica.Options) { o.Round, o.Memory = time.Hour, 16<<20 }
