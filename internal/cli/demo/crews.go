//go:build linux

package demo

import (
	"context"
	"math/rand/v2"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

// Two records that the crews leave to the user.
const (
	SampleKey   = "wagon/7"
	ConflictKey = "wagon/12" // starts with two siblings
)

const arrivalPoll = 25 * time.Millisecond

// crews are the people at the depots, editing the standard workload's records.
type crews struct {
	depots  []*client.Client
	catalog records.Catalog
}

func newCrews(depots []*client.Client, count int) crews {
	return crews{depots, records.Catalog{Seed: rand.Uint64(), Records: count}}
}

// stock loads the sample records, and waits until they are everywhere.
func (c crews) stock(ctx context.Context) error {
	for start := 0; start < c.catalog.Records; start += client.MaxBatchOps {
		var ops []client.Op
		for i := start; i < min(start+client.MaxBatchOps, c.catalog.Records); i++ {
			key := c.catalog.Key(i)
			ops = append(ops, client.Op{Key: key.String(), Value: c.catalog.AppendValue(nil, key, records.NewID(records.Founder, i))})
		}
		if _, err := c.depots[0].Batch(ctx, ops); err != nil {
			return err
		}
	}
	for _, s := range []struct {
		depot      int
		key, value string
	}{
		{0, SampleKey, `{"status":"in service","brake_pads":"worn","odometer_km":412300}`},
		{0, ConflictKey, `{"status":"in service","brake_pads":"replaced","odometer_km":98100}`},
		{1, ConflictKey, `{"status":"stopped: hot axle box","brake_pads":"worn","odometer_km":98100}`},
	} {
		if _, err := c.depots[s.depot].Put(ctx, s.key, []byte(s.value), ""); err != nil {
			return err
		}
	}
	return c.awaitStock(ctx)
}

// awaitStock relies on each depot's edits arriving in order: the siblings were written last.
func (c crews) awaitStock(ctx context.Context) error {
	for _, depot := range c.depots {
		for {
			item, err := depot.Get(ctx, ConflictKey)
			if err != nil {
				return err
			}
			if len(item.Siblings) == 2 {
				break
			}
			time.Sleep(arrivalPoll)
		}
	}
	return nil
}

// work edits random records at random depots until ctx ends.
func (c crews) work(ctx context.Context, editsPerSecond int) {
	ticks := time.Tick(time.Second / time.Duration(editsPerSecond))
	for serial := 0; ; serial++ {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		at, key := rand.N(len(c.depots)), c.catalog.Key(rand.N(c.catalog.Records))
		// An edit may fail because the user is breaking things, as they are meant to.
		edit, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = c.depots[at].Modify(edit, key.String(), func(client.Item) ([]byte, error) {
			return c.catalog.AppendValue(nil, key, records.NewID(at, serial)), nil
		})
		cancel()
	}
}
