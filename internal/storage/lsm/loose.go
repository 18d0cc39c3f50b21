package lsm

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
)

// loadLoose returns a version of every table in the folder that can be opened, for Options.Loose.
//
// Only the manifest knew their order. A compaction's tables may have higher IDs than newer ones that were flushed meanwhile,
// so those of the base, which have no filters, come first. That is a guess, so no entry of a loose tree hides older ones.
func (t *Tree) loadLoose() (*version, error) {
	names, err := t.opts.FS.List(t.opts.Dir)
	if errors.Is(err, fs.ErrNotExist) || disk.BadInode(err) {
		err = nil
	}
	var tables []virtualTable
	for i := 0; i < len(names) && err == nil; i++ {
		id, numbered := tableID(names[i])
		if !numbered {
			continue
		}
		var f *file
		if f, err = t.opts.openFile(id); errors.Is(err, disk.ErrDamaged) {
			t.opts.tell(err)
			err = nil
		} else if err == nil && f.Count() == 0 {
			err = f.Close()
		} else if err == nil {
			tables = append(tables, newVirtualTable(f, f.span()))
		}
	}
	if err != nil {
		for _, table := range tables {
			_ = table.file.Close()
		}
		return nil, err
	}
	level := func(table virtualTable) int {
		if table.file.Filtered() {
			return 1
		}
		return 0
	}
	slices.SortFunc(tables, func(a, b virtualTable) int { return cmp.Or(level(a)-level(b), cmp.Compare(a.file.id, b.file.id)) })
	return t.newVersion([]partition{partition{}.with(tables...)}, nil, flushHistory{}), nil
}
