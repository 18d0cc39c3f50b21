package stories

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// A viewedHistory draws concurrent edits of a few values and documents.
type viewedHistory struct {
	*rand.Rand
	c       *sim.Cluster
	writers []*sim.Member
}

// play makes edits while the writers are cut apart. A context may come from another writer, so that records get bans.
func (h viewedHistory) play(edits int, away ...*sim.Member) {
	for _, m := range slices.Concat(h.writers[1:], away) {
		h.c.Partition(m)
	}
	for range edits {
		op := replica.Op{Key: fmt.Sprint([]string{"part/", "job/"}[h.IntN(2)], h.IntN(15)), Value: indextest.Patch(h.Rand)}
		if h.IntN(4) > 0 {
			op.Key = document.Prefix + op.Key
		}
		writer := h.writers[h.IntN(len(h.writers))]
		if len(away) > 0 && h.IntN(8) == 0 {
			writer = away[h.IntN(len(away))]
		}
		if op.Context = writer.Get(op.Key).Context; h.IntN(4) == 0 {
			op.Context = h.writers[h.IntN(len(h.writers))].Get(op.Key).Context
		}
		if h.IntN(8) == 0 {
			op.Value, op.Delete = nil, true
		}
		_, _, err := writer.Node().Write(h.c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{op}})
		refusals := []error{document.ErrNotACounter, document.ErrNotComparable, causal.ErrLacksStable}
		if !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
			h.c.Must(err)
		}
	}
	for _, m := range h.writers[1:] {
		for _, other := range h.c.Members {
			if other != m && !slices.Contains(away, other) {
				h.c.Net.Mend(m, other)
			}
		}
	}
	h.c.Converge(slices.DeleteFunc(slices.Clone(h.c.Members), func(m *sim.Member) bool { return slices.Contains(away, m) })...)
}

func scanned(c *sim.Cluster, m *sim.Member, q replica.Query) (items []replica.Item) {
	for q.Limit = 50; ; {
		page, _, err := m.Node().Scan(document.WithSources(c.T.Context()), replica.Session{}, q)
		c.Must(err)
		if items, q.After = append(items, page.Items...), page.Next; q.After == "" {
			return items
		}
	}
}

// viewsOf returns all that a member shows, once it has checked its conflicts and queries against its own scan.
func viewsOf(c *sim.Cluster, m *sim.Member, queries []indextest.Case) (lines []string) {
	conflicts := m.Node().Replica().Conflicts()
	c.Await("the list of conflicts to be exact", 10, func() bool { return conflicts.Lag() == 0 })
	var conflicted, listed []string
	for _, space := range []string{"", document.Prefix} {
		for _, item := range scanned(c, m, replica.Query{Prefix: space}) {
			if lines = append(lines, fmt.Sprintf("%q %v %+v", item.Key, item.Siblings, item.Document)); item.Conflicted() {
				conflicted = append(conflicted, item.Key)
			}
		}
		for _, item := range scanned(c, m, replica.Query{Prefix: space, ConflictsOnly: true}) {
			listed = append(listed, item.Key)
		}
	}
	check(c, len(listed) > 0 && slices.Equal(listed, conflicted) && conflicts.Count() == int64(len(listed)),
		"%s counts %d conflicts and lists %q, where a scan finds %q", m, conflicts.Count(), listed, conflicted)
	for _, query := range queries {
		var pages []index.Answer
		var err error
		c.Await("the index to be built", 10, func() bool {
			pages, err = query.Pages(func(q index.Query) (index.Answer, error) {
				answer, _, err := m.Node().Query(c.T.Context(), replica.Session{}, q)
				return answer, err
			})
			return !errors.Is(err, index.ErrBuilding) && !errors.Is(err, index.ErrCursorGone)
		})
		if errors.Is(err, index.ErrNoIndex) {
			continue
		}
		c.Must(err)
		err = query.Check(pages, scanned(c, m, replica.Query{Prefix: document.Prefix + query.Query.Prefix}))
		check(c, err == nil, "at %s, %v", m, err)
		for _, page := range pages {
			for _, item := range page.Items {
				lines = append(lines, fmt.Sprintf("%s gives %q", query.Where, item.Key))
			}
		}
	}
	return lines
}

func (h viewedHistory) compare(when string) {
	queries := make([]indextest.Case, 30)
	for i := range queries {
		queries[i] = indextest.Draw(h.Rand)
		queries[i].Query.Scan = false // which would hide an index that is not ready
	}
	want := append(viewsOf(h.c, h.writers[0], queries), "the end")
	for _, m := range h.c.Members[1:] {
		for i, line := range append(viewsOf(h.c, m, queries), "the end") {
			check(h.c, line == want[i], "%s, %s shows\n%s\nand the first member\n%s", when, m, line, want[i])
		}
	}
}

func TestOneClockGivesTheSameViewsHoweverItIsReached(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 7, Retention: 2 * shortRetention, LogLimit: 256 << 10}, func(c *sim.Cluster) {
				h := viewedHistory{rand.New(rand.NewPCG(seed, 0)), c, c.Members[:3]}
				replayed, copied, resynced, restored := c.Members[3], c.Members[4], c.Members[5], c.Members[6]
				for _, d := range indextest.Declarations {
					c.Must(h.writers[0].Node().DeclareIndex(c.T.Context(), replica.Session{}, d))
				}
				h.play(100)
				backup := restored.Backup()
				h.play(60, replayed)
				c.Rounds(10) // until its links have ended
				c.Heal()
				settle(c)
				check(c, replayed.Status().Repair.DeltaRecordsReceived == 0, "%s has copied records", replayed)
				h.compare("after a replay")

				h.play(60, resynced)
				expire(c, resynced, slices.Delete(slices.Clone(c.Members), 5, 6)...)
				h.play(60, resynced, copied)
				for range 40 { // more than a log keeps
					h.writers[0].Put("filler", string(h.noise(16<<10)), h.writers[0].Get("filler").Context)
					c.Sleep(c.Config.Round / 8)
				}
				c.Must(restored.Stop())
				restored.Restore(backup)
				restored.Start()
				c.Heal()
				c.Converge()
				check(c, copied.Status().Repair.DeltaRecordsReceived > 0 && copied.Status().FullResyncs == 0, "%s has had no state delta", copied)
				check(c, resynced.Status().FullResyncs > 0, "%s has had no resync", resynced)
				h.compare("on catching up")

				for _, m := range []*sim.Member{h.writers[0], c.Members[3+h.IntN(4)]} {
					m.Backup() // which flushes
					c.Rounds(40)
					rotAt(m, h.Int64N(100))
					indexFile := m.Disk.Files("/" + index.Dir + "/")[0]
					m.Disk.Flip(indexFile.Path, h.Int64N(indexFile.Size))
					scrub(c, m)
					check(c, m.Status().Damage.Found > 0, "%s has found no damage", m)
					c.Await("the repair", 3*sim.ConvergeRounds, func() bool { return sound(m) && m.Node().Ready() })
				}
				c.Converge()
				h.compare("after a flipped bit")
				h.play(30)
				h.compare("after more edits")
			})
		})
	}
}

func (h viewedHistory) noise(bytes int) []byte {
	noise := make([]byte, bytes)
	for i := range noise {
		noise[i] = byte(h.Uint32())
	}
	return noise
}
