package wal

import (
	"testing"

	"github.com/klauspost/compress/s2"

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

func TestACompressedPayloadThatIsMalformedOrExpandsTooFarIsDamage(t *testing.T) {
	huge := entry(other, 1)
	huge.Note = make([]byte, compressedBytesMax)
	sound := s2.Encode(nil, appendEntry(nil, entry(other, 1)))
	for name, payload := range map[string][]byte{"sound": sound, "cut": sound[:len(sound)-1], "huge": s2.Encode(nil, appendEntry(nil, huge))} {
		if _, ok := parseEntries(header{entries: 1, compressed: true}, payload); ok != (name == "sound") {
			t.Errorf("a %s payload is read: %t", name, ok)
		}
	}
}
