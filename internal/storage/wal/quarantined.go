package wal

import (
	"errors"
	"io/fs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A Quarantined log is one that has been set aside. It is closed, and may be damaged.
type Quarantined struct {
	FS     vfs.FS
	Dir    string
	Member causal.MemberID
}

// A keptFile is one segment of a quarantined log, as its index or a survey describes it.
type keptFile struct {
	*segment
	path    string
	scanner *scanner
	// lost is as in a survey.
	lost uint64
	// held has the last edits that were written to it. It is nil if nothing says what damage has taken.
	held causal.Clock
}

// files visits those of one stream, in order.
func (q Quarantined) files(name string, visit func(keptFile) error) error {
	w, err := readWitness(q.FS, q.Dir)
	if err != nil {
		return err
	}
	s := stream{files: q.FS, dir: q.FS.PathJoin(q.Dir, name)}
	segments, err := listSegments(q.FS, s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, seg := range segments {
		f := keptFile{segment: seg, path: s.path(seg), scanner: s.scan(seg)}
		if !seg.readIndex(f.scanner, unknown-1) { // its neighbours may have been discarded
			f.lost = seg.survey(f.scanner, unknown, w).lost
		}
		if f.lost == 0 {
			f.held = seg.clock(anyMember)
		} else if w.salt == seg.salt && f.lost < w.next && !w.abridged {
			f.held = seg.clock(anyMember)
			f.held.Join(w.own)
		}
		if err := errors.Join(visit(f), f.scanner.close()); err != nil {
			return err
		}
	}
	return nil
}

// allFiles visits the files of both streams, the older edits first.
func (q Quarantined) allFiles(visit func(keptFile) error) error {
	if err := q.files(keptDir, visit); err != nil {
		return err
	}
	return q.files(windowDir, visit)
}

// read calls keep with each entry that is intact, and reports whether all were.
func (f keptFile) read(keep func(Entry) error) (whole bool, err error) {
	f.scanner.offset = 0
	read := f.first
	for b, found := f.scanner.next(0); found && b.first < f.next; b, found = f.scanner.next(0) {
		for _, e := range b.entries {
			if read++; e.Hole() {
				continue
			}
			if err := keep(e); err != nil {
				return false, err
			}
		}
	}
	return read == f.next && f.lost == 0, nil
}

// Last returns the last edits that the log is known to have held, readable or not. It reads little but indexes.
func (q Quarantined) Last() (causal.Clock, error) {
	missing, err := q.missing()
	if err != nil {
		return nil, err
	}
	last := causal.Clock{}
	for _, held := range missing {
		last.Join(held)
	}
	return last, q.allFiles(func(f keptFile) error {
		last.Join(f.clock(anyMember))
		last.Join(f.held)
		return nil
	})
}

func (q Quarantined) isOwn(m causal.MemberID) bool { return m == q.Member }

// Remains are the files of a log whose batches have been recovered, and what each may still be needed for.
type Remains struct {
	files vfs.FS
	dir   string
	// needs holds, by path, the edits that must be elsewhere before a file may go: other members',
	// and own ones too if it is damaged or missing. It is nil if nothing says what has been lost.
	needs map[string]causal.Clock
}

// RecoverBatches calls keep, in order, with every batch that can still be read from the closed
// and possibly damaged log in dir. keep must see to it that member's own are not lost.
func RecoverBatches(files vfs.FS, dir string, member causal.MemberID, keep func(causal.Batch) error) (*Remains, error) {
	return Quarantined{files, dir, member}.Recover(func(_ Entry, b causal.Batch) error { return keep(b) })
}

// Recover is RecoverBatches for a caller that needs each batch's entry too.
func (q Quarantined) Recover(keep func(Entry, causal.Batch) error) (*Remains, error) {
	missing, err := q.missing()
	if err != nil {
		return nil, err
	}
	r := &Remains{q.FS, q.Dir, missing}
	return r, q.allFiles(func(f keptFile) error {
		whole, err := f.read(func(e Entry) error {
			if b, malformed := causal.ParseBatch(e.Batch); malformed == nil {
				return keep(e, b)
			}
			return nil
		})
		if r.needs[f.path] = f.held; whole {
			r.needs[f.path] = f.clock(func(m causal.MemberID) bool { return !q.isOwn(m) })
		}
		return err
	})
}

// Needed counts the files that may hold, or have held, edits beyond elsewhere.
func (r *Remains) Needed(elsewhere causal.Cover) (files int) {
	for path := range r.needs {
		if r.needed(path, elsewhere) {
			files++
		}
	}
	return files
}

func (r *Remains) needed(path string, elsewhere causal.Cover) bool {
	needs := r.needs[path]
	return (needs == nil || len(elsewhere.Lacking(needs)) > 0) && disk.Exists(r.files, path)
}

// Discard removes each file that holds nothing beyond elsewhere, and returns how many are left.
// All that keep did must be durable.
func (r *Remains) Discard(elsewhere causal.Cover) (left int, err error) {
	for path := range r.needs {
		if !r.needed(path, elsewhere) {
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
