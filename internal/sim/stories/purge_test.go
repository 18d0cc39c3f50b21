package stories

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/purge"
	"depotledger.example/depot/internal/sim"
)

const secret = "Priyanka Raghunathan"

// awaitPurged waits until some text is on none of the members' disks.
func awaitPurged(c *sim.Cluster, text string, rounds int, decode sim.Decoder, members ...*sim.Member) {
	c.T.Helper()
	for _, m := range members {
		for ; len(m.Remains(text, decode)) > 0; rounds -= 5 {
			check(c, rounds > 0, "%s still has %q in %v", m, text, m.Remains(text, decode))
			c.Rounds(5)
		}
	}
}

func passes(m *sim.Member) uint64 { return m.Node().Replica().Purger().Passes() }

// fillWith makes a store large beside a few edits, so that nothing else asks for a compaction or trims the log.
func fillWith(c *sim.Cluster, m *sim.Member, records int) {
	for i := range records {
		m.Put(proseKey(9, i), prose(9, i), causal.Context{})
	}
	settle(c)
	c.Rounds(10)
}

func TestARemovedFieldLeavesEveryDiskThoughItsPatchLives(t *testing.T) {
	t.Parallel()
	padding := strings.Repeat("tread ", 100) // so that the patch is compressed
	for name, patches := range map[string][3]string{
		"a value":            {`{"driver":"` + secret + `","km":1}`, `{"driver":null}`, `{"km":1}`},
		"a replaced value":   {`{"km":1,"driver":"` + secret + `"}`, `{"driver":"x"}`, `{"driver":"x","km":1}`},
		"a compressed value": {`{"a":{"b":"` + secret + `","c":"` + padding + `"}}`, `{"a":{"b":null}}`, `{"a":{"c":"` + padding + `"}}`},
		"a set's element":    {`{"crew":{"` + secret + `":true,"x":true}}`, `{"crew":{"` + secret + `":null},"km":2}`, `{"crew":{"x":true},"km":2}`},
	} {
		for _, level := range []int{format.Previous, format.Current} {
			sim.Run(t, sim.Config{Members: 2, Level: level}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				a.Patch("wagon", patches[0], causal.Context{})
				fillWith(c, a, 1000)
				check(c, len(b.Remains(secret, nil)) > 0, "%s: the search finds nothing before the removal", name)
				b.Patch("wagon", patches[1], b.Doc("wagon").Context)
				settle(c)
				joiner := c.Join(a)
				c.Converge()
				awaitPurged(c, secret, 60, nil, a, b, joiner)
				check(c, !bytes.Contains(a.Backup(), []byte(secret)), "%s: a new backup has it", name)
				for _, m := range c.Members {
					m.WantDoc("wagon", patches[2])
				}
			})
		}
	}
}

// The write bans the field, since its depot has yet to get the patch.
func TestAFieldThatWasRemovedBeforeItArrivedLeavesEveryDisk(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fillWith(c, a, 1000)
		c.Partition(a)
		b.Patch("wagon", `{"driver":null,"depot":"b"}`, a.Patch("wagon", `{"driver":"`+secret+`","km":1}`, causal.Context{}))
		c.Rounds(60) // in which a pass finds the ban alone
		c.Heal()
		settle(c)
		awaitPurged(c, secret, 60, nil, c.Members...)
		a.WantDoc("wagon", `{"depot":"b","km":1}`)
	})
}

func TestARemovedFieldLeavesAWideRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		for i := range 400 {
			a.Patch("wagon", fmt.Sprintf(`{"exam%d":{"by":%q,"note":%q}}`, i, secret, prose(1, i)), causal.Context{})
		}
		fillWith(c, a, 3000)
		var removals []string
		for i := range 400 {
			removals = append(removals, fmt.Sprintf(`"exam%d":{"by":null}`, i))
		}
		a.Patch("wagon", "{"+strings.Join(removals, ",")+"}", a.Doc("wagon").Context)
		c.Rounds(1)
		restart(c, a)
		awaitPurged(c, secret, 120, nil, a)
		check(c, strings.Count(string(a.Doc("wagon").Document.JSON), `"note"`) == 400, "some notes have gone")
	})
}

func TestAPassGoesOnAfterAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	for step, cut := 1, true; cut; step++ {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			a.Patch("wagon", `{"driver":"`+secret+`","km":1}`, causal.Context{})
			fillWith(c, a, 300)
			a.Patch("wagon", `{"driver":null}`, a.Doc("wagon").Context)
			c.Rounds(5)
			check(c, passes(a) == 0, "the pass came before the cut was set")
			a.Disk.CutPowerAt(sim.Nth(step, sim.On("sync", "")), 50)
			c.Rounds(30)
			if cut = !a.Up(); cut {
				a.Start()
				awaitPurged(c, secret, 120, nil, a)
			}
			check(c, cut || step > 5, "a pass took only %d syncs", step)
			a.WantDoc("wagon", `{"km":1}`)
		})
	}
}

// sleepStopped lets a long time pass while the only member is stopped, and then lets that run for a while.
func sleepStopped(c *sim.Cluster, m *sim.Member, d time.Duration) {
	c.Must(m.Stop())
	c.Sleep(d)
	m.Start()
	c.Rounds(100)
}

func TestAStoreIsRewrittenOnlyMonthlyUnlessFieldsAreRemoved(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put("driver", secret, causal.Context{})
		fillWith(c, a, 1000)
		a.Patch("wagon", `{"km":1}`, causal.Context{})
		a.Put("driver", "x", a.Get("driver").Context)
		sleepStopped(c, a, 29*24*time.Hour)
		check(c, passes(a) == 0 && len(a.Remains(secret, nil)) > 0, "there have been %d passes", passes(a))
		sleepStopped(c, a, 24*time.Hour)
		check(c, passes(a) == 1 && len(a.Remains(secret, nil)) == 0, "%d passes have left %v", passes(a), a.Remains(secret, nil))
	})
}

func TestThePurgersFileIsSeldomSavedWhileCountersKeepBeingSet(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		var saves atomic.Int32
		a.Disk.FailAt(func(op sim.Op) bool {
			if sim.On("rename", purge.FileName)(op) {
				saves.Add(1)
			}
			return false
		})
		for range 100 {
			a.Patch("stock", `{"pads":{"$inc":1}}`, causal.Context{})
			a.Patch("stock", `{"pads":0}`, a.Doc("stock").Context)
			c.Rounds(4)
		}
		check(c, 0 < saves.Load() && saves.Load() < 40, "it was saved %d times, for %d passes", saves.Load(), passes(a))
	})
}
