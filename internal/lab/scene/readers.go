package scene

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

const pageKeys = 10_000

// Readers each go through all the records, again and again, as fast as they can.
type Readers struct {
	*Stage
	Kinds     []string // one for each reader: scan, export, backup, verify or query
	Documents bool

	scanned, digested, backedUp, counted atomic.Int64
}

// Play runs the readers.
func (r *Readers) Play(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, r.Plan.Start.Add(r.Plan.End()))
	defer cancel()
	// Or the lab's own crews would wait 10 ms at a time for its readers, and that would count as the member's.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(r.Kinds)))
	passes := map[string]func(context.Context) error{
		"scan":   func(ctx context.Context) error { return r.scan(ctx, false) },
		"export": func(ctx context.Context) error { return r.scan(ctx, true) },
		"backup": r.backUp, "verify": r.verify, "query": r.query,
	}
	return atOnce(ctx, len(r.Kinds), func(ctx context.Context, i int) (err error) {
		for kind := r.Kinds[i]; err == nil && (kind != "query" || r.Documents); {
			err = passes[kind](ctx)
		}
		if r.Plan.Now() >= r.Plan.End() && errors.Is(err, context.DeadlineExceeded) {
			return nil
		}
		return err
	})
}

// scan checks that the keys rise, and that each value is whole and under its own key.
func (r *Readers) scan(ctx context.Context, noContexts bool) error {
	q, last, keys := client.Query{Prefix: records.Prefix, PageSize: pageKeys, NoContexts: noContexts}, "", 0
	check := func(text string, siblings []client.Sibling, err error) error {
		if err != nil {
			return err
		} else if text <= last {
			return fmt.Errorf("a scan gave %s after %s", text, last)
		}
		last, keys = text, keys+1
		r.scanned.Add(1)
		key, err := records.ParseKey(text)
		for i := 0; i < len(siblings) && err == nil; i++ {
			_, err = r.Plan.Identify(key, siblings[i].Value)
		}
		return err
	}
	for item, err := range r.Client.Scan(ctx, q) {
		if err := check(item.Key, item.Siblings, err); err != nil {
			return err
		}
	}
	for doc, err := range r.Client.ScanDocs(ctx, q) {
		if err := check(doc.Key, nil, err); err != nil {
			return err
		}
	}
	return r.checkCount("a scan", keys)
}

// checkCount passes a number of records that the crews' edits so far could have left.
func (r *Readers) checkCount(what string, keys int) error {
	if edits := int(2 * r.Plan.Rate * r.Plan.Now().Seconds()); keys < r.Plan.Records-edits || keys > r.Plan.Records+edits {
		return fmt.Errorf("%s found %d records, and there are about %d", what, keys, r.Plan.Records)
	}
	return nil
}

// backUp relies on the client, which refuses an archive that is not whole.
func (r *Readers) backUp(ctx context.Context) error {
	bytes, err := r.Client.Backup(ctx, io.Discard)
	r.backedUp.Add(bytes)
	return err
}

// verify makes the calls that depot verify does.
func (r *Readers) verify(ctx context.Context) (err error) {
	keys := 0
	for d := (client.Digest{Last: records.Prefix}); d.Last != ""; keys += d.Count {
		if r.Documents {
			d, err = r.Client.DigestDocs(ctx, d.Last, "", 10*pageKeys)
		} else {
			d, err = r.Client.Digest(ctx, d.Last, "", 10*pageKeys)
		}
		if r.digested.Add(int64(d.Count)); err != nil {
			return err
		}
	}
	return r.checkCount("a digest", keys)
}

// query counts with no index, and so reads every document.
func (r *Readers) query(ctx context.Context) error {
	count, err := r.Client.Count(ctx, client.Search{Prefix: records.Prefix, Scan: true})
	if r.counted.Add(count); err != nil {
		return err
	}
	return r.checkCount("a query", int(count))
}

// Conclude adds their rates.
func (r *Readers) Conclude(_ context.Context, o Outcome) error {
	seconds := (r.Played.To - r.Played.From).Seconds()
	if r.Documents && slices.Contains(r.Kinds, "query") {
		o.Add("queried", float64(r.counted.Load())/seconds, "documents a second")
	}
	o.Add("backed_up", float64(r.backedUp.Load())/seconds/1e6, "MB a second")
	o.Add("verified", float64(r.digested.Load())/seconds, "keys a second")
	o.Add("scanned", float64(r.scanned.Load())/seconds, "keys a second")
	return nil
}
