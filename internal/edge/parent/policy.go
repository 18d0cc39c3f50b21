package parent

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

// Policy returns what an edge lacks of this member's revocations and declarations. It waits for no edit.
func (p *Parent) Policy(ctx context.Context, edge string, known wire.Known) (_ wire.Policy, err error) {
	if err := p.host.CanRead(); err != nil {
		return wire.Policy{}, err
	}
	policy := wire.Policy{Member: p.self, Stalled: p.stalled() || len(p.lacking(known.Clock)) > 0}
	policy.Spread = p.spread(known.Spread)
	if ids := revocations(p.host.HeardRevoked(), p.r.Roster()); wire.RevokedDigest(ids) != known.Revoked {
		policy.Revoked = ids
	}
	if known.Declared != nil && len(p.lacking(p.r.Declarations().Lacking(known.Declared.Written))) == 0 { // otherwise this member's may be older
		policy.Declared = p.newDeclarations(ctx, known.Declared)
	}
	if known.Trail != nil {
		policy.Trail, err = p.trail(edge, *known.Trail)
	} else if known.Started {
		policy.Receipts = causal.Clock{}
		for _, r := range p.receiptsFor(ctx, edge, &wire.Pull{Clock: known.Clock, Streams: []causal.Origin{wire.TakesMarkers}}) {
			policy.Receipts[r.Stream] = r.Made
		}
	} else if known.Empty {
		if len(p.lacking(known.Clock)) == 0 { // or it would draw an edge that it then refuses
			policy.AwayMS = p.registry.away(edge)
		}
		policy.Receipts, policy.Last = causal.Clock{}, p.registry.lastParent(edge)
		policy.Level = known.EmptyMS > 0 && p.canvass.levelWithin(known.EmptyMS)
		err = p.eachRecord(receiptsOf(edge), func(key string, record causal.Record) {
			if r := receiptIn(key, record.Versions); r.Edge == edge {
				policy.Receipts[r.stream] = r.Made
			}
		})
	}
	return policy, err
}

// stalled reports whether this member takes no edits.
func (p *Parent) stalled() bool {
	return p.r.Volume().Full() || p.r.Failure() != nil || p.checkSound() != nil
}

// revocations returns the IDs of all the revoked tokens, in order. heard must have been read before the roster.
func revocations(heard []string, members *roster.Roster) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(members.Revocations(), heard...))))
}

// newDeclarations returns this member's, unless an edge has those, and notes that it now does.
// While this member cannot read its own, the edge keeps what it has.
func (p *Parent) newDeclarations(ctx context.Context, has *wire.Declared) []byte {
	if has == nil {
		return nil
	}
	now, err := p.r.Declarations().Current(ctx)
	if err != nil || now.Digest() == has.Digest {
		return nil
	}
	has.Digest = now.Digest()
	text, _ := now.MarshalJSON() // it never fails
	return text
}
