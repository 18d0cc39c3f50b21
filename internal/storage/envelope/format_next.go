//go:build nextformat

package envelope

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/format"
)

// tagNext begins every envelope of the test build's new format. A release refuses it.
const tagNext = 0xfc

// inFormat puts the envelope at b[start:] into the format in use.
func (c *Codec) inFormat(b []byte, start int) []byte {
	if c.Format != nil && c.Format() > format.Second {
		return slices.Insert(b, start, tagNext)
	}
	return b
}

// fromFormat undoes inFormat.
func fromFormat(stored []byte) []byte { return bytes.TrimPrefix(stored, []byte{tagNext}) }
