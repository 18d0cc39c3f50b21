package store

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// A backdated repair that missed a later removal would bring back what was removed.
func TestLaterChangesThatCannotBeReadAreAnErrorThoughTheirTableHasBeenCompactedAway(t *testing.T) {
	opts := Options{FS: disktest.New(), Dir: "/store", Memory: 8 << 20}
	s, err := Open(opts)
	must(t, err)
	defer s.Close()
	apply(s, "k", 1)
	must(t, s.Flush(t.Context()))
	for _, table := range tablesOf(t, opts) {
		must(t, spoilFirstBlock(opts, table))
	}
	if _, err := s.Read("k"); !IsHole(err) {
		t.Fatalf("the read gave %v", err)
	}
	before := len(tablesOf(t, opts))
	apply(s, "k", 2, 1)
	must(t, s.Flush(t.Context()))
	above, err := opts.FS.OpenReadWrite(tablesOf(t, opts)[before])
	must(t, err)
	defer above.Close()

	keys := s.Holes().Ranges()[0]
	later := s.Later(keys)
	defer later.Close()
	must(t, s.Compact(t.Context()))
	_, err = above.WriteAt([]byte{0xff}, 0)
	must(t, err)
	if err := later.Each(keys, func(string, causal.Change, bool) {}); err == nil {
		t.Error("the removal was passed over in silence")
	}
}
