package index_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/transfer"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

var histories = flag.Int("histories", 60, "how many generated histories to compare with scans")

// A history is three depots that write concurrently, and exchange their edits in any order.
type history struct {
	t        *testing.T
	random   *rand.Rand
	depots   []*depot
	contexts map[string][]causal.Context // that clients have read, at any depot
	reached  map[string]int
	// sending, unless it is nil, has the parts of the state deltas that are on their way. Each takes several steps.
	sending map[causal.MemberID][]transfer.Part
}

func TestQueriesAnswerAsScansDoOnGeneratedHistories(t *testing.T) {
	t.Parallel()
	seeds, reached := *histories, map[string]int{}
	if testing.Short() {
		seeds = 6
	}
	var mu sync.Mutex // guards reached
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := &history{random: rand.New(rand.NewPCG(seed, 0)), contexts: map[string][]causal.Context{}, reached: map[string]int{}}
			if seed%2 == 1 {
				h.sending = map[causal.MemberID][]transfer.Part{}
			}
			synctest.Test(t, func(t *testing.T) {
				h.t = t
				h.run()
			})
			mu.Lock()
			defer mu.Unlock()
			for rare, times := range h.reached {
				reached[rare] += times
			}
		})
	}
	t.Cleanup(func() {
		for _, rare := range []string{
			"an index found a conflict", "an index gave several pages", "a count came in parts", "a write was refused",
			"a state delta was previewed",
		} {
			if reached[rare] == 0 && !t.Failed() {
				t.Errorf("in no history %s: %v", rare, reached)
			}
		}
	})
}

func (h *history) run() {
	for member := range causal.MemberID(3) {
		h.depots = append(h.depots, newDepot(h.t, member+1))
	}
	h.depots[0].indexes.ShrinkPages()
	for _, declaration := range indextest.Declarations {
		must(h.t, h.any().indexes.Declare(h.t.Context(), declaration))
	}
	for range 500 {
		h.step()
	}
	for _, d := range h.depots {
		h.compareWithFreshBuild(d)
	}
}

func (h *history) any() *depot { return h.depots[h.random.IntN(len(h.depots))] }

func (h *history) step() {
	d, other := h.any(), h.any()
	switch roll := h.random.IntN(100); {
	case roll < 50:
		h.write(d)
	case roll < 70:
		d.replay(other, 1+h.random.IntN(30))
	case roll < 71 && h.sending == nil && !d.Clock().CoversAll(other.Clock()):
		d.Transfer(other.Depot)
	case roll >= 90 && h.sending != nil && d != other:
		h.transfer(d, other)
	case roll < 73:
		h.depots[d.member-1] = d.crash()
	case roll < 76:
		d.flushIndexes()
	case roll < 77:
		_, err := d.indexes.Compact(h.t.Context())
		must(h.t, err)
	case roll < 80:
		time.Sleep(20 * time.Millisecond)
	case roll < 82:
		h.compareWithFreshBuild(d)
	default:
		for range 4 {
			h.query(d)
		}
	}
}

// transfer takes the next step of a depot's state delta, for which its indexes are copied however small it is.
func (h *history) transfer(d, other *depot) {
	d.indexes.ListAtMost(0)
	switch incoming := d.Transfers().Incoming(); {
	case incoming == nil:
		_, h.sending[d.member] = d.Ask(other.Depot)
	case !incoming.Complete:
		for _, part := range h.sending[d.member] {
			must(h.t, incoming.Add(part))
		}
		time.Sleep(time.Duration(h.random.IntN(2)) * time.Second)
	case h.random.IntN(10) == 0:
		must(h.t, incoming.Discard())
	default:
		if h.random.IntN(4) > 0 {
			incoming.AwaitViews(h.t.Context())
		}
		h.reached["a state delta was previewed"] += d.indexes.Copies()
		must(h.t, incoming.Install(h.t.Context()))
		d.built()
		must(h.t, d.indexes.CompareWithDocuments(h.t.Context()))
	}
}

func (h *history) write(d *depot) {
	var ops []kv.Op
	for _, n := range h.random.Perm(16)[:1+h.random.IntN(2)] {
		key := fmt.Sprint([]string{"part/", "part/", "part/", "wagon/"}[n%4], n)
		op := d.op(key, string(indextest.Patch(h.random)))
		if h.random.IntN(12) == 0 {
			op = d.op(key, "")
		}
		recent := append(h.contexts[key], op.Context)
		if h.contexts[key] = recent[max(len(recent)-3, 0):]; h.random.IntN(8) == 0 { // which may be stale, or ahead of this depot
			op.Context = h.contexts[key][0]
		}
		ops = append(ops, op)
	}
	if _, _, err := d.Write(h.t.Context(), kv.Request{Author: fmt.Sprint("fitter-", d.Clock().Total()), Ops: ops}); err != nil { // such as an increment of a string
		h.reached["a write was refused"]++
	}
	must(h.t, d.Failure())
}

func (h *history) query(d *depot) {
	c := indextest.Draw(h.random)
	pages := d.check(c)
	indexed := pages[0].Index != ""
	for rare, happened := range map[string]bool{
		"an index found a conflict":   indexed && slices.ContainsFunc(pages[0].Items, kv.Item.Conflicted),
		"an index gave several pages": indexed && len(pages) > 1,
		"a count came in parts":       c.Query.Count && len(pages) > 1,
	} {
		if happened {
			h.reached[rare]++
		}
	}
}

// compareWithFreshBuild checks every entry of the indexes that have followed the history, and not only those that some query met.
func (h *history) compareWithFreshBuild(d *depot) {
	ctx := h.t.Context()
	kept := slices.DeleteFunc(d.built(), func(s index.Status) bool { return strings.HasSuffix(s.Name, ".fresh") })
	for _, s := range kept {
		must(h.t, d.indexes.Declare(ctx, index.Declaration{Name: s.Name + ".fresh", Prefix: s.Prefix, Fields: s.Fields}))
	}
	d.built()
	digests, err := d.indexes.Digests(ctx, false)
	must(h.t, errors.Join(err, d.indexes.Audit(ctx)))
	for _, s := range kept {
		if digests[s.Name] != digests[s.Name+".fresh"] {
			h.t.Fatalf("the index %s at member %d differs from a fresh build", s.Name, d.member)
		}
		must(h.t, d.indexes.Drop(ctx, s.Name+".fresh"))
	}
}
