package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// wasteBytesMin is the least of replaced values for which a patch is worth rewriting.
const wasteBytesMin = 1 << 10

// Collapsible reports whether Collapse would change the record.
func (d *Document) Collapsible(stable causal.Clock) bool {
	return slices.ContainsFunc(d.versions, func(v *version) bool { return v.wasteful() || v.unsettled(stable) })
}

// Collapse returns the record in less room. No reader can tell it from the one before, and nor can a
// peer, so each replica collapses when it likes. encode makes the stored form of a value.
func (d *Document) Collapse(stable causal.Clock, encode func([]byte) []byte) causal.Record {
	var collapsed causal.Record
	read := d.versions
	for _, stored := range d.record.Versions {
		if len(read) > 0 && read[0].Dot == stored.Dot {
			v, all := read[0], false
			if read = read[1:]; v.unsettled(stable) {
				stored.Cut, all = causal.CutParts(len(v.parts), func(i int) bool { return v.parts[i].cut || v.parts[i].described() })
			}
			if all {
				continue
			} else if v.wasteful() {
				stored.Value = encode(v.shrunk())
			}
		}
		collapsed.Versions = append(collapsed.Versions, stored)
	}
	return collapsed
}

// unsettled reports whether v has parts that were cut by description, and is stable. Until
// then it may be all that tells a state delta to send this key (R6), and so must not be dropped.
func (v *version) unsettled(stable causal.Clock) bool {
	return stable.Covers(v.Dot) && slices.ContainsFunc(v.parts, func(p part) bool { return p.described() })
}

// described reports whether only a description has removed p. A sum that an offset has replaced
// is not the same: it must stay until an edit cuts it, or nothing would show that a fold has missed it (R28).
func (p *part) described() bool { return p.dead && !p.cut && p.seenByDot() }

// wasteful reports whether most of v is values that have been replaced.
func (v *version) wasteful() bool {
	waste := seenBytes * v.spare()
	for i := range v.parts {
		if v.parts[i].dead {
			waste += max(len(v.parts[i].text)-1, 0)
		}
	}
	return waste >= max(wasteBytesMin, len(v.Value)/2)
}

// spare counts the offsets at the end of v that have been cut, but for one, which shows that its dot does not say all (R23).
func (v *version) spare() (n int) {
	for _, p := range slices.Backward(v.parts) {
		if !p.cut || p.kind != kindOffset && p.kind != kindFoldOffset {
			break
		}
		n++
	}
	return max(n-1, 0)
}

// shrunk returns v's value with 0 for each that has been replaced, so that the parts keep their numbers, and without its spare offsets.
func (v *version) shrunk() (b []byte) {
	from := 0
	for _, p := range v.parts {
		if p.dead && p.kind == kindValue {
			b, from = append(append(b, v.Value[from:p.end-len(p.text)]...), '0'), p.end
		}
	}
	spare := v.spare()
	left := version{parts: v.parts[:len(v.parts)-spare], dropped: v.dropped + spare}
	return left.respelled(append(b, v.Value[from:]...))
}
