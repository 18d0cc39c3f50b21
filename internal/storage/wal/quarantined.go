package wal

import (
	"errors"
	"io/fs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// Remains are the files of a log whose batches have been recovered, and what each may still be needed for.
type Remains struct {
	files vfs.FS
	dir   string
	// needs holds, by path, the edits that must be elsewhere before a file may go: other members',
	// and own ones too if it is damaged. It is nil if nothing says what the damage has taken.
	needs map[string]causal.Clock
}

// RecoverBatches calls keep, in order, with every batch that can still be read from the closed
// and possibly damaged log in dir. keep must see to it that member's own are not lost.
func RecoverBatches(files vfs.FS, dir string, member causal.MemberID, keep func(causal.Batch) error) (*Remains, error) {
	r, w := &Remains{files, dir, map[string]causal.Clock{}}, readWitness(files, dir)
	for _, name := range []string{keptDir, windowDir} {
		s := stream{files: files, dir: files.PathJoin(dir, name)}
		segments, err := listSegments(files, s.dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, seg := range segments {
			if r.needs[s.path(seg)], err = seg.recoverBatches(s.scan(seg), w, member, keep); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

// recoverBatches returns what the segment's file needs.
func (s *segment) recoverBatches(file *scanner, w witness, member causal.MemberID, keep func(causal.Batch) error) (needs causal.Clock, err error) {
	defer func() { err = errors.Join(err, file.close()) }()
	sealed, lost := s.readIndex(file, unknown-1), uint64(0) // its neighbours may have been discarded
	if !sealed {
		lost = s.survey(file, unknown, w).lost
	}
	file.offset = 0
	read := s.first
	for b, found := file.next(0); found && b.first < s.next; b, found = file.next(0) {
		for _, e := range b.entries {
			if batch, malformed := causal.ParseBatch(e.Batch); malformed == nil {
				if err := keep(batch); err != nil {
					return nil, err
				}
			}
			read++
		}
	}
	switch {
	case read == s.next && lost == 0:
		return s.clock(func(m causal.MemberID) bool { return m != member }), nil
	case sealed:
		return s.clock(anyMember), nil
	case w.salt == s.salt && lost < w.next:
		needs = s.clock(anyMember)
		needs.Join(w.own)
	}
	return needs, nil
}

// Discard removes each file that holds nothing beyond elsewhere, and returns how many are left.
// All that keep did must be durable.
func (r *Remains) Discard(elsewhere causal.Clock) (left int, err error) {
	for path, needs := range r.needs {
		if needs != nil && elsewhere.CoversAll(needs) || !disk.Exists(r.files, path) {
			if err := disk.RemoveAll(r.files, path); err != nil {
				return len(r.needs), err
			}
			delete(r.needs, path)
		}
	}
	if len(r.needs) == 0 {
		err = disk.RemoveAll(r.files, r.dir)
	}
	return len(r.needs), err
}
