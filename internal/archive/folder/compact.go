package folder

import (
	"cmp"
	"container/heap"
	"context"
	"io"
	"math/bits"
	"slices"
	"strings"

	"depotledger.example/depot/internal/archive/table"
)

const (
	// fanIn tables of one tier make one of the next, which is so many times as large. Each edit is thus written about
	// four times, and a read of one key looks into a few dozen tables for each day.
	fanIn, tierBits = 8, 3
	// tierBytes is the size below which all tables are of one tier.
	tierBytes = 1 << 20
	// A table of settledBytes is merged no more, and no merge takes over MergeBytesMax.
	settledBytes, MergeBytesMax = 4 << 30, 16 << 30
)

// A family is tables that may be merged: no base parts them, and they are of the same keys.
type family struct {
	era      int // the index of the latest base that lacks some of their edits
	prefixes string
	mixed    bool // that base covers some of their edits, which makes their folds useless
}

func (c *contents) families() map[family][]*File {
	families := map[family][]*File{}
	for _, t := range c.tables {
		if era := len(c.bases) - 1; !t.damaged && !t.merging && t.Size < settledBytes {
			for era > 0 && t.CoverageBy(c.bases[era]) == CoversAll {
				era--
			}
			of := family{era, strings.Join(t.Prefixes, "\x00"), era >= 0 && t.CoverageBy(c.bases[era]) == CoversSome}
			families[of] = append(families[of], t)
		}
	}
	return families
}

func tier(t *File) int { return (bits.Len64(uint64(t.Size/tierBytes)) + tierBits - 1) / tierBits }

// choose returns some of a family to merge, of no more than so many bytes, or none. One whose era has ended gets few
// more tables, so it need not wait for a whole tier.
func choose(tables []*File, ended bool, bytesMax int64) []*File {
	slices.SortFunc(tables, func(a, b *File) int { return cmp.Compare(a.Size, b.Size) })
	for first := range tables {
		last, bytes := first, tables[first].Size
		for next := first + 1; next < len(tables) && bytes+tables[next].Size <= bytesMax; next++ {
			if tier(tables[next]) != tier(tables[first]) && !(ended && tables[next].Size <= fanIn*bytes) {
				break
			}
			last, bytes = next, bytes+tables[next].Size
		}
		if n := last + 1 - first; n >= fanIn || n > 1 && (ended || bytes >= settledBytes) {
			return tables[first : last+1]
		}
	}
	return nil
}

// Compact merges some tables of up to so many bytes in all, and reports whether there were any. It calls rest often.
func (f *Folder) Compact(ctx context.Context, bytesMax int64, rest func()) (merged bool, _ error) {
	v, inputs := f.beginMerge(bytesMax)
	if inputs == nil {
		return false, nil
	}
	defer f.endMerge(v, inputs)
	h := table.Header{Prefixes: inputs[0].Prefixes}
	for _, t := range inputs {
		h.Runs = append(h.Runs, t.Runs...)
	}
	h.Runs = table.NewRuns(h.Runs...)
	file, err := f.create(ctx, func(out io.Writer) error { return v.merge(out, h, inputs, nil, rest) }, nil)
	if err == nil {
		f.replace(inputs, file)
	}
	return err == nil, err
}

func (f *Folder) beginMerge(bytesMax int64) (_ *View, inputs []*File) {
	f.changing.Lock()
	defer f.changing.Unlock()
	c := f.now()
	for of, tables := range c.families() {
		if inputs = choose(tables, of.era < len(c.bases)-1, bytesMax); inputs != nil {
			for _, t := range inputs {
				t.merging = true
			}
			return f.viewOf(c), inputs
		}
	}
	return nil, nil
}

func (f *Folder) endMerge(v *View, inputs []*File) {
	defer v.Close()
	f.changing.Lock()
	defer f.changing.Unlock()
	for _, t := range inputs {
		t.merging = false
	}
}

// A head is where a merge stands in one table.
type head struct {
	file   *File
	cursor *table.Cursor
	row    *table.Row
}

type heads []head

func (h heads) Len() int           { return len(h) }
func (h heads) Less(i, j int) bool { return h[i].row.Compare(&h[j].row.Position) < 0 }
func (h heads) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)        { *h = append(*h, x.(head)) }
func (h *heads) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

// merge writes a table of the inputs' rows, or of the chosen ones if that is not nil.
func (v *View) merge(out io.Writer, h table.Header, inputs []*File, chosen func(*table.Row) bool, rest func()) error {
	const rowsBetweenRests = 128
	w := table.NewWriter(out, h)
	var open heads
	for _, t := range inputs {
		c := t.Cursor()
		if row := c.Seek(table.Position{}); row != nil {
			heap.Push(&open, head{t, c, row})
		} else if c.Err() != nil {
			v.NoteError(t, c.Err())
			return c.Err()
		}
	}
	for n := 1; len(open) > 0; n++ {
		least := &open[0]
		if chosen == nil || chosen(least.row) {
			if err := w.Add(least.row); err != nil {
				return err
			}
		}
		if least.row = least.cursor.Next(); least.row != nil {
			heap.Fix(&open, 0)
		} else if err := least.cursor.Err(); err != nil {
			v.NoteError(least.file, err)
			return err
		} else {
			heap.Pop(&open)
		}
		if n%rowsBetweenRests == 0 {
			rest()
		}
	}
	return w.Finish()
}
