package lsm

import (
	"encoding/json"
	"errors"
	"testing"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// The checksum is right, as in a backup that someone has made by hand.
func FuzzManifest(f *testing.F) {
	files := vfstest.NewMem()
	s := newSubject(f, options(files), 1)
	for range 2 {
		for n := 900; n < 1100; n++ {
			s.edit(1, n)
		}
		s.flush()
	}
	s.Close()
	var sound json.RawMessage
	must(f, disk.LoadUpTo(files, s.opts.path(manifestNames[0]), manifestFormat, &sound))
	f.Add([]byte(sound))
	f.Add([]byte(`{"Partitions":[{"Pieces":[{"Table":1}]},{"From":"MQ=="},{"From":"MA=="}]}`)) // "1", and then "0"
	f.Fuzz(func(t *testing.T, text []byte) {
		if disk.Save(files, s.opts.path(manifestNames[0]), json.RawMessage(text)) != nil {
			return
		}
		opts := options(files)
		opts.ReadOnly = true
		tree, err := Open(opts)
		if errors.Is(err, disk.ErrDamaged) {
			return
		}
		must(t, err)
		defer tree.Close()
		w := tree.Walk()
		for w.Seek(nil, nil); w.Valid(); w.Next() {
			if value, err := tree.Get(w.Key()); err != nil || string(value) != string(w.Value()) {
				t.Fatalf("%q walks as %q and reads as %q: %v", w.Key(), w.Value(), value, err)
			}
		}
		must(t, w.Close())
	})
}
