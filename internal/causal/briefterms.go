package causal

import "depotledger.example/depot/internal/codec"

// BriefTerms are the shortest Terms, by which an edit says that it changes no index of some catalog.
// Most edits have them, so an index can pass over those without reading them. The zero value is none.
type BriefTerms [6]byte

// BriefTerms returns those that all of b's edits have, if they do.
func (b *Batch) BriefTerms() BriefTerms {
	terms := b.Edits[0].Terms
	for i := range b.Edits {
		if len(b.Edits[i].Terms) != len(BriefTerms{}) || i > 0 && string(b.Edits[i].Terms) != string(terms) {
			return BriefTerms{}
		}
	}
	return BriefTerms(terms)
}

// BriefTermsIn returns those in what Edit.AppendExtras wrote, if it has them.
func BriefTermsIn(extras []byte) BriefTerms {
	if r := codec.NewReader(extras); r.Uint()&editTerms != 0 {
		if terms := r.Bytes(); len(terms) == len(BriefTerms{}) {
			return BriefTerms(terms)
		}
	}
	return BriefTerms{}
}
