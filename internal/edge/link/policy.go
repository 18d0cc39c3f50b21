package link

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/system/declared"
)

// saveWait bounds how long a new policy waits for the disk.
const saveWait = time.Second

// A Policy is the revocations and declarations that parents have sent. It comes into force once it is on the disk, so
// that no crash allows what has been refused. If the disk cannot keep it, it holds all the same.
type Policy struct {
	Revoked  map[string]bool
	Declared *declared.Snapshot

	changes int // since the start
}

// Adopt takes in a parent's word, and returns once that is in force. Revocations are permanent, so a parent that is
// behind takes none away. Its declarations are later only than those with the digest over, and so replace no others.
// It returns the digest of those that the parent has.
func (l *Link) Adopt(ctx context.Context, revoked []string, declarations []byte, over string) (digest string, _ error) {
	digest, err := l.hear(revoked, declarations, over)
	if heard := l.policy.Load(); heard.changes > l.inForce.Load().changes {
		brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), saveWait)
		defer cancel()
		_ = l.opts.SavePolicy(brief) // the edge tries again
		l.mu.Lock()
		defer l.mu.Unlock()
		if heard.changes > l.inForce.Load().changes {
			l.inForce.Store(heard)
		}
	}
	return digest, err
}

func (l *Link) hear(revoked []string, declarations []byte, over string) (digest string, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := *l.policy.Load()
	defer l.policy.Store(&next)
	if slices.ContainsFunc(revoked, func(id string) bool { return !next.Revoked[id] }) {
		next.Revoked = maps.Collect(maps.All(next.Revoked))
		next.changes++
		for _, id := range revoked {
			next.Revoked[id] = true
		}
	}
	if declarations == nil {
		return over, nil
	}
	sent := new(declared.Snapshot)
	if err := sent.UnmarshalJSON(declarations); err != nil {
		return over, fmt.Errorf("read the parent's declarations: %w", err)
	} else if l.LastDeclared().Digest() == over {
		next.Declared = sent
		next.changes++
	}
	return sent.Digest(), nil
}

// NamedDeclarations returns what tells a parent which the edge has.
func (l *Link) NamedDeclarations() *wire.Declared {
	now := l.LastDeclared()
	return &wire.Declared{Digest: now.Digest(), Written: now.Written()}
}

// AskPolicies adopts some parents' policies, and gives each to heard as it comes. It returns once all have answered or
// failed.
func (l *Link) AskPolicies(ctx context.Context, addresses []string, known wire.Known, heard func(int, wire.Policy)) {
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			if len(addresses) > 1 && l.probe(ctx, address) != nil { // or one silent parent would delay the next question to the others
				return
			} else if said, err := l.AskPolicy(ctx, address, known); err == nil {
				heard(i, said)
			}
		})
	}
	calls.Wait()
}

// AskPolicy adopts one parent's policy, and returns its whole answer.
func (l *Link) AskPolicy(ctx context.Context, address string, known wire.Known) (said wire.Policy, _ error) {
	known.Revoked, known.Declared = wire.RevokedDigest(slices.Sorted(maps.Keys(l.policy.Load().Revoked))), l.NamedDeclarations()
	body, _ := json.Marshal(known) // it always has a JSON form
	answer, err := l.Post(ctx, address, wire.PolicyPath, l.opts.Token(), "application/json", body)
	if err != nil {
		return said, err
	}
	defer answer.Close()
	text, err := io.ReadAll(io.LimitReader(answer, wire.RequestBytesMax))
	if err = cmp.Or(err, json.Unmarshal(text, &said)); err == nil {
		l.noteMember(address, said.Member)
		_, err = l.Adopt(ctx, said.Revoked, said.Declared, known.Declared.Digest)
	}
	return said, err
}

// LastDeclared returns the roles, issuers and schemas that a parent last sent.
func (l *Link) LastDeclared() *declared.Snapshot {
	return cmp.Or(l.policy.Load().Declared, declared.None)
}

// Policy returns the latest that has been heard, which must not be changed.
func (l *Link) Policy() *Policy { return l.policy.Load() }

// InForce returns the policy by which to answer clients, which must not be changed.
func (l *Link) InForce() *Policy { return l.inForce.Load() }
