package view

import (
	"bytes"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestARecordThatComesInPiecesIsStagedOnce(t *testing.T) {
	const pieces = 20
	var flushes atomic.Int32
	s := &local.Store{Options: local.Options{MemtableBytes: 64 << 10}}
	staged, err := lsm.Open(lsm.Options{
		FS: vfstest.NewMem(), Dir: "/stage", MemtableBytes: s.MemtableBytes, MergeOperator: local.FoldChanges,
		BeforeFlushed: func() error { flushes.Add(1); return nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer staged.Close()
	c := &comparison{store: s, ctx: t.Context(), staged: staged, attempt: make([]byte, attemptBytes)}
	for i := range uint64(pieces) {
		sibling := causal.Version{Dot: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: i + 1}, Value: bytes.Repeat([]byte{byte(i)}, 100_000)}
		if err := c.stage(wire.Changes{{Key: "photo", Whole: i == 0, Change: causal.Change{Adds: []causal.Version{sibling}}}}); err != nil {
			t.Fatal(err)
		}
	}
	if err := c.flush(); err != nil {
		t.Fatal(err)
	}
	if r, err := c.read("photo"); err != nil || len(r.Versions) != pieces || flushes.Load() != 1 {
		t.Errorf("%d siblings took %d flushes: %v", len(r.Versions), flushes.Load(), err)
	}
}
