package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// A disk is slow once slowSyncsMin syncs of the window in a row have each taken slowSync.
	// On any other, a second sync costs a save less than writing every edit twice would cost the member.
	slowSync, slowSyncsMin = 50 * time.Millisecond, 4
	// sidecarLife is how long the sidecar's files are kept after their last use.
	sidecarLife = 10 * time.Second
	// sidecarBytesMax bounds each of those, which are outside the log's limit.
	sidecarBytesMax = unwrittenBytesMax
)

// The sidecar spares a slow disk's saves the second of two syncs in turn. See journal/sidecar-on-a-slow-disk.md.
//
// An own entry may enter the own stream only once the window has synced the other members' entries before it (see writeGroup).
// So the whole group, with those, is written to a file of the sidecar too, and that is synced beside the window.
// The own entries then have two copies, and are acknowledged. They enter the own stream, which the next group's sync makes durable.
// That group uses the sidecar's other file, so this one's lasts until then.
//
// Each file is one plain block. A start takes what either stream lacks from the intact ones, as it does from the other stream.
// It needs Log.writing.
type sidecar struct {
	files     vfs.FS
	dir       string
	slowSyncs int                       // the last of the window, in a row
	usedAt    atomic.Pointer[time.Time] // nil while it has no file
	next      int                       // the file that the next group goes to
	named     [2]bool                   // the file's name is durable
	inherited bool                      // the files are from before this start, and may have what the streams have yet to be given
	unusable  bool                      // a file could not be removed, and must never be read
	found     [2][]byte                 // the blocks that a start has read, until it has resumed
	overdue   atomic.Bool               // a roll has had to leave the files
	block     []byte                    // reused between groups
}

func (m *sidecar) path(file int) string {
	return m.files.PathJoin(m.dir, fmt.Sprint("sidecar-", file, segmentSuffix))
}

// noteSync is told how long each sync of the window took.
func (m *sidecar) noteSync(took time.Duration) {
	if m.slowSyncs++; took < slowSync {
		m.slowSyncs = 0
	}
}

// mayUseSidecar reports whether the next group may go to the sidecar. That must have all that the window has yet to sync.
// Release 3.0 would not read it.
func (l *Log) mayUseSidecar() bool {
	m := &l.sidecar
	return m.slowSyncs >= slowSyncsMin && !m.inherited && !m.unusable && !l.window.dirty() && l.opts.Format.Disk() >= format.Current
}

// syncWithSidecar is syncStreams for a group that is in the window alone, and reports whether the sidecar has synced it too.
// If not, as for want of room, the own stream must.
func (l *Log) syncWithSidecar(group []Entry) (inSidecar bool, _ error) {
	block := l.sidecar.encode(group)
	if block == nil {
		return false, l.syncWindow()
	}
	stored := make(chan error, 1)
	file, named := l.sidecar.next, l.sidecar.named[l.sidecar.next]
	go func() { stored <- l.sidecar.store(file, named, block) }()
	err := l.syncStreams()
	if inSidecar = <-stored == nil; inSidecar {
		l.sidecar.named[file], l.sidecar.next = true, 1-file
	}
	l.sidecar.usedAt.Store(new(time.Now()))
	return inSidecar, err
}

// encode returns nil for a group that is too large.
func (m *sidecar) encode(group []Entry) []byte {
	var size int64
	for i := range group {
		size += group[i].size()
	}
	if size > sidecarBytesMax {
		return nil
	}
	m.block = appendBlock(m.block[:0], place{}, header{first: group[0].Position, entries: len(group)}, func(b []byte) []byte {
		for _, e := range group {
			b = appendEntry(b, e)
		}
		return b
	})
	return m.block
}

// store makes a block the durable start of a file.
func (m *sidecar) store(file int, named bool, block []byte) error {
	f, err := m.files.OpenReadWrite(m.path(file))
	if err != nil {
		return err
	}
	if _, err = f.Write(block); err == nil && named {
		err = f.SyncData()
	} else if err == nil {
		err = syncWithName(m.files, m.dir, f)
	}
	return errors.Join(err, f.Close())
}

// read returns a file's entries, or none unless it is intact.
func (m *sidecar) read(file int) (entries []Entry, _ error) {
	if disk.Exists(m.files, m.path(file)+removedSuffix) {
		m.unusable = true
		return nil, nil
	}
	s := scan(m.files, m.path(file), place{})
	if h, ok := parseHeader(s.bytes(0, headerBytes), place{}); ok && h.coding == plainCoding {
		if payload, ok := h.payload(s.bytes(0, h.size())); ok {
			if all, sound := s.parseEntries(h, 0, payload); sound {
				entries, m.found[file] = all, s.bytes(0, h.size())
			}
		}
	}
	return entries, s.close()
}

// loadSidecar gives each stream the sidecar's entries, and returns the files that have none.
func (l *Log) loadSidecar() (useless []int, _ error) {
	var window, own []Entry
	for file := range l.sidecar.named {
		entries, err := l.sidecar.read(file)
		if err != nil {
			return nil, err
		} else if len(entries) == 0 && disk.Exists(l.sidecar.files, l.sidecar.path(file)) {
			useless = append(useless, file)
		}
		window = append(window, entries...)
	}
	slices.SortFunc(window, byPosition)
	for _, e := range window {
		if e.twin != 0 {
			own = append(own, e.mirrored())
		}
	}
	if len(window) > 0 {
		l.sidecar.inherited = true
		l.sidecar.usedAt.Store(new(time.Time))
		l.window.inSidecar.Store(&window)
		l.own.inSidecar.Store(&own)
	}
	return useless, nil
}

// sidecarEnd returns the position after the last that the sidecar has for a stream, or zero.
func (s *stream) sidecarEnd() uint64 {
	if entries := s.inSidecar.Load(); entries != nil && len(*entries) > 0 {
		return (*entries)[len(*entries)-1].Position + 1
	}
	return 0
}

// fillFromSidecar replaces those of a stream's entries that are Lost, and that a start has found in the sidecar.
func (s *stream) fillFromSidecar(entries []Entry) {
	inSidecar := s.inSidecar.Load()
	for i := 0; inSidecar != nil && i < len(entries); i++ {
		if at, found := slices.BinarySearchFunc(*inSidecar, entries[i], byPosition); found && entries[i].Lost {
			entries[i] = (*inSidecar)[at]
		}
	}
}

func byPosition(a, b Entry) int { return cmp.Compare(a.Position, b.Position) }

// resumeSidecar removes the files that a start could not read, before their positions are used for other entries, since
// a sector may recover. If the streams need the others, it writes those again, as finish does.
func (l *Log) resumeSidecar(found foundLog) error {
	m := &l.sidecar
	err := m.remove(found.uselessSidecars...)
	for file, block := range m.found {
		if m.found[file] = nil; err == nil && block != nil && l.anyRepairable() {
			err = m.store(file, false, bytes.Clone(block))
		}
	}
	return err
}

// remove durably removes some files.
func (m *sidecar) remove(files ...int) error {
	removed := false
	for _, file := range files {
		if path := m.path(file); disk.Exists(m.files, path) && !disk.Exists(m.files, path+removedSuffix) {
			if err := unlink(m.files, path); err != nil {
				return err
			}
			m.named[file], m.unusable, removed = false, m.unusable || disk.Exists(m.files, path+removedSuffix), true
		}
	}
	if !removed {
		return nil
	}
	return disk.SyncDir(m.files, m.dir)
}

// retireSidecar removes the sidecar's files if they have gone unused for some time, once the streams have all that they hold.
func (l *Log) retireSidecar(unusedFor time.Duration) error {
	if !l.sidecar.due(unusedFor) {
		return nil
	}
	return l.betweenWrites(func() error {
		m := &l.sidecar
		if !m.due(unusedFor) {
			return nil
		} else if m.overdue.Store(unusedFor == 0 || m.overdue.Load()); m.inherited && l.anyRepairable() {
			return nil
		} else if err := l.own.sync(); err != nil {
			return err
		} else if m.remove(0, 1) == nil { // they do no harm until the next try
			m.usedAt.Store(nil)
			m.overdue.Store(false)
			m.inherited, m.block = false, nil
			l.window.inSidecar.Store(nil)
			l.own.inSidecar.Store(nil)
		}
		return nil
	})
}

// due reports whether the sidecar may have files, and has not been used for some time. It needs no lock.
func (m *sidecar) due(unusedFor time.Duration) bool {
	usedAt := m.usedAt.Load()
	return usedAt != nil && (time.Since(*usedAt) >= unusedFor || m.overdue.Load())
}

// KeepsRolled reports whether the sidecar may still have entries from before the last Roll. It does until the streams are repaired.
func (l *Log) KeepsRolled() bool { return l.sidecar.overdue.Load() }

// anyRepairable reports whether a start could find a file that lacks entries. A rewrite sets hasOldFile before its
// segment stops being repairable, so that is read last.
func (l *Log) anyRepairable() bool {
	_, _, inWindow := l.window.firstRepairable()
	_, _, inOwn := l.own.firstRepairable()
	return inWindow || inOwn || l.window.hasOldFile.Load() || l.own.hasOldFile.Load()
}
