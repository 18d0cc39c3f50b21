package edges_test

import (
	"bytes"
	"testing"
	"time"

	"depotledger.example/depot/internal/cli/bulk"
	"depotledger.example/depot/internal/sim"
)

// No clock ever covers the increments that a salvage has entered.
func TestAnExportFromBeforeASalvageCanBeImportedAfterIt(t *testing.T) {
	story(t, func(y yard) {
		y.settle()
		y.Partition(y.c)
		y.Rounds(10)
		y.at(y.c).add(10)
		var file bytes.Buffer
		_, err := bulk.Export(y.T.Context(), y.Client(y.c), "stock/", &file)
		y.Must(err)
		folder := y.c.SetAside()
		y.Heal()
		y.Await("the refill", 3*sim.ConvergeRounds, func() bool { return y.Level() })
		if entered := y.a.Salvage(folder).Written; entered != 1 {
			y.T.Fatalf("the salvage has entered %d keys", entered)
		}
		for range 2 { // the second undoes a delete
			y.Rounds(3 * sim.ConvergeRounds)
			_, err := bulk.Import(y.T.Context(), y.Client(y.b), bytes.NewReader(file.Bytes()), bulk.Options{Parallel: 1, BehindFor: time.Minute})
			y.Must(err)
			y.settle()
			y.at(y.a).wantCount(10)
			doc, err := y.Client(y.a).GetDoc(y.T.Context(), stock)
			y.Must(err)
			_, err = y.Client(y.a).DeleteDoc(y.T.Context(), doc.Key, doc.Context)
			y.Must(err)
		}
	})
}
