package replicatest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/storage/wide"
)

// Sprawl returns a patch that gives one value to many fields, whose paths are a hundred times as long as their text.
func Sprawl(first, fields int, value string) []byte {
	patch := fmt.Appendf(nil, `{"%s":{`, strings.Repeat("p", 1000))
	for i := range fields {
		patch = fmt.Appendf(patch, `"%d":%s,`, first+i, value)
	}
	return append(patch[:len(patch)-1], "}}"...)
}

func Named(name, key string) kv.Request {
	return kv.Request{Ops: []kv.Op{{Key: key, Value: []byte("x")}}, IdempotencyKey: name}
}

func LiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only ages what pools hold
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// ValueOf returns the value of a crowd's sibling: text that follows from its dot, and so is its own envelope.
func ValueOf(d causal.Dot, size int) []byte {
	word := d.AppendString(nil)
	return bytes.Repeat(word, size/len(word)+1)[:size]
}

func Noise(bytes int) []byte {
	b := make([]byte, bytes)
	for i := range b {
		b[i] = byte(rand.Uint32())
	}
	return b
}

func IsLogSync(op errorfs.Op) bool { return disktest.IsSync(op) && strings.HasSuffix(op.Path, ".log") }

func Roomy(o *replica.Options) { o.Memory, o.LogLimit = 64<<20, 64<<20 }

func Numbered(i int) string { return fmt.Sprintf("w/%06d", i) }

// WideValue makes its record wide, however it is compressed.
func WideValue() string { return string(Noise(80 << 10)) }

// PatchBytes returns the length of a record's values, once they are decoded.
func PatchBytes(record causal.Record) (bytes int) {
	for _, v := range record.Versions {
		bytes += wide.Length(v.Value)
	}
	return bytes
}

func SmallLog(o *replica.Options) { o.LogLimit = wal.LimitMin }
