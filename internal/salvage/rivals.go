package salvage

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// Two members that salvaged the same edits at once would each write a copy of them. So a run first claims the members
// whose edits are lost, and writes only while no other claim has taken its place. The fence then does the rest:
// a rival has either written before the claim reached it, and this run sees those copies, or it will never write.
// A claim need not be given back, so a run that was cut short keeps nobody waiting.

// claimPrefix begins the reserved key of the claim to one member's lost edits.
const claimPrefix = roster.Prefix + "~salvaging/"

// claim comes before the fence.
func (r *run) claim() error {
	if r.DryRun {
		return nil
	}
	for _, lost := range r.lackedEdits() {
		r.claims = append(r.claims, fmt.Sprint(claimPrefix, lost.Origin.Member()))
	}
	r.claims = slices.Compact(r.claims)
	var edits []causal.Edit
	for _, key := range r.claims {
		err := r.readClaim(key, func(holder causal.MemberID, mine *held) error {
			if holder == r.Replica.Member() {
				return nil
			}
			replaced := map[causal.Dot]causal.Cut{}
			for _, v := range mine.Siblings() {
				replaced[v.Dot] = causal.CutAll
			}
			return (&record{run: r, key: key}).finish(causal.Edit{Value: []byte("{}")}, replaced, mine, func(e causal.Edit) error {
				edits = append(edits, e)
				return nil
			})
		})
		if err != nil {
			return err
		}
	}
	if len(edits) == 0 {
		return nil
	}
	return r.Replica.Amend(r.ctx, edits, func() error { return nil })
}

// checkClaims is called between two edits, just before the run's own.
func (r *run) checkClaims() (err error) {
	for i := 0; i < len(r.claims) && err == nil; i++ {
		err = r.readClaim(r.claims[i], func(holder causal.MemberID, _ *held) error {
			if holder == r.Replica.Member() {
				return nil
			}
			return fmt.Errorf("%w: a salvage at %s has taken these edits over: run this one again once that has ended", ErrRefused, r.members.Name(holder))
		})
	}
	return err
}

// readClaim calls use with a claim's record and its holder, which of concurrent ones is the last in dot order.
func (r *run) readClaim(key string, use func(holder causal.MemberID, mine *held) error) error {
	return r.Replica.Records(key, func(records *store.Records, at *causal.Frontier) error {
		var stored store.Record
		if records.Valid() && records.Key() == key {
			stored = records.Peek()
		}
		mine, err := (&record{run: r, key: key}).read(nil, stored, at)
		if err != nil {
			return err
		}
		var holder causal.MemberID
		for _, v := range mine.Siblings() {
			holder = v.Dot.Origin.Member()
		}
		return use(holder, mine)
	})
}
