package wal

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// aheadBytes bounds the disk that a stream holds beyond what it has promised. Blocks that are
// set aside early also spare each sync the writing of the file system's maps of free space.
const aheadBytes = 1 << 20

// errRollFailed says that a stream has no file. The writer stops the log once the other stream's sync has ended.
var errRollFailed = errors.New("a roll has failed")

// Reserve waits until entries of the given size can be appended within the log's bounds on memory and disk,
// and the file system has set blocks aside for them. Their write then needs no free space, unless the file
// system copies on write. What is larger than the whole limit is let into an empty log.
func (l *Log) Reserve(ctx context.Context, size int) error {
	return l.progressed.Until(ctx, func() (bool, error) { return l.TryReserve(size) })
}

// TryReserve is Reserve without the wait.
func (l *Log) TryReserve(size int) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return false, l.err
	}
	if !l.hasRoomFor(size) || l.unwritten >= unwrittenBytesMax {
		l.roomWanted = 2 * int64(size)
		l.toShed.Send()
		if l.unwritten > 0 { // an idle write would only wake this again
			l.toWrite.Send()
		}
		return false, nil
	}
	l.roomWanted, l.blocksWanted = 0, l.unwritten+int64(size+size/2)+entryBytes
	inWindow, windowLow := l.window.reserve(l.blocksWanted)
	inOwn, ownLow := l.own.reserve(l.blocksWanted)
	if windowLow || ownLow {
		l.toAllocate.Send()
	}
	if l.granted = 0; inWindow && inOwn {
		l.granted = l.blocksWanted - l.unwritten
		return true, nil
	}
	l.withdrawPromises()
	return false, nil
}

// Overdraw is for a caller whose reservation the disk has kept waiting. It reports whether the entries may be appended
// all the same, with no blocks set aside for them. They then wait in the tail's memory, so that a disk which stalls
// for some seconds holds up only their sync. A log with little memory never allows that, and nor does a disk that has
// not ample room. See journal/a-disk-that-stalls.md.
func (l *Log) Overdraw(size int) bool {
	const ample = 4 // times the tail's memory, beyond the volume's reserve
	if l.opts.Memory <= unwrittenBytesMax || disk.RoomFor(l.opts.FS, disk.Adds) < ample*l.opts.Memory {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err == nil && l.unwritten+int64(size) <= l.opts.Memory && l.hasRoomFor(size)
}

// hasRoomFor reports whether entries of some size fit within the log's limit. It needs mu.
func (l *Log) hasRoomFor(size int) bool {
	// Own entries are written twice, and a segment is left for headers and indexes.
	used := l.limited() + l.unwritten
	return used == 0 || used+2*int64(size) <= l.opts.Limit-l.window.segmentBytes
}

// withdrawPromises takes back the room that no entry will use, such as the own stream's for peers' edits. A roll must
// find all that is promised, so that would keep a full disk from rolling its log, and so from dropping it. It needs mu.
func (l *Log) withdrawPromises() {
	for _, s := range [...]*stream{l.window, l.own} {
		s.mu.Lock()
		s.reserved = min(s.reserved, l.unwritten+l.granted)
		s.mu.Unlock()
	}
}

// Unwritten returns the bytes that have been appended, and are in no file yet.
func (l *Log) Unwritten() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unwritten
}

// allocate gets the blocks that the last reservation wanted, and some more. While it waits for them the
// volume counts as full, but the entries that have their room are written and synced as ever.
func (l *Log) allocate() error {
	err := disk.Patiently(l.opts.FS, func() error {
		l.mu.Lock()
		need := l.blocksWanted
		l.mu.Unlock()
		if err := l.window.allocate(need); err != nil {
			return err
		}
		return l.own.allocate(need)
	})
	if errors.Is(err, errRollFailed) { // waking the reservations now would only have them ask again
		return nil
	} else if err != nil {
		return fmt.Errorf("make room for the log: %w", err)
	}
	l.progressed.Send()
	return nil
}

// reserve promises room for so many more bytes in all, if the last file has it. low says that it is time to allocate.
func (s *stream) reserve(need int64) (granted, low bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	written := s.segments[len(s.segments)-1].bytes
	if granted = written+need <= s.allocated; granted {
		s.reserved = need
	}
	return granted, written+need+s.ahead(written)/2 > s.allocated
}

// promised returns the room that the next file must have, and lets no more than that be promised in the last.
func (s *stream) promised(extra int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	written := s.segments[len(s.segments)-1].bytes
	room := max(s.reserved, min(s.allocated-written, s.ahead(written), extra)) // so that writers go on during the roll
	s.allocated = min(s.allocated, written+room)
	return room
}

// ahead returns how much to allocate in advance, in a file of some size.
func (s *stream) ahead(written int64) int64 {
	return min(aheadBytes, max(s.segmentBytes-written, s.segmentBytes/32))
}

func (s *stream) allocate(need int64) error {
	if err := s.make(); err != nil {
		return err
	}
	s.growing.Lock()
	defer s.growing.Unlock()
	if s.file == nil {
		return errRollFailed
	}
	s.mu.Lock()
	written, before := s.segments[len(s.segments)-1].bytes, s.allocated
	s.mu.Unlock()
	if written+need+s.ahead(written)/2 <= before {
		return nil
	}
	allocated, err := s.preallocate(s.file, written, need)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.allocated = max(before, allocated)
	return err
}

// allocateExtra is for the writer. It has blocks set aside for some bytes that no entry has reserved, and reports
// whether it could. They lie beyond all that can be promised, so every promise holds once those bytes are written.
func (s *stream) allocateExtra(bytes int) bool {
	s.mu.Lock()
	file, from, extra := s.file, s.allocated, s.extra+int64(bytes)
	s.mu.Unlock()
	if file == nil || disk.NoSpace(file.Preallocate(from, extra)) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.extra = extra
	return true
}

// preallocate has blocks set aside for need bytes from an offset, and for more if there is room, and returns
// where they end. The file's size does not change. It fails only for lack of room: a file system that cannot
// set blocks aside does without, and of any other trouble the write will tell.
func (s *stream) preallocate(file vfs.File, offset, need int64) (end int64, err error) {
	for _, bytes := range []int64{need + min(need, chunkBytes) + s.ahead(offset), need} {
		if bytes == 0 {
			return offset, nil
		} else if err = file.Preallocate(offset, bytes); !disk.NoSpace(err) {
			return offset + bytes, nil
		}
	}
	return 0, err
}
