// Package traffic is the clients of a fault check. It drives a cluster through the public HTTP API alone,
// with a client of its own that hides no retry, and records every request and answer.
package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/lab/check/history"
)

const (
	// Two pinned clients race at each member, and one more roams among them all.
	clientsPerMember = 3
	// watchersMax bounds the record, since each watcher adds an event for about every other write.
	watchersMax = 3
	// Each member has two clients of documents as well, of which one is pinned. The first member has a watcher of them.
	documentClientsPerMember = 2
	// Conditional writes and those that wait for copies have clients of their own, which are this many times slower.
	specialistPace = 4
	// followersMax is how many members, from the last, have their feeds read.
	followersMax = 2
)

// Member is a replica that clients can call.
type Member struct{ Name, URL string }

// Author is a token that may only write, and the name in it. ReadingToken may read too, as one must that gives a tag.
type Author struct{ Name, Token, ReadingToken string }

// Config describes the load.
type Config struct {
	Members  []Member
	Token    string
	Authors  []Author // whose tokens make the writes, if there are any
	Seed     uint64
	Rate     int           // requests a second, from all clients of values together; those of documents add two thirds
	Duration time.Duration // of the whole run, to size the set of keys
}

// Traffic is a set of clients, which keep their sessions and contexts from one Run to the next.
type Traffic struct {
	api               *api
	members           []Member
	values, documents *space
	clients           []*client
	watchers          []*watcher
	sampling          map[Member]*sync.Mutex   // keeps each member's samples in order
	calling           map[Member]*sync.RWMutex // read-locked by each client's call
	held              sync.RWMutex             // locked to keep clients from starting calls
	serial            atomic.Uint64            // numbers writes, sessions and streams

	stop       context.CancelFunc
	background sync.WaitGroup
}

// Start begins to watch the members and sample their status, until Close.
func Start(config Config, record *history.Recorder) *Traffic {
	ctx, stop := context.WithCancel(context.Background())
	// A power cut closes no connection. Without probes, a watch whose member has
	// gone would pass for one that is connected and has nothing to say.
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 60}}
	transport := &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 2 * (clientsPerMember + documentClientsPerMember)}
	run := fmt.Sprintf("check-%x", time.Now().UnixMilli())
	t := &Traffic{
		api:     &api{http: &http.Client{Transport: transport}, token: config.Token, authors: config.Authors, record: record, digits: &digits{owners: map[string][]history.WriteID{}}},
		members: config.Members,
		values: &space{
			route: "/v1/kv", keys: newKeys(run, slots, config.Rate, config.Duration),
			writeCall: (*client).valueCall,
		},
		documents: &space{
			documents: true, route: "/v1/docs", keys: newKeys(run+"-docs", documentSlots, config.Rate, config.Duration),
			writeCall: (*client).patchCall,
		},
		sampling: map[Member]*sync.Mutex{},
		calling:  map[Member]*sync.RWMutex{},
		stop:     stop,
	}
	for _, member := range config.Members {
		t.sampling[member], t.calling[member] = new(sync.Mutex), new(sync.RWMutex)
	}
	pace := rate.Limit(config.Rate) / rate.Limit(clientsPerMember*len(config.Members))
	add := func(s *space, perMember int, pace rate.Limit, habits ...habit) {
		for _, member := range config.Members {
			for n := range perMember {
				random := rand.New(rand.NewPCG(config.Seed, uint64(len(t.clients))))
				c := &client{traffic: t, space: s, habits: habits, random: random, pace: rate.NewLimiter(pace, burst), member: member}
				if n < perMember-1 {
					c.session = t.newSession()
				}
				t.clients = append(t.clients, c)
			}
		}
	}
	add(t.values, clientsPerMember, pace, valueHabits...)
	add(t.documents, documentClientsPerMember, pace, documentHabits...)
	for _, s := range []*space{t.values, t.documents} {
		add(s, 1, pace/specialistPace, (*client).writeConditionally)
		add(s, 1, pace/specialistPace, (*client).writeCopies)
	}
	for i, member := range config.Members {
		if i < watchersMax {
			t.watchers = append(t.watchers, &watcher{traffic: t, space: t.values, member: member})
		}
		if i >= len(config.Members)-followersMax {
			t.background.Go(func() { t.followFeed(ctx, member) })
		}
		t.background.Go(func() { t.sample(ctx, member) })
	}
	t.watchers = append(t.watchers, &watcher{traffic: t, space: t.documents, member: config.Members[0]})
	for _, w := range t.watchers {
		t.background.Go(func() { w.run(ctx) })
	}
	return t
}

// Run sends requests until ctx ends. Those in flight then are abandoned, so their outcomes are unknown.
func (t *Traffic) Run(ctx context.Context) {
	t.eachClient(func(c *client) { c.run(ctx) })
}

// Close stops the watches and the sampling.
func (t *Traffic) Close() {
	t.stop()
	t.background.Wait()
	t.api.http.CloseIdleConnections()
}

func (t *Traffic) eachClient(do func(*client)) {
	var group sync.WaitGroup
	for _, c := range t.clients {
		group.Go(func() { do(c) })
	}
	group.Wait()
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
