package sstable

import (
	"bytes"
	"slices"
)

// readAheadMax bounds what a cursor reads at once. A merge may have a hundred.
const readAheadMax = 64 << 10

// A Cursor moves forward through a table. The zero value needs Reset.
type Cursor struct {
	// SkipAge, unless it is zero, hides the blocks of that age or more from Seek and Next.
	SkipAge uint64
	// Lost hides the blocks at those offsets, from Find too.
	Lost []int64

	table        *Table
	index, block entries
	valid        bool
	err          error

	window []byte // of the file
	offset int64  // of the window
	value  []byte // the current entry's, if that has been decoded
	// hops counts the reads in a row that have begun near the end of the last. The disk has been asked for all before asked.
	hops  int
	asked int64
}

// Reset stands c before the start of t, and keeps its buffers.
func (c *Cursor) Reset(t *Table) { c.table, c.valid, c.err, c.window = t, false, nil, c.window[:0] }

// Entry returns the current entry, which lasts until the cursor moves.
func (c *Cursor) Entry() *Entry { return &c.block.Entry }

// Err returns the error that stopped the cursor, if one did. After a BlockError
// it can be Reset, and go on from the end of that block.
func (c *Cursor) Err() error {
	if c.err == nil {
		return nil
	}
	return c.table.blame(parseInfo(c.index.Value).offset, c.err)
}

// Seek moves on to the first entry at or after key, and reports whether there is one.
func (c *Cursor) Seek(key []byte) bool {
	switch {
	case c.valid && bytes.Compare(c.block.Key, key) >= 0:
		return true
	case c.valid && bytes.Compare(key, c.index.Key) < 0:
	case c.err != nil || !c.table.index.seek(&c.index, key) || !c.skipOld() || !c.load():
		c.valid = false
		return false
	}
	c.valid = (c.block.nextFrom(key) || c.nextBlock()) && c.decode()
	return c.valid
}

// Next moves to the next entry, and reports whether there is one.
func (c *Cursor) Next() bool {
	c.valid = c.valid && (c.block.next() || c.nextBlock()) && c.decode()
	return c.valid
}

// Find returns key's entry in t, or nil. It is Reset and Seek, but never reads a second block.
func (c *Cursor) Find(t *Table, key []byte) (*Entry, error) {
	if c.Reset(t); t.index.seek(&c.index, key) && !c.atLost() && c.load() && c.block.nextFrom(key) && bytes.Equal(c.block.Key, key) && c.decode() {
		return c.Entry(), nil
	}
	c.sound()
	return nil, c.Err()
}

// decode puts back the words of the entry at which the block stands.
func (c *Cursor) decode() (ok bool) {
	if !c.table.worded || len(c.block.Value) == 0 {
		return true
	}
	c.value, ok = appendDecoded(c.value[:0], c.block.Value, c.table.words.Value(), &c.table.shapes)
	c.block.Value, c.block.bad = c.value, !ok
	return c.sound()
}

func (c *Cursor) nextBlock() bool {
	for c.sound() && c.index.next() && c.skipOld() && c.load() {
		if c.block.next() {
			return true
		}
	}
	return false
}

// skipOld moves the index on to a block that is not hidden, if there is one.
func (c *Cursor) skipOld() bool {
	for c.SkipAge > 0 && parseInfo(c.index.Value).age >= c.SkipAge || c.atLost() {
		if !c.index.next() {
			return false
		}
	}
	return true
}

func (c *Cursor) atLost() bool {
	return len(c.Lost) > 0 && slices.Contains(c.Lost, parseInfo(c.index.Value).offset)
}

// sound reports whether the entries so far were well formed.
func (c *Cursor) sound() bool {
	if c.block.bad {
		c.err, c.block.bad = c.table.damagedAt(parseInfo(c.index.Value).offset), false
	}
	return c.err == nil
}

// prefetch comes before a read, and asks the disk for what follows if the cursor has been moving on in short hops.
// A walk that seeks one key in forty leaves out few blocks, and would otherwise wait for the disk at each that it reads.
func (c *Cursor) prefetch(offset, lastEnd int64) {
	// A disk reads hopMax more in about the time that it takes to begin a read.
	const hopMax, hopsMin = readAheadMax / 2, 2
	if c.hops++; len(c.window) == 0 || offset <= c.offset || offset > lastEnd+hopMax {
		c.hops, c.asked = 0, 0
	} else if c.hops >= hopsMin && c.asked < offset+2*readAheadMax {
		from := max(c.asked, offset)
		c.asked = offset + int64(min(c.hops+1, 8))*readAheadMax
		c.table.ReadAhead(from, c.asked-from)
	}
}

// load reads the block at which the index stands.
func (c *Cursor) load() bool {
	info := parseInfo(c.index.Value)
	x := info.extent
	if end := c.offset + int64(len(c.window)); x.offset < c.offset || x.offset+x.length > end {
		ahead := x
		if x.offset <= end && x.offset > c.offset { // it is reading straight on
			ahead.length = max(x.length, min(4*int64(len(c.window)), readAheadMax, c.table.dataBytes-x.offset))
		}
		c.prefetch(x.offset, end)
		if c.window, c.err = c.table.read(c.window, ahead); c.err != nil && ahead != x {
			c.window, c.err = c.table.read(c.window, x) // the trouble may be a later block's
		}
		if c.err != nil {
			return false
		}
		c.offset = x.offset
	}
	payload, intact := c.table.payload(c.window[x.offset-c.offset:][:x.length], x.offset)
	if !intact {
		c.err = c.table.damagedAt(x.offset)
	}
	c.block.start(payload)
	c.block.Age, c.block.Long = info.age, info.long > 0
	return intact
}
