package stories

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
)

// replacingOp returns an op with the context of a read. An empty value deletes.
func replacingOp(m *sim.Member, key, value string) replica.Op {
	return replica.Op{Key: key, Value: []byte(value), Delete: value == "", Context: m.Get(key).Context}
}

// salvageWatched calls look at every step of a salvage, and at every member while that spreads.
func salvageWatched(c *sim.Cluster, at *sim.Member, folder sim.Folder, batchBytes int, look func(*sim.Member)) *sim.Salvaged {
	req := at.Bring(folder)
	req.BatchBytes = batchBytes
	got, err := at.TrySalvage(req, func(salvage.Progress) error { look(at); return nil })
	c.Must(err)
	always(c, 3, look)
	c.Converge()
	for _, m := range c.Members {
		look(m)
	}
	return got
}

// allOrNone returns a look which demands that a member shows a value of each key, or of none.
func allOrNone(c *sim.Cluster, keys ...string) func(*sim.Member) {
	return func(m *sim.Member) {
		shown := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			record, err := m.Node().Replica().Store().Get(key)
			c.Must(err)
			return len(record.Siblings()) == 0
		})
		check(c, len(shown) == 0 || len(shown) == len(keys), "%s shows only %q", m, shown)
	}
}

// Each batch shares keys with the next, so that together they are one chain.
func TestASalvageShowsOnlyWhatTheFolderShowedBetweenTwoBatches(t *testing.T) {
	t.Parallel()
	const bays = 5
	bay := func(i int) string { return fmt.Sprint("bay/", i%bays) }
	stock := func(i int) string { return document.Prefix + bay(i) }
	shown := func(m *sim.Member) (all string) {
		for i := range bays {
			all += fmt.Sprintln(m.Values(bay(i)), string(m.Get(stock(i)).Document.JSON), len(m.Get(stock(i)).Document.Conflicts))
		}
		return all
	}
	for name, batchBytes := range map[string]int{"as a batch": 0, "as a state delta": 1} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				for i := range bays {
					b.Write(replacingOp(b, bay(i), "free"), replacingOp(b, stock(i), `{"pads":100,"in":"none","out":"none"}`))
				}
				states := []string{shown(b)}
				folder := strand(c, func(a *sim.Member) {
					for i := range 4 * bays {
						a.Write(replacingOp(a, bay(i), ""), replacingOp(a, bay(i+1), fmt.Sprint("wagon ", i)),
							replacingOp(a, stock(i), fmt.Sprintf(`{"pads":{"$inc":-1},"out":%d,"note%d":"sent"}`, i, i)),
							replacingOp(a, stock(i+1), fmt.Sprintf(`{"pads":{"$inc":1},"in":%d,"note%d":"taken"}`, i, i)))
						states = append(states, shown(a))
					}
				})
				passed := map[int]bool{}
				got := salvageWatched(c, a, folder, batchBytes, func(m *sim.Member) {
					i := slices.Index(states, shown(m))
					check(c, i >= 0, "%s shows part of a batch:\n%s", m, shown(m))
					passed[i] = true
				})
				check(c, shown(b) == states[len(states)-1] && len(got.Warnings) == 0, "it warns %q, and ends with\n%s", got.Warnings, shown(b))
				check(c, len(passed) == 2, "it passed through %d states", len(passed))
			})
		})
	}
}

// Nothing says which keys a batch wrote, once later batches have overwritten them and the log has dropped it.
func TestASalvageWithNoLogShowsNoValueBeforeTheRestOfItsBatch(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		const links = 12
		link := func(i int) string { return fmt.Sprint("link/", i*5%(links+1)) }
		folder := strand(c, func(a *sim.Member) {
			for i := range links {
				a.Write(replacingOp(a, link(i), strconv.Itoa(i)), replacingOp(a, link(i+1), strconv.Itoa(i)))
				c.Sleep(time.Millisecond)
			}
			fill(a, 0, stocked)
			c.Rounds(5)
			a.ShedOwnEdits()
		})
		var chain []string
		for i := range links + 1 {
			chain = append(chain, link(i))
		}
		got := salvageWatched(c, c.Members[0], folder, 1, allOrNone(c, chain...))
		c.Members[1].Want(link(0), "0")
		check(c, len(got.Warnings) == 0, "it warns %q", got.Warnings)
	})
}

// The first salvage made one batch of two copies. That is lost too, with a later batch that has only one of its keys.
func TestASalvageOfLostCopiesShowsNoPartOfABatch(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		first := strand(c, func(a *sim.Member) { a.Write(replacingOp(a, "from", "sent"), replacingOp(a, "via", "taken")) })
		second := strand(c, func(a *sim.Member) {
			req := a.Bring(first)
			req.Force = true
			a.SalvageAs(req)
			a.Write(replica.Op{Key: "via", Value: []byte("sent")}, replacingOp(a, "to", "taken"))
		})
		salvageWatched(c, c.Members[0], second, 1, allOrNone(c, "from", "via", "to"))
		c.Members[1].Want("via", "sent", "taken")
	})
}

func TestASalvageRemovesAnEarlierOnesCopyOfWhatItsFolderHadReplaced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, at := abc(c)
		settle(c)
		isolate(c, at)
		seen := a.Put(wagon, "stopped", causal.Context{})
		c.Converge(a, b)
		c.Must(a.Stop())
		b.Put(wagon, "fit", seen)
		c.Must(b.Stop())
		first, second := a.SetAside(), b.SetAside()
		c.Heal()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		at.Salvage(first)
		at.Want(wagon, "stopped")
		at.Salvage(second)
		at.Want(wagon, "fit")
	})
}

func TestAPowerCutAtAnyStepOfALargeSalvageLeavesAllOfItOrNone(t *testing.T) {
	t.Parallel()
	for step, cut := 0, true; cut; step++ {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			at := c.Members[1]
			at.Put("gone", "old", causal.Context{})
			req := at.Bring(strand(c, func(a *sim.Member) {
				a.Write(replacingOp(a, "from", "sent"), replacingOp(a, "gone", ""), replacingOp(a, "to", "taken"))
			}))
			req.BatchBytes = 1
			subscription, err := at.Node().Replica().Subscribe(c.T.Context(), engine.Position{})
			c.Must(err)
			position, err := subscription.Checkpoint(c.T.Context())
			c.Must(err)
			var writing atomic.Bool
			var ops atomic.Int64
			at.Disk.CutPowerAt(func(sim.Op) bool { return writing.Load() && ops.Add(1) > int64(step) }, step%3*50)
			_, err = at.TrySalvage(req, func(p salvage.Progress) error { writing.Store(p.Step == salvage.StepWriting); return nil })
			if writing.Store(false); ops.Load() <= int64(step) {
				c.Must(err)
				cut = false
			}
			at.PowerCut()
			at.Disk.Mend()
			at.Start()
			c.Converge()
			allOrNone(c, "from", "to")(at)
			entered := len(at.Values("to")) > 0
			check(c, entered == (len(at.Values("gone")) == 0) && (entered || cut), "step %d: entered is %t after %v", step, entered, err)

			subscription, err = at.Node().Replica().Subscribe(c.T.Context(), position)
			c.Must(err)
			for told := !entered; !told; {
				events, err := subscription.Next()
				check(c, len(events) > 0, "step %d: a subscriber is not told to read again: %v", step, err)
				told = slices.ContainsFunc(events, func(e engine.Event) bool { return e.Reset != nil })
			}
			at.SalvageAs(req)
			settle(c)
			c.Members[0].Want("to", "taken")
			c.Members[0].Want("gone")
		})
	}
}

func TestASalvageOfMoreSiblingsThanABatchHoldsShowsThemAllAtOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 30}, func(c *sim.Cluster) {
		at, lost := c.Members[0], c.Members[1:]
		seen := at.Put(wagon, "old", causal.Context{})
		settle(c)
		for _, m := range lost {
			isolate(c, m)
			m.Put(wagon, m.Name+strings.Repeat(" ", 1_000_000), seen)
			c.Must(m.Stop())
		}
		var folders []sim.Folder
		for _, m := range lost {
			folders = append(folders, m.SetAside())
		}
		c.Heal()
		c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		var siblings []int
		count := func(salvage.Progress) error {
			record, err := at.Node().Replica().Store().Get(wagon)
			live := record.Siblings()
			hasOld := slices.ContainsFunc(live, func(v causal.Version) bool { return !v.Name().IsCopyLabel() })
			check(c, hasOld != (len(live) == len(lost)), "it shows %d siblings, and the old one: %t", len(live), hasOld)
			siblings = slices.Compact(append(siblings, len(live)))
			return err
		}
		_, err := at.TrySalvage(at.Bring(folders...), count)
		c.Must(errors.Join(err, count(salvage.Progress{})))
		check(c, slices.Equal(siblings, []int{1, len(lost)}), "the key had %v siblings in turn", siblings)
		for _, m := range lost[1:] { // one more copy is enough
			c.Must(m.Stop())
		}
		c.Await("the state delta", 10*sim.ConvergeRounds, func() bool { return c.Level() })
		at = lost[0]
		c.Must(count(salvage.Progress{}))
		check(c, len(siblings) == 2, "another member has %d siblings", siblings[len(siblings)-1])
	})
}

// The member that had it deleted it, and is heard of again only once the salvage has drafted its copy.
func TestASalvageDraftsItsBatchAgainIfALostEditArrives(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		isolate(c, b)
		a.Put(wagon, "stopped", causal.Context{})
		c.Rounds(3)
		c.Must(a.Stop())
		c.Must(away.Stop())
		c.Repartition(away)
		folder := a.SetAside()
		away.Start()
		away.Delete(wagon, away.Get(wagon).Context)
		c.Must(a.Stop())
		req, healed := b.Bring(folder), false
		req.Force = true
		_, err := b.TrySalvage(req, func(p salvage.Progress) error {
			if p.Step == salvage.StepWriting && !healed {
				healed = true
				c.Heal()
				c.Rounds(sim.ConvergeRounds)
			}
			return nil
		})
		check(c, healed && err == nil, "it drafted nothing, or ended with %v", err)
		b.Want(wagon)
	})
}
