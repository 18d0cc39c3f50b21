package scene

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
)

const (
	// FlatOut is a rate that no member reaches.
	FlatOut = 1e9
	// Each of batchWriters has one batch on its way, and corrects its own writerKeys over and over.
	batchWriters, writerKeys = 8, 10_000
)

// Batches are edits that one member is sent in bulk, under a prefix of their own.
type Batches struct {
	*Stage
	Name string // of the prefix, and of the figure
	To   *client.Client
	Size int     // edits in each
	Rate float64 // edits a second

	made atomic.Int64 // while the scene was played
	last [batchWriters][]client.Op
}

// Play sends the batches.
func (b *Batches) Play(ctx context.Context) error {
	if b.Rate == 0 {
		return nil
	}
	began, apart := b.Plan.Now(), time.Duration(float64(b.Size)/b.Rate*float64(time.Second))
	return atOnce(ctx, batchWriters, func(ctx context.Context, writer int) error {
		all, values := make([]client.Op, writerKeys), records.Catalog{Seed: b.Plan.Seed, Values: records.Generated}
		b.last[writer] = all
		for n := 0; load.Sleep(ctx, began+apart*time.Duration(n*batchWriters+writer)-b.Plan.Now()) == nil && b.playing(ctx); n++ {
			first := n * b.Size % writerKeys
			ops := all[first:][:b.Size]
			for i := range ops {
				ops[i].Key = fmt.Sprintf("%s/%d/%05d", b.Name, writer, first+i)
				ops[i].Value = values.AppendValue(ops[i].Value[:0], records.Key(first+i), records.NewID(writer, n))
			}
			results, err := b.To.Batch(ctx, ops)
			if err != nil {
				return fmt.Errorf("send a batch: %w", err)
			} else if b.Played.Holds(b.Plan.Now()) {
				b.made.Add(int64(len(ops)))
			}
			for i := range ops {
				ops[i].Context = results[i].Context
			}
		}
		return ctx.Err()
	})
}

// Conclude checks that each key has the last value that it was sent, and no other.
func (b *Batches) Conclude(ctx context.Context, o Outcome) error {
	if b.Rate == 0 {
		return nil
	}
	want := map[string][]byte{}
	for _, ops := range b.last {
		for _, op := range ops {
			want[op.Key] = op.Value
		}
	}
	delete(want, "")
	for item, err := range b.Client.Scan(ctx, client.Query{Prefix: b.Name + "/", PageSize: writerKeys, NoContexts: true}) {
		if err != nil {
			return err
		} else if len(item.Siblings) != 1 || !bytes.Equal(item.Siblings[0].Value, want[item.Key]) {
			return fmt.Errorf("%s does not hold just its last value", item.Key)
		}
		delete(want, item.Key)
	}
	if len(want) > 0 {
		return fmt.Errorf("%d keys under %s/ were lost", len(want), b.Name)
	}
	if b.Rate == FlatOut {
		o.Add("crew_everywhere_p99_beside", o.Spreads.Everywhere(b.Played).Millis(0.99), "ms").Targets(1000, 0)
	}
	o.Add(b.Name+"_rate", float64(b.made.Load())/(b.Played.To-b.Played.From).Seconds(), "edits a second")
	return nil
}
