package table

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
)

var sampleRuns = Runs{{causal.Range{Origin: 7, After: 100, Through: 1 << 30}, 5000, 1 << 40}}

// sample returns rows in order, of a few keys that have many and many that have few.
func sample(n int) (rows []Row) {
	random := rand.New(rand.NewPCG(1, uint64(n)))
	for i := range n {
		e := causal.Edit{Key: fmt.Sprint("wagon/", random.IntN(1+random.IntN(2)*n)), Value: fmt.Append(nil, i)}
		for _, counter := range []int{random.IntN(200) + 1, 101 + i - random.IntN(3)} {
			a := causal.Awaited{Dot: causal.Dot{Origin: causal.Origin(6 + len(e.Awaits)), Counter: uint64(counter)},
				Effect: causal.Effect(random.IntN(4))}
			if a.Effect == causal.Cuts {
				a.Cut = "\x05"
			} else if a.Dropped() {
				a.Stamp = int64(counter - 96 + random.IntN(2))
			}
			e.Awaits = append(e.Awaits, a)
		}
		b := causal.Batch{First: causal.Dot{Origin: 7, Counter: uint64(101 + i)}, Time: int64(5 + i),
			Author: []byte("patel"), Edits: []causal.Edit{e}}
		rows = append(rows, RowOf(&b, 0, OfStamp(b.Time)+Time(random.IntN(3000))))
	}
	slices.SortFunc(rows, func(a, b Row) int { return a.Compare(&b.Position) })
	return rows
}

func write(t testing.TB, rows []Row) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, Header{Prefixes: []string{"wagon/"}, Runs: sampleRuns})
	for i := range rows {
		if err := w.Add(&rows[i]); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Finish(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

var unpacker = NewUnpacker()

func open(file []byte) (*Table, error) {
	return Open(bytes.NewReader(file), int64(len(file)), unpacker)
}

func same(got *Row, rows []Row, i int) bool {
	if i < 0 || i >= len(rows) || got == nil {
		return got == nil && (i < 0 || i >= len(rows))
	}
	row := *got
	row.Fold = nil
	return reflect.DeepEqual(row, rows[i])
}

func TestACursorFindsEveryRowFromEitherSide(t *testing.T) {
	for _, n := range []int{0, 1, blockRowsMax, blockRowsMax + 1, blockRowsMax*pageBlocksMax + 3*blockRowsMax} {
		rows := sample(n)
		table, err := open(write(t, rows))
		if err != nil {
			t.Fatal(err)
		}
		c := table.Cursor()
		for i, row := 0, c.Seek(Position{}); i <= n; i++ {
			if !same(row, rows, i) {
				t.Fatalf("going forward, row %d of %d is %+v: %v", i, n, row, c.Err())
			} else if row != nil {
				row = c.Next()
			}
		}
		for i, row := n-1, c.SeekBefore(Position{Key: "x"}); i >= -1; i-- {
			if !same(row, rows, i) {
				t.Fatalf("going back, row %d of %d is %+v: %v", i, n, row, c.Err())
			} else if row != nil {
				row = c.Prev()
			}
		}
		for i := 0; i < n; i += blockRowsMax / 2 {
			if !same(c.Seek(rows[i].Position), rows, i) || !same(c.SeekBefore(rows[i].Position), rows, i-1) ||
				!table.Spans(rows[i].Key) {
				t.Fatalf("a seek to row %d of %d has gone astray: %v", i, n, c.Err())
			}
		}
	}
}

func TestEveryFlippedBitAndEveryCutIsFound(t *testing.T) {
	file := write(t, sample(blockRowsMax+20))
	check := func(file []byte) error {
		table, err := open(file)
		if err != nil {
			return err
		}
		return table.Verify(func() error { return nil })
	}
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 1 << (i % 8)
		if flip, cut := check(flipped), check(file[:i]); !errors.Is(flip, disk.ErrDamaged) ||
			!errors.Is(cut, disk.ErrDamaged) {
			t.Fatalf("at byte %d of %d, a flip gives %v and a cut %v", i, len(file), flip, cut)
		}
	}
}

func FuzzBlock(f *testing.F) {
	table, _ := open(write(f, sample(40)))
	blocks, _ := table.page(0)
	block, _ := table.chunk(blocks[0])
	f.Add(block)
	f.Add(append([]byte{1, 6, 1, 1, 'k', 2, 0, 4, 0, 1, 2, 0, 8, 0, 0, 0, 0, 2, 0, 2, 0, 0, 4, 1, 0, 2, 1, 2}, 'v'))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, _ := parseBlock(data, table.firsts, table.Earliest, unpacker)
		var m Merger
		for i := range rows {
			_, _ = m.AddRow(&rows[i]), m.AddFold(rows[i].Fold)
		}
		m.Change()
	})
}

func FuzzHeader(f *testing.F) {
	f.Add((&Header{Prefixes: []string{"a"}, Runs: sampleRuns, Base: &Base{5, causal.Clock{7: 3}, true}}).append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if h := readHeader(r); !r.Failed() &&
			!bytes.Equal(new(readHeader(codec.NewReader(h.append(nil)))).append(nil), h.append(nil)) {
			t.Errorf("%+v changes when it is written again", h)
		}
		readChunkRefs(r)
	})
}
