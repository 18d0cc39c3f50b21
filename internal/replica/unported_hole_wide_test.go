//go:build unported

package replica

import (
	"errors"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// repair takes the whole range of records from a peer.
func (d *depot) repair(peer *depot) {
	d.t.Helper()
	for rest, more := (store.Range{}), true; more; {
		p, err := d.Damage().BeginRepair(d.ctx, rest, false)
		for must(d.t, err); ; must(d.t, p.Continue(d.ctx)) {
			p.Ask.BytesMax = 1 << 20
			c, err := peer.Damage().Copy(d.ctx, p.Ask)
			if must(d.t, errors.Join(err, p.Add(c), p.Install(d.ctx))); !p.Unfinished() {
				break
			}
		}
		p.End()
		rest.From, more = p.Ask.To, p.Ask.To != ""
	}
}

func TestARepairPatchesAWideRecordInPieces(t *testing.T) {
	d, peer := newDepot(t, 1), newDepot(t, 2)
	peer.crowd(60, 40, 1500)
	d.transfer(peer)
	replaced := peer.open(wagon)
	replaced.Close()
	peer.put(wagon, "some", replaced.First(1000).Context)
	d.transfer(peer)

	// Damage has lost some versions, and the removal of others.
	b := d.store.NewBatch()
	for _, seen := range replaced.Context[:1000] {
		b.Change(wagon, causal.Change{Adds: []causal.Version{{Dot: seen.Dot, Value: []byte("undead")}}})
	}
	for i := 1000; i < len(replaced.Context); i += 7 {
		b.Change(wagon, causal.Change{Removes: []causal.Dot{replaced.Context[i].Dot}})
	}
	b.Commit(0)
	d.repair(peer)
	wantSame(t, d, peer)
	d.put(wagon, "merged", d.get(wagon).Context)
	must(t, d.store.Compact(d.ctx))
	d.want(wagon, "merged")
}
