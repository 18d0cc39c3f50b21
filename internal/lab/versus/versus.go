// Package versus puts the same work on Depot Ledger or on Apache CouchDB, so that the
// two can be compared. It starts no server: its nodes must be running, and replicating
// to each other. docs/lab.md has the recipe.
package versus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

const (
	batchRecords, batchesAtOnce = 1000, 4
	// callsAtOnce bounds the edits in progress at one node. The wait for a turn is timed too.
	callsAtOnce  = 128
	pollInterval = 25 * time.Millisecond
)

// A sibling is one live version of a record, named by a dot in Depot Ledger and by a leaf revision in CouchDB.
type sibling struct{ version, value string }

// An item is what a read gives. A write sends it back, to say what it replaces.
type item struct {
	key, context string
	siblings     []sibling
}

// A change replaces an item with a value.
type change struct {
	item
	value []byte
}

// A Node is one replica of either system.
type Node interface {
	read(ctx context.Context, key string) (item, error)
	// write replaces all of the item's siblings. It returns errStale if the caller must read again.
	write(ctx context.Context, c change) (version string, err error)
	readAll(ctx context.Context) (map[string]item, error)
	// writeMany is for records without conflicts.
	writeMany(ctx context.Context, changes []change) error
	// watch calls opened once the change feed is, and then saw with each version in it, until ctx ends.
	watch(ctx context.Context, opened func(), saw func(key, version string)) error
	// edits counts those that the node has applied.
	edits(ctx context.Context) (int64, error)
}

// pool is the one HTTP client of both systems. A server that compressed its feed would hold changes back.
var pool = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callsAtOnce, IdleConnTimeout: 10 * time.Second, DisableCompression: true}}

// A Trial is the nodes of one system, and the records that they hold.
type Trial struct {
	Nodes    []Node
	Catalog  records.Catalog
	Patience time.Duration // for edits to get everywhere
}

// Fill writes the records at the first node, and waits until every node has them.
func (t Trial) Fill(ctx context.Context) (*report.Sheet, error) {
	began, changes := time.Now(), make([]change, t.Catalog.Records)
	for i := range changes {
		changes[i] = t.change(item{}, i, records.NewID(records.Founder, i))
	}
	if err := t.writeAll(ctx, changes); err != nil {
		return nil, err
	}
	return t.finish(ctx, began, "filled_everywhere_after")
}

// Miss edits that many different records at the first node, for a node that is away to catch up on.
func (t Trial) Miss(ctx context.Context, edits int) (*report.Sheet, error) {
	if edits > t.Catalog.Records {
		return nil, fmt.Errorf("there are only %d records to edit", t.Catalog.Records)
	}
	held, err := t.Nodes[0].readAll(ctx)
	if err != nil {
		return nil, err
	}
	var changes []change
	for serial, i := range rand.Perm(t.Catalog.Records)[:edits] {
		changes = append(changes, t.change(held[t.Catalog.Key(i).String()], i, records.NewID(len(t.Nodes), serial)))
	}
	s := &report.Sheet{}
	s.Add("edits_made", float64(edits), "edits")
	return s, t.writeAll(ctx, changes)
}

// CatchUp times the nodes until all have as many edits as the first. CouchDB's counts
// can be compared only if no record was edited twice since they were last level, as after Miss.
func (t Trial) CatchUp(ctx context.Context) (*report.Sheet, error) {
	return t.finish(ctx, time.Now(), "caught_up_after")
}

// finish waits until the nodes are level, and then checks that they are equal.
func (t Trial) finish(ctx context.Context, began time.Time, figure string) (*report.Sheet, error) {
	want, err := t.Nodes[0].edits(ctx)
	if err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, t.Patience)
	defer cancel()
	for i, n := range t.Nodes {
		for has, err := n.edits(waiting); has < want; has, err = n.edits(waiting) { // an error: it may be starting
			if load.Sleep(waiting, pollInterval) != nil {
				return nil, fmt.Errorf("node %d has %d of %d edits, and its last error was: %v", i, has, want, err)
			}
		}
	}
	s := &report.Sheet{}
	s.Add(figure, time.Since(began).Seconds(), "s")
	held, err := t.agreed(ctx)
	s.Add("records_equal_everywhere", float64(len(held)), "")
	return s, err
}

func (t Trial) change(old item, record int, id records.ID) change {
	key := t.Catalog.Key(record)
	old.key = key.String()
	return change{old, t.Catalog.AppendValue(nil, key, id)}
}

func (t Trial) writeAll(ctx context.Context, changes []change) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(batchesAtOnce)
	for batch := range slices.Chunk(changes, batchRecords) {
		writes.Go(func() error { return t.Nodes[0].writeMany(ctx, batch) })
	}
	return writes.Wait()
}

// agreed reads every record at every node, and returns them if all hold the same versions and values.
func (t Trial) agreed(ctx context.Context) (map[string]item, error) {
	first, err := t.Nodes[0].readAll(ctx)
	for i := 1; i < len(t.Nodes) && err == nil; i++ {
		var other map[string]item
		if other, err = t.Nodes[i].readAll(ctx); err == nil && len(other) != len(first) {
			err = fmt.Errorf("node 0 has %d records, and node %d has %d", len(first), i, len(other))
		}
		for key, it := range other {
			if !slices.Equal(it.siblings, first[key].siblings) {
				return nil, fmt.Errorf("node 0 has %v under %s, and node %d has %v", first[key].siblings, key, i, it.siblings)
			}
		}
	}
	return first, err
}
