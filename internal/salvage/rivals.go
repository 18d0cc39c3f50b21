package salvage

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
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
			return r.replace(&edits, key, causal.Edit{Value: []byte("{}")}, mine, mine.Siblings())
		})
		if err != nil {
			return err
		}
	}
	return r.amend(edits)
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
	return r.readReserved(key, func(mine *held) error {
		var holder causal.MemberID
		for _, v := range mine.Siblings() {
			holder = v.Dot.Origin.Member()
		}
		return use(holder, mine)
	})
}
