//go:build linux

package demo

import (
	"context"
	"time"

	"depotledger.example/depot/internal/lab/shaper"
)

const edgeName = "quarry"

// edgePrefixes are the user's two wagons, and the fleet's first hundred.
var edgePrefixes = []string{SampleKey, ConflictKey, "wagon/8000"}

// startEdge starts the edge. Its parent is the first depot, at the end of a slow line.
func (d *Demo) startEdge(ctx context.Context) error {
	edge, err := d.cluster.AddEdge(ctx, edgeName, edgePrefixes, d.cluster.Members()[:1], &shaper.Links{RoundTrip: 200 * time.Millisecond})
	if err != nil {
		return err
	}
	d.edge = edge
	if err := edge.Start(ctx); err != nil {
		return err
	}
	return edge.WaitReady(ctx)
}

// awaitEdge waits for the sample conflict, which is written last.
func (d *Demo) awaitEdge(ctx context.Context) error {
	quarry, err := d.edge.Client()
	if err != nil {
		return err
	}
	defer quarry.Close()
	for ; ; time.Sleep(arrivalPoll) {
		if doc, err := quarry.GetDoc(ctx, ConflictKey); err != nil || len(doc.Conflicts) > 0 {
			return err
		}
	}
}

// Edge returns the edge, and whether its line is cut. It has no front.
func (d *Demo) Edge() Depot {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Depot{Name: edgeName, URL: d.edge.URL, Cut: d.edgeCut}
}

// EdgeToken returns a token that reads and writes at the edge, which takes no depot's.
func (d *Demo) EdgeToken() string { return d.edge.Token }

// setEdgeCut cuts or heals the edge's line.
func (d *Demo) setEdgeCut(cut bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.edgeCut = cut; cut {
		d.edge.Line.Isolate(shaper.Reset, 0)
	} else {
		d.edge.Line.Heal()
	}
}
