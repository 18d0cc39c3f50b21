package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A segment describes one file: the positions from first up to but not
// including next, and the edits in them.
type segment struct {
	first, next uint64
	bytes       int64
	spans       []span // in origin order
}

// A span bounds one origin's counters in a segment. It lets a replay seek to
// its gap. A landed transfer can leave a hole inside one.
type span struct {
	origin    causal.Origin
	low, high uint64
}

const segmentSuffix = ".log"

func segmentName(first uint64) string { return fmt.Sprintf("%016x%s", first, segmentSuffix) }

func (s *segment) empty() bool { return s.first == s.next }

func (s *segment) find(o causal.Origin) (int, bool) {
	return slices.BinarySearchFunc(s.spans, o, func(s span, o causal.Origin) int { return cmp.Compare(s.origin, o) })
}

func (s *segment) add(e Entry) {
	s.next++
	if e.Hole() {
		return
	}
	i, found := s.find(e.First.Origin)
	if !found {
		s.spans = slices.Insert(s.spans, i, span{origin: e.First.Origin, low: e.First.Counter})
	}
	s.spans[i].high = e.Last().Counter
}

func (s *segment) holds(d causal.Dot) bool {
	i, found := s.find(d.Origin)
	return found && s.spans[i].low <= d.Counter && d.Counter <= s.spans[i].high
}

// beyond reports whether s has an edit of a chosen member that c does not cover.
func (s *segment) beyond(c causal.Clock, chosen func(causal.MemberID) bool) bool {
	return slices.ContainsFunc(s.spans, func(s span) bool { return s.high > c[s.origin] && chosen(s.origin.Member()) })
}

// appendIndex appends what seals s.
func (s *segment) appendIndex(b []byte, synced int64) []byte {
	payload := codec.AppendList(nil, s.spans, func(s span, b []byte) []byte {
		return codec.AppendUint(causal.Dot{Origin: s.origin, Counter: s.low}.Append(b), s.high)
	})
	b = appendBlock(b, header{first: s.next, synced: synced}, payload)
	return binary.BigEndian.AppendUint32(b, uint32(headerBytes+len(payload)))
}

// readIndex describes a sealed segment without reading its entries.
func readIndex(files vfs.FS, path string, first uint64) (segment, error) {
	f, err := files.Open(path)
	if err != nil {
		return segment{}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return segment{}, err
	}
	size, err := readAt(f, info.Size()-4, 4, first)
	if err != nil {
		return segment{}, err
	}
	length := int64(binary.BigEndian.Uint32(size))
	block, err := readAt(f, info.Size()-4-length, int(length), first)
	if err != nil {
		return segment{}, err
	}
	h, payload, ok := parseBlock(block)
	r := codec.NewReader(payload)
	spans := codec.ReadList(r, 10, func(r *codec.Reader) span {
		low := causal.ReadDot(r)
		return span{low.Origin, low.Counter, r.Uint()}
	})
	if !ok || h.entries != 0 || h.first < first || r.Done() != nil {
		return segment{}, damagedAt(first)
	}
	return segment{first: first, next: h.first, bytes: info.Size(), spans: spans}, nil
}

// readAt reads bytes that must be there, so a short file is a damaged one.
func readAt(f vfs.File, offset int64, length int, position uint64) ([]byte, error) {
	if offset < 0 {
		return nil, damagedAt(position)
	}
	b := make([]byte, length)
	n, err := f.ReadAt(b, offset)
	switch {
	case n == length:
		return b, nil
	case err == nil || errors.Is(err, io.EOF):
		return nil, damagedAt(position)
	}
	return nil, err
}

// recoverSegment seals the segment that was being written when the log last
// stopped, without its torn tail. It writes the file afresh, because after a
// failed sync the page cache can show bytes that the disk does not have.
func recoverSegment(files vfs.FS, path string, first uint64, p packer) (segment, error) {
	data, err := disk.ReadFile(files, path)
	if err != nil {
		return segment{}, err
	}
	s := segment{first: first, next: first}
	end := 0
	for {
		h, payload, ok := parseBlock(data[end:])
		if !ok || h.entries == 0 || h.first != s.next {
			break
		}
		entries, err := p.unpack(h, payload)
		if err != nil {
			return segment{}, err
		}
		for _, e := range entries {
			s.add(e)
		}
		end += headerBytes + h.length
	}
	for h := range intactBlocks(data[end:]) {
		if h.synced > int64(end) {
			return segment{}, damagedAt(s.next) // it was synced once, so no crash tore it
		}
	}
	data = s.appendIndex(data[:end], int64(end))
	s.bytes = int64(len(data))
	if s.empty() {
		return s, nil // the next segment takes its name
	}
	return s, disk.WriteFile(files, path, data)
}
