package outboxtest

import (
	"maps"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
)

// A Disk is what an edge stores of its outbox, in memory. It is an [outbox.PushSource].
type Disk struct {
	Streams outbox.Streams // with those that have left the outbox
	Spares  outbox.Spares
	Doubts  outbox.Doubts
	Tokens  map[causal.Origin]bool

	heads  map[causal.Dot][]byte
	values map[causal.Dot]map[string][]byte
	aside  map[causal.Dot]bool
	clocks map[causal.Dot]causal.Clock
}

// NewDisk returns one that has some operations.
func NewDisk(ops ...outbox.Operation) *Disk {
	d := &Disk{
		Streams: outbox.Streams{}, Tokens: map[causal.Origin]bool{}, heads: map[causal.Dot][]byte{},
		values: map[causal.Dot]map[string][]byte{}, aside: map[causal.Dot]bool{}, clocks: map[causal.Dot]causal.Clock{},
	}
	for _, op := range ops {
		d.Put(op)
	}
	return d
}

// Put stores an operation.
func (d *Disk) Put(op outbox.Operation) {
	d.heads[op.Label], d.values[op.Label] = op.EncodeHead(), map[string][]byte{}
	for _, w := range op.Writes {
		d.values[op.Label][w.Key] = w.Value
	}
}

// Delete removes an operation.
func (d *Disk) Delete(label causal.Dot) {
	delete(d.heads, label)
	delete(d.values, label)
	delete(d.clocks, label)
}

// KeepAside notes that an operation has been set aside.
func (d *Disk) KeepAside(label causal.Dot) { d.aside[label] = true }

// KeepClock saves the clock that is enough for a stream's operations up to one, unless that has one already.
func (d *Disk) KeepClock(through causal.Dot, clock causal.Clock) {
	if d.clocks[through] == nil {
		d.clocks[through] = clock.Clone()
	}
}

// Store does the effects of a step whose result was after.
func (d *Disk) Store(after outbox.Outbox, effects []outbox.Effect) {
	for _, effect := range effects {
		switch e := effect.(type) {
		case outbox.StoreStream:
			d.Streams[e.ID] = e.Stream
		case outbox.StoreSpares:
			d.Spares = outbox.ParseSpares(after.Spares.Encode())
		case outbox.StoreDoubts:
			d.Doubts = after.Doubts
		case outbox.StoreToken:
			d.Tokens[e.ID] = true
		case outbox.DropToken:
			delete(d.Tokens, e.ID)
		}
	}
}

// Load returns the outbox as a start would find it.
func (d *Disk) Load() outbox.Outbox {
	streams := maps.Clone(d.Streams)
	maps.DeleteFunc(streams, func(_ causal.Origin, s outbox.Stream) bool { return s.Released == s.Last })
	return outbox.Outbox{Streams: streams, Spares: d.Spares, Doubts: d.Doubts}
}

// Head is as in an [outbox.Source].
func (d *Disk) Head(label causal.Dot) (outbox.Operation, error) {
	return outbox.ParseHead(label, d.heads[label])
}

// Value is as in an [outbox.Source].
func (d *Disk) Value(label causal.Dot, key string) ([]byte, error) { return d.values[label][key], nil }

// IsAside is as in an [outbox.Source].
func (d *Disk) IsAside(label causal.Dot) (bool, error) { return d.aside[label], nil }

// PushClock is as in an [outbox.PushSource].
func (d *Disk) PushClock(label causal.Dot) (clock causal.Clock, through uint64) {
	for last, saved := range d.clocks {
		if last.Origin == label.Origin && last.Counter >= label.Counter && (through == 0 || last.Counter < through) {
			clock, through = saved, last.Counter
		}
	}
	return clock, through
}

// Voucher is as in an [outbox.PushSource]. The disk has none.
func (d *Disk) Voucher(causal.Origin) wire.Voucher { return wire.Voucher{} }
