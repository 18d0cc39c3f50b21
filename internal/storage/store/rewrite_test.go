package store

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/wide"
)

// A give-up may have a full disk, with no room to rewrite the records beside those that have a ban.
func TestLiftingBansTakesRoomOnlyForTheirRecords(t *testing.T) {
	files := disktest.New()
	s := open(t, files)
	lifted := causal.First{Label: causal.Dot{Origin: causal.NewOrigin(7, 1), Counter: 1}, Dot: dot(1 << 20)}
	kept := causal.First{Label: causal.Dot{Origin: causal.NewOrigin(7, 2), Counter: 1}, Dot: dot(1 << 21)}
	banning := func(firsts ...causal.First) causal.Header {
		return causal.Header{Bans: causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Firsts: firsts}}}}
	}
	values := func(count, size int) (versions []causal.Version) {
		for i := range uint64(count) {
			versions = append(versions, causal.Version{Dot: dot(i + 1), Value: bytes.Repeat([]byte{byte(i)}, size)})
		}
		return versions
	}
	records := map[string]struct{ before, after causal.Record }{
		"emptied": {before: causal.Record{Header: banning(lifted)}},
		"narrow": {
			causal.Record{Header: banning(lifted, kept), Versions: values(2, 10)},
			causal.Record{Header: banning(kept), Versions: values(2, 10)},
		},
		"wide": {
			causal.Record{Header: banning(lifted), Versions: values(4, wide.NarrowBytesMax)},
			causal.Record{Versions: values(4, wide.NarrowBytesMax)},
		},
	}
	b := s.NewBatch()
	for key, r := range records {
		b.Change(key, r.before.Change())
	}
	for i := range 20_000 {
		b.Change(fmt.Sprint("other/", i), causal.Change{Adds: []causal.Version{{Dot: dot(1), Value: []byte(rand.Text())}}})
	}
	b.Commit(1)
	must(t, s.Compact(t.Context()))

	must(t, s.LiftFirsts(t.Context(), "/lifted.sst", func(f causal.First) bool { return f == lifted }))
	table, err := files.Stat("/lifted.sst")
	if must(t, err); table.Size() > 4*wide.NarrowBytesMax+(16<<10) {
		t.Errorf("it wrote %d bytes", table.Size())
	}
	restarted := open(t, files.Crash(0, 0))
	must(t, restarted.Compact(t.Context()))
	for key, r := range records {
		for _, s := range []*Store{s, restarted} {
			got, err := s.Get(key)
			if must(t, err); !bytes.Equal(got.Change().Append(nil), r.after.Change().Append(nil)) {
				t.Errorf("%s has %d versions, and the bans %v", key, len(got.Versions), got.Bans)
			}
		}
	}
}
