package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// aheadBytes bounds the disk that a stream holds beyond its size.
const aheadBytes = 1 << 20

// A stream is a folder of segments with consecutive positions. One goroutine
// at a time writes to it, and any number read.
type stream struct {
	files        vfs.FS
	dir          string
	segmentBytes int64
	readOnly     bool
	onDamage     func()
	// shortBy brings the first roll forward, and so all later ones. Every member
	// logs the same edits, so all would otherwise make and drop files at the same moments.
	shortBy int64

	file              vfs.File   // the last segment
	synced, allocated int64      // of file
	blocks            []byte     // reused between appends
	empties           []*segment // that were found at the start, and go once the last is made

	mu       sync.Mutex
	segments []*segment // never empty; all but the last are sealed
	bytes    int64
	unmade   bool // the last segment has no file yet
}

func (s *stream) path(seg *segment) string { return s.files.PathJoin(s.dir, seg.name()) }

func (s *stream) scan(seg *segment) *scanner {
	return scan(s.files, s.path(seg), place{salt: seg.salt})
}

// begin adds a segment, which has no file until make.
func (s *stream) begin(first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments, s.unmade = append(s.segments, &segment{first: first, next: first, salt: rand.Uint32()}), true
}

// make makes the last segment's file in files, unless it has one.
func (s *stream) make(files vfs.FS) (err error) {
	if s.file != nil {
		return nil
	}
	path := s.path(s.last())
	empty, err := files.Create(path)
	if err != nil {
		return err
	}
	if err := errors.Join(empty.Sync(), empty.Close(), disk.SyncDir(files, s.dir)); err != nil {
		return err
	}
	// Until now an empty segment may have been all that said where the log goes on.
	for ; len(s.empties) > 0; s.empties = s.empties[1:] {
		if err := disk.RemoveAll(s.files, s.path(s.empties[0])); err != nil {
			return err
		}
	}
	if s.file, err = s.files.OpenReadWrite(path); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.synced, s.allocated, s.unmade = 0, 0, false
	return nil
}

// last returns the segment being written. Only the writer may look inside it
// without the lock.
func (s *stream) last() *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.segments[len(s.segments)-1]
}

// append writes entries at the stream's next positions.
func (s *stream) append(entries []Entry) error {
	for len(entries) > 0 {
		last, n := s.last(), 0
		full := max(s.segmentBytes, min(s.size()/16, segmentBytesMax)) - s.shortBy // so that one which is spared has few files
		room := min(chunkBytes, full-last.bytes)
		for s.blocks = s.blocks[:0]; n == 0 || n < len(entries) && int64(len(s.blocks)) < room; {
			taken := entries[n:][:blockEntries(entries[n:], min(blockBytes, s.segmentBytes))]
			at, h := place{last.salt, last.bytes + int64(len(s.blocks))}, header{entries: len(taken), first: last.next + uint64(n), synced: s.synced}
			s.blocks, n = appendBlock(s.blocks, at, h, func(b []byte) []byte {
				for _, e := range taken {
					b = appendEntry(b, e)
				}
				return b
			}), n+len(taken)
		}
		if err := s.write(s.blocks, entries[:n]); err != nil {
			return err
		}
		if entries = entries[n:]; last.bytes >= full {
			s.shortBy = 0
			if err := s.roll(); err != nil {
				return err
			}
		}
	}
	if cap(s.blocks) > 4*chunkBytes {
		s.blocks = nil
	}
	return nil
}

// blockEntries returns how many of the entries fill a block of some size.
func blockEntries(entries []Entry, size int64) (n int) {
	for ; n < len(entries) && size > 0; n++ {
		size -= int64(len(entries[n].Batch) + len(entries[n].Note))
	}
	return n
}

func (s *stream) write(block []byte, entries []Entry) error {
	if err := s.make(s.files); err != nil {
		return err
	}
	last := s.last()
	s.allocate(last.bytes + int64(len(block)))
	if _, err := s.file.Write(block); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last.bytes += int64(len(block))
	s.bytes += int64(len(block))
	for _, e := range entries {
		e.Position = last.next
		last.add(e)
	}
	return nil
}

// allocate has the file system set blocks aside ahead of the writes, so that a
// sync need not write its maps of free space too. The file's size does not change.
func (s *stream) allocate(upTo int64) {
	if end := min(upTo+aheadBytes, s.segmentBytes); upTo > s.allocated && end > upTo {
		_ = s.file.Preallocate(s.allocated, end-s.allocated) // the write does without, or says why not
		s.allocated = end
	}
}

func (s *stream) sync() error {
	written := s.last().bytes
	if written == s.synced {
		return nil
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	s.synced = written
	return nil
}

// roll seals the last segment, unless it is empty, and starts another.
func (s *stream) roll() error {
	last := s.last()
	if last.empty() {
		return s.make(s.files)
	}
	if err := s.write(last.appendIndex(nil, s.synced), nil); err != nil {
		return err
	}
	if err := errors.Join(s.sync(), s.close()); err != nil {
		return err
	}
	s.begin(last.next)
	return s.make(s.files)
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

// dropOldest removes the first segment, which must be sealed.
func (s *stream) dropOldest() error {
	s.mu.Lock()
	dropped := s.segments[0]
	s.segments = s.segments[1:]
	s.mu.Unlock()
	// Synced one at a time, so that no crash leaves a gap between segments.
	if err := disk.RemoveAll(s.files, s.path(dropped)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= dropped.bytes
	return nil
}

func (s *stream) dropSealed() (err error) {
	for _, sealed := s.oldest(); sealed && err == nil; _, sealed = s.oldest() {
		if err = s.make(disk.Impatient(s.files)); err == nil {
			err = s.dropOldest()
		}
	}
	return err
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
	for _, seg := range slices.Backward(s.segments) {
		if seg.first <= position {
			return segment{first: seg.first, next: seg.next, salt: seg.salt, bytes: seg.bytes}, nil
		}
	}
	return segment{}, ErrDropped
}

// noteDamage marks the segment that begins at first, and reports whether that is news.
func (s *stream) noteDamage(first uint64) (news bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.first == first {
			news, seg.damaged = !seg.damaged, true
		}
	}
	return news
}

func (s *stream) damaged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.segments, func(seg *segment) bool { return seg.damaged })
}

// locate returns the first position of the segment that holds d, looking no
// further back than position floor.
func (s *stream) locate(d causal.Dot, floor uint64) (position uint64, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range slices.Backward(s.segments) {
		if seg.next <= floor {
			break
		}
		if seg.holds(d) {
			return seg.first, true
		}
	}
	return 0, false
}

// clock returns each origin's last edit in the stream.
func (s *stream) clock() causal.Clock {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := causal.Clock{}
	for _, seg := range s.segments {
		c.Join(seg.clock(anyMember))
	}
	return c
}

// firstWith returns the first position of the oldest segment that has an origin's edits, or else of the last.
func (s *stream) firstWith(origin causal.Origin) (first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		first = seg.first
		if _, held := seg.find(origin); held {
			break
		}
	}
	return first
}
