package lsm

import (
	"context"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestATreeStallsAndCompactsBeforeItsTablesPassTheirShareOfOpenFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, share = 2000, 2
		opts, resume := options(vfstest.NewMem()), make(chan struct{})
		opts.L0TablesMax, opts.BeforeCompaction = share, func(ctx context.Context) {
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
		s := newSubject(t, opts, 1)
		defer s.Close()
		for range 2 * share {
			s.edit(20, keys)
			s.flush()
		}
		eased, stalled := s.WriteStall()
		if !stalled {
			t.Fatalf("writes go on with %d tables in L0", s.current.l0Tables)
		}
		close(resume)
		<-eased
		synctest.Wait()
		if _, stalled := s.WriteStall(); stalled || s.current.l0Tables > share {
			t.Errorf("it rests with %d tables in L0", s.current.l0Tables)
		}
		s.probe(keys)
	})
}
