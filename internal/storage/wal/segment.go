package wal

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/vfs"
)

// A segment describes one file: the positions from first up to but not
// including next, and the edits in them.
type segment struct {
	first, next uint64
	// salt is random. It is in the file's name, where no bad sector of the file can take it.
	salt     uint32
	bytes    int64
	spans    []span // in the order of their origins, and then of their counters
	lastTwin uint64 // the highest twin among its entries
	// bookmarks has a place for each chunk of the file, which is zero until this process has written or read there.
	bookmarks []bookmark

	// indexed says that its spans came from an index, and so include the entries that damage has taken.
	indexed bool
	// repairable says that its file lacks entries which the other stream has.
	repairable bool
	// cut says that its file has entries from next on, which a start has dropped to use their positions again.
	cut bool
	// lost says that some of its entries have been found in neither stream.
	lost bool
}

// A bookmark says where a block begins, so that a reader need not search a file from its start.
type bookmark struct {
	position uint64
	offset   int64
}

func (s *segment) noteBookmark(b bookmark) {
	i := int(b.offset / chunkBytes)
	for len(s.bookmarks) <= i {
		s.bookmarks = append(s.bookmarks, bookmark{})
	}
	if known := &s.bookmarks[i]; known.offset == 0 || b.offset < known.offset {
		*known = b
	}
}

// A span is a run of one origin's counters in a segment. It lets a reader seek to an edit, and skip the segments
// that have none of use. In a segment of format 3, a state delta may have left a hole inside one.
type span struct {
	origin    causal.Origin
	low, high uint64
}

const (
	segmentSuffix = ".log"
	segmentName   = "%016x-%08x" + segmentSuffix
	// removedSuffix, after a segment's name, names an empty file that stands for its removal. A damaged inode cannot be unlinked.
	removedSuffix = ".removed"
)

func newSegment(first uint64) *segment {
	return &segment{first: first, next: first, salt: rand.Uint32()}
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.first, s.salt) }

// listSegments returns the segments in dir, in order, with only what their names say.
func listSegments(files vfs.FS, dir string) (segments []*segment, err error) {
	names, err := files.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if _, removed := slices.BinarySearch(names, name+removedSuffix); removed {
			continue
		}
		s := new(segment)
		if _, err := fmt.Sscanf(name, segmentName, &s.first, &s.salt); err == nil && s.name() == name {
			s.next, segments = s.first, append(segments, s)
		}
	}
	return segments, err
}

func (s *segment) empty() bool { return s.first == s.next }

// find is a binary search with no branch to mispredict, since every entry needs one.
func (s *segment) find(o causal.Origin) (i int, found bool) {
	for n := len(s.spans); n > 0; n /= 2 {
		_, below := bits.Sub64(uint64(s.spans[i+n/2].origin), uint64(o), 0)
		i += (n - n/2) & -int(below)
	}
	return i, i < len(s.spans) && s.spans[i].origin == o
}

func (s *segment) add(e Entry) { s.addAt(e.Position, &e) }

// addAt is add for an entry that has another position in this stream.
func (s *segment) addAt(position uint64, e *Entry) {
	s.next, s.lastTwin = position+1, max(s.lastTwin, e.twin)
	if e.Hole() {
		return
	}
	i, found := s.find(e.First.Origin)
	if found {
		if i = s.lastSpan(i); e.First.Counter > s.spans[i].high+1 {
			i, found = i+1, false
		}
	}
	if !found {
		s.spans = slices.Insert(s.spans, i, span{origin: e.First.Origin, low: e.First.Counter})
	}
	s.spans[i].high = max(s.spans[i].high, e.Last().Counter)
}

// lastSpan returns the index of the last span that has the origin of the i-th.
func (s *segment) lastSpan(i int) int {
	for i+1 < len(s.spans) && s.spans[i+1].origin == s.spans[i].origin {
		i++
	}
	return i
}

// highest returns an origin's last counter in s, or zero.
func (s *segment) highest(o causal.Origin) uint64 {
	if i, found := s.find(o); found {
		return s.spans[s.lastSpan(i)].high
	}
	return 0
}

func (s *segment) holds(d causal.Dot) bool {
	for i, _ := s.find(d.Origin); i < len(s.spans) && s.spans[i].origin == d.Origin; i++ {
		if s.spans[i].low <= d.Counter && d.Counter <= s.spans[i].high {
			return true
		}
	}
	return false
}

// coveredBy reports whether c covers every edit in s.
func (s *segment) coveredBy(c causal.Clock) bool {
	return !slices.ContainsFunc(s.spans, func(s span) bool { return s.high > c[s.origin] })
}

// clock returns each origin's last edit in s.
func (s *segment) clock() causal.Clock {
	c := make(causal.Clock, len(s.spans))
	for _, span := range s.spans {
		c[span.origin] = span.high
	}
	return c
}

// appendIndex appends what seals s.
func (s *segment) appendIndex(b []byte, synced int64) []byte {
	start := len(b)
	b = appendBlock(b, place{s.salt, s.bytes}, header{first: s.next, synced: synced}, func(b []byte) []byte {
		return codec.AppendList(codec.AppendUint(b, s.lastTwin), s.spans, func(s span, b []byte) []byte {
			return codec.AppendUint(causal.Dot{Origin: s.origin, Counter: s.low}.Append(b), s.high)
		})
	})
	return binary.BigEndian.AppendUint32(b, uint32(len(b)-start))
}

// readIndex fills s in from its index, if it has one that is intact. An index is synced with
// the last blocks, and a crash may keep it without them. So it counts only if the next segment,
// which begins at follows, bears it out.
func (s *segment) readIndex(file *scanner, follows uint64) (sealed bool) {
	size := file.bytes(file.size-4, 4)
	if len(size) < 4 || follows == unknown {
		return false
	}
	at := file.size - 4 - int64(binary.BigEndian.Uint32(size))
	h, ok := parseHeader(file.bytes(at, headerBytes), place{s.salt, at})
	if !ok || h.entries > 0 || h.first < s.first || h.first > follows {
		return false
	}
	payload, ok := h.payload(file.bytes(at, h.size()))
	r := codec.NewReader(payload)
	lastTwin := r.Uint()
	spans := codec.ReadList(r, 10, func(r *codec.Reader) span {
		low := causal.ReadDot(r)
		return span{low.Origin, low.Counter, r.Uint()}
	})
	if !ok || r.Done() != nil {
		return false
	}
	s.next, s.bytes, s.spans, s.lastTwin = h.first, file.size, spans, lastTwin
	return true
}
