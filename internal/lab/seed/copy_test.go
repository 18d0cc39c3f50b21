package seed

import (
	"errors"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/vfs"
)

// BenchmarkCopy gives what each end of a state delta spends on a record, without the network. Run it with -cpu 1 -benchtime 1x.
func BenchmarkCopy(b *testing.B) {
	var away Past
	for i := range 600 {
		away.Absence = append(away.Absence, causal.NewOrigin(causal.MemberID(3+i), 1))
	}
	values := records.Catalog{Seed: 1, Records: 200_000, Values: records.Generated}
	documents := records.Catalog{Seed: 1, Records: 100_000, Values: records.Documents}
	b.Run("refill", func(b *testing.B) { timeCopies(b, values, Past{}, false) })
	b.Run("refill in a stall", func(b *testing.B) { timeCopies(b, values, away, false) })
	b.Run("return", func(b *testing.B) { timeCopies(b, values, away, true) })
	b.Run("return with documents", func(b *testing.B) { timeCopies(b, documents, away, true) })
}

// timeCopies sends a catalog, as some past has left it, to several askers. Each is empty, or returns with the catalog as it was before.
func timeCopies(b *testing.B, catalog records.Catalog, past Past, returns bool) {
	const askers = 10
	check := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	open := func(dir string, member causal.MemberID) *replica.Replica {
		r, err := replica.Open(replica.Options{Options: engine.Options{
			FS: vfs.Default, Dir: dir, Member: member, LogLimit: 64 << 20, Memory: 64 << 20, Round: time.Hour,
		}})
		check(err)
		return r
	}
	ctx, now, before := b.Context(), b.TempDir(), b.TempDir()
	if check(Write(ctx, now, catalog, past)); returns {
		check(Write(ctx, before, catalog, Past{}))
	}
	sender := open(now, 1)
	defer sender.Close()
	check(sender.Transfers().TakeSnapshot(ctx, "copy"))
	snapshot, err := sender.Transfers().OpenSnapshot("copy")
	check(err)
	defer snapshot.Close()

	var both, staging time.Duration
	var sent, bytes int
	for range askers {
		dir := b.TempDir()
		if returns {
			check(Share(before, dir))
		}
		asker := open(dir, 2)
		incoming, err := asker.Transfers().BeginIncoming(ctx, 1, false)
		check(err)
		check(incoming.Accept(ctx, snapshot.Offer(incoming.Ask)))
		began := time.Now()
		err = snapshot.Send(incoming.Ask, incoming.Offer.Full, "", func(part replica.Part) error {
			defer func(began time.Time) { staging += time.Since(began) }(time.Now())
			sent, bytes = sent+part.Sent, bytes+part.Deltas.Size()
			return incoming.Add(part)
		})
		both += time.Since(began)
		check(errors.Join(err, incoming.Discard(), asker.Close()))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(both-staging)/float64(sent), "sender-ns/record")
	b.ReportMetric(float64(staging)/float64(sent), "asker-ns/record")
	b.ReportMetric(float64(bytes)/float64(sent), "bytes/record")
}
