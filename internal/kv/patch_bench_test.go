package kv_test

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/vfs"
)

// BenchmarkPatch has one client create a document, read it, and patch it. It is for counting instructions,
// with a fixed -benchtime, so its rounds are too long for any background work.
func BenchmarkPatch(b *testing.B) {
	r, err := replica.Open(replica.Options{MaxSiblings: 1024, Options: engine.Options{
		FS: vfs.Default, Dir: b.TempDir(), Member: 1, LogLimit: 1 << 30, Memory: 1 << 30,
		Round: time.Hour, OnFailure: func(error) {},
	}})
	if err != nil {
		b.Fatal(err)
	}
	defer r.Close()
	patch := func(key, text string, seen causal.Context) {
		op := kv.Op{Key: key, Context: seen}
		if err := op.SetPatch([]byte(text)); err != nil {
			b.Fatal(err)
		} else if _, _, err := r.Write(r.Context(), kv.Request{Ops: []kv.Op{op}}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		key := fmt.Sprint(document.Prefix, "part/", i)
		patch(key, `{"job":"0-412345","part":"BR-20417","action":"inspected","status":"serviceable","depot":"d204",`+
			`"technician":"T31415","odometer":1204518,"time":"2026-03-14T09:26:53Z","note":"brake pad worn within limit"}`, causal.Context{})
		item, _, err := r.Get(r.Context(), key)
		if err != nil {
			b.Fatal(err)
		}
		patch(key, `{"job":"2-1804","status":"monitor","uses":{"$inc":1}}`, item.Context)
	}
}
