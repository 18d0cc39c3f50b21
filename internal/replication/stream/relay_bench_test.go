package stream

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/replication/packing"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
)

// framesOfEdits returns the frames of one link, in which 600 origins each replace the latest value of some other.
func framesOfEdits(edits, perFrame int) (frames [][]byte, last causal.Edit) {
	const origins, valueBytes = 600, 56
	random, batches := rand.New(rand.NewPCG(1, 1)), make([]causal.Batch, origins)
	for i := range batches {
		origin := causal.NewOrigin(causal.MemberID(2+i), random.Uint64())
		batches[i] = causal.Batch{First: causal.Dot{Origin: origin}, Hash: causal.FirstLink(origin), Author: []byte("crew")}
	}
	books := packing.NewCodebooks()
	encoder := packing.NewEncoder(books)
	for i := range edits {
		last = causal.Edit{Key: fmt.Sprintf("wagon/%08d/part/%04d", random.IntN(40_000_000), random.IntN(16))}
		for range valueBytes {
			last.Value = append(last.Value, byte(random.IntN(128)))
		}
		if other := batches[random.IntN(origins)]; other.First.Counter > 0 {
			last.Awaits = []causal.Awaited{{Dot: other.First, Effect: causal.Drops, Stamp: other.Time}}
		}
		b := &batches[random.IntN(origins)]
		b.First.Counter, b.Follows, b.Time, b.Edits = b.First.Counter+1, b.Hash, time.Now().UnixMilli(), []causal.Edit{last}
		if b.Seal(); i%perFrame == 0 {
			frames = append(frames, nil)
		}
		if i%10_000 == 0 {
			books.Review(time.Now(), 1, 1)
		}
		frames[len(frames)-1] = encoder.Append(frames[len(frames)-1], &wal.Entry{First: b.First, Edits: 1, Batch: b.Append(nil)})
	}
	return frames, last
}

// BenchmarkRelay takes an edit from a frame into the log and the store, and out in a frame on one of four links.
// It has no sockets and no clients, and its caches are warm. With -cpu 1 it counts flushes and compactions too.
func BenchmarkRelay(b *testing.B) {
	const links, perFrame = 4, 32
	r, err := replica.Open(replica.Options{Options: engine.Options{
		FS: vfs.Default, Dir: b.TempDir(), Member: 1, LogLimit: 8 << 30, Memory: 256 << 20, Round: time.Hour, OnFailure: func(error) {},
	}})
	replicatest.Must(b, err)
	defer r.Close()
	var turns Turns
	books := packing.NewCodebooks()
	var lanes [links]*Lane
	for i := range lanes {
		members := map[causal.MemberID]causal.Clock{}
		for m := 2 + i; m < 602; m += links {
			members[causal.MemberID(m)] = causal.Clock{}
		}
		lanes[i] = NewLane(Options{
			Replica: r, Encoder: packing.NewEncoder(books), Turn: turns.For(causal.MemberID(2 + i)), Read: new(atomic.Uint64),
		})
		lanes[i].Obey(&protocol.Outbound{Cursors: members, Limits: protocol.Limits{Room: 1 << 40}})
	}
	frames, last := framesOfEdits(b.N, perFrame)
	decoder := packing.NewDecoder(books)
	var out []byte
	b.ReportAllocs()
	b.ResetTimer()
	for _, in := range frames {
		batches, err := decoder.Batches(in)
		if err == nil {
			_, err = r.DeliverPacked(b.Context(), batches)
		}
		if err != nil {
			b.Fatal(err)
		}
		for _, lane := range lanes {
			out, _ = lane.Next(out[:0])
		}
	}
	replicatest.Must(b, r.Log().Sync(b.Context(), r.Log().Head()))
	b.StopTimer()

	var relayed uint64
	for _, lane := range lanes {
		for origin := range r.Clock() {
			relayed += lane.selection.Given(origin)
		}
	}
	record, err := r.Store().Get(last.Key)
	if err != nil || relayed != uint64(b.N) || !slices.ContainsFunc(record.Versions, func(v causal.Version) bool { return bytes.Equal(v.Value, last.Value) }) {
		b.Fatalf("it relayed %d edits of %d, and holds the last as %v (%v)", relayed, b.N, record, err)
	}
	b.ReportMetric(float64(r.Log().Size())/float64(b.N), "log-B/op")
}
