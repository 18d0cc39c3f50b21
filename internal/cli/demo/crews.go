//go:build linux

package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/client"
)

// Two documents that the crews leave to the user.
const (
	SampleKey   = "wagon/7"
	ConflictKey = "wagon/12" // starts with two values for its status
)

const arrivalPoll = 25 * time.Millisecond

// indexes leave out brake_pads, so that the user can try a search with none.
var indexes = []client.IndexSpec{
	{Name: "by-status", Prefix: "wagon/", Fields: []string{"/status"}},
	{Name: "by-home", Prefix: "wagon/", Fields: []string{"/home_depot", "/status"}},
	{Name: "by-part", Prefix: "wagon/", Fields: []string{"/parts"}},
}

// mostly returns the usual value nine times in ten, and otherwise one of the rare ones.
func mostly(usual string, rare ...string) string {
	if rand.N(10) > 0 {
		return usual
	}
	return rare[rand.N(len(rare))]
}

// crews are the people at the depots, who keep a document for each wagon of a fleet.
type crews struct {
	depots []*client.Client
	fleet  int
}

// fleetKey numbers the fleet from 800000, so that a list has it after the user's two.
func fleetKey(i int) string { return fmt.Sprintf("wagon/%d", 800_000+i) }

// stock makes the first two depots archives, loads the sample documents and their indexes, and waits until they are
// everywhere.
func (c crews) stock(ctx context.Context) error {
	york, leeds := c.depots[0], c.depots[1]
	if _, err := york.SetArchives(ctx, client.Archives{Members: Names[:2], Keep: "1d"}); err != nil {
		return err
	}
	for _, index := range indexes {
		if _, err := york.CreateIndex(ctx, index); err != nil {
			return err
		}
	}
	if err := c.stockFiles(ctx); err != nil {
		return err
	}
	if err := c.stockOrders(ctx); err != nil {
		return err
	}
	for start := 0; start < c.fleet; start += client.MaxBatchOps {
		var ops []client.Op
		for i := start; i < min(start+client.MaxBatchOps, c.fleet); i++ {
			wagon := fmt.Appendf(nil, `{"status":%q,"brake_pads":%q,"inspections":%d,"home_depot":%q,"parts":{"axle-%04d":true,"buffer-%04d":true}}`,
				mostly("in service", "stopped: wheel flat", "awaiting exam"), mostly("good", "worn"),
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
			built, err := depot.Indexes(ctx)
			if err != nil {
				return err
			}
			built = slices.DeleteFunc(built, func(index client.Index) bool { return !index.Ready() })
			if len(doc.Conflicts) > 0 && len(built) == len(indexes) {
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
