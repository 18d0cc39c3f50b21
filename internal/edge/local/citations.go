package local

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// A FormerCitation is one that the view had until an install, which may have been from another life of the parent.
type FormerCitation struct {
	wire.Citation
	Until uint64 // the install's position
}

// keepCitations comes before an install replaces the cursor. Clients may still hold contexts of the view that ends.
func (tx *Tx) keepCitations() {
	_, cited := wire.CutCitations(tx.next.Cursor.Resume)
	if len(cited) == 0 {
		return
	}
	var former []FormerCitation
	for _, c := range cited {
		former = append(former, FormerCitation{c, tx.Position()})
	}
	m := tx.Meta()
	former = append(former, m.FormerCitations...)
	m.FormerCitations = slices.Clip(former[:min(len(former), causal.CitationsMax)])
}

// Cite gives a write the citations of each view that its context may have seen. The oldest view's come first.
func (st *State) Cite(w *wire.Write, seen causal.Context) {
	for _, former := range slices.Backward(st.FormerCitations) {
		if issued := seen.Mark.Counter; issued > 0 && issued < former.Until {
			w.Cite(former.Citation)
		}
	}
	_, cited := wire.CutCitations(st.Cursor.Resume)
	w.Cite(cited...)
}
