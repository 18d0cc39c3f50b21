package conflicts_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// Once its tombstone is trimmed, the record has one version, like any that a sweep passes over.
func TestWhatAnUnseenDeleteLeavesOfASealedDocumentIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		york, leeds := NewDepot(t, 1, Roomy), NewDepot(t, 2, Roomy)
		amended, intact := document.Prefix+"order/1", document.Prefix+"order/2"
		york.MustWrite(kv.Op{Key: amended, Value: []byte(`{"tread":31}`)}, kv.Op{Key: intact, Value: []byte(`{"tread":31}`)})
		leeds.Replay(york)
		leeds.MustWrite(kv.Op{Key: amended, Delete: true, Context: leeds.MustGet(amended).Context})
		for _, key := range []string{amended, intact} {
			tag, _ := york.MustGet(key).Tag()
			read := &kv.Precondition{Exists: true, Tags: []kv.Tag{tag}}
			york.MustWrite(kv.SealOps(kv.Op{Key: key, Value: []byte("{}"), If: read}, kv.Sealing{})...)
		}
		york.Replay(leeds)
		york.Stabilise()
		york.Compact()
		derby := NewDepot(t, 3, Roomy)
		derby.Transfer(york)
		for _, d := range []*Depot{york, derby} {
			rounds(d, 3, 0)
			wantExact(d, true)
			listed, _ := d.ScanAll(kv.Query{Prefix: document.Prefix, ConflictsOnly: true, Limit: 10})
			if count := d.Conflicts().Count(); count != 1 || !slices.Equal(listed, []string{amended}) {
				t.Errorf("it counts %d, and lists %q", count, listed)
			}
		}
	})
}
