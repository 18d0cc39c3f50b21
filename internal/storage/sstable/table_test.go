package sstable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

const path, blockBytes = "/1.sst", 8 << 10

var filtered = Style{BlockBytes: blockBytes, Filtered: true}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t rapid.TB, style Style, entries []Entry) vfs.FS {
	files := vfstest.NewMem()
	w, err := Create(files, path, style)
	must(t, err)
	for _, e := range entries {
		must(t, w.Add(e))
	}
	must(t, w.Close())
	return files
}

func numbered(n, valueBytes int) (entries []Entry) {
	for i := range n {
		entries = append(entries, Entry{Key: fmt.Appendf(nil, "%07d", i), Value: bytes.Repeat([]byte{byte(i)}, valueBytes)})
	}
	return entries
}

func same(a *Entry, b Entry) bool {
	return a != nil && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Whole == b.Whole
}

func TestATableGivesBackWhatWasWritten(t *testing.T) {
	// Few letters make keys that are each other's prefixes, and equal to the index's.
	aKey := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 1, 6)
	rapid.Check(t, func(t *rapid.T) {
		var entries []Entry
		for range rapid.IntRange(0, 200).Draw(t, "entries") {
			key, size := aKey.Draw(t, "key"), rapid.SampledFrom([]int{0, 1, 100, blockBytes / 2, 3 * blockBytes}).Draw(t, "size")
			entries = append(entries, Entry{Key: key, Value: bytes.Repeat(key, size)[:size], Whole: rapid.Bool().Draw(t, "whole")})
		}
		slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a.Key, b.Key) })
		entries = slices.CompactFunc(entries, func(a, b Entry) bool { return bytes.Equal(a.Key, b.Key) })
		style := Style{BlockBytes: blockBytes, Filtered: rapid.Bool().Draw(t, "filtered"), Words: rapid.SampledFrom([]*Vocabulary{nil, {}}).Draw(t, "words")}
		table, err := Open(write(t, style, entries), path)
		must(t, err)
		defer table.Close()

		var finder, walker Cursor
		walker.Reset(table)
		at, valid := 0, walker.Seek(nil)
		for valid && at < len(entries) && same(walker.Entry(), entries[at]) {
			key := aKey.Draw(t, "sought")
			i, held := slices.BinarySearchFunc(entries, key, func(e Entry, key []byte) int { return bytes.Compare(e.Key, key) })
			found, err := finder.Find(table, key)
			if must(t, err); held != (found != nil) || held && !(same(found, entries[i]) && table.MayHold(new(HashOf(key)))) {
				t.Fatalf("looking for %v found %v", key, found)
			}
			if rapid.IntRange(0, 9).Draw(t, "move") == 9 {
				at, valid = max(at, i), walker.Seek(key)
			} else {
				at, valid = at+1, walker.Next()
			}
		}
		if must(t, walker.Err()); valid || at != len(entries) {
			t.Fatalf("the cursor went wrong at entry %d of %d", at, len(entries))
		}
	})
}

// sizeOnceRead returns the size of a table of some entries, which it must give back.
func sizeOnceRead(t rapid.TB, style Style, entries []Entry) int {
	table, err := Open(write(t, style, entries), path)
	must(t, err)
	var c Cursor
	c.Reset(table)
	ok := c.Seek(nil)
	for i, want := range entries {
		if !ok || !same(c.Entry(), want) {
			t.Fatalf("entry %d is %v, want %v: %v", i, c.Entry(), want, c.Err())
		}
		ok = c.Next()
	}
	return int(table.Size())
}

func TestRepeatedWordsTakeTwoBytesAndTheRestAreStillStored(t *testing.T) {
	const n, wordsEach = 20_000, 3
	for distinct, savedMin := range map[int]int{600: 5, 2 * wordsMax: 2, n * wordsEach: -2} {
		entries := numbered(n, 0)
		for i := range entries {
			value := []byte{wordsEach}
			for word := range wordsEach {
				value = codec.AppendFixed(value, uint64((i*wordsEach+word)%distinct))
			}
			entries[i].Value = append(value, "rest"...)
		}
		plain, coded := sizeOnceRead(t, Style{BlockBytes: blockBytes}, entries), sizeOnceRead(t, Style{BlockBytes: blockBytes, Words: new(Vocabulary)}, entries)
		if plain-coded < savedMin*n*wordsEach {
			t.Errorf("with %d distinct words, %d bytes became %d", distinct, plain, coded)
		}
	}
}

func TestARecordsShapeTakesOneByteAndItsTimeTwo(t *testing.T) {
	const n = 5000
	entries := numbered(n, 0)
	for i := range entries {
		dot := causal.Dot{Origin: causal.NewOrigin(causal.MemberID(1+i%50), 7), Counter: uint64(1 + i)}
		version := causal.Version{Dot: dot, Time: 1_800_000_000_000 + int64(i), Author: []byte("crew"), Value: []byte("\xfdDICT and codes")}
		gone := []causal.Dropped{{Dot: causal.Dot{Origin: dot.Origin, Counter: 1}, Stamp: version.Time - 1}}
		entries[i].Value = causal.Change{Header: causal.Header{Gone: gone}, Adds: []causal.Version{version}}.Append(nil)
	}
	plain, coded := sizeOnceRead(t, Style{BlockBytes: blockBytes}, entries), sizeOnceRead(t, Style{BlockBytes: blockBytes, Words: new(Vocabulary)}, entries)
	const ofWords, ofShape, ofTime = 3 * 7, 7, 4
	if saved := (plain - coded + n/2) / n; saved < ofWords+ofShape+ofTime {
		t.Errorf("each record saves %d bytes", saved)
	}
}

func TestAnyBytesAfterTheWordsComeBackAsTheyWere(t *testing.T) {
	rest := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0x7f, 0x80, 0x81, headTag, 0xff}), 0, 24)
	rapid.Check(t, func(t *rapid.T) {
		entries := numbered(rapid.SampledFrom([]int{10, 20 * shapesMax}).Draw(t, "entries"), 0)
		some := append(rapid.SliceOfN(rest, 1, 20).Draw(t, "rests"), []byte{0, 1, 0x80, 1, 0, 0}, []byte{1, 1, 0x80, 1, 0, 0})
		for i := range entries {
			words := byte(i / len(some) % unworded) // which makes more shapes than a table can list
			entries[i].Value = slices.Concat([]byte{words}, make([]byte, int(words)*wordBytes), some[i%len(some)])
		}
		sizeOnceRead(t, Style{BlockBytes: blockBytes, Words: new(Vocabulary)}, entries)
	})
}

func TestAVocabularyLastsOnlyWhileItsWordsAreUsed(t *testing.T) {
	style := Style{BlockBytes: blockBytes, Words: new(Vocabulary)}
	listed := func(first, step int) string {
		entries := numbered(100, 0)
		for i := range entries {
			entries[i].Value = codec.AppendFixed([]byte{1}, uint64(first+i*step%100))
		}
		table, err := Open(write(t, style, entries), path)
		must(t, err)
		var c Cursor
		for _, want := range entries {
			if got, err := c.Find(table, want.Key); !same(got, want) {
				t.Fatalf("found %v, want %v: %v", got, want, err)
			}
		}
		return table.words.Value()
	}
	if first, reordered := listed(0, 1), listed(0, 7); first != reordered {
		t.Error("two tables of the same words have different lists")
	}
	if both, later := listed(100, 1), listed(100, 7); len(both) != 200*wordBytes || len(later) != 100*wordBytes {
		t.Errorf("after the words had changed, the lists took %d and %d bytes", len(both), len(later))
	}
}

func TestKeysThatDifferInAnyTwoPlacesComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := make([]byte, rapid.IntRange(1, 40).Draw(t, "length"))
		var entries []Entry
		for range 50 {
			key = slices.Clone(key)
			first := rapid.IntRange(0, len(key)-1).Draw(t, "first")
			key[first]++
			key[rapid.IntRange(first, len(key)-1).Draw(t, "second")]++
			entries = append(entries, Entry{Key: key, Value: make([]byte, rapid.IntRange(0, 130).Draw(t, "size"))})
		}
		sizeOnceRead(t, Style{BlockBytes: 256}, entries)
	})
}

func TestTheMiddleThatKeysShareIsNotStored(t *testing.T) {
	const n = 1000
	var entries []Entry
	for i := range n {
		entries = append(entries, Entry{Key: fmt.Appendf(nil, "wagon/%04d/part/%04d", i, i*7%40)})
	}
	if size := sizeOnceRead(t, Style{BlockBytes: blockBytes}, entries); size > 8*n {
		t.Errorf("%d keys took %d bytes", n, size)
	}
}

func TestACursorSkipsOnlyBlocksWhoseEntriesAreAllOld(t *testing.T) {
	const perBlock, old = 4, 1000
	entries := numbered(25*perBlock, blockBytes/perBlock-10)
	for i := range entries {
		entries[i].Age = old + uint64(i%perBlock)
	}
	entries[5].Age, entries[50].Age, entries[51].Age = 0, old-1, 7
	table, err := Open(write(t, filtered, entries), path)
	must(t, err)
	c := Cursor{SkipAge: old}
	c.Reset(table)
	var got []string
	for ok := c.Seek(nil); ok; ok = c.Next() {
		got = append(got, fmt.Sprint(c.Entry().Value[0], ":", c.Entry().Age))
	}
	if must(t, c.Err()); fmt.Sprint(got) != "[4:0 5:0 6:0 7:0 48:7 49:7 50:7 51:7]" {
		t.Errorf("it found %v", got)
	}
	if young := table.BytesYounger(old); young == 0 || young > table.dataBytes/10 || table.BytesYounger(old+1) != table.dataBytes {
		t.Errorf("%d bytes of %d are young", young, table.dataBytes)
	}
}

func TestAFilterPassesFewKeysThatItLacks(t *testing.T) {
	const n = 100_000
	table, err := Open(write(t, filtered, numbered(n, 0)), path)
	must(t, err)
	passed := 0
	for i := range n {
		if table.MayHold(new(HashOf(fmt.Appendf(nil, "%07d", n+i)))) {
			passed++
		}
	}
	if passed > n/500 {
		t.Errorf("%d of %d", passed, n)
	}
}

func TestKeysOutOfOrderAreRefused(t *testing.T) {
	w, err := Create(vfstest.NewMem(), path, Style{BlockBytes: blockBytes})
	must(t, errors.Join(err, w.Add(Entry{Key: []byte("b")})))
	if w.Add(Entry{Key: []byte("b")}) == nil || w.Close() == nil {
		t.Error("a key was taken twice")
	}
}

func readThrough(files vfs.FS) error {
	table, err := Open(files, path)
	if err != nil {
		return err
	}
	defer table.Close()
	var c Cursor
	c.Reset(table)
	for ok := c.Seek(nil); ok; ok = c.Next() {
		table.MayHold(new(HashOf(c.Entry().Key)))
	}
	return c.Err()
}

func TestDamageToAnyByteIsNoticed(t *testing.T) {
	files := write(t, filtered, numbered(20, 1000))
	sound, err := disk.ReadFile(files, path)
	must(t, errors.Join(err, readThrough(files)))
	for i := range sound {
		must(t, disk.WriteFile(files, path, slices.Clone(sound)))
		if disktest.Flip(t, files, path, i); !errors.Is(readThrough(files), disk.ErrDamaged) {
			t.Fatalf("a flip of byte %d gave %v", i, readThrough(files))
		}
		if must(t, disk.WriteFile(files, path, slices.Clone(sound[:i]))); !errors.Is(readThrough(files), disk.ErrDamaged) {
			t.Fatalf("a cut at byte %d gave %v", i, readThrough(files))
		}
	}
}

func TestAnotherTablesBlockIsNoticed(t *testing.T) {
	entries := numbered(20, 1000)
	files, other := write(t, filtered, entries), write(t, filtered, entries)
	table, err := Open(files, path)
	must(t, err)
	own, err := disk.ReadFile(files, path)
	must(t, err)
	stray, err := disk.ReadFile(other, path)
	must(t, err)
	copy(own, stray[:table.dataBytes])
	if must(t, disk.WriteFile(files, path, own)); !errors.Is(readThrough(files), disk.ErrDamaged) {
		t.Errorf("reading gave %v", readThrough(files))
	}
}

// The checksums are right, so that the bytes reach the decoders.
func FuzzBlocks(f *testing.F) {
	f.Add(appendEntry(nil, nil, &Entry{Key: []byte("k"), Value: []byte("v")}), []byte{})
	f.Fuzz(func(t *testing.T, block, moreIndex []byte) {
		files := vfstest.NewMem()
		w, err := Create(files, path, Style{BlockBytes: blockBytes, Words: []*Vocabulary{nil, {}}[len(block)%2]})
		must(t, errors.Join(err, w.Add(Entry{Key: []byte("k"), Value: []byte("\x01one word")})))
		w.plain, w.index = slices.Clone(block), slices.Clone(moreIndex)
		must(t, w.Close())
		if err := readThrough(files); err != nil && !errors.Is(err, disk.ErrDamaged) {
			t.Fatal(err)
		}
	})
}

func FuzzSummary(f *testing.F) {
	block := appendEntry(nil, nil, &Entry{Key: []byte("k")})
	index := appendEntry(nil, nil, &Entry{Key: []byte("l"), Value: extent{0, int64(len(block) + checksumBytes)}.append(nil)})
	summary := codec.AppendBytes(codec.AppendUint(codec.AppendBytes(nil, "k"), 1), index)
	f.Add(block, codec.AppendBytes(summary, newFilter([]uint64{1})))
	f.Fuzz(func(t *testing.T, packed, summary []byte) {
		b := binary.BigEndian.AppendUint32(slices.Clone(packed), Stamp(0).checksum(packed, 0))
		dataBytes := len(b)
		b = append(b, summary...)
		b = binary.BigEndian.AppendUint32(b, Stamp(0).checksum(b[dataBytes:], int64(dataBytes)))
		files := vfstest.NewMem()
		must(t, disk.WriteFile(files, path, append(binary.BigEndian.AppendUint64(b, uint64(len(b)-dataBytes)), magic...)))
		if err := readThrough(files); err != nil && !errors.Is(err, disk.ErrDamaged) {
			t.Fatal(err)
		}
	})
}
