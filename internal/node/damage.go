package node

import (
	"context"
	"sync"

	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node/scrub"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
)

// upkeep is the search for damage and its repair, during one incarnation.
type upkeep struct {
	scrubber *scrub.Scrubber
	repairer repair.Repairer
	ctx      context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup
}

func (n *Node) startUpkeep(current *incarnation) {
	u, o := &current.upkeep, n.opts
	u.scrubber = scrub.New(scrub.Options{
		Replica: current.replica, Indexes: current.indexes, Files: current.files, NodeState: n.folder.State(),
		Interval: o.ScrubInterval, Budget: &n.budget, Logger: o.Logger,
	})
	volume := current.replica.Volume()
	u.repairer.Options = repair.Options{
		Replica: current.replica.Damage(), Peers: current.gossip.RangePeers(),
		FS: volume, Dir: volume.PathJoin(volume.Dir(), replica.RepairDir),
		Counters: &n.repairs, Logger: o.Logger, Round: o.GossipInterval, Rate: o.RepairRate,
		Original: datadir.OriginalOf(current.replica).View,
	}
	u.ctx, u.stop = context.WithCancel(context.Background())
	u.workers.Go(func() { u.scrubber.Run(u.ctx) })
	u.workers.Go(func() { u.repairer.Run(u.ctx) })
	u.workers.Go(func() { n.dropDoubles(u.ctx, current) })
}

func (u *upkeep) close() {
	u.stop()
	u.workers.Wait()
}

// DamageStatus counts damage to the store and the log. It names no key, since any token may read it.
type DamageStatus struct {
	Found         uint64 `json:"found"`
	Ranges        int    `json:"ranges"`
	RepairedParts uint64 `json:"repaired_parts"`
	RepairBytes   uint64 `json:"repair_bytes"`
}

func (n *Node) damageStatus(current *incarnation) DamageStatus {
	d := current.replica.Damage()
	return DamageStatus{
		Found:         d.Found() + current.replica.Log().DamageFound() + current.upkeep.scrubber.Found() + current.files.DamageFound(),
		Ranges:        len(d.Ranges()),
		RepairedParts: n.repairs.Parts.Load(), RepairBytes: n.repairs.Bytes.Load(),
	}
}

// Scrub starts a pass over all that is stored. Status shows when it has ended.
func (n *Node) Scrub() {
	current := n.incarnation.Load()
	current.upkeep.scrubber.Start()
	current.archives.Scrub()
}

// Damaged returns the ranges of keys that are waiting for a good copy.
func (n *Node) Damaged() []store.Range { return n.incarnation.Load().replica.Damage().Ranges() }
