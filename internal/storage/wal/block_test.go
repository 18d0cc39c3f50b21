package wal

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestABlockOfManyEntriesIsCompressedAndReadsBackAfterAPowerCut(t *testing.T) {
	const edits = 200
	files := disktest.New()
	l := open(t, options(files, 8<<20))
	var entries []Entry
	plain := 0
	for n := range uint64(edits) {
		entries = append(entries, entry(other, n+1))
		plain += len(entries[n].Batch)
	}
	must(t, l.Reserve(t.Context(), plain))
	must(t, l.Sync(t.Context(), l.Append(entries...)))
	if l.Size() >= int64(plain) {
		t.Errorf("batches of %d bytes take %d in the log", plain, l.Size())
	}
	if read := counters(t, open(t, options(files.Crash(0, 0), 8<<20)).From(1))[other]; len(read) != edits {
		t.Errorf("it read %d edits of %d", len(read), edits)
	}
}

// run returns an origin's first entries.
func run(origin causal.Origin, entries int) (all []Entry) {
	for n := range uint64(entries) {
		all = append(all, entry(origin, n+1))
	}
	return all
}

func TestAnyEntriesComeOutOfTheirBlocksAsTheyWentIn(t *testing.T) {
	anyEntry := rapid.Custom(func(t *rapid.T) Entry {
		e := entry(causal.NewOrigin(rapid.SampledFrom([]causal.MemberID{1, 600, causal.MaxMemberID}).Draw(t, "member"), 1<<39), rapid.Uint64Range(1, 3).Draw(t, "counter"))
		switch rapid.IntRange(0, 100).Draw(t, "kind") {
		case 50:
			e = Entry{}
		case 51:
			e.Note = make([]byte, 2*blockBytes)
		case 52: // as a spool may be given
			e.Batch = e.Batch[:len(e.Batch)-1]
		case 53:
			e.Batch = causal.Batch{First: e.First, Edits: []causal.Edit{{}}}.Append(nil)
		case 54, 55, 56:
			e.Note = []byte("a note")
		}
		e.twin = rapid.Uint64Range(0, 1).Draw(t, "twin")
		return e
	})
	rapid.Check(t, func(t *rapid.T) {
		s := &stream{frames: true, segmentBytes: segmentBytesMax}
		at := place{offset: rapid.Int64Range(0, pageBytes).Draw(t, "offset")}
		for rest := rapid.SliceOfN(anyEntry, 20, 200).Draw(t, "entries"); len(rest) > 0; {
			block, taken := s.appendEntries(nil, at, header{first: 1}, rest, paddingMax)
			h, _ := parseHeader(block, at)
			payload, _ := h.payload(block)
			got, ok := parseEntries(h, payload)
			if !ok || !slices.EqualFunc(got, rest[:taken], func(a, b Entry) bool {
				return bytes.Equal(a.Batch, b.Batch) && bytes.Equal(a.Note, b.Note) && a.twin == b.twin && a.First == b.First && a.Edits == b.Edits
			}) {
				t.Fatalf("%v came out as %v", rest[:taken], got)
			}
			rest = rest[taken:]
		}
	})
}

func TestAFramedPayloadThatIsCutOrMiscountedIsDamage(t *testing.T) {
	entries := run(own, framedEntriesMin)
	entries[3].Note = []byte("a note")
	sound, count := appendFramed(nil, entries, blockBytes)
	for length := range len(sound) + 1 {
		for _, n := range []int{count - 1, count, count + 1} {
			if _, ok := parseEntries(header{entries: n, framed: true}, sound[:length]); ok != (length == len(sound) && n == count) {
				t.Fatalf("%d of %d bytes are read as %d of %d entries: %t", length, len(sound), n, count, ok)
			}
		}
	}
}

func TestALargeWriteEndsWithItsPageAndDamageThereIsNotTakenForATear(t *testing.T) {
	s, padded := &stream{frames: true, segmentBytes: segmentBytesMax}, 0
	for offset := range int64(pageBytes) {
		block, _ := s.appendEntries(nil, place{offset: offset}, header{}, run(other, framedEntriesMin), paddingMax)
		if (offset+int64(len(block)))%pageBytes == 0 {
			padded++
		}
		if bytes.Contains(block, make([]byte, sectorBytes)) {
			t.Fatal("a block has a sector of zeros")
		}
	}
	if padded != paddingMax+1 {
		t.Errorf("it was padded at %d offsets of %d", padded, pageBytes)
	}
}
