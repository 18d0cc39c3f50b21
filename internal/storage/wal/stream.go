package wal

import (
	"errors"
	"slices"
	"strconv"
	"strings"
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
	packer       packer
	segmentBytes int64
	// shortBy brings the first roll forward, and so all later ones. Every member
	// logs the same edits, so all would otherwise make and drop files at the same moments.
	shortBy int64

	file                  vfs.File // the last segment
	synced, allocated     int64    // of file
	plain, packed, blocks []byte   // reused between appends

	mu       sync.Mutex
	segments []*segment // never empty; all but the last are sealed
	bytes    int64
}

// listSegments returns the first position of each segment in dir, in order.
func listSegments(files vfs.FS, dir string) ([]uint64, error) {
	names, err := files.List(dir)
	var firsts []uint64
	for _, name := range names {
		if hex, ok := strings.CutSuffix(name, segmentSuffix); ok {
			if first, err := strconv.ParseUint(hex, 16, 64); err == nil {
				firsts = append(firsts, first)
			}
		}
	}
	slices.Sort(firsts)
	return firsts, err
}

// open loads the stream and starts a new segment, at position first if there
// were none.
func (s *stream) open(first uint64) error {
	if err := disk.MakeDir(s.files, s.dir); err != nil {
		return err
	}
	firsts, err := listSegments(s.files, s.dir)
	if err != nil {
		return err
	}
	for i, at := range firsts {
		if i > 0 && at != first {
			return damagedAt(first)
		}
		var seg segment
		if i < len(firsts)-1 {
			seg, err = readIndex(s.files, s.path(at), at)
		} else {
			seg, err = recoverSegment(s.files, s.path(at), at, s.packer)
		}
		if err != nil {
			return err
		}
		if first = seg.next; !seg.empty() {
			s.segments = append(s.segments, &seg)
			s.bytes += seg.bytes
		}
	}
	return s.start(first)
}

func (s *stream) path(first uint64) string { return s.files.PathJoin(s.dir, segmentName(first)) }

func (s *stream) start(first uint64) error {
	if err := disk.WriteFile(s.files, s.path(first), nil); err != nil {
		return err
	}
	file, err := s.files.OpenReadWrite(s.path(first))
	if err != nil {
		return err
	}
	s.file, s.synced, s.allocated = file, 0, 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, &segment{first: first, next: first})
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
		n := 0
		for s.plain = s.plain[:0]; n < len(entries) && len(s.plain) < int(min(blockBytes, s.segmentBytes)); n++ {
			s.plain = appendEntry(s.plain, entries[n])
		}
		s.packed = s.packer.pack(s.packed, s.plain)
		s.blocks = appendBlock(s.blocks[:0], header{entries: n, first: s.last().next, synced: s.synced}, s.packed)
		if err := s.write(s.blocks, entries[:n]); err != nil {
			return err
		}
		if entries = entries[n:]; s.last().bytes >= s.segmentBytes-s.shortBy {
			s.shortBy = 0
			if err := s.roll(); err != nil {
				return err
			}
		}
	}
	if cap(s.plain) > 4*blockBytes {
		s.plain, s.packed, s.blocks = nil, nil, nil
	}
	return nil
}

func (s *stream) write(block []byte, entries []Entry) error {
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
		return nil
	}
	if err := s.write(last.appendIndex(nil, s.synced), nil); err != nil {
		return err
	}
	if err := errors.Join(s.sync(), s.close()); err != nil {
		return err
	}
	return s.start(last.next)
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

// dropOldest removes the first segment, which must be sealed.
func (s *stream) dropOldest() error {
	s.mu.Lock()
	dropped := s.segments[0]
	s.segments = s.segments[1:]
	s.mu.Unlock()
	// Synced one at a time, so that no crash leaves a gap between segments.
	if err := disk.RemoveAll(s.files, s.path(dropped.first)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= dropped.bytes
	return nil
}

func (s *stream) size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// containing returns the bounds of the segment that holds position.
func (s *stream) containing(position uint64) (first, next uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if position < s.segments[0].first {
		return 0, 0, ErrDropped
	}
	for _, seg := range slices.Backward(s.segments) {
		if first, next = seg.first, seg.next; first <= position {
			break
		}
	}
	return first, next, nil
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
		for _, span := range seg.spans {
			c.Raise(causal.Dot{Origin: span.origin, Counter: span.high})
		}
	}
	return c
}
