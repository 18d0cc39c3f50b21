package edge

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// An edge keeps each stream's latest [wire.Voucher] for good, since a client may write with a context of any age.

// keepVouchers stores those of some changes, so that they are durable no later than the changes are.
func (p *pull) keepVouchers(changes wire.Changes) error {
	e, later := p.e, map[causal.Origin]wire.Voucher{}
	for i := range changes {
		for _, v := range changes[i].Vouchers {
			if v.Label.Counter > later[v.Label.Origin].Label.Counter {
				later[v.Label.Origin] = v
			}
		}
	}
	if len(later) == 0 {
		return nil
	}
	err := e.store(p.ctx, func(b *db.Batch) error {
		for id, v := range later {
			if v.Label.Counter > readVoucher(e.db.Tree, id).Label.Counter {
				b.Put(voucherTable.origin(id), v.Append(nil))
			}
		}
		return nil
	})
	if err != nil || p.comparison == nil {
		return err
	}
	return e.db.Sync(p.ctx, e.state.Load().position) // a comparison stages outside the log
}

// readVoucher returns the zero voucher if a stream has none that can be read.
func readVoucher(tree reader, id causal.Origin) wire.Voucher {
	data, _ := tree.Get(voucherTable.origin(id)) // a write that needs it then waits
	return wire.ReadVoucher(codec.NewReader(data))
}

// vouchersOf returns those that the edge has of some streams.
func vouchersOf(tree reader, labels causal.Clock) (vouchers []wire.Voucher) {
	for id := range labels {
		if v := readVoucher(tree, id); v.Label.Counter > 0 {
			vouchers = append(vouchers, v)
		}
	}
	return vouchers
}
