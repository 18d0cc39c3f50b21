package wire

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Citation is a parent's signed head of one of its origins, given while that origin has unstable edits.
// A write that names such an edit carries it. If the parent has since been resumed from a snapshot and has used the
// dot again, the head shows that, and the parent keeps in escrow what the write removes (R35).
type Citation struct {
	Origin causal.Origin
	Common uint64 // the origin's last stable counter
	Proof  []byte // which only members read
}

// PositionDigestBytes is the length of a position's first part. Text follows, then perhaps a zero and the citations.
const PositionDigestBytes = 8

// WithCitations appends some citations to a position.
func WithCitations(position []byte, cited []Citation) []byte {
	if len(cited) == 0 {
		return position
	}
	return codec.AppendList(append(position, 0), cited, Citation.append)
}

// CutCitations undoes WithCitations. Their proofs alias the position.
func CutCitations(position []byte) (bare []byte, cited []Citation) {
	digest := min(len(position), PositionDigestBytes)
	text, list, found := bytes.Cut(position[digest:], []byte{0})
	if !found {
		return position, nil
	}
	r := codec.NewReader(list)
	if cited = readCitations(r); r.Done() != nil {
		cited = nil
	}
	return position[:digest+len(text)], cited
}

// Cite gives w those of some citations that put a dot which it names in doubt, as far as it has room.
func (w *Write) Cite(cited ...Citation) {
	for _, c := range cited {
		doubted := func(d causal.Dot) bool { return d.Origin == c.Origin && d.Counter > c.Common }
		spansDoubted := func(r causal.Range) bool { return doubted(r.Last()) }
		names := slices.ContainsFunc(w.Names(), doubted) ||
			slices.ContainsFunc(w.Offsets, func(count causal.Count) bool { return doubted(count.Dot) }) ||
			slices.ContainsFunc(w.Ancestry.Known, spansDoubted) || slices.ContainsFunc(w.Ancestry.Hearsay, spansDoubted)
		if names && len(w.Cited) < causal.CitationsMax {
			w.Cited = append(w.Cited, c)
		}
	}
}

func (c Citation) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendFixed(b, uint64(c.Origin)), c.Common), c.Proof)
}

func readCitations(r *codec.Reader) (cited []Citation) {
	count := r.Uint()
	if count == 0 || count > causal.CitationsMax {
		r.Fail()
		return nil
	}
	for range count {
		cited = append(cited, Citation{causal.Origin(r.Fixed()), r.Uint(), r.Bytes()})
	}
	return cited
}
