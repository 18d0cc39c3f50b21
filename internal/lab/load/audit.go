package load

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

const (
	auditCalls = 8   // at once
	auditKeys  = 100 // in one read
	auditPage  = 2000
	// digestKeys are in one call. A call that outlasts the client's timeout begins the whole audit again.
	digestKeys = 10_000
)

// FinalOf digests all that a replica holds. It means something only if the
// replica's clock is the same afterwards, which steady reports.
func FinalOf(ctx context.Context, c *client.Client, values records.Values) (final Final, steady bool, err error) {
	return finalOfPrefix(ctx, c, values, "")
}

// sliceOf returns the prefix that a member digests. In a large cluster the members take the quarters or the sixteenths
// of the keys in turn, so that each slice is still compared among sliceMembers or more.
func sliceOf(member, members int) string {
	const sliceMembers, digitsMax = 32, 2
	prefix := records.Prefix
	for range digitsMax {
		if members /= 4; members < sliceMembers {
			break
		}
		prefix += fmt.Sprint(member % 4)
		member /= 4
	}
	return prefix
}

func finalOfPrefix(ctx context.Context, c *client.Client, values records.Values, prefix string) (final Final, steady bool, err error) {
	until := ""
	if final.Prefix = prefix; prefix != "" {
		until = prefix + "~" // which follows every digit
	}
	before, err := c.Status(ctx)
	if err != nil {
		return Final{}, false, err
	}
	contents := sha256.New()
	digest := c.Digest
	if values == records.Documents {
		digest = c.DigestDocs
	}
	for after := prefix; ; {
		part, err := digest(ctx, after, until, digestKeys)
		if err != nil {
			return Final{}, false, fmt.Errorf("digest %s: %w", before.Name, err)
		}
		contents.Write([]byte(part.Digest))
		final.Keys += part.Count
		if after = part.Last; after == "" {
			break
		}
	}
	final.Clock, final.Contents = before.ClockDigest, hex.EncodeToString(contents.Sum(nil)[:16])
	now, err := c.Status(ctx)
	return final, now.ClockDigest == final.Clock, err
}

// AuditAll scans every record, sharing the work among equal replicas, and marks
// in the results which writes are Present. It returns the Founder's ledger.
func AuditAll(ctx context.Context, replicas []*client.Client, results []*Result) (Ledger, error) {
	catalog := results[0].Plan.Catalog
	founder := Ledger{Fates: slices.Repeat([]Fate{Acknowledged}, catalog.Records)}
	var mu sync.Mutex
	mark := func(id records.ID) bool {
		ledger := &founder
		if w := id.Writer(); w >= len(results) {
			return false
		} else if w != records.Founder {
			ledger = &results[w].Ledger
		}
		if id.Serial() >= len(ledger.Fates) {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		ledger.Fates[id.Serial()] |= Present
		return true
	}
	scans, ctx := errgroup.WithContext(ctx)
	for i := range 16 { // wagon numbers start with two digits below 4
		prefix := fmt.Sprintf("%s%d%d", records.Prefix, i/4, i%4)
		scans.Go(func() error { return scan(ctx, replicas[i%len(replicas)], catalog, prefix, mark) })
	}
	return founder, scans.Wait()
}

func scan(ctx context.Context, c *client.Client, catalog records.Catalog, prefix string, mark func(records.ID) bool) error {
	for found, err := range (space{c, catalog}).scan(ctx, client.Query{Prefix: prefix, PageSize: auditPage}) {
		if err != nil {
			return fmt.Errorf("scan %s: %w", prefix, err)
		}
		if found.wrong != nil {
			return found.wrong
		}
		for _, id := range found.writes {
			if !mark(id) {
				return fmt.Errorf("%s holds write %s, which was never made", found.key, id)
			}
		}
	}
	return nil
}

// auditOwn reads each key that this depot edited, and marks which of its writes
// are Present. It costs what the depot wrote, however large the store is.
func (d *Depot) auditOwn(ctx context.Context) error {
	ledger := &d.result.Ledger
	slices.Sort(ledger.Replaced)
	for serial := range ledger.Fates {
		ledger.Fates[serial] &^= Present
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(auditCalls)
	for keys := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(d.keys))), auditKeys) {
		reads.Go(func() error {
			found, err := d.crews.getMany(ctx, keys)
			if err != nil {
				return fmt.Errorf("audit from %s: %w", keys[0], err)
			}
			for i, key := range keys {
				d.auditKey(key, found[i])
			}
			return nil
		})
	}
	return reads.Wait()
}

func (d *Depot) auditKey(key records.Key, found record) {
	ledger := &d.result.Ledger
	if found.wrong != nil {
		d.wrong(found.wrong)
	}
	for _, id := range found.writes {
		if _, replaced := slices.BinarySearch(ledger.Replaced, id); replaced {
			d.wrong(fmt.Errorf("%s still holds write %s, which a write here replaced", key, id))
		}
		if id.Writer() == d.site.Member && id.Serial() < len(ledger.Fates) {
			ledger.Fates[id.Serial()] |= Present // no other key holds this write
		}
	}
}
