package traffic

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// copyWait bounds how long the load is held back for one flip.
	copyWait     = 700 * time.Millisecond
	copyInterval = 20 * time.Millisecond
)

// WhileCopied holds the load back until one of the peers has the member's clock digest and no damage, so that all which the
// member holds has a good copy. Then it calls do, before any client can reach the member again. It reports false if it gave up.
func (t *Traffic) WhileCopied(ctx context.Context, name string, peers []string, do func()) bool {
	member := t.members[slices.IndexFunc(t.members, func(m Member) bool { return m.Name == name })]
	t.calling[member].Lock()
	defer t.calling[member].Unlock()
	if !t.awaitCopy(ctx, member, peers) {
		return false
	}
	do()
	return true
}

func (t *Traffic) awaitCopy(ctx context.Context, member Member, peers []string) (copied bool) {
	t.held.Lock()
	defer t.held.Unlock()
	ctx, cancel := context.WithTimeout(ctx, copyWait)
	defer cancel()
	var found sync.Once
	var group sync.WaitGroup
	for _, peer := range t.members {
		group.Go(func() {
			for slices.Contains(peers, peer.Name) && sleep(ctx, copyInterval) {
				own, ownErr := t.api.status(ctx, member.URL)
				other, err := t.api.status(ctx, peer.URL)
				if ownErr == nil && err == nil && own.State == "ready" && own.ClockDigest == other.ClockDigest && other.Damage.Ranges == 0 {
					found.Do(func() { copied = true; cancel() })
				}
			}
		})
	}
	group.Wait()
	return copied
}

// admit waits while the load is held back, and returns what to call once the member has answered.
func (t *Traffic) admit(member Member) (done func()) {
	t.held.RLock()
	t.held.RUnlock() //lint:ignore SA2001 it only waits, for a call to a paused member must not delay the next hold
	t.calling[member].RLock()
	return t.calling[member].RUnlock
}

// scrubAll has every member read all that it has stored, and waits for that.
func (t *Traffic) scrubAll(ctx context.Context) {
	var group sync.WaitGroup
	for _, member := range t.members {
		group.Go(func() {
			for !t.askScrub(ctx, member) && sleep(ctx, censusInterval) {
			}
		})
	}
	group.Wait()
	t.await(ctx, func(now census) bool {
		for _, status := range now {
			if status.Scrub.Running {
				return false
			}
		}
		return len(now) == len(t.members)
	})
}

func (t *Traffic) askScrub(ctx context.Context, member Member) (accepted bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := t.api.open(ctx, http.MethodPost, member.URL+"/v1/scrub", nil, nil)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusAccepted
}
