package lsm

import (
	"context"
	"maps"
	"testing"

	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestASnapshotOutlastsEditsFlushesAndCompactions(t *testing.T) {
	const keys = 2000
	s := newSubject(t, options(vfstest.NewMem()), 1)
	for round := range 24 {
		s.edit(300, keys)
		if round%2 == 0 {
			s.Freeze(s.metadata())
			s.edit(50*(round%4), keys)
		}
		snapshot, want := s.Snapshot(), maps.Clone(s.want)
		for range 4 {
			s.edit(200, keys)
		}
		if round%3 == 0 {
			s.flush()
			must(t, s.Compact(context.Background()))
		}
		for n := range keys {
			got, err := snapshot.Get(key(n))
			if must(t, err); string(got.Value) != want[string(key(n))] {
				t.Fatalf("round %d: key %d reads %q, want %q", round, n, got.Value, want[string(key(n))])
			}
		}
		walk := snapshot.Walk()
		snapshot.Close()
		wantAll(t, walk, want)
	}
}
