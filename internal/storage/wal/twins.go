package wal

import (
	"errors"
	"io"
	"iter"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
)

// An own entry is in both streams, and each copy names the other's position, which is its twin. Twins rise
// along a stream. So the entries that one stream has lost are found by a search of the other, and no more.

// lastTwin returns the highest twin in a stream, or zero.
func (s *stream) lastTwin() (twin uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		twin = max(twin, seg.lastTwin)
	}
	return twin
}

// twinsFrom yields the intact entries of s that the other stream has from a position on, as that stream has them.
func (s *stream) twinsFrom(position uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for _, seg := range s.withTwinsFrom(position) {
			file := s.scan(&seg)
			for b, found := file.next(0); found; b, found = file.next(0) {
				for _, e := range b.entries {
					if e.twin >= position && e.Position < seg.next && !yield(e.mirrored(), nil) {
						_ = file.close() // all that was wanted has been read
						return
					}
				}
			}
			if err := file.close(); err != nil {
				yield(Entry{}, err)
				return
			}
		}
	}
}

// withTwinsFrom returns the segments that have such entries, without their spans.
func (s *stream) withTwinsFrom(position uint64) (segments []segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.lastTwin >= position {
			segments = append(segments, segment{first: seg.first, next: seg.next, salt: seg.salt, bytes: seg.bytes})
		}
	}
	return segments
}

// twinsOf returns the other stream's entries from first up to but not including next. Those that s lacks are Lost.
func (s *stream) twinsOf(first, next uint64) ([]Entry, error) {
	entries := make([]Entry, next-first)
	for i := range entries {
		entries[i] = Entry{Position: first + uint64(i), Lost: true}
	}
	for e, err := range s.twinsFrom(first) {
		if err != nil {
			return nil, err
		} else if e.Position >= next {
			break
		}
		entries[e.Position-first] = e
	}
	return entries, nil
}

// noteDamage marks the segment that begins at first, given what the other stream has of the entries that it lacks.
func (s *stream) noteDamage(first uint64, twins []Entry) {
	lost := slices.ContainsFunc(twins, func(e Entry) bool { return e.Lost })
	repairable := slices.ContainsFunc(twins, func(e Entry) bool { return !e.Lost })
	news := false
	s.mu.Lock()
	if i := s.indexOf(first); i >= 0 {
		seg := s.segments[i]
		news = lost && !seg.lost || repairable && !seg.repairable
		seg.lost, seg.repairable = seg.lost || lost, seg.repairable || repairable
	}
	s.mu.Unlock()
	if news {
		s.onDamage(lost)
	}
}

// indexOf needs mu. While a start loads the two files that a crash has left of one rewrite, it is the later that counts.
func (s *stream) indexOf(first uint64) int {
	for i, seg := range slices.Backward(s.segments) {
		if seg.first == first {
			return i
		}
	}
	return -1
}

// firstRepairable returns a copy of the oldest segment that is, and whether a later one has a file.
func (s *stream) firstRepairable() (seg segment, sealed, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.segments, func(seg *segment) bool { return seg.repairable })
	if i < 0 {
		return segment{}, false, false
	}
	return *s.segments[i], i < len(s.segments)-1 && !s.unmade, true
}

// repair rewrites each segment that lacks entries which the other stream has. It does not wait for room.
func (l *Log) repair() error {
	for _, s := range []*stream{l.window, l.own} {
		for seg, sealed, found := s.firstRepairable(); found; seg, sealed, found = s.firstRepairable() {
			var err error
			if sealed {
				l.reshaping.Lock()
				err = s.rewrite(seg)
				l.reshaping.Unlock()
			} else {
				err = l.roll(s)
			}
			if err != nil && !errors.Is(err, ErrDropped) {
				return err
			}
		}
	}
	return nil
}

// rewrite replaces a sealed segment's file with one that has all that can be read in either stream. That has a
// name of its own, and a crash may leave both files. Either will do, and the next start removes the other.
func (s *stream) rewrite(old segment) error {
	files, fresh := disk.Impatient(s.files), newSegment(old.first)
	fresh.next, fresh.spans, fresh.lastTwin = old.next, old.spans, old.lastTwin
	if err := disk.Replace(files, s.path(fresh), func(w io.Writer) error { return s.copyInto(w, fresh) }); err != nil {
		_ = files.Remove(s.path(fresh) + disk.TempSuffix) // or the next start does
		return errors.Join(err, s.remove([]*segment{fresh}))
	}
	s.hasOldFile.Store(true)
	s.mu.Lock()
	s.segments[s.indexOf(old.first)], s.bytes = fresh, s.bytes+fresh.bytes-old.bytes
	s.mu.Unlock()
	s.rewrites.Add(1)
	err := s.remove([]*segment{&old})
	s.hasOldFile.Store(err != nil)
	return err
}

// copyInto writes the file of a segment that is to replace one of the stream's. Lost entries leave a gap in its positions.
func (s *stream) copyInto(w io.Writer, seg *segment) error {
	var run []Entry
	var runBytes int64
	writer := blockWriter{bytesMax: s.writer.bytesMax, codes: s.writer.codes, format: s.writer.format}
	write := func(b []byte) error {
		seg.bytes += int64(len(b))
		_, err := w.Write(b)
		return err
	}
	writeRun := func() error {
		var blocks []byte
		for taken := 0; len(run) > 0; run = run[taken:] {
			at := place{seg.salt, seg.bytes + int64(len(blocks))}
			blocks, taken = writer.appendEntries(blocks, at, header{first: run[0].Position}, run, 0)
		}
		runBytes = 0
		return write(blocks)
	}
	for e, err := range s.entries(seg.first, seg.next) {
		if err != nil {
			return err
		}
		if seg.lost = seg.lost || e.Lost; !e.Lost {
			run, runBytes = append(run, e), runBytes+e.size()
		}
		if len(run) > 0 && (e.Lost || runBytes >= chunkBytes || e.Position == seg.next-1) {
			if err := writeRun(); err != nil {
				return err
			}
		}
	}
	return write(seg.appendIndex(nil, seg.bytes))
}
