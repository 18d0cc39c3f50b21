package local

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
)

// An Orphan is a write that the members no longer have. They may have lost it, or it may only have been replaced.
type Orphan struct {
	wire.Write
	Name   causal.Dot
	Author string
	Time   time.Time
	// Sums says that Value is no patch, but a JSON object of one writer's running sums, by their paths.
	Sums bool
}

// KeepOrphan stores one, and has the status tell of it.
func (tx *Tx) KeepOrphan(o Orphan) {
	tx.Meta().OrphanedAt = tx.Position()
	key := append(codec.AppendBool(orphanTable.label(o.Name), o.Sums), o.Key...)
	tx.Put(key,
		append(codec.AppendBool(codec.AppendBytes(codec.AppendInt(nil, o.Time.UnixMilli()), o.Author), o.Delete), o.Value...))
}

func parseOrphan(key, value []byte) (Orphan, error) {
	k, r := codec.NewReader(key[labelBytes:]), codec.NewReader(value)
	o := Orphan{Name: parseLabel(key), Sums: k.Bool(), Time: time.UnixMilli(r.Int()), Author: string(r.Bytes())}
	o.Write = wire.Write{Key: string(k.Rest()), Delete: r.Bool(), Value: slices.Clone(r.Rest())}
	if k.Failed() || r.Failed() {
		return o, codec.ErrMalformed
	}
	return o, nil
}
