package wal

import (
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// overrunBytes is how far a segment may grow past its size, rather than roll in the midst of one write. A roll at the
// end of a write shares that write's sync, and any other costs a sync of its own. The smallest log's segments hold
// only a few edits each. See journal/a-small-log-on-a-slow-disk.md.
const overrunBytes = LimitMin * 3 / 16

// A stream is a folder of segments with consecutive positions. One goroutine
// at a time writes to it, and any number read.
type stream struct {
	files        vfs.FS
	dir          string
	segmentBytes int64
	writer       blockWriter // of the last segment
	other        *stream     // which has the twins of its own entries
	onDamage     func(lost bool)
	// shortBy brings the first roll forward, and so all later ones. Every member
	// logs the same edits, so all would otherwise make and drop files at the same moments.
	shortBy int64

	growing  signal.Mutex  // held to make, replace or allocate the last segment's file
	file     vfs.File      // the last segment
	synced   int64         // of file
	full     bool          // the next sync is also to roll the stream
	blocks   []byte        // reused between appends
	empties  []*segment    // that were found at the start, and go once the last is made
	rewrites atomic.Uint64 // rises before a rewritten segment's old file goes
	// hasOldFile says that a rewritten segment's earlier file is still on the disk, where a start could choose it.
	hasOldFile atomic.Bool

	inSidecar atomic.Pointer[[]Entry] // what a start has found in the sidecar, by this stream's positions

	removal errgroup.Group // the sync of the last drop

	mu        sync.Mutex
	segments  []*segment // never empty; all but the last are sealed
	bytes     int64
	unmade    bool  // the last segment has no file yet
	unnamed   bool  // a crash may yet lose that file's name, which its first sync makes durable
	allocated int64 // the offset up to which the file system has set blocks aside for that file
	extra     int64 // what it has set aside beyond that, for codebooks
	reserved  int64 // how much of that is promised to entries that are yet to be written
}

func (s *stream) path(seg *segment) string { return s.files.PathJoin(s.dir, seg.name()) }

func (s *stream) scan(seg *segment) *scanner {
	return scan(s.files, s.path(seg), place{salt: seg.salt})
}

// awaitFile is make for a caller that can wait for room.
func (s *stream) awaitFile() error { return disk.Patiently(s.files, s.make) }

// make makes the last segment's file, unless it has one. It does not wait for room.
func (s *stream) make() error {
	if !s.isUnmade() {
		return nil
	}
	s.growing.Lock()
	defer s.growing.Unlock()
	if !s.isUnmade() {
		return nil
	}
	allocated, err := s.prepare(s.last(), 0)
	if err != nil {
		return err
	}
	file, err := s.install(disk.Impatient(s.files), s.last())
	if err != nil {
		return err
	}
	// Until now an empty segment may have been all that said where the log goes on.
	if err = syncWithName(s.files, s.dir, file); err == nil {
		err = s.remove(s.empties)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file, s.allocated, s.unmade, s.empties = file, allocated, false, nil
	return nil
}

func (s *stream) isUnmade() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unmade
}

// remove syncs each removal, so that no crash leaves a gap between segments.
func (s *stream) remove(segments []*segment) error {
	for _, seg := range segments {
		if err := unlink(s.files, s.path(seg)); err != nil {
			return err
		} else if err := disk.SyncDir(s.files, s.dir); err != nil {
			return err
		}
	}
	return nil
}

// unlink removes a file, or marks it as removed if its inode is damaged. It does not sync the folder.
func unlink(files vfs.FS, path string) error {
	err := files.RemoveAll(path)
	if disk.Unreadable(err) {
		if _, inode := files.Stat(path); disk.Unreadable(inode) {
			return disk.WriteFile(files, path+removedSuffix, nil)
		}
	}
	return err
}

// prepare makes a segment's empty file under a temporary name, with blocks for some bytes at least. It waits for nothing.
func (s *stream) prepare(seg *segment, need int64) (allocated int64, err error) {
	empty, err := disk.Impatient(s.files).Create(s.path(seg) + disk.TempSuffix)
	if err != nil {
		return 0, err
	}
	allocated, err = s.preallocate(empty, 0, need)
	return allocated, errors.Join(err, empty.Close())
}

// install gives a prepared file its name, which vouches that the segments before it are synced and whole.
// The name is not durable until syncWithName.
func (s *stream) install(files vfs.FS, seg *segment) (vfs.File, error) {
	path := s.path(seg)
	if err := disk.Patiently(files, func() error { return files.Rename(path+disk.TempSuffix, path) }); err != nil {
		return nil, err
	}
	return s.files.OpenReadWrite(path)
}

// syncWithName syncs a new file and its folder at once, so that the file system can commit both together.
func syncWithName(files vfs.FS, dir string, file vfs.File) error {
	named := make(chan error, 1)
	go func() { named <- disk.SyncDir(files, dir) }()
	return errors.Join(file.Sync(), <-named)
}

// last returns the segment being written. Only the writer may look inside it
// without the lock.
func (s *stream) last() *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.segments[len(s.segments)-1]
}

// append writes entries at the stream's next positions. It may leave the last segment full.
func (s *stream) append(entries []Entry) error {
	padding := paddingPerEntry * len(entries)
	for mayRoll := true; len(entries) > 0; {
		last, n := s.last(), 0
		full := max(s.segmentBytes, min(s.size()/16, segmentBytesMax)) - s.shortBy // so that one which is spared has few files
		room := min(chunkBytes, full+overrunBytes-last.bytes)
		for s.blocks = s.blocks[:0]; n == 0 || n < len(entries) && int64(len(s.blocks)) < room; {
			at, h := place{last.salt, last.bytes + int64(len(s.blocks))}, header{first: last.next + uint64(n), synced: s.synced}
			blocks, taken := s.writer.appendEntries(s.blocks, at, h, entries[n:], padding)
			s.blocks, n = blocks, n+taken
		}
		if err := s.write(s.blocks, entries[:n]); err != nil {
			return err
		}
		entries, s.full = entries[n:], last.bytes >= full
		if len(entries) == 0 || last.bytes < full+overrunBytes || !mayRoll {
			continue
		}
		if err := s.roll(); errors.Is(err, errRollPutOff) { // the rest was promised room in this file
			mayRoll = false
		} else if err != nil {
			return err
		}
	}
	if cap(s.blocks) > 4*chunkBytes {
		s.blocks = nil
	}
	return nil
}

func (s *stream) write(blocks []byte, entries []Entry) error {
	if err := s.awaitFile(); err != nil {
		return err
	}
	if _, err := s.file.Write(blocks); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last, bytes := s.segments[len(s.segments)-1], int64(len(blocks))
	last.noteBookmark(bookmark{last.next, last.bytes})
	last.bytes, s.bytes, s.reserved = last.bytes+bytes, s.bytes+bytes, max(0, s.reserved-bytes)
	prefetch.All(last.spans[:min(len(last.spans), 8*len(entries))])
	for i := range entries {
		last.addAt(last.next, &entries[i])
	}
	return nil
}

// dirty reports whether something has been written and not synced.
func (s *stream) dirty() bool { return s.last().bytes != s.synced }

// sync makes all that has been written durable. A full segment is sealed by the same sync.
func (s *stream) sync() error {
	if !s.dirty() {
		return nil
	} else if s.full {
		if err := s.roll(); !errors.Is(err, errRollPutOff) {
			return err
		}
	}
	return s.syncFile()
}

// syncFile syncs the last segment's file, and its name if that is new.
func (s *stream) syncFile() (err error) {
	written := s.last().bytes
	if s.unnamed {
		err = syncWithName(s.files, s.dir, s.file)
	} else {
		err = s.file.SyncData()
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.synced, s.unnamed = written, false
	return nil
}

// errRollPutOff says that the stream goes on in the file that it has.
var errRollPutOff = errors.New("the log's next file cannot be made yet")

// wanting reports whether err came of a lack of room or of descriptors, which may pass.
func wanting(err error) bool { return disk.NoSpace(err) || disk.NoDescriptor(err) }

// roll seals the last segment, unless it is empty, and starts another. The room that was promised moves to the new file.
func (s *stream) roll() error {
	last := s.last()
	if last.empty() {
		err := s.make()
		if wanting(err) {
			return errors.Join(errRollPutOff, err)
		}
		return err
	}
	s.growing.Lock()
	defer s.growing.Unlock()
	next := newSegment(last.next)
	allocated, err := s.prepare(next, s.promised(aheadBytes))
	if disk.NoSpace(err) { // the roll may be what lets the log be dropped, so it asks for no more than it must
		allocated, err = s.prepare(next, s.promised(0))
	}
	if wanting(err) {
		_ = disk.Impatient(s.files).Remove(s.path(next) + disk.TempSuffix) // or the next start does
		return errors.Join(errRollPutOff, err)
	} else if err != nil {
		return err
	}
	if err := errors.Join(s.seal(last), s.close()); err != nil {
		return err
	}
	file, err := s.install(s.files, next)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments, s.file, s.allocated, s.extra = append(s.segments, next), file, allocated, 0
	s.synced, s.shortBy, s.full, s.unnamed = 0, 0, false, true
	return nil
}

// seal appends the last segment's index, and syncs it all. An index only saves a start a survey, so a full disk can do without.
func (s *stream) seal(seg *segment) error {
	n, err := s.file.WriteAt(seg.appendIndex(nil, s.synced), seg.bytes)
	if err != nil && !disk.NoSpace(err) {
		return err
	}
	s.mu.Lock()
	seg.bytes, s.bytes = seg.bytes+int64(n), s.bytes+int64(n)
	s.mu.Unlock()
	_ = s.file.ReleaseUnused() // a failure only wastes room until the segment is dropped
	return s.syncFile()
}

func (s *stream) close() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// oldest returns a copy of the first segment, and whether it is sealed.
func (s *stream) oldest() (seg segment, sealed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg, sealed = *s.segments[0], len(s.segments) > 1; !sealed {
		seg.spans = slices.Clone(seg.spans)
	}
	return seg, sealed
}

// hasOneFile reports whether the stream would have no file without its oldest, and so not say where it goes on.
func (s *stream) hasOneFile() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.segments) == 1 || len(s.segments) == 2 && s.unmade
}

// dropOldest removes the first segment, which must be sealed. Only the next drop waits for the removal to be synced,
// so that no crash leaves a gap between segments. It needs Log.reshaping.
func (s *stream) dropOldest() error {
	if err := s.removal.Wait(); err != nil {
		return err
	}
	s.mu.Lock()
	dropped, leavesNoName := s.segments[0], len(s.segments) == 2 && s.unnamed
	s.segments = s.segments[1:]
	s.mu.Unlock()
	if leavesNoName { // or a crash could leave no file to say where the stream goes on
		if err := disk.SyncDir(s.files, s.dir); err != nil {
			return err
		}
	}
	if err := unlink(s.files, s.path(dropped)); err != nil {
		return err
	}
	s.removal.Go(func() error { return disk.SyncDir(s.files, s.dir) })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= dropped.bytes
	return nil
}

// first returns the stream's first position.
func (s *stream) first() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.segments[0].first
}

func (s *stream) size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// containing returns the segment that holds position, without its spans.
func (s *stream) containing(position uint64) (segment, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.holding(position)
	if i < 0 {
		return segment{}, ErrDropped
	}
	seg := s.segments[i]
	return segment{first: seg.first, next: seg.next, salt: seg.salt, bytes: seg.bytes}, nil
}

// bookmarkBefore returns the last known bookmark that is at or before a position, in the segment that has a salt.
func (s *stream) bookmarkBefore(salt uint32, position uint64) (best bookmark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.holding(position); i >= 0 && s.segments[i].salt == salt {
		for _, b := range s.segments[i].bookmarks {
			if b.offset > 0 && b.position <= position {
				best = b
			}
		}
	}
	return best
}

// noteBookmark is for a reader that has come to a block of the segment that has a salt.
func (s *stream) noteBookmark(salt uint32, b bookmark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.holding(b.position); i >= 0 && s.segments[i].salt == salt {
		s.segments[i].noteBookmark(b)
	}
}

func (s *stream) damaged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.segments, func(seg *segment) bool { return seg.lost })
}

// locate returns the positions of the segment that holds d, looking no
// further back than position floor.
func (s *stream) locate(d causal.Dot, floor uint64) (first, next uint64, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range slices.Backward(s.segments) {
		if seg.next <= floor {
			break
		}
		if seg.holds(d) {
			return seg.first, seg.next, true
		}
	}
	return 0, 0, false
}

// sealedAt returns the segment that holds a position, and its path, or else a zero segment if that is not sealed.
func (s *stream) sealedAt(position uint64) (_ segment, path string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.holding(position)
	if i < 0 || i == len(s.segments)-1 {
		return segment{}, ""
	}
	seg := s.segments[i]
	return segment{first: seg.first, next: seg.next, salt: seg.salt, spans: seg.spans}, s.path(seg)
}

// holding returns the index of the last segment that begins at or before a position, or -1. It needs mu.
func (s *stream) holding(position uint64) int {
	return sort.Search(len(s.segments), func(i int) bool { return s.segments[i].first > position }) - 1
}

// clock returns each origin's last edit in the stream.
func (s *stream) clock() causal.Clock {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := causal.Clock{}
	for _, seg := range s.segments {
		c.Join(seg.clock())
	}
	return c
}
