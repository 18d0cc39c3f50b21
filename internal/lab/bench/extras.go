package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
)

// Extras are what the members of Hollin's run carry beside their edits, on one machine or on many.
type Extras struct {
	Edges   int `default:"0" help:"Give so many of the first members an edge each, with a 64th of the keys."`
	Indexes int `default:"0" enum:"0,1,2,3" help:"How many indexes every member keeps. The values must be documents."`
}

// ErrDiffers says that an index or an edge has answered, and not as the member's records do.
var ErrDiffers = errors.New("it differs from the records")

// Check returns an error if a cluster of that size and those values cannot carry the extras.
func (x Extras) Check(members int, values records.Values) error {
	if x.Edges < 0 || x.Edges > members {
		return fmt.Errorf("%d members can have from 0 to %d edges", members, members)
	} else if x.Indexes > 0 && values != records.Documents {
		return errors.New("only documents are indexed\ntry: --values documents")
	}
	return nil
}

// EdgePrefix returns the keys that the edge of a member holds.
func EdgePrefix(member int) string {
	const slices = keySlices / 64
	return slicePrefixes(member*slices, slices)[0]
}

// Declare declares the indexes at one member. They spread from there.
func (x Extras) Declare(ctx context.Context, member *client.Client) error {
	for _, field := range records.IndexedFields[:x.Indexes] {
		spec := client.IndexSpec{Name: records.IndexName(field), Prefix: records.Prefix, Fields: []string{"/" + field}}
		if _, err := member.CreateIndex(ctx, spec); err != nil {
			return err
		}
	}
	return nil
}

// Verify compares a member's indexes, and its edge if that is not nil, with its records. The load must be over.
func (x Extras) Verify(ctx context.Context, member *client.Client, edge *cluster.Edge, plan load.Plan) error {
	for _, field := range records.IndexedFields[:x.Indexes] {
		if err := verifyIndex(ctx, member, field, plan.Sample.Prefix()); err != nil {
			return fmt.Errorf("check the index on %s: %w", field, err)
		}
	}
	if edge == nil {
		return nil
	}
	at, err := edge.Client()
	if err = errors.Join(err, edge.WaitReady(ctx)); err != nil {
		return err
	}
	defer at.Close()
	q := client.Query{Prefix: EdgePrefix(edge.Index), PageSize: 1000}
	if plan.Values == records.Documents {
		err = sameItems(member.ScanDocs(ctx, q), at.ScanDocs(ctx, q), func(a, b client.Document) bool {
			return a.Key == b.Key && string(a.Doc) == string(b.Doc)
		})
	} else {
		err = sameItems(member.Scan(ctx, q), at.Scan(ctx, q), func(a, b client.Item) bool {
			return a.Key == b.Key && slices.EqualFunc(a.Siblings, b.Siblings, func(a, b client.Sibling) bool { return string(a.Value) == string(b.Value) })
		})
	}
	if err != nil {
		return fmt.Errorf("compare %s with its parent: %w", edge.Name, err)
	}
	return nil
}

// sameItems returns an error unless two scans give equal items.
func sameItems[T any](want, got iter.Seq2[T, error], equal func(a, b T) bool) error {
	next, stop := iter.Pull2(got)
	defer stop()
	for wanted, wantErr := range want {
		item, err, more := next()
		if err = errors.Join(err, wantErr); err != nil {
			return err
		} else if !more || !equal(wanted, item) {
			return fmt.Errorf("%w: got %+v, want %+v", ErrDiffers, item, wanted)
		}
	}
	item, err, more := next()
	if more && err == nil {
		return fmt.Errorf("%w: got %+v after the last", ErrDiffers, item)
	}
	return err
}

// checkedRanges are the values of each indexed field that are counted: those below a bound.
var checkedRanges = map[string]struct {
	bound any
	holds func(json.RawMessage) bool
}{
	"odometer": {odometers / 16, func(v json.RawMessage) bool {
		km, _ := strconv.Atoi(string(v))
		return km < odometers/16
	}},
	"status": {"e", func(v json.RawMessage) bool { return string(v) < `"e` }},
	"depot":  {"d04", func(v json.RawMessage) bool { return string(v) < `"d04` }},
}

// verifyIndex waits until an index is built, and compares its count of one range with a scan's.
func verifyIndex(ctx context.Context, member *client.Client, field, prefix string) error {
	name, checked := records.IndexName(field), checkedRanges[field]
	for {
		index, err := member.GetIndex(ctx, name)
		if err != nil {
			return err
		} else if index.Ready() {
			break
		} else if err := load.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	var scanned int64
	for d, err := range member.ScanDocs(ctx, client.Query{Prefix: prefix, PageSize: 1000}) {
		if err != nil {
			return err
		} else if slices.ContainsFunc(valuesOf(d, field), checked.holds) {
			scanned++
		}
	}
	where := client.Where{"/" + field: client.Is{"$lt": checked.bound}}
	counted, err := member.Count(ctx, client.Search{Prefix: prefix, Index: name, Where: where})
	if err == nil && counted != scanned {
		return fmt.Errorf("%w: it counts %d documents, and a scan %d", ErrDiffers, counted, scanned)
	}
	return err
}

// longestUnanswered asks each of a member's indexes for an empty range, again and again until ctx ends.
// It returns the longest time that one of them went without an answer.
func (x Extras) longestUnanswered(ctx context.Context, member *client.Client, prefix string) (longest time.Duration) {
	for load.Sleep(ctx, refillPoll) == nil {
		for _, field := range records.IndexedFields[:x.Indexes] {
			where := client.Where{"/" + field: client.Is{"$lt": -1}}
			search, began := client.Search{Prefix: prefix, Index: records.IndexName(field), Where: where}, time.Now()
			for _, err := member.Count(ctx, search); err != nil && load.Sleep(ctx, refillPoll) == nil; {
				_, err = member.Count(ctx, search)
			}
			longest = max(longest, time.Since(began))
		}
	}
	return longest
}

// valuesOf returns all those of a field, even in a conflict.
func valuesOf(d client.Document, field string) (values []json.RawMessage) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(d.Doc, &fields) == nil && fields[field] != nil {
		values = append(values, fields[field])
	}
	for _, c := range d.Conflicts {
		for _, v := range c.Values {
			if c.Path == "/"+field {
				values = append(values, v.Value)
			}
		}
	}
	return values
}
