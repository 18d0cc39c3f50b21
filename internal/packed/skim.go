package packed

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// Skim returns the dot and the brief terms of a packed batch, if it is of one edit and has those. Otherwise the terms
// are zero. It takes a fifth of the time of unpacking the batch.
func (c *Codebook) Skim(packed []byte) (causal.Dot, causal.BriefTerms) {
	r := codec.NewReader(packed)
	dot, flags, _ := c.readSpan(r)
	if flags&(batchSeveral|batchVerbatim) != 0 {
		return dot, causal.BriefTerms{}
	}
	r.Int() // the time
	if flags>>authorShift == 0 {
		r.Bytes()
	}
	if flags>>needsShift&fewMax == 0 {
		r.Bytes()
	}
	var room [extrasBytesMax]byte
	editFlags := r.Uint()
	extras := append(room[:0], listed(r, c.extras, editFlags&fewMax)...)
	if editFlags&fewMax == 0 {
		c.skipToExtras(r, editFlags)
		extras = r.Bytes()
	}
	if r.Failed() {
		return dot, causal.BriefTerms{}
	}
	return dot, causal.BriefTermsIn(extras)
}

// skipToExtras passes over an edit's key, and the versions that it awaits.
func (c *Codebook) skipToExtras(r *codec.Reader, editFlags uint64) {
	keyFlags := r.Uint()
	p := listed(r, c.patterns, keyFlags>>1)
	if r.Take(p.digitBytes()); keyFlags&1 != 0 {
		r.Bytes()
	}
	for range r.Fitting(editFlags>>awaitsShift, 2) {
		n := r.Uint()
		c.readDot(r, n>>causal.EffectBits)
		readDetail(r, causal.Effect(n&(1<<causal.EffectBits-1)))
	}
}
