package store

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// heat gives key that many siblings, from the position first on, and reads it.
func heat(t *testing.T, s *Store, key string, first, siblings uint64) causal.Record {
	for position := first; position < first+siblings; position++ {
		apply(s, key, position)
	}
	r, err := s.Get(key)
	must(t, err)
	return r
}

func TestAHotRecordIsNotParsedAgainNorChangedUnderItsReader(t *testing.T) {
	s := open(t, vfstest.NewMem())
	first := heat(t, s, "k", 1, hotEntries)
	before := slices.Clone(first.Versions)
	apply(s, "k", 9, 1)
	second, err := s.Get("k")
	must(t, err)
	if got := held(t, s, "k"); !slices.Equal(got, []uint64{2, 3, 4, 9}) {
		t.Fatalf("the record holds %v", got)
	}
	if &second.Versions[0].Value[0] != &first.Versions[1].Value[0] {
		t.Error("a sibling that had not changed was read again")
	}
	if !reflect.DeepEqual(first.Versions, before) {
		t.Errorf("the first reader's record became %v", first)
	}
}

func TestAnIngestReachesAHotRecord(t *testing.T) {
	s := open(t, vfstest.NewMem())
	heat(t, s, "k", 1, hotEntries)
	must(t, s.Flush(t.Context()))
	held(t, s, "k") // so that only the ingest comes between two reads
	table, err := s.NewTable("/staged.sst")
	must(t, err)
	must(t, table.Change("k", change(9, 1, 2)))
	must(t, table.Close())
	must(t, s.tree.Ingest([]string{"/staged.sst"}, s.tree.Metadata()))
	if got := held(t, s, "k"); !slices.Equal(got, []uint64{3, 4, 9}) {
		t.Errorf("the record holds %v", got)
	}
}

func TestHotRecordsStayWithinTheirMemory(t *testing.T) {
	const keys = 200
	s := open(t, vfstest.NewMem())
	for i := range uint64(keys) {
		heat(t, s, fmt.Sprint(i/2), 1+i*hotEntries, hotEntries)
	}
	heat(t, s, "large", 1+keys*hotEntries, 100)
	var size int64
	for _, key := range s.hot.results.Keys() {
		size += sizeOf(key, s.hot.get(key))
	}
	if size != s.hot.size || size > s.hot.sizeMax || size < s.hot.sizeMax/2 || s.hot.results.Contains("large") {
		t.Errorf("%v take %d bytes, counted as %d, of %d", s.hot.results.Keys(), size, s.hot.size, s.hot.sizeMax)
	}
}

func TestALongChainIsReportedOnceAndNotAtEveryRead(t *testing.T) {
	s, reports := open(t, vfstest.NewMem()), 0
	s.hot.sizeMax, s.opts.OnLongChain = 1<<20, func(string) { reports++ }
	for position := uint64(1); position < 2*chainMax; position++ {
		apply(s, "k", position)
		held(t, s, "k")
	}
	if reports != 1 {
		t.Errorf("it was reported %d times", reports)
	}
}
