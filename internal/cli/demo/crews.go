//go:build linux

package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"depotledger.example/depot/client"
)

// Two documents that the crews leave to the user.
const (
	SampleKey   = "wagon/7"
	ConflictKey = "wagon/12" // starts with two values for its status
)

const arrivalPoll = 25 * time.Millisecond

// crews are the people at the depots, who keep a document for each wagon of a fleet.
type crews struct {
	depots []*client.Client
	fleet  int
}

// fleetKey numbers the fleet from 800000, so that a list has it after the user's two.
func fleetKey(i int) string { return fmt.Sprintf("wagon/%d", 800_000+i) }

// stock loads the sample documents, and waits until they are everywhere.
func (c crews) stock(ctx context.Context) error {
	york, leeds := c.depots[0], c.depots[1]
	for start := 0; start < c.fleet; start += client.MaxBatchOps {
		var ops []client.Op
		for i := start; i < min(start+client.MaxBatchOps, c.fleet); i++ {
			wagon := fmt.Appendf(nil, `{"status":"in service","brake_pads":"good","inspections":%d,"home_depot":%q,"parts":{"axle-%04d":true,"buffer-%04d":true}}`,
				rand.N(40), Names[rand.N(len(c.depots))], rand.N(10_000), rand.N(10_000))
			ops = append(ops, client.Op{Doc: true, Key: fleetKey(i), Value: wagon})
		}
		if _, err := york.Batch(ctx, ops); err != nil {
			return err
		}
	}
	made, err := york.Batch(ctx, []client.Op{
		{Doc: true, Key: SampleKey, Value: []byte(`{"status":"in service","brake_pads":"worn","inspections":12,"note":"none"}`)},
		{Doc: true, Key: ConflictKey, Value: []byte(`{"status":"in service","brake_pads":"worn","inspections":3}`)},
	})
	if err != nil {
		return err
	}
	// Both crews work from what was there before either of them.
	seen := made[1].Context
	if _, err := york.Patch(ctx, ConflictKey, map[string]string{"status": "fit to run", "brake_pads": "replaced"}, seen); err != nil {
		return err
	}
	if _, err := leeds.Patch(ctx, ConflictKey, map[string]string{"status": "stopped: hot axle box"}, seen); err != nil {
		return err
	}
	return c.awaitStock(ctx)
}

// awaitStock relies on each depot's edits arriving in order: the two sides of the conflict were written last.
func (c crews) awaitStock(ctx context.Context) error {
	for _, depot := range c.depots {
		for {
			doc, err := depot.GetDoc(ctx, ConflictKey)
			if err != nil {
				return err
			}
			if len(doc.Conflicts) > 0 {
				break
			}
			time.Sleep(arrivalPoll)
		}
	}
	return nil
}

// work inspects random wagons at random depots until ctx ends. It only increments, which never
// conflicts, so the only conflicts are the sample one and those that the user makes.
func (c crews) work(ctx context.Context, editsPerSecond int) {
	inspection := []byte(`{"inspections":{"$inc":1}}`)
	for ticks := time.Tick(time.Second / time.Duration(editsPerSecond)); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		// An edit may fail because the user is breaking things, as they are meant to.
		edit, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = c.depots[rand.N(len(c.depots))].Batch(edit, []client.Op{{Doc: true, Key: fleetKey(rand.N(c.fleet)), Value: inspection}})
		cancel()
	}
}
