package causal

import (
	"encoding/binary"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A context may have seen a life of a resumed machine that no disk holds any longer. A write with it then removes, by
// their dots, the writes of the machine's other life. The member that takes the context often cannot tell, and must
// not refuse it (D3). The machine always can, so the write's version cites the heads that its member could not confirm,
// and the machine judges those before it applies the write (R35).
//
// Invariant: a record that reflects an unstable citing write has its citations in some version, since whatever drops an
// unstable version inherits them. So they reach the machine by a state delta too.

// A Citation is a head that a write's context had seen, and that nobody has yet confirmed.
type Citation struct {
	Head // with a Short hash
	// Common is the origin's last dot that the context knew to be stable. Every life has the same edits up to there.
	Common uint64
}

// Doubted returns the dots that may have stood for other edits, if the head is of another life.
func (c Citation) Doubted() Range { return Range{c.Origin, c.Common, c.Counter} }

// CitationsMax bounds a version's. Each takes about 18 bytes.
const CitationsMax = 16

// citationsBytesMax bounds their encoding.
const citationsBytesMax = 1 + CitationsMax*(8+2*9+4)

// Citations are the most recent first. They are never changed in place.
type Citations []Citation

// With returns cited, and after it as many of some older ones as there is room for.
func (cited Citations) With(older Citations) Citations {
	for _, c := range older {
		if len(cited) < CitationsMax && !slices.Contains(cited, c) {
			cited = append(slices.Clip(cited), c)
		}
	}
	return cited
}

// of returns the heads that some bans rest on. A context that passes those bans on has no other head for them.
func (cited Citations) of(bans Bans) (heads []Head) {
	for _, c := range cited {
		if bans.Concern(c.Origin) && len(heads) < BranchesMax {
			heads = append(heads, c.Head)
		}
	}
	return heads
}

// Concern reports whether the bans may take a version of an origin by its dot or its stamp.
func (bans Bans) Concern(o Origin) bool {
	return slices.ContainsFunc(bans, func(b Ban) bool {
		return b.Dots.Last(o) > 0 || slices.ContainsFunc(b.Until, func(d Deadline) bool { return d.Origin == o })
	})
}

// Citations returns those that a write with c must make: a head for each origin of which c may have seen an edit that was
// not stable, unless the replica confirms that head.
func (c *Context) Citations(confirms func(Head) bool) (cited Citations) {
	for _, head := range append(slices.Clip(c.Branches), c.Mark) {
		var common uint64
		if i, found := slices.BinarySearchFunc(c.Needs, head.Dot, byOrigin); found {
			common = c.Needs[i].Counter
		}
		counted := func(count Count) bool { return count.Dot.Origin == head.Origin && count.Dot.Counter > common }
		unstable := c.Seen.Last(head.Origin) > common || c.Horizon.Floor != 0 || c.Summary != "" ||
			c.Bans.Concern(head.Origin) || slices.ContainsFunc(c.Counts, counted)
		if head.Digest != 0 && head.Counter > common && unstable && !confirms(head) {
			cited = cited.With(Citations{{Head{head.Dot, Hash(head.Digest.Short())}, common}})
		}
	}
	return cited
}

// Unstable returns a citation of each head that is not stable.
func (f *Frontier) Unstable(heads []Head) (cited Citations) {
	for _, head := range heads {
		if common := f.stableUpTo(head.Origin); head.Digest != 0 && head.Counter > common {
			cited = cited.With(Citations{{Head{head.Dot, Hash(head.Digest.Short())}, common}})
		}
	}
	return cited
}

// CitationsIn returns those in an encoded Byline.
func CitationsIn(author []byte) Citations { return ParseAncestry(ancestryIn(author)).Cited }

// Cite adds some citations to an edit's version, whose author is by unless the edit names its own.
func (e *Edit) Cite(by Byline, cited Citations) {
	if len(cited) == 0 {
		return
	}
	ancestry := ParseAncestry(ancestryIn([]byte(e.Author)))
	ancestry.Cited = cited.With(ancestry.Cited)
	e.Author = string(by.EncodeWith(ancestry))
}

func (c Citation) append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(c.Doubted().append(b), c.Digest.Short())
}

func readCitation(r *codec.Reader) Citation {
	doubted := readRange(r)
	return Citation{Head{doubted.Last(), Hash(r.Narrow(4))}, doubted.After}
}
