package parent

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

// A browser may evict a tablet's store, with its idempotency keys. So the members keep a digest of each, in a reserved
// record that is written in one batch with its operation, and a new store reads those before it takes a save.

const (
	// retryPrefix is followed by an edge's name, a zero byte, the time and the label.
	// The value is the digest in hexadecimal, since text is its own envelope.
	retryPrefix = roster.EdgePrefix + "retry/"
	// retriesKeptFor is how long a tablet's page may wait before it repeats a save.
	retriesKeptFor = 30 * 24 * time.Hour
	// retriesAtOnce makes a page of 10 kB, which the slowest line carries in 20 seconds.
	retriesAtOnce = 128
)

func retriesOf(edge string) string { return retryPrefix + edge + "\x00" }

func retriesAt(edge string, at time.Time) string {
	return fmt.Sprintf("%s%016x", retriesOf(edge), max(at.UnixMilli(), 0))
}

// retryEdits returns the edit that keeps the digest of a push's i-th operation, unless that has none or is set aside.
func retryEdits(edge string, push wire.Push, i int) []causal.Edit {
	if len(push.Retries) == 0 || len(push.Retries[i]) == 0 || len(push.Ops[i].Writes) == 0 {
		return nil
	}
	key := fmt.Sprintf("%s/%s", retriesAt(edge, time.Now()), push.Label(i))
	return []causal.Edit{{Key: key, Value: hex.AppendEncode(nil, push.Retries[i])}}
}

// Retries returns a page of an edge's digests.
func (p *Parent) Retries(ctx context.Context, edge *token.Grant, req wire.RetriesRequest) (wire.Retries, error) {
	page, prefix := wire.Retries{Retries: []wire.Retry{}, After: req.After}, retriesOf(edge.Name)
	if err := p.host.CanRead(); err != nil {
		return page, err
	} else if len(req.Keep) > 0 {
		return page, p.keepRetries(ctx, edge, req.Keep)
	}
	var unread error
	err := p.eachInRange(prefix+req.After+"\x00", prefix+"\xff", func(key string, record causal.Record) bool {
		for _, v := range record.Siblings() {
			page.After = key[len(prefix):]
			_, label, _ := strings.Cut(page.After, "/")
			if dot, _ := causal.ParseDot(label); uint32(dot.Origin.Member()) != wire.StreamTag(edge.Name) {
				// It may have been unsent when it was listed, and have gone with the store.
				r, _, err := p.receipt(dot.Origin)
				if unread = cmp.Or(unread, err); r.Made < dot.Counter {
					continue
				}
			}
			page.Retries = append(page.Retries, wire.Retry{Digest: string(v.Value), Label: label})
		}
		return len(page.Retries) < retriesAtOnce
	})
	if err = cmp.Or(err, unread); err != nil {
		return page, err
	}
	return page, p.awaitDurable(ctx, p.r.End())
}

func (p *Parent) keepRetries(ctx context.Context, edge *token.Grant, retries []wire.Retry) error {
	var batch causal.Batch
	for _, retry := range retries {
		key := fmt.Sprintf("%s/%s", retriesAt(edge.Name, time.Now()), retry.Label)
		if !slices.ContainsFunc(batch.Edits, func(e causal.Edit) bool { return e.Key == key }) {
			batch.Edits = append(batch.Edits, causal.Edit{Key: key, Value: []byte(retry.Digest)})
		}
	}
	if err := p.write(ctx, edge.ID, p.r.Gaps(), &batch); err != nil {
		return err
	}
	return p.awaitDurable(ctx, p.r.End())
}

// expireRetries deletes up to limit of an edge's digests that are too old.
func (p *Parent) expireRetries(ctx context.Context, from sender, limit int) error {
	return p.expire(ctx, from, retriesOf(from.edge), retriesAt(from.edge, time.Now().Add(-retriesKeptFor)), limit)
}

// expire deletes up to limit of the records in a range that were written over retriesKeptFor ago.
func (p *Parent) expire(ctx context.Context, by sender, from, until string, limit int) error {
	var deletions []causal.Edit
	recent := func(v causal.Version) bool { return time.Since(time.UnixMilli(v.Time)) < retriesKeptFor }
	arrived := p.r.Gaps()
	err := p.eachInRange(from, until, func(key string, record causal.Record) bool {
		if live := record.Siblings(); len(live) > 0 && !slices.ContainsFunc(live, recent) {
			deletion := replacing(key, record, nil)
			deletion.Value, deletion.Tombstone = nil, true
			deletions = append(deletions, deletion)
		}
		return len(deletions) < limit
	})
	for some := range slices.Chunk(deletions, wire.WritesMax) {
		if err == nil {
			err = p.write(ctx, by.token, arrived, &causal.Batch{Edits: some})
		}
	}
	return err
}

// eachInRange calls more with each record in a range of keys, until that returns false.
func (p *Parent) eachInRange(from, until string, more func(key string, record causal.Record) bool) error {
	if err := p.r.Enter(); err != nil {
		return err
	}
	defer p.r.Leave()
	records := p.r.Store().SoundRecords(from)
	for ; records.Valid() && records.Key() < until; records.Next() {
		if record, err := records.Peek().Whole(); err == nil && !more(records.Key(), record) {
			break
		}
	}
	return p.explain(records.Close())
}
