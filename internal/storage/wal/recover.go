package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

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
	for b, found := file.next(0); found && !b.isIndex(); b, found = file.next(0) {
		if s.cut = b.next() > follows; b.first >= follows {
			break
		}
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
		if skip(b.offset+int64(b.size()), b.first); len(b.entries) == 0 {
			skip(0, min(b.next(), follows))
			continue
		}
		for _, e := range b.entries[:min(b.next(), follows)-b.first] {
			s.add(e)
		}
	}
	if follows != unknown {
		skip(0, follows)
		return v
	} else if tail(max(file.size, v.synced)) || v.end >= file.size {
		return v
	}
	switch h, ok := parseHeader(file.bytes(v.end, headerBytes), place{s.salt, v.end}); {
	case ok && h.entries == 0: // an index holds no entry, whatever has become of it
	case ok && v.end+int64(h.size()) == file.size: // only the last block's payload is damaged
		skip(file.size, h.next())
	default:
		v.lost = unknown
	}
	return v
}

// A streamEnd is the end of a stream, as a start has found it.
type streamEnd struct {
	survey          // of its last file
	last   *segment // that file, or nil if there is none
	// badFolder says that its folder has a bad inode. It is then as if missing, but cannot be made again.
	badFolder bool
}

// load reads what a stream's files hold, and changes none of them.
// A stream that has no file begins at first. Segments that lack entries are marked as repairable.
func (s *stream) load(first uint64, w witness) (end streamEnd, err error) {
	found, err := listSegments(s.files, s.dir)
	if end.badFolder = disk.BadInode(err); end.badFolder {
		found = nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return end, err
	}
	for i, seg := range found {
		follows := uint64(unknown)
		if i+1 < len(found) {
			follows = found[i+1].first
		}
		file := s.scan(seg)
		if end = (streamEnd{last: seg}); !seg.readIndex(file, follows) {
			end.survey = seg.survey(file, follows, w)
			seg.repairable = end.lost > 0
		} else if seg.indexed = seg.next == follows; !seg.indexed { // a file is missing
			seg.next, seg.repairable = follows, true
		}
		if err := file.close(); err != nil {
			return end, err
		}
		if seg.repairable {
			s.onDamage(false)
		}
	}
	if s.segments = found; len(found) == 0 {
		s.segments = []*segment{{first: first, next: first}}
	}
	return end, nil
}

// extend makes a loaded stream reach a position, with entries that its last file lacks.
func (s *stream) extend(next uint64) {
	if last := s.last(); last.next < next {
		last.next, last.repairable = next, true
	}
}

// begin ends the loading of a stream. It adds the segment that the next entry goes to, which has no file yet.
func (s *stream) begin() {
	loaded, next := s.segments, s.last().next
	s.segments = nil
	for _, seg := range loaded {
		if seg.empty() {
			s.empties = append(s.empties, seg)
		} else {
			s.segments, s.bytes = append(s.segments, seg), s.bytes+seg.bytes
		}
	}
	s.segments, s.unmade = append(s.segments, newSegment(next)), true
}

// A foundLog is what a start has learned of a log's end.
type foundLog struct {
	witness         witness
	window, own     streamEnd
	uselessSidecars []int // the files of the sidecar that are torn or damaged
}

// endUnknown reports whether the window may have had synced entries after the last that is known of.
func (f foundLog) endUnknown() bool { return f.witness.illegible || f.window.lost == unknown }

// ownEndLost reports whether the last own edits may have lost their second copies, with no trace of how many they were.
func (f foundLog) ownEndLost() bool {
	return f.own.lost == unknown || f.own.last == nil || len(f.uselessSidecars) > 0
}

// load reads both streams, and brings their ends level in memory. It changes no file.
//
// A crash may leave either stream ahead, with entries that were never acknowledged. Damage to the other's end
// looks the same, so what is ahead is always kept. No crash leaves the own stream beyond entries that only
// the window had (see writeGroup), so those count as lost.
func (l *Log) load() (found foundLog, err error) {
	w, err := readWitness(l.opts.FS, l.opts.Dir)
	if found.witness = w; err != nil {
		return found, err
	}
	if found.window, err = l.window.load(l.opts.First, w); err != nil {
		return found, err
	}
	if found.uselessSidecars, err = l.loadSidecar(); err != nil {
		return found, err
	}
	ownNext := max(w.ownNext, l.window.lastTwin()+1, l.own.sidecarEnd())
	if found.own, err = l.own.load(ownNext, witness{illegible: w.illegible}); err != nil {
		return found, err
	}
	if found.window.last == nil { // so every own edit counts as one that has left the window
		first := max(l.opts.First, w.next, l.own.lastTwin()+1)
		l.window.segments[0] = &segment{first: first, next: first}
	}
	if l.window.last().next < w.next { // its last file is missing
		l.window.extend(w.next)
		l.noteDamage(false)
	}
	for e, err := range l.own.twinsFrom(l.window.last().next) {
		if err != nil {
			return found, err
		}
		l.window.extend(e.Position + 1)
	}
	l.window.extend(l.window.sidecarEnd())
	l.own.extend(ownNext)
	defer l.damageFound.Store(l.damageFound.Load()) // what a crash has left short is no damage
	for _, s := range []*stream{l.window, l.own} {
		if err := s.takeStock(); err != nil {
			return found, err
		}
	}
	for _, seg := range l.own.segments { // or the loss of the next file would bring back what has been cut
		seg.repairable = seg.repairable || seg.cut
	}
	l.window.begin()
	l.own.begin()
	l.head, l.ownHead, l.lastOwn = l.window.last().next-1, l.own.last().next-1, w.lastOwn
	l.written, l.synced = l.head, l.head
	return found, nil
}

// takeStock describes afresh each segment that lacks entries, now with those that the other stream has.
func (s *stream) takeStock() error {
	for _, seg := range s.segments {
		if !seg.repairable {
			continue
		}
		var whole segment
		seg.repairable = false // until the reading finds a twin
		for e, err := range s.entries(seg.first, seg.next) {
			if err != nil {
				return err
			}
			whole.add(e)
		}
		seg.spans, seg.lastTwin = whole.spans, whole.lastTwin
	}
	return nil
}

// checkStoreMakesGood fails if the log is known to have lost entries that the store lacks.
func (l *Log) checkStoreMakesGood(found foundLog) error {
	if found.endUnknown() {
		return fmt.Errorf("%s may have lost entries that were synced: %w", l.window.dir, disk.ErrDamaged)
	}
	for _, seg := range l.window.segments {
		if !seg.lost {
			continue
		}
		for e, err := range l.window.entries(max(seg.first, l.opts.First), seg.next) {
			if err != nil {
				return err
			} else if e.Lost {
				return fmt.Errorf("%s has lost entries that were synced: %w", l.window.path(seg), disk.ErrDamaged)
			}
		}
	}
	return nil
}

// resume makes a loaded log ready for writing. Both ends are made durable first, since each new file vouches for them.
func (l *Log) resume(found foundLog) error {
	if found.window.badFolder || found.own.badFolder { // only setting the whole log aside frees its name
		return fmt.Errorf("a folder in %s has a bad inode: %w", l.opts.Dir, disk.ErrDamaged)
	} else if err := errors.Join(markUnwitnessed(l.opts), l.window.finish(found.window), l.own.finish(found.own)); err != nil {
		return err
	}
	if err := l.resumeSidecar(found); err != nil {
		return err
	} else if err := l.window.resume(found.window); err != nil {
		return err
	}
	return l.own.resume(found.own)
}

func (s *stream) resume(end streamEnd) error {
	if err := disk.MakeDir(s.files, s.dir); err != nil {
		return err
	}
	if err := disk.SyncDir(s.files, s.dir); err != nil { // a killed process may not have synced its last file's name
		return err
	}
	names, _ := s.files.List(s.dir) // what a crash has left of a new file only takes room
	for _, name := range names {
		if strings.HasSuffix(name, disk.TempSuffix) {
			_ = s.files.Remove(s.files.PathJoin(s.dir, name))
		}
	}
	// Some file systems cannot make even an empty file when they are full. The first write then makes it.
	if err := s.make(); !disk.NoSpace(err) || end.last == nil {
		return err
	}
	return nil
}

// finish makes the segment that was being written durable. It writes what may not have been synced
// again, because after a failed sync the page cache can show bytes that the disk does not have.
func (s *stream) finish(end streamEnd) error {
	if end.end == 0 {
		return nil
	}
	seg, file := end.last, s.scan(end.last)
	unsynced := file.bytes(end.synced, int(end.end-end.synced))
	if err := file.close(); err != nil { // so these are not its bytes, and must not be written over them
		return err
	} else if file.file == nil { // its inode is damaged, so it is repaired under another name
		return nil
	}
	f, err := disk.Impatient(s.files).OpenReadWrite(s.path(seg))
	if err != nil {
		return err
	}
	if len(unsynced) > 0 {
		err = errors.Join(writeAround(f, bytes.Clone(unsynced), end.synced, file.unreadable), f.SyncData())
	}
	if err == nil && end.end == seg.bytes && !seg.repairable && !seg.lost && slices.Contains(s.segments, seg) { // or it has been cut
		// The index only saves the next start a survey, so a full disk can do without.
		n, _ := f.WriteAt(seg.appendIndex(nil, end.end), end.end)
		seg.bytes, s.bytes = seg.bytes+int64(n), s.bytes+int64(n)
	}
	_ = f.ReleaseUnused() // as in seal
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
