package kv_test

import (
	"testing"

	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// Any number of reads may find their frontiers at once.
func TestAWideRecordsHeaderIsNotParsedToFindItsFrontier(t *testing.T) {
	const sums = 4000
	d := NewDepot(t, 1, Restful)
	d.MustWrite(kv.Op{Key: WorldDocument, Value: Sprawl(0, sums, `{"$inc":1}`)})
	at := d.Moment()
	record, err := d.Store().Read(WorldDocument)
	Must(t, err)
	defer record.Close()
	if allocations := testing.AllocsPerRun(100, func() { _, _, _, err = d.FrontierFor(WorldDocument, record, at) }); err != nil || allocations > sums/2 {
		t.Errorf("it makes %.0f allocations: %v", allocations, err)
	}
}

func TestManyKeysWithLargeSiblingsAreReadTogether(t *testing.T) {
	d := NewDepot(t, 1, Roomy)
	var keys []string
	for i := range 12 {
		keys = append(keys, Numbered(i))
		for range 2 {
			d.MustWrite(kv.Op{Key: keys[i], Value: Noise(300_000)})
		}
	}
	page, _, err := d.KV().GetMany(t.Context(), keys)
	Must(t, err)
	page.Close()
}
