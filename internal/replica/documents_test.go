package replica

import (
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
)

func (d *depot) patch(patch string, ctx causal.Context) causal.Context {
	d.t.Helper()
	return d.write(Op{Key: worldDocument, Value: []byte(patch), Context: ctx, Blind: ctx == nil})[0].Context
}

func (d *depot) lastBatch() []byte { return d.batches(d.log.Head())[0] }

// Each patch keeps one small field alive, and with it a photo that has been replaced.
func TestAReplicaThatNeverReadsADocumentStillDropsWhatWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, other := newDepot(t, 1), newDepot(t, 2)
		photo := make([]byte, 50_000)
		var seen causal.Context
		for i := range 150 {
			rand.Read(photo)
			seen = writer.patch(fmt.Sprintf(`{"log":{"%d":1},"photo":"%x"}`, i, photo), seen)
			other.deliver(writer.lastBatch())
			synctest.Wait()
		}
		stored, err := other.store.Read(worldDocument)
		must(t, err)
		defer stored.Close()
		record, err := stored.Whole()
		must(t, err)
		if bytes := patchBytes(record); bytes > 5<<20 {
			t.Errorf("a document of 100 kB takes %d bytes, of the 15 MB that were written", bytes)
		}
		if got, want := other.get(worldDocument).Document.JSON, writer.get(worldDocument).Document.JSON; string(got) != string(want) {
			t.Errorf("collapsed, it is %.100s", got)
		}
	})
}
