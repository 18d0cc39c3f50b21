//go:build !nextformat

package envelope

// inFormat puts the envelope at b[start:] into the format in use. It is the same in both of this release's.
func (c *Codec) inFormat(b []byte, _ int) []byte { return b }

// fromFormat undoes inFormat.
func fromFormat(stored []byte) []byte { return stored }
