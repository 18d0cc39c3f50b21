package kv_test

import (
	"crypto/rand"
	"runtime"
	"testing"
	"time"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/vfs"
)

// BenchmarkWriters has 256 clients at once, each editing new keys on the real disk.
func BenchmarkWriters(b *testing.B) {
	r, err := replica.Open(replica.Options{MaxSiblings: 1024, Options: engine.Options{
		FS: vfs.Default, Dir: b.TempDir(), Member: 1, LogLimit: 1 << 30, Memory: 1 << 30,
		Round: time.Second, OnFailure: func(error) {},
	}})
	if err != nil {
		b.Fatal(err)
	}
	defer r.Close()
	value := make([]byte, 250)
	b.SetParallelism(256 / runtime.GOMAXPROCS(0))
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			key := rand.Text()
			if _, _, err := r.Write(r.Context(), kv.Request{Ops: []kv.Op{{Key: key, Value: value}}, IdempotencyKey: key}); err != nil {
				b.Error(err)
			}
		}
	})
}
