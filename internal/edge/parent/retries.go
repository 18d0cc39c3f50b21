package parent

import (
	"context"
	"encoding/hex"
	"fmt"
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
	}
	err := p.eachRetry(prefix+req.After+"\x00", prefix+"\xff", func(key string, record causal.Record) bool {
		for _, v := range record.Siblings() {
			page.After = key[len(prefix):]
			_, label, _ := strings.Cut(page.After, "/")
			page.Retries = append(page.Retries, wire.Retry{Digest: string(v.Value), Label: label})
		}
		return len(page.Retries) < retriesAtOnce
	})
	if err != nil {
		return page, err
	}
	return page, p.awaitDurable(ctx, p.r.End())
}

// expireRetries deletes up to limit of an edge's digests that are too old.
func (p *Parent) expireRetries(ctx context.Context, from sender, limit int) error {
	var batch causal.Batch
	arrived, until := p.r.Gaps(), retriesAt(from.edge, time.Now().Add(-retriesKeptFor))
	err := p.eachRetry(retriesOf(from.edge), until, func(key string, record causal.Record) bool {
		if len(record.Siblings()) > 0 {
			deletion := replacing(key, record, nil)
			deletion.Value, deletion.Tombstone = nil, true
			batch.Edits = append(batch.Edits, deletion)
		}
		return len(batch.Edits) < limit
	})
	if err != nil || len(batch.Edits) == 0 {
		return err
	}
	return p.write(ctx, from.token, arrived, &batch)
}

// eachRetry calls more with each record in a range of keys, until that returns false.
func (p *Parent) eachRetry(from, until string, more func(key string, record causal.Record) bool) error {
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
