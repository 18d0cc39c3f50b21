package migrate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"slices"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// An old log has two streams of segments, and a witness that says how far the first had been synced. A segment is a run
// of blocks. Each has a header (magic, check, CRC, length, entries, first position, synced bytes), a payload and an end mark.
const (
	oldWindow, oldOwn        = "window", "own"
	oldWitness, oldWitnessed = "synced", "witnessed"
	oldSegmentName           = "%016x-%08x.log"

	oldMagic       = "DLG\x02"
	oldHeaderBytes = 32
	sectorBytes    = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// An oldEntry is one position of the log. It has no batch where a state delta was installed.
type oldEntry struct {
	position    uint64
	batch, note []byte
}

type oldSegment struct {
	path    string
	first   uint64
	follows uint64 // the first position of the next, from which on this one's entries were never synced
	salt    uint32
}

func listOldSegments(files vfs.FS, dir string) (segments []oldSegment, _ error) {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		s := oldSegment{path: files.PathJoin(dir, name), follows: math.MaxUint64}
		if _, err := fmt.Sscanf(name, oldSegmentName, &s.first, &s.salt); err != nil {
			continue
		} else if len(segments) > 0 {
			segments[len(segments)-1].follows = s.first
		}
		segments = append(segments, s)
	}
	return segments, err
}

// read returns the entries of the segment's intact blocks. It also returns a position below which all were written whole,
// so that a crash cannot explain their loss. That is the highest there is if the segment ends in such damage.
func (s oldSegment) read(files vfs.FS) (entries []oldEntry, whole uint64, _ error) {
	data, err := disk.ReadFile(files, s.path)
	if err != nil {
		return nil, 0, err
	}
	bad, rotten := len(data), false // the first bad bytes since the last position that is known to be whole
	for at := 0; at < len(data); {
		size, payload, intact := s.block(data, at)
		if size > 0 && binary.BigEndian.Uint32(data[at+16:]) == 0 { // it is the index, which ends the segment
			break
		} else if !intact {
			if bad == len(data) {
				bad, rotten = at, !torn(data, at, at+max(size, oldHeaderBytes))
			}
			skipped := bytes.Index(data[at+1:], []byte(oldMagic))
			if at += 1 + skipped; skipped < 0 {
				break
			}
			continue
		}
		position, synced := binary.BigEndian.Uint64(data[at+20:]), int(binary.BigEndian.Uint32(data[at+28:]))
		if rotten || bad < synced {
			whole, bad, rotten = position, len(data), false
		}
		for r := codec.NewReader(payload); r.More() && position < s.follows; position++ {
			r.Narrow(4) // its origin's digest before it
			entries = append(entries, oldEntry{position, r.Bytes(), r.Bytes()})
		}
		at += size
	}
	if rotten {
		whole = s.follows
	}
	return entries, min(whole, s.follows), nil
}

// block returns the size of the block at an offset, or zero if its header is bad.
func (s oldSegment) block(data []byte, at int) (size int, payload []byte, intact bool) {
	b := data[at:]
	if len(b) < oldHeaderBytes || string(b[:4]) != oldMagic ||
		binary.BigEndian.Uint32(b[4:]) != crc32.Update(s.salt^uint32(at), castagnoli, b[8:oldHeaderBytes]) {
		return 0, nil, false
	}
	if size = oldHeaderBytes + int(binary.BigEndian.Uint32(b[12:])) + 1; size > len(b) || b[size-1] != 0xff {
		return size, nil, false
	}
	payload = b[oldHeaderBytes : size-1]
	return size, payload, crc32.Checksum(payload, castagnoli) == binary.BigEndian.Uint32(b[8:])
}

// torn reports whether a crash could have left a bad block. What that keeps from the disk is missing, or is zeros to the end of a sector.
func torn(data []byte, from, to int) bool {
	if to > len(data) {
		return true
	}
	for from < to {
		end := min(from+sectorBytes-from%sectorBytes, len(data))
		if written := from + len(bytes.TrimRight(data[from:end], "\x00")); written == from || end >= to && written < to {
			return true
		}
		from = end
	}
	return false
}

// readOldWitness returns a position below which the log was synced.
func readOldWitness(files vfs.FS, dir string) (next uint64, _ error) {
	data, err := disk.ReadFile(files, files.PathJoin(dir, oldWitness))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	r := codec.NewReader(data)
	body, stored := r.Bytes(), uint32(r.Narrow(4))
	if crc := crc32.Checksum(body, castagnoli); len(body) > 0 && !r.Failed() && (stored == crc || stored == ^crc) {
		r = codec.NewReader(body)
		_, _, next = r.Uint(), r.Uint(), r.Uint()
	} else if disk.Exists(files, files.PathJoin(dir, oldWitnessed)) { // after which no crash can tear it
		return 0, fmt.Errorf("the log's note of how far it was synced: %w", disk.ErrDamaged)
	}
	return next, nil
}

// readOldLog visits the entries that follow a position, without a gap. It fails if any that was synced cannot be read.
func readOldLog(files vfs.FS, dir string, after uint64, visit func(oldEntry) error) error {
	synced, err := readOldWitness(files, dir) // first, in case the log is growing
	if err != nil {
		return err
	}
	segments, err := listOldSegments(files, files.PathJoin(dir, oldWindow))
	if err != nil {
		return err
	} else if len(segments) == 0 {
		return fmt.Errorf("the log is missing: %w", disk.ErrDamaged)
	}
	next := after + 1
	for _, s := range segments {
		if s.follows <= next {
			continue
		}
		entries, whole, err := s.read(files)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.position == next {
				if err := visit(e); err != nil {
					return err
				}
				next++
			}
		}
		synced = max(synced, s.first, whole)
	}
	if next < synced {
		return fmt.Errorf("the log has lost entries from position %d on: %w", next, disk.ErrDamaged)
	}
	return nil
}

// scavengeOldLog visits every entry that can be read, in either stream and past any damage.
func scavengeOldLog(files vfs.FS, dir string, visit func(oldEntry)) error {
	for _, stream := range []string{oldOwn, oldWindow} {
		segments, err := listOldSegments(files, files.PathJoin(dir, stream))
		if err != nil {
			return err
		}
		for _, s := range segments {
			entries, _, err := s.read(files)
			if err != nil {
				return err
			}
			for _, e := range entries {
				visit(e)
			}
		}
	}
	return nil
}
