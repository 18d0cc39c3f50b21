package bench

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

const (
	// flatOut is a rate that no member reaches.
	flatOut = 1e9
	// Each of batchWriters has one batch on its way, and corrects its own writerKeys over and over.
	batchWriters, writerKeys = 8, 10_000
)

// batches are edits that one member is sent in bulk, under a prefix of their own.
type batches struct {
	*stage
	name     string
	at, size int
	rate     float64

	made atomic.Int64 // while the scene was played
	last [batchWriters][]client.Op
}

func (b *batches) play(ctx context.Context) error {
	if b.rate == 0 {
		return nil
	}
	began, apart := b.plan.Now(), time.Duration(float64(b.size)/b.rate*float64(time.Second))
	return atOnce(ctx, batchWriters, func(ctx context.Context, writer int) error {
		all, values := make([]client.Op, writerKeys), records.Catalog{Seed: b.Seed, Values: records.Generated}
		b.last[writer] = all
		for n := 0; b.until(ctx, began+apart*time.Duration(n*batchWriters+writer)) == nil && b.playing(ctx); n++ {
			first := n * b.size % writerKeys
			ops := all[first:][:b.size]
			for i := range ops {
				ops[i].Key = fmt.Sprintf("%s/%d/%05d", b.name, writer, first+i)
				ops[i].Value = values.AppendValue(ops[i].Value[:0], records.Key(first+i), records.NewID(writer, n))
			}
			results, err := b.clients[b.at].Batch(ctx, ops)
			if err != nil {
				return fmt.Errorf("send a batch: %w", err)
			} else if b.played.Holds(b.plan.Now()) {
				b.made.Add(int64(len(ops)))
			}
			for i := range ops {
				ops[i].Context = results[i].Context
			}
		}
		return ctx.Err()
	})
}

// conclude checks that each key has the last value that it was sent, and no other.
func (b *batches) conclude(ctx context.Context, o outcome) error {
	if b.rate == 0 {
		return nil
	}
	want := map[string][]byte{}
	for _, ops := range b.last {
		for _, op := range ops {
			want[op.Key] = op.Value
		}
	}
	delete(want, "")
	for item, err := range b.client.Scan(ctx, client.Query{Prefix: b.name + "/", PageSize: writerKeys, NoContexts: true}) {
		if err != nil {
			return err
		} else if len(item.Siblings) != 1 || !bytes.Equal(item.Siblings[0].Value, want[item.Key]) {
			return fmt.Errorf("%s does not hold just its last value", item.Key)
		}
		delete(want, item.Key)
	}
	if len(want) > 0 {
		return fmt.Errorf("%d keys under %s/ were lost", len(want), b.name)
	}
	if b.rate == flatOut {
		o.Add("crew_everywhere_p99_beside", o.p99(b.played.From, b.played.To), "ms").Targets(1000, 0)
	}
	o.Add(b.name+"_rate", float64(b.made.Load())/(b.played.To-b.played.From).Seconds(), "edits a second")
	return nil
}
