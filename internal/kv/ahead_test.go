package kv_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// overtaken makes a write that is long enough to be drafted before the write lock, and has first take the lock ahead of it.
func overtaken(d *Depot, op kv.Op, first func()) (results []kv.Result, err error) {
	ballast := kv.Op{Key: document.Prefix + "ballast", Value: fmt.Appendf(nil, `{"text":"%0*d"}`, kv.AheadBytesMin, 0)}
	var writers sync.WaitGroup
	d.HoldWriters()
	writers.Go(first)
	synctest.Wait()
	writers.Go(func() { results, _, err = d.Write(d.Context(), kv.Request{Ops: []kv.Op{op, ballast}}) })
	synctest.Wait()
	d.ReleaseWriters()
	writers.Wait()
	return results, err
}

func TestAnEarlyDraftDoesNotOutliveAnEditOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		increment := kv.Op{Key: WorldDocument, Value: []byte(`{"n":{"$inc":1}}`)}
		_, err := overtaken(d, increment, func() { d.MustWrite(increment) })
		Must(t, err)
		wantDocument(d, `{"n":2}`)

		peer.Patch(`{"a":1}`, causal.Context{})
		_, err = overtaken(d, kv.Op{Key: WorldDocument, Value: []byte(`{"a":2}`), Blind: true}, func() { d.Replay(peer) })
		WantError(t, "a patch with no context", err, document.ErrContextRequired)
	})
}

func TestAnEarlyDraftDoesNotOutliveItsOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		increment := kv.Op{Key: WorldDocument, Value: []byte(`{"n":{"$inc":1}}`)}
		d.MustWrite(increment)
		_, err := overtaken(d, increment, func() { Must(t, d.UpdateTables(d.Context(), func(engine.Tables) { d.Renew() })) })
		Must(t, err)
		wantDocument(d, `{"n":2}`) // the old origin's running sum, under the new origin, would make three
	})
}

func TestAnEarlyRefusalDoesNotOutliveItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		d.Patch(`{"a":1}`, causal.Context{})
		_, err := overtaken(d, kv.Op{Key: WorldDocument, Value: []byte(`{"a":2}`), Blind: true}, func() { d.Delete(WorldDocument) })
		Must(t, err)
		wantDocument(d, `{"a":2}`)
	})
}

func TestEarlyDraftsDoNotEachHoldTheManyVersionsOfTheirKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, versions, waiting = 100, 100, 20
		d := NewDepot(t, 1)
		for i := range versions { // each of its own origin, so that a patch awaits them all
			d.Renew()
			d.Send(crowded(WorldDocument, keys, fmt.Sprintf(`{"%d":1}`, i)))
		}
		Must(t, d.Store().Flush(d.Context()))

		d.HoldWriters()
		before := LiveHeap()
		var clients sync.WaitGroup
		for i := range waiting {
			clients.Go(func() { d.Send(crowded(WorldDocument, keys, fmt.Sprintf(`{"late %0*d":1}`, kv.AheadBytesMin/keys, i))) })
		}
		synctest.Wait()
		if held := (LiveHeap() - before) / waiting; held > 200<<10 {
			t.Errorf("a batch of %d small writes holds %d KiB while it waits", keys, held>>10)
		}
		d.ReleaseWriters()
		clients.Wait()
	})
}

func TestABatchOnManyLargeDocumentsQueuesBeforeItHasMergedThemAll(t *testing.T) {
	d := NewDepot(t, 1, Roomy)
	var increments []kv.Op
	for i := range 30 {
		key := document.Prefix + Numbered(i)
		patch := []byte(`{"n":0`)
		for field := range 2000 {
			patch = fmt.Appendf(patch, `,"%d":1`, field)
		}
		d.MustWrite(kv.Op{Key: key, Value: append(patch, '}')})
		increments = append(increments, kv.Op{Key: key, Value: fmt.Appendf(nil, `{"%0200d":{"$inc":1}}`, 0)})
	}
	WantError(t, "a few", d.KV().DraftAhead(t.Context(), increments[:1]), nil)
	WantError(t, "all", d.KV().DraftAhead(t.Context(), increments), kv.ErrLongDraft)
	d.MustWrite(increments...)
}
