package lsm

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func tallied(files vfs.FS) Options {
	opts := options(files)
	opts.SeqNum = func(metadata []byte) uint64 {
		n, _ := strconv.Atoi(string(metadata))
		return uint64(n)
	}
	return opts
}

// wantSince checks that a walk since a flush finds each change made after it, and returns how many keys it found.
func (s *subject) wantSince(metadata int) (keys int) {
	s.t.Helper()
	w, got := s.WalkSince(uint64(metadata)), map[string]string{}
	for w.Seek(nil, nil); w.Valid(); w.Next() {
		got[string(w.Key())] = string(w.Value())
	}
	must(s.t, w.Close())
	for key, value := range s.want {
		if added := strings.TrimPrefix(value, s.notes[metadata][key]); !strings.HasSuffix(got[key], added) {
			s.t.Fatalf("key %s gained %q since note %d, and the walk found %q", key, added, metadata, got[key])
		}
	}
	return len(got)
}

// forgetAges rewrites the manifest as a binary that knows no ages would.
func (s *subject) forgetAges() {
	s.flush()
	s.Close()
	var m manifest
	must(s.t, disk.LoadUpTo(s.opts.FS, s.opts.path(manifestNames[0]), manifestFormat, &m))
	for _, p := range m.Partitions {
		for i := range p.Tables {
			p.Tables[i].Age = 0
		}
	}
	must(s.t, disk.SaveAs(s.opts.FS, s.opts.path(manifestNames[0]), manifestFormat, m))
	s.open(s.opts)
}

func TestNoEntrySeemsOlderThanItIs(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSubject(t, tallied(vfstest.NewMem()), seed)
			var durable []int // a restart loses other flushes
			for range 150 {
				if s.step(12_000); s.random.IntN(50) == 0 {
					s.forgetAges()
				}
				durable = append(durable, noted(s.Tree))
				s.wantSince(durable[max(0, len(durable)-1-s.random.IntN(20))])
			}
		})
	}
}

func TestOldEntriesStayOldThroughCompactionsAndRestarts(t *testing.T) {
	const keys, edits, blockKeys = 20_000, 5, blockBytes / 20
	s := newSubject(t, tallied(vfstest.NewMem()), 1)
	set := func(n int) {
		s.want[string(key(n))] = fmt.Sprintf("%016x", s.random.Uint64())
		s.Apply([]sstable.Entry{{Key: key(n), Value: []byte(s.want[string(key(n))]), Whole: true}})
	}
	for n := range keys {
		set(n)
	}
	s.flush()
	for n := range edits {
		set(n * keys / edits)
		s.flush()
	}
	must(t, s.Compact(t.Context()))
	s.Close()
	s.open(s.opts)
	// Each compaction may spread a block's age over one more, and the tree makes some of its own.
	if found := s.wantSince(1); found > 3*edits*blockKeys || s.SizeSince(1) > s.Size()/6 {
		t.Errorf("%d edits made %d keys new, and %d bytes of %d", edits, found, s.SizeSince(1), s.Size())
	}
	if found := s.wantSince(1 + edits); found > 0 {
		t.Errorf("%d keys are newer than the last flush", found)
	}
}
