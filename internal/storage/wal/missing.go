package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

// A file of a quarantined log that was missing has a stand-in, which is named by its first
// position. It holds the member's last edits there, or nothing if those are not known.
const (
	missingSuffix = ".missing"
	missingName   = "%016x" + missingSuffix
)

// NoteMissing leaves a stand-in for each run of positions after stored that no file has.
// It must come before any file is discarded, since that leaves a gap too.
func (q Quarantined) NoteMissing(stored uint64) error {
	w, err := readWitness(q.FS, q.Dir)
	if err != nil {
		return err
	}
	gaps, end, found := map[uint64]causal.Clock{}, stored+1, false
	err = q.files(windowDir, func(f keptFile) error {
		if end != unknown && f.first > end {
			gaps[end] = nil
		}
		for first, held := range gaps {
			if held == nil {
				gaps[first] = f.ownBefore(q.Member)
			}
		}
		if end, found = max(stored+1, f.next), true; f.lost == unknown { // that file is kept anyway
			end = unknown
		}
		return nil
	})
	if err != nil { // the files that were not read would pass for missing
		return err
	}
	if w.next > end && len(w.own) > 0 {
		gaps[end] = w.own
	} else if w.next > end || w.next == 0 && !found || w.illegible && end != unknown {
		gaps[end] = nil
	}
	for first, held := range gaps {
		err = errors.Join(err, disk.Save(disk.Impatient(q.FS), q.FS.PathJoin(q.Dir, fmt.Sprintf(missingName, first)), held))
	}
	return err
}

// ownBefore returns the member's edits that those in s follow, or nil if they follow none. A start flushes
// the store, so all that the store lacks is of one incarnation, and these bound what an earlier file had of it.
func (s *segment) ownBefore(member causal.MemberID) (before causal.Clock) {
	for _, span := range s.spans {
		if span.origin.Member() == member && span.low > 1 {
			before = before.Clone()
			before[span.origin] = span.low - 1
		}
	}
	return before
}

// missing returns what each missing file held, or nil if that is not known, by the path of its stand-in.
func (q Quarantined) missing() (map[string]causal.Clock, error) {
	held := map[string]causal.Clock{}
	names, err := q.FS.List(q.Dir)
	if errors.Is(err, fs.ErrNotExist) { // it has been discarded
		err = nil
	}
	for _, name := range names {
		if path := q.FS.PathJoin(q.Dir, name); strings.HasSuffix(name, missingSuffix) {
			var own causal.Clock
			if err := disk.Load(q.FS, path, &own); err != nil && !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			} else if err != nil || len(own) == 0 {
				own = nil
			}
			held[path] = own
		}
	}
	return held, err
}
