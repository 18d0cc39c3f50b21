package lsm

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestTiersKeepATreeShallowAndLeaveItsBaseAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, flushes, tier = 2000, 150, 4
		opts := options(vfstest.NewMem())
		opts.MemtableBytes, opts.TierTables = 8<<20, tier
		opts.StyleOf = func(first []byte, style sstable.Style) sstable.Style {
			style.Filtered = style.Filtered && bytes.Compare(first, opts.Fences[0]) >= 0
			return style
		}
		s := newSubject(t, opts, 1)
		for n := range keys {
			s.Apply([]sstable.Entry{s.entry(n)})
		}
		s.flush()
		first := s.useCurrent()
		defer first.release()
		for n := range flushes {
			for _, k := range [][]byte{key(n), key(keys - 1 - n)} {
				s.Apply([]sstable.Entry{{Key: k, Value: []byte("+")}})
				s.want[string(k)] += "+"
			}
			s.flush()
			time.Sleep(time.Second)
		}
		v := s.useCurrent()
		defer v.release()
		for i, p := range v.partitions {
			if len(p.tables) > 3*tier || p.tables[0].file != first.partitions[i].tables[0].file {
				t.Errorf("partition %d has %d tables, or its base has been rewritten", i, len(p.tables))
			}
			for _, table := range p.tables[1:] {
				if table.file.Filtered() != (i == 1) {
					t.Errorf("a table of partition %d has the wrong style", i)
				}
			}
		}
		wantAll(t, s.Walk(), s.want)
		s.probe(keys)
	})
}

func TestTheLongestTierGoesFirstAndLeavesNoLikeTableUnderIt(t *testing.T) {
	const least, base, merged, flushed = 12, 10_000, 120, 10
	withFlushes := func(n int) (p partition) {
		for _, bytes := range append([]int64{base, merged}, slices.Repeat([]int64{flushed}, n)...) {
			p.tables, p.l0Bytes = append(p.tables, virtualTable{bytes: bytes}), p.l0Bytes+bytes
		}
		return p
	}
	v := version{partitions: []partition{withFlushes(least - 1), withFlushes(least), withFlushes(40)}}
	for i, want := range []int{0, least, 40} {
		if got := v.partitions[i].tier(least); got != want {
			t.Errorf("partition %d has a tier of %d tables, want %d", i, got, want)
		}
	}
	if p, tables := v.longestTier(least); p != &v.partitions[2] {
		t.Errorf("a tier of %d tables goes before that of 40", tables)
	}
}
