package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

// sampleInterval is short beside any outage, since a member's counters die with its process.
const sampleInterval = 300 * time.Millisecond

// Identify asks the members at these URLs for their names.
func Identify(ctx context.Context, urls []string, token string) ([]Member, error) {
	a := &api{http: http.DefaultClient, token: token}
	var members []Member
	known := map[string]string{}
	for _, url := range urls {
		status, err := a.status(ctx, url)
		if err != nil {
			return nil, err
		}
		if other, twice := known[status.Name]; twice {
			return nil, fmt.Errorf("%s and %s are both the member %s", other, url, status.Name)
		}
		known[status.Name] = url
		members = append(members, Member{Name: status.Name, URL: url})
	}
	return members, nil
}

func (a *api) status(ctx context.Context, url string) (status history.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := a.open(ctx, http.MethodGet, url+"/v1/status", nil, nil)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("ask %s for its status: %s", url, response.Status)
	}
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return status, fmt.Errorf("read the status of %s: %w", url, err)
	}
	return status, nil
}

// sample records a member's status for as long as ctx lasts.
func (t *Traffic) sample(ctx context.Context, member Member) {
	for ok := true; ok; ok = sleep(ctx, sampleInterval) {
		t.recordStatus(ctx, member)
	}
}

// recordStatus returns nil if the member does not answer.
func (t *Traffic) recordStatus(ctx context.Context, member Member) *history.Status {
	t.sampling[member].Lock()
	defer t.sampling[member].Unlock()
	start := t.api.record.Now()
	status, err := t.api.status(ctx, member.URL)
	if err != nil {
		return nil
	}
	t.api.record.Add(history.Entry{Sample: &history.Sample{Member: member.Name, Start: start, End: t.api.record.Now(), Status: status}})
	return &status
}

// census is the status of each member that answered, by name.
type census map[string]*history.Status

func (t *Traffic) takeCensus(ctx context.Context) census {
	var mu sync.Mutex
	var group sync.WaitGroup
	c := census{}
	for _, member := range t.members {
		group.Go(func() {
			if status := t.recordStatus(ctx, member); status != nil {
				mu.Lock()
				defer mu.Unlock()
				c[member.Name] = status
			}
		})
	}
	group.Wait()
	return c
}

// digest returns the clock digest of members that are all ready, know of no damage, and all have the same one.
func (c census) digest() (digest string, agreed bool) {
	for _, status := range c {
		if status.State != "ready" || status.Damage.Ranges > 0 || agreed && status.ClockDigest != digest {
			return "", false
		}
		digest, agreed = status.ClockDigest, true
	}
	return digest, agreed
}

func (c census) noneExpired() bool {
	for _, status := range c {
		if len(status.Expired) > 0 {
			return false
		}
	}
	return true
}

// since returns the fewest rounds that a member has gone through since an earlier census, and the most bytes
// that one has received. Taking the fewest keeps a busy machine from counting against the bound.
func (c census) since(earlier census) (rounds, bytes int64) {
	first := true
	for name, status := range c {
		if before := earlier[name]; before != nil {
			if n := status.GossipRounds - before.GossipRounds; first || n < rounds {
				rounds, first = n, false
			}
			bytes = max(bytes, status.PeerBytesReceived-before.PeerBytesReceived)
		}
	}
	return rounds, bytes
}
