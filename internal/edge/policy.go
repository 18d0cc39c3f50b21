package edge

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/system/declared"
)

const (
	// policyEvery is how often the edge asks for the policy, while its pull may be slow to bring that.
	policyEvery = 5 * time.Second
	// quietBytes is more than a pull brings in that time if nothing is queued for it, and less than the slowest line carries.
	quietBytes = 1 << 10
)

// A policy is the revocations and declarations that parents have sent. It holds from the moment that it comes, even if the disk cannot keep it.
type policy struct {
	revoked  map[string]bool
	declared *declared.Snapshot
}

// adopt takes in a parent's word. Revocations are permanent, so a parent that is behind takes none away. Its declarations are later
// only than those with the digest over, and so replace no others. It returns the digest of those that the parent has.
func (e *Edge) adopt(revoked []string, declarations []byte, over string) (digest string, _ error) {
	e.link.mu.Lock()
	defer e.link.mu.Unlock()
	next := *e.link.policy.Load()
	defer e.link.policy.Store(&next)
	if slices.ContainsFunc(revoked, func(id string) bool { return !next.revoked[id] }) {
		next.revoked = maps.Collect(maps.All(next.revoked))
		for _, id := range revoked {
			next.revoked[id] = true
		}
	}
	if declarations == nil {
		return over, nil
	}
	sent := new(declared.Snapshot)
	if err := sent.UnmarshalJSON(declarations); err != nil {
		return over, fmt.Errorf("read the parent's declarations: %w", err)
	} else if e.LastDeclared().Digest() == over {
		next.declared = sent
	}
	return sent.Digest(), nil
}

// Now returns the time by which tokens expire.
func (e *Edge) Now() time.Time {
	now, _ := e.link.calendar.Correct(e.opts.WallClock())
	return now
}

// savePolicy makes the policy durable, or a crash could let a revoked token in again.
func (e *Edge) savePolicy(ctx context.Context) error {
	if now, st := e.link.policy.Load(), e.state.Load(); now.declared == st.Declared && len(now.revoked) == len(st.Revoked) {
		return nil
	}
	err := e.updateMeta(ctx, func(m *meta) {
		now := e.link.policy.Load()
		m.Revoked, m.Declared = now.revoked, now.declared
	})
	if err != nil {
		return err
	}
	return e.db.Sync(ctx, e.state.Load().position)
}

// namedDeclarations returns what tells a parent which the edge has.
func (e *Edge) namedDeclarations() *wire.Declared {
	now := e.LastDeclared()
	return &wire.Declared{Digest: now.Digest(), Written: now.Written()}
}

// keepPolicy asks for the policy whenever the pull is not level and quiet. It also moves the edge away from a parent that has stalled.
func (e *Edge) keepPolicy() {
	for received := uint64(0); signal.Sleep(e.ctx, policyEvery); received = e.link.received.Load() {
		link, asked := e.link.state(), e.opts.Parents
		if link.parent != 0 && link.stalledAt.IsZero() {
			if asked = []string{link.address}; link.following && e.link.received.Load()-received < quietBytes {
				asked = nil
			}
		}
		leaving := !link.stalledAt.IsZero() && time.Since(link.stalledAt) >= movePatience
		var known wire.Known
		if leaving {
			e.peek(func() { known.Clock = e.clock.Clone() })
		}
		e.askPolicies(e.ctx, asked, known, func(i int, said wire.Policy) {
			if leaving && !said.Stalled && asked[i] != link.address {
				e.link.move(asked[i])
			}
		})
		brief, cancel := context.WithTimeout(e.ctx, time.Second)
		_ = e.savePolicy(brief) // the next round tries again
		cancel()
	}
}

// askPolicies adopts some parents' policies, and gives each to heard as it comes. It returns once all have answered or failed,
// with which of them have no such call.
func (e *Edge) askPolicies(ctx context.Context, addresses []string, known wire.Known, heard func(i int, said wire.Policy)) (mute []bool) {
	mute = make([]bool, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			if len(addresses) > 1 && e.link.probe(ctx, address) != nil { // or one silent parent would delay the next question to the others
				return
			} else if said, err := e.askPolicy(ctx, address, known); err == nil {
				heard(i, said)
			} else {
				mute[i] = refusalOf(err).Status == http.StatusNotFound
			}
		})
	}
	calls.Wait()
	return mute
}

func (e *Edge) askPolicy(ctx context.Context, address string, known wire.Known) (said wire.Policy, _ error) {
	known.Revoked, known.Declared = wire.RevokedDigest(slices.Sorted(maps.Keys(e.link.policy.Load().revoked))), e.namedDeclarations()
	body, _ := json.Marshal(known) // it always has a JSON form
	answer, err := e.link.post(ctx, address, wire.PolicyPath, e.grant.Load().token, "application/json", body)
	if err != nil {
		return said, err
	}
	defer answer.Close()
	text, err := io.ReadAll(io.LimitReader(answer, wire.RequestBytesMax))
	if err = cmp.Or(err, json.Unmarshal(text, &said)); err == nil {
		_, err = e.adopt(said.Revoked, said.Declared, known.Declared.Digest)
	}
	return said, err
}
