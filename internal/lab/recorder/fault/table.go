package fault

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
)

// The faults read just enough of a table to aim at a key. The package sstable describes the format.
const tableMagic, tableVersion, footerBytes, checksumBytes = "DST", 4, 12, 4

var errTableVersion = errors.New("the tables have a new format, in which no fault could find a key")

// findTag returns where a table has its first record whose key contains tag, or -1. A table that is unfinished or damaged may seem to have none.
func findTag(table []byte, tag string) (at int, _ error) {
	footer := len(table) - footerBytes
	if footer < 0 || !bytes.HasPrefix(table[footer+8:], []byte(tableMagic)) {
		return -1, nil
	} else if version := table[len(table)-1]; version != tableVersion && version != tableVersion^flippedBit {
		return -1, errTableVersion
	}
	summary := bytes.NewBuffer(table[max(0, footer-int(binary.BigEndian.Uint32(table[footer+4:]))):footer])
	summary.Next(number(summary)) // the first key
	number(summary)               // the count of entries
	for _, indexed := range entries(summary.Next(number(summary))) {
		extent := bytes.NewBuffer(indexed.value)
		from := min(number(extent), footer)
		for at, e := range entries(table[from:min(from+max(number(extent)-checksumBytes, 0), footer)]) {
			if bytes.HasPrefix(e.key, []byte("r")) && bytes.Contains(e.key, []byte(tag)) {
				return from + at, nil
			}
		}
	}
	return -1, nil
}

type entry struct{ key, value []byte }

// entries gives those of a block, by where each begins.
func entries(block []byte) iter.Seq2[int, entry] {
	return func(yield func(int, entry) bool) {
		var key []byte
		for rest := bytes.NewBuffer(block); rest.Len() > 0; {
			at := len(block) - rest.Len()
			shared, unshared, sized := min(number(rest), len(key)), number(rest), number(rest)
			if unshared > 0 {
				key = append(key[:shared], rest.Next(unshared)...)
			} else { // a patch to the key before
				lengths, _ := rest.ReadByte()
				head, tail := rest.Next(int(lengths>>4)), rest.Next(int(lengths&15))
				copy(key[shared:], head)
				copy(key[max(0, len(key)-len(tail)):], tail)
			}
			if !yield(at, entry{key, rest.Next(sized / 2)}) {
				return
			}
		}
	}
}

func number(b *bytes.Buffer) int {
	n, _ := binary.ReadUvarint(b)
	return int(min(n, 1<<30))
}
