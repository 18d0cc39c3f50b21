package migrate

import (
	"context"
	"errors"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// An Original is the OldDir of a data folder. It is the second copy of the edits that were unsent at the migration,
// since it has exactly the clock at which the new log begins. One goroutine at a time may use it.
type Original struct {
	FS  vfs.FS
	Dir string
	// clock is nil until the folder has been read.
	clock causal.Clock
}

// View converts some ranges again, in a scratch folder, and calls use with those. It does nothing unless the folder is
// there, has one of the lacking edits, and is of the given generation: a later one may have given its records up.
func (o *Original) View(ctx context.Context, ranges []store.Range, lacking causal.Clock, generation uint64, scratch string, use func(*store.View) error) (err error) {
	if o.clock != nil && !o.hasAny(lacking) || !disk.Exists(o.FS, o.Dir) {
		return nil
	}
	s, err := openSource(o.FS, o.Dir, false)
	if err != nil {
		return err
	}
	defer s.close()
	o.clock = s.clock.Clone()
	if o.clock.Join(s.retired); !o.hasAny(lacking) {
		return nil
	} else if err := disk.RemoveAll(o.FS, scratch); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.RemoveAll(o.FS, scratch)) }()
	s.only = ranges
	if _, err := s.build(ctx, scratch, func(int64) {}); err != nil {
		return err
	} else if s.events.generation() != generation {
		o.clock = causal.Clock{}
		return nil
	}
	converted, err := store.Open(store.Options{FS: o.FS, Dir: scratch, Memory: storeMemory, MustExist: true, ReadOnly: true})
	if err != nil {
		return err
	}
	defer converted.Close()
	return converted.View(ctx, func(v *store.View) error {
		v.Ranges = ranges
		return use(v)
	})
}

func (o *Original) hasAny(dots causal.Clock) bool { return len(dots.Beyond(o.clock)) < len(dots) }

// A rangeSink passes on only the records of some ranges, which are in order.
type rangeSink struct {
	sink
	ranges []store.Range
}

func (r rangeSink) put(key string, c causal.Change, settled, more bool) error {
	if at := sort.Search(len(r.ranges), func(i int) bool { return r.ranges[i].From > key }); at == 0 || !r.ranges[at-1].Holds(key) {
		return nil
	}
	return r.sink.put(key, c, settled, more)
}
