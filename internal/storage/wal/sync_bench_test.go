package wal

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs"
)

// BenchmarkSave times a durable append on the real disk that holds $TMPDIR. Another member's edit has one copy.
func BenchmarkSave(b *testing.B) {
	for _, writers := range []int{1, 32} {
		for copies, origin := range []causal.Origin{other, own} {
			b.Run(fmt.Sprintf("writers=%d/copies=%d", writers, copies+1), func(b *testing.B) {
				opts := options(vfs.Default, 1<<30)
				opts.Dir = b.TempDir()
				l, e := open(b, opts), entry(origin, 1)
				var appending sync.Mutex
				var saves atomic.Int64
				var all sync.WaitGroup
				b.ResetTimer()
				for range writers {
					all.Go(func() {
						for saves.Add(1) <= int64(b.N) {
							appending.Lock()
							err := l.Reserve(b.Context(), len(e.Batch))
							position := l.Append(e)
							appending.Unlock()
							if err != nil || l.Sync(b.Context(), position) != nil {
								b.Error("a save has failed")
							}
						}
					})
				}
				all.Wait()
			})
		}
	}
}
