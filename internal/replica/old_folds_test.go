package replica

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
)

// oldFold returns the edits by which a member of release 1.0 seals and folds the counter "n" of a document, whose only sum is one increment of 400.
func oldFold(key string, sum causal.Seen) [][]byte {
	const seal, fold = "null\x00\x05\x02/n\x01", "null\x00\x06\x02/n\x01\x03400\x01\x00\x00\x00\x00"
	const began = 1<<32 - 1
	encode := func(value []byte) []byte { return envelope.NewCodec(nil).Append(nil, value, nil) }
	b := causal.Batch{First: causal.Dot{Origin: DrawOrigin(2), Counter: 1}}
	b.Edits = []causal.Edit{{Key: key, Value: encode([]byte(seal))}, {
		Key: key, Value: encode(append(codec.AppendUint([]byte(fold), uint64(began)), 0, 0)),
		Replaces: []causal.Replaced{{Dot: sum.Dot, Mark: sum.Mark}},
	}}
	return [][]byte{b.Append(nil)}
}

func TestAnOldPeersFoldIsNotInTheFeed(t *testing.T) {
	d := newDepot(t, 1)
	d.deliver(oldFold(worldDocument, d.patch(`{"n":{"$inc":400}}`, nil)[0])...)
	d.patch(`{"n":{"$inc":-1}}`, nil)
	page, _, err := d.Feed().Read(d.ctx, FeedQuery{Limit: 10})
	if shown := d.get(worldDocument).Document.JSON; err != nil || len(page.Edits) != 2 || string(shown) != `{"n":399}` {
		t.Errorf("the feed has %d edits (%v), and the document is %s", len(page.Edits), err, shown)
	}
}

// The batch drafts its increment, and then waits for the lock of its second document.
func TestAnIncrementIsDraftedAgainIfAnOldPeerFoldsItsCounterMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		defer d.stop()
		counted, slow := document.Prefix+"a", document.Prefix+"b"
		d.write(Op{Key: counted, Value: fmt.Appendf(nil, `{"large":"%0*d"}`, 2*smallDocumentBytes, 0)})
		sum := d.write(Op{Key: counted, Value: []byte(`{"n":{"$inc":400}}`)})[0].Context[0]
		must(t, d.wideKeys.lock(d.ctx, slow))
		var writer sync.WaitGroup
		writer.Go(func() {
			results, _, err := d.Write(d.ctx, Request{long: true, Ops: []Op{{Key: counted, Value: []byte(`{"n":{"$inc":-1}}`)}, {Key: slow, Value: []byte(`{}`)}}})
			if err != nil || len(results) != 2 {
				t.Errorf("the batch: %v", err)
			}
		})
		synctest.Wait()
		d.deliver(oldFold(counted, sum)...)
		d.wideKeys.unlock(slow)
		writer.Wait()
		if v := d.get(counted).Document; len(v.Conflicts) > 0 || string(v.JSON[len(v.JSON)-8:]) != `"n":399}` {
			t.Errorf("400 - 1 leaves %d conflicts, and a document that ends %s", len(v.Conflicts), v.JSON[len(v.JSON)-8:])
		}
	})
}
