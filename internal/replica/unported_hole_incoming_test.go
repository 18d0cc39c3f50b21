//go:build unported

package replica

import (
	"bytes"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// Each version is a few kilobytes, and its cut describes a hundred times as much.
func TestLargeCutsMakeNoLargePartOfAStateDeltaOrARepair(t *testing.T) {
	const versions, fields, bytesMax = 8, 200, 4 * partBytesMax
	writer, sender := newDepot(t, 1), newDepot(t, 2)
	var carried []causal.Context
	for i := range versions {
		patch := sprawl(i*fields, fields, "1")
		carried = append(carried, writer.patch(fmt.Sprintf(`{"kept%d":1,%s`, i, patch[1:]), nil))
	}
	for i, seen := range carried {
		sender.patch(string(sprawl(i*fields, fields, "null")), seen)
	}
	sender.replay(writer)

	asker, all := newDepot(t, 3), 0
	_, parts := asker.ask(sender)
	for _, p := range parts {
		if all += p.Deltas.Size(); p.Deltas.Size() > bytesMax {
			t.Errorf("a part of %d bytes", p.Deltas.Size())
		}
	}
	if asker.finish(parts); all < 2*bytesMax || !bytes.Equal(asker.get(worldDocument).Document.JSON, sender.get(worldDocument).Document.JSON) {
		t.Errorf("%d bytes were sent, and the document is %.100s", all, asker.get(worldDocument).Document.JSON)
	}
	copied, err := sender.damage.Copy(sender.ctx, RangeAsk{Range: store.Range{From: worldDocument}, BytesMax: partBytesMax})
	if must(t, err); copied.Records.Size() > bytesMax {
		t.Errorf("a repair's part of %d bytes", copied.Records.Size())
	}
}
