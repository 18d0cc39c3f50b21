package wal

import (
	"bytes"
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

// stagedDir has the own edits that will outlast the voiding of the log.
const stagedDir = "own-staged"

// StageOwn copies aside this member's edits that stable does not cover. They are all that is left if the log is next opened
// with Options.VoidAt at its head (R14). rewrite returns an entry's batch, or nil to leave out the rest of its origin.
func (l *Log) StageOwn(stable causal.Clock, rewrite func(encoded []byte) []byte) (err error) {
	staged := &stream{files: l.opts.FS, dir: l.opts.FS.PathJoin(l.opts.Dir, stagedDir), segmentBytes: l.kept.segmentBytes, onDamage: func() {}}
	if err := disk.RemoveAll(staged.files, staged.dir); err != nil {
		return err
	} else if err := staged.open(1, witness{}, unknown); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, staged.close()) }()
	done, ended := stable.Clone(), map[causal.Origin]bool{}
	for cursor := l.Oldest(); ; {
		entries, err := cursor.Next()
		if errors.Is(err, ErrDropped) {
			cursor = l.Oldest()
			continue
		} else if err != nil {
			return err
		} else if len(entries) == 0 && cursor.Position() > l.Head() {
			return staged.sync()
		}
		var own []Entry
		for _, e := range entries {
			if o := e.First.Origin; !e.Hole() && o.Member() == l.opts.Member && !ended[o] && !done.Covers(e.Last()) {
				batch := rewrite(e.Batch)
				if done.Raise(e.Last()); batch == nil {
					ended[o] = true
				} else {
					own = append(own, Entry{First: e.First, Edits: e.Edits, Prior: e.Prior, Batch: bytes.Clone(batch)})
				}
			}
		}
		if err := staged.append(own); err != nil {
			return err
		}
	}
}

// openKept opens the own edits, once the window is open. If the log is void, it drops every entry but those that were staged.
// A crash may make it do that again, and the window is void until something is appended, so each step can be repeated.
func (l *Log) openKept() error {
	files, staged := l.opts.FS, l.opts.FS.PathJoin(l.opts.Dir, stagedDir)
	_, filled := l.window.oldest()
	var err error
	switch {
	case !disk.Exists(files, staged) && !filled:
	case l.window.last().next-1 != l.opts.VoidAt:
		err = disk.RemoveAll(files, staged)
	default:
		if err = disk.RemoveAll(files, l.kept.dir); err == nil {
			err = l.window.dropSealed()
		}
		if err == nil && disk.Exists(files, staged) {
			err = errors.Join(files.Rename(staged, l.kept.dir), disk.SyncDir(files, l.opts.Dir))
		}
	}
	if err != nil {
		return err
	}
	return l.kept.open(1, witness{}, unknown)
}
