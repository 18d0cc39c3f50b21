package parent

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/format"
)

// issueCitations returns those for a commit whose edits are durable. They are signed, since a forged one could have
// this member keep an escrow and end its origin.
func (p *Parent) issueCitations() (issued []wire.Citation) {
	frontier := p.r.StableFrontier()
	if len(p.r.Roster().Members()) == 1 { // no other member holds its stable edits, so those can be lost too
		frontier = new(causal.Frontier)
	}
	for _, c := range frontier.Unstable(p.r.OwnHeads()) {
		proof := codec.AppendUint(codec.AppendUint(nil, c.Counter), uint64(c.Digest))
		proof = codec.AppendFixed(proof, p.signer.SignCitation(c))
		issued = append(issued, wire.Citation{Origin: c.Origin, Common: c.Common, Proof: proof})
	}
	return issued
}

// unconfirmed returns the genuine ones among an edge's citations, less those whose heads this member holds.
func (p *Parent) unconfirmed(all []wire.Citation) (cited causal.Citations) {
	if p.r.Format().Level() < format.Current {
		return nil
	}
	for _, given := range all {
		r, c := codec.NewReader(given.Proof), causal.Citation{Common: given.Common}
		c.Origin, c.Counter, c.Digest = given.Origin, r.Uint(), causal.Hash(r.Uint())
		if r.Fixed() == p.signer.SignCitation(c) && p.r.Heads().Judge(c.Head) != causal.Same {
			cited = cited.With(causal.Citations{c})
		}
	}
	return cited
}

// heedCitations does for an operation's edits what every other member does when it delivers them (R35).
func (p *Parent) heedCitations(ctx context.Context, op wire.Op, edits []causal.Edit) error {
	if err := p.r.Enter(); err != nil {
		return err
	}
	defer p.r.Leave()
	for i, e := range edits[:min(len(edits), len(op.Writes))] {
		if len(op.Writes[i].Cited) == 0 {
			continue
		} else if err := p.r.HeedCitations(ctx, e.Key, &causal.Version{Author: []byte(e.Author)}); err != nil {
			return err
		}
	}
	return nil
}
