package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
)

// unknown is above every position.
const unknown = math.MaxUint64

// A survey is what reading an unsealed segment shows.
type survey struct {
	synced, end int64 // offsets: up to which it is known to be synced, and where its last good block ends
	// lost is its last position that was written and cannot be read, or unknown, or zero if there is none.
	lost uint64
}

// survey fills s in from its blocks, without any tail that a crash tore. follows is
// the first position of the next segment, or unknown.
func (s *segment) survey(file *scanner, follows uint64, w witness) (v survey) {
	if w.salt == s.salt {
		v.synced = w.offset
	}
	var blocks []block
	for b, found := file.next(0); found && len(b.entries) > 0 && b.first < follows; b, found = file.next(0) {
		blocks, v.synced = append(blocks, b), max(v.synced, b.synced)
	}
	// skip passes over bad bytes, up to an offset and a position.
	skip := func(offset int64, position uint64) {
		if v.end = max(v.end, offset); position > s.next {
			s.next, v.lost = position, position-1
		}
	}
	// tail reports whether the bad bytes before an offset are no more than a torn tail.
	tail := func(offset int64) bool {
		if w.salt == s.salt && w.offset <= offset {
			skip(w.offset, w.next)
		}
		return v.end < offset && v.end >= v.synced && follows == unknown && !w.illegible && file.torn(v.end)
	}
	s.bytes = file.size
	for _, b := range blocks {
		if b.first < s.next || tail(b.offset) {
			return v
		}
		skip(b.offset+int64(b.size()), b.first)
		for _, e := range b.entries {
			s.add(e)
		}
	}
	if follows != unknown {
		skip(0, follows)
	} else if !tail(max(file.size, v.synced)) && v.end < file.size && !file.indexAt(v.end) {
		v.lost = unknown
	}
	return v
}

// indexAt reports whether an index begins at offset. It holds no entry, whatever has become of it.
func (s *scanner) indexAt(offset int64) bool {
	h, ok := parseHeader(s.bytes(offset, headerBytes), place{s.salt, offset})
	return ok && h.entries == 0
}

// open loads the stream and starts a new segment, at position first if there were none. It
// fails if the end of the stream has lost entries after position stored.
func (s *stream) open(first uint64, w witness, stored uint64) error {
	if err := disk.MakeDir(s.files, s.dir); err != nil && !s.readOnly {
		return err
	}
	segments, err := listSegments(s.files, s.dir)
	if err != nil {
		return err
	}
	for i, seg := range segments {
		if err := s.load(seg, firstOf(segments[i+1:]), w, stored); err != nil {
			return err
		}
		if first = seg.next; seg.empty() {
			s.empties = append(s.empties, seg)
		} else {
			s.segments, s.bytes = append(s.segments, seg), s.bytes+seg.bytes
		}
	}
	if s.begin(first); s.readOnly {
		return nil
	}
	// Some file systems cannot make even an empty file when they are full. The first write then makes it.
	if err := s.make(disk.Impatient(s.files)); !disk.NoSpace(err) || len(segments) == 0 {
		return err
	}
	return nil
}

func firstOf(segments []*segment) uint64 {
	if len(segments) == 0 {
		return unknown
	}
	return segments[0].first
}

// load fills seg in.
func (s *stream) load(seg *segment, follows uint64, w witness, stored uint64) (err error) {
	file := s.scan(seg)
	defer func() { err = errors.Join(err, file.close()) }()
	var v survey
	if !seg.readIndex(file, follows) {
		v = seg.survey(file, follows, w)
	}
	if file.err != nil { // which is returned, and says nothing of what the file holds
		return nil
	}
	if follows != unknown { // which is beyond its index, if a file is missing
		seg.next, seg.damaged = follows, v.lost > 0 || seg.next != follows
		return nil
	}
	if w.next > seg.next { // the last file is missing
		seg.next, v.lost = w.next, max(v.lost, w.next-1)
	}
	if w.illegible { // so anything may have followed
		v.lost = unknown
	}
	if seg.damaged = v.lost > 0; v.lost > stored {
		return fmt.Errorf("%s has lost entries that were synced: %w", s.path(seg), disk.ErrDamaged)
	}
	if seg.empty() || s.readOnly {
		return nil
	}
	unsynced := file.bytes(v.synced, int(v.end-v.synced))
	if file.err != nil { // so these are not its bytes, and must not be written over them
		return nil
	}
	return s.finish(seg, unsynced, file.unreadable, v)
}

// finish makes the segment that was being written durable. It writes what may not have been synced
// again, because after a failed sync the page cache can show bytes that the disk does not have.
func (s *stream) finish(seg *segment, unsynced []byte, unreadable []int64, v survey) error {
	f, err := disk.Impatient(s.files).OpenReadWrite(s.path(seg))
	if err != nil {
		return err
	}
	if len(unsynced) > 0 {
		err = errors.Join(writeAround(f, bytes.Clone(unsynced), v.synced, unreadable), f.SyncData())
	}
	if err == nil && v.end == seg.bytes && !seg.damaged {
		// The index only saves the next start a survey, so a full disk can do without.
		n, _ := f.WriteAt(seg.appendIndex(nil, v.end), v.end)
		seg.bytes += int64(n)
	}
	return errors.Join(err, f.Close())
}

// writeAround writes p at offset, but for the sectors that could not be read. Those may recover, and p has ones in their place.
func writeAround(f io.WriterAt, p []byte, offset int64, unreadable []int64) error {
	from, end := offset, offset+int64(len(p))
	for _, sector := range append(slices.Sorted(slices.Values(unreadable)), end) {
		if to := min(sector, end); from < to {
			if _, err := f.WriteAt(p[from-offset:to-offset], from); err != nil {
				return err
			}
		}
		from = max(from, sector+sectorBytes)
	}
	return nil
}
