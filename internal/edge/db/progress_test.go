package db

import (
	"errors"
	"testing"

	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/vfs"
)

func TestARaisedFormatOutlastsARestart(t *testing.T) {
	opts := Options{FS: vfs.Default, Dir: t.TempDir(), LogLimit: 1 << 20, KeptBelow: []byte("p"), Tree: lsm.Options{MemtableBytes: 1 << 20}}
	for _, step := range []struct {
		raise bool
		want  byte
	}{{false, formatUsual}, {true, formatRaised}, {false, formatRaised}} {
		d, err := Open(opts)
		if err != nil {
			t.Fatal(err)
		}
		if step.raise { // with nothing to flush
			err = d.RaiseFormat(t.Context())
		} else {
			b := new(Batch)
			b.Put([]byte("a"), []byte("1"))
			err = errors.Join(d.Commit(t.Context(), b, func(uint64) {}), d.Flush(t.Context()))
		}
		if got := d.Tree.Metadata()[0]; errors.Join(err, d.Close()) != nil || got != step.want {
			t.Fatalf("the format is %d, want %d: %v", got, step.want, err)
		}
	}
}
