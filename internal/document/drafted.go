package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Drafted write lacks only its dot. It keeps nothing of the document in memory.
type Drafted struct {
	edit      causal.Edit
	written   causal.Context
	mine      *version
	textBytes int
	inherited map[string]bool
}

// As returns the edit as it is made under a dot, and the context for the writer.
// Of all that was drafted only its own running sums depend on that.
func (d Drafted) As(dot causal.Dot) (causal.Edit, causal.Context) {
	if dot == d.mine.Dot {
		return d.edit, d.written
	}
	parts := slices.Clone(d.mine.parts)
	for i := range parts {
		if s := &parts[i].sum; parts[i].kind == kindSum {
			if s.last = dot; s.first == d.mine.Dot {
				s.first = dot
			}
		}
	}
	if len(d.edit.Value) > d.textBytes {
		d.edit.Value = appendCounters(d.edit.Value[:d.textBytes:d.textBytes], parts)
	}
	written := slices.Clone(d.written)
	written[0].Dot, written[0].Note = dot, noteOf(parts, func(p *part) bool { return !d.inherited[p.path] }, contextBytesMax)
	return d.edit, written
}
