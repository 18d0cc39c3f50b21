// Package workload is the recorder's clients. Every value that they write is unique,
// and they record each call and its answer.
package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// A Context is one that a client has been given.
type Context struct {
	text  string
	tag   string // the ETag of a read that found the record
	Entry int
	Item  record.Item
}

// Load is what the clients share.
type Load struct {
	Policies *Policies

	c         *rig.Cluster
	authors   map[*rig.Member][]author // by edge, and those of all members under nil
	extremes  atomic.Int64             // writes with $max or $min
	lastBatch atomic.Pointer[[]record.Op]
	fillers   atomic.Int64
	streams   atomic.Int64
	writes    atomic.Int64
	sessions  atomic.Int64
	forgetful sync.Map // the lives that have answered a write with outcome_unknown again and again

	mu        sync.Mutex
	contexts  map[shelf][]Context // some of every age, for each record
	used      map[string]int      // writes to each document of counters
	followers map[*rig.Member]*Follower
}

// A shelf is where one record's contexts are kept. Each edge has its own, since its contexts work nowhere else.
type shelf struct {
	edge *rig.Member
	docs bool
	key  string
}

// An author is a named token that may read and write.
type author struct{ name, token string }

// NewLoad returns a load with no clients yet.
func NewLoad(c *rig.Cluster) *Load {
	l := &Load{Policies: &Policies{c: c}, c: c, contexts: map[shelf][]Context{}, used: map[string]int{}, followers: map[*rig.Member]*Follower{}}
	l.authors = map[*rig.Member][]author{}
	for _, name := range []string{"fitter", "shunter", "storekeeper"} {
		token, _ := c.NewToken(name, "read,write")
		l.authors[nil] = append(l.authors[nil], author{name, token})
		for _, edge := range c.Edges {
			token, _ := c.NewToken(name, "read,write", "--edge", edge.Name)
			l.authors[edge] = append(l.authors[edge], author{name, token})
		}
	}
	return l
}

func (l *Load) remember(rng *rand.Rand, k shelf, c Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.contexts[k]; len(old) < 8 {
		l.contexts[k] = append(old, c)
	} else if slot := rng.IntN(8); rng.IntN(1<<slot) == 0 { // later slots keep older contexts
		old[slot] = c
	}
}

func (l *Load) recall(rng *rand.Rand, k shelf) Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.contexts[k]; len(old) > 0 {
		return old[rng.IntN(len(old))]
	}
	return Context{}
}

// digit gives the next write to a document's counters its field and its amount.
func (l *Load) digit(key string) (field, amount string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.used[key]
	l.used[key]++
	return fmt.Sprintf("n%d", n/digits), strconv.FormatInt(1<<(2*(n%digits)), 10)
}
