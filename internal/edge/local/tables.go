package local

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
)

// Tables reads the tree, or a snapshot of it. It is an [outbox.PushSource].
type Tables struct{ tree reader }

// Head is as in an [outbox.Source].
func (t Tables) Head(label causal.Dot) (outbox.Operation, error) { return getHead(t.tree.Get, label) }

func getHead(get func(key []byte) ([]byte, error), label causal.Dot) (outbox.Operation, error) {
	op := outbox.Operation{Label: label}
	data, err := get(opTable.label(label))
	if err == nil {
		op, err = outbox.ParseHead(label, data)
	}
	if err != nil {
		return op, fmt.Errorf("read operation %s: %w", label, err)
	}
	return op, nil
}

// Value is as in an [outbox.Source].
func (t Tables) Value(label causal.Dot, key string) ([]byte, error) {
	return t.tree.Get(valueKey(label, key))
}

// IsAside is as in an [outbox.Source].
func (t Tables) IsAside(label causal.Dot) (bool, error) {
	kept, err := t.tree.Get(asideTable.label(label))
	return kept != nil, err
}

// PushClock is as in an [outbox.PushSource].
func (t Tables) PushClock(label causal.Dot) (_ causal.Clock, through uint64) {
	saved, keys := t.tree.Walk(), pushClockTable.from(label)
	defer saved.Close()
	if !saved.Seek(keys.From, keys.To) { // if it cannot be read, the present clock is safe
		return nil, 0
	}
	return causal.ReadClock(codec.NewReader(saved.Value())), parseLabel(saved.Key()[1:]).Counter
}

// Voucher is as in an [outbox.PushSource].
func (t Tables) Voucher(id causal.Origin) wire.Voucher {
	data, _ := t.tree.Get(voucherTable.origin(id)) // a write that needs it then waits
	return wire.ReadVoucher(codec.NewReader(data))
}

// Token returns the one that a stream was written under.
func (t Tables) Token(id causal.Origin) (string, error) {
	token, err := t.tree.Get(tokenTable.origin(id))
	return string(token), err
}

// Stream returns one whether or not it has operations in the outbox.
func (t Tables) Stream(id causal.Origin) (outbox.Stream, error) {
	data, err := t.tree.Get(streamTable.origin(id))
	if err != nil {
		return outbox.Stream{}, err
	}
	return outbox.ParseStream(data)
}

// SurvivingReceipt returns the last of a stream's receipts that the view has had, and whose edit a clock covers.
func (t Tables) SurvivingReceipt(id causal.Origin, clock causal.Clock) (last causal.Dot) {
	// After damage it is an earlier one, and the home then takes the later operations to be in doubt.
	_ = Each(t.tree, receiptTable.from(causal.Dot{Origin: id}), func(key, value []byte) error {
		if clock.Covers(causal.ReadDot(codec.NewReader(value))) {
			last = parseLabel(key)
		}
		return nil
	})
	return last
}

// View returns a record as the parent had it.
func (t Tables) View(key string) (causal.Record, error) {
	data, err := t.tree.Get(ViewTable.Key(key))
	if err != nil {
		return causal.Record{}, err
	}
	return overlay.ParseRecord(data)
}

// Overlay returns what the outbox does to a record.
func (t Tables) Overlay(key string) (overlay.Overlay, error) {
	data, err := t.tree.Get(OverlayTable.Key(key))
	if err != nil {
		return overlay.Overlay{}, err
	}
	return overlay.Parse(data)
}

// Layers returns all that the edge has of a key. The tables and the streams must be of one moment.
func (t Tables) Layers(all outbox.Streams, key string) (overlay.Layers, error) {
	view, err := t.View(key)
	var o overlay.Overlay
	if err == nil && len(all) > 0 {
		o, err = t.Overlay(key)
	}
	if err != nil {
		return overlay.Layers{}, err
	}
	return t.Stack(all, key, view, o)
}

// Stack is Layers for a record and an overlay that have been read already.
func (t Tables) Stack(all outbox.Streams, key string, view causal.Record, o overlay.Overlay) (overlay.Layers, error) {
	return overlay.Stack(view, o, all, func(label causal.Dot) ([]byte, error) { return t.Value(label, key) })
}
