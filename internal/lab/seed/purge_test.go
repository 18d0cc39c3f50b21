package seed

import (
	"syscall"
	"testing"
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/vfs"
)

// BenchmarkRenewal gives the processor time, for each record, of each step of a dictionary's renewal, and what that
// does to the store's size. Run it with -cpu 1 -benchtime 1x.
func BenchmarkRenewal(b *testing.B) {
	b.Run("values", func(b *testing.B) { timeRenewal(b, records.Generated) })
	b.Run("documents", func(b *testing.B) { timeRenewal(b, records.Documents) })
}

func timeRenewal(b *testing.B, values records.Values) {
	const round = 200 * time.Millisecond
	ctx, dir, catalog := b.Context(), b.TempDir(), records.Catalog{Seed: 1, Records: 500_000, Values: values}
	replicatest.Must(b, Write(ctx, dir, catalog, Past{}))
	r, err := replica.Open(replica.Options{Options: engine.Options{
		FS: vfs.Default, Dir: dir, Member: 1, LogLimit: 64 << 20, Memory: 256 << 20, Round: round,
	}})
	replicatest.Must(b, err)
	defer r.Close()
	used := func() time.Duration {
		var usage syscall.Rusage
		replicatest.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	step := func(name string, done func() bool) {
		before := used()
		for !done() {
			time.Sleep(round)
		}
		b.ReportMetric(float64(used()-before)/float64(catalog.Records), name+"-ns/record")
	}
	held := func() bool { ids, _, _ := r.Dictionaries().Held(); return len(ids) > 0 }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(r.Store().Size())/float64(catalog.Records), "B/record-before")
	trainer := r.NewTrainer(envelope.SampleBytes)
	trainer.Renew()
	step("survey", func() bool {
		_, err := trainer.Round(ctx)
		replicatest.Must(b, err)
		return held()
	})
	step("pass", func() bool {
		replicatest.Must(b, r.RaiseWatermark(ctx, r.Clock()))
		return r.Purger().Passes() > 0
	})
	step("check", func() bool { return !held() })
	b.ReportMetric(float64(r.Store().Size())/float64(catalog.Records), "B/record-after")
	after := ""
	step("digest", func() bool {
		for more := true; more; more = after != "" {
			page, _, err := r.Scan(ctx, replica.Query{Prefix: prefixOf(values), After: after, Limit: 2000, Stored: true})
			replicatest.Must(b, err)
			after = page.Next
			page.Recycle()
		}
		return true
	})
}

func prefixOf(values records.Values) string {
	if values == records.Documents {
		return document.Prefix
	}
	return ""
}
