package wal

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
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

var formats = []int{format.Previous, format.Current}

// writerOf returns the window's, at a disk number.
func writerOf(disk int) *blockWriter {
	return &blockWriter{bytesMax: blockBytes, codes: true, format: format.At(disk)}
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
		case 49:
			large := causal.Edit{Key: "k", Value: make([]byte, blockBytes)}
			e.Batch = causal.Batch{First: e.First, Edits: []causal.Edit{large}}.Append(nil)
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
		s, file := writerOf(rapid.SampledFrom(formats).Draw(t, "disk number")), new(scanner)
		at := place{offset: rapid.Int64Range(0, pageBytes).Draw(t, "offset")}
		for rest := rapid.SliceOfN(anyEntry, 20, 200).Draw(t, "entries"); len(rest) > 0; {
			block, taken := s.appendEntries(nil, at, header{first: 1}, rest, paddingMax)
			h, _ := parseHeader(block, at)
			payload, _ := h.payload(block)
			got, ok := file.parseEntries(h, at.offset, payload)
			if !ok || !slices.EqualFunc(got, rest[:taken], func(a, b Entry) bool {
				return bytes.Equal(a.Batch, b.Batch) && bytes.Equal(a.Note, b.Note) && a.twin == b.twin && a.First == b.First && a.Edits == b.Edits
			}) {
				t.Fatalf("%v came out as %v", rest[:taken], got)
			}
			rest, at.offset = rest[taken:], at.offset+int64(len(block))
		}
	})
}

func TestACodedPayloadThatIsCutOrMiscountedIsDamage(t *testing.T) {
	entries := run(own, framedEntriesMin)
	entries[3].Note = []byte("a note")
	for _, disk := range formats {
		block, count := writerOf(disk).appendEntries(nil, place{}, header{}, entries, 0)
		h, _ := parseHeader(block, place{})
		sound, _ := h.payload(block)
		for length := range len(sound) + 1 {
			for _, h.entries = range []int{count - 1, count, count + 1} {
				got, ok := new(scanner).parseEntries(h, 0, sound[:length])
				// A packed payload has no length of its own, so one that is cut between entries is a shorter one.
				shorter := h.coding == packedCoding && length < len(sound) && len(got) == count-1 &&
					bytes.Equal(got[count-2].Batch, entries[count-2].Batch)
				if read := ok && len(got) > 0; read != (length == len(sound) && h.entries == count) && !shorter {
					t.Fatalf("%d of %d bytes read as %d of %d entries: %t", length, len(sound), h.entries, count, ok)
				}
			}
		}
	}
}

func TestALargeWriteEndsWithItsPageAndDamageThereIsNotTakenForATear(t *testing.T) {
	for _, disk := range formats {
		entries, padded := run(other, paddedEntriesMin), 0
		for offset := range int64(pageBytes) {
			block, _ := writerOf(disk).appendEntries(nil, place{offset: offset}, header{}, entries, paddingMax)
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
}
