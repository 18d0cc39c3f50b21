package seed

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/vfs"
)

// A round walks 200,000 records, so this store would take three.
func TestARenewalSamplesALargeStoreFromEndToEndInOneRound(t *testing.T) {
	if testing.Short() {
		t.Skip("it seeds half a million documents")
	}
	ctx, dir, catalog := t.Context(), t.TempDir(), records.Catalog{Seed: 1, Records: 500_000, Values: records.Documents}
	replicatest.Must(t, Write(ctx, dir, catalog, Past{}))
	r, err := replica.Open(replica.Options{Options: engine.Options{
		FS: vfs.Default, Dir: dir, Member: 1, LogLimit: 64 << 20, Memory: 256 << 20, Round: time.Hour,
	}})
	replicatest.Must(t, err)
	defer r.Close()
	trainer := r.NewTrainer(envelope.SampleBytes)
	trainer.Renew()
	_, err = trainer.Round(ctx)
	replicatest.Must(t, err)
	next, err := trainer.Round(ctx)
	if replicatest.Must(t, err); next == nil {
		t.Fatal("the second round has declared no dictionary")
	}
	var tenths [10]int
	for _, spelt := range next.Keys {
		key, err := records.ParseKey(spelt[1:])
		replicatest.Must(t, err)
		i, _ := catalog.Index(key)
		tenths[i*len(tenths)/catalog.Records]++
	}
	for _, keys := range tenths {
		if keys < len(next.Keys)/len(tenths)/4 || keys == 0 {
			t.Fatalf("the tenths of the store have %v of the sample's keys", tenths)
		}
	}
}
