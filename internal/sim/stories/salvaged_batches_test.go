package stories

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
)

// replacingOp returns an op with the context of a read. An empty value deletes.
func replacingOp(m *sim.Member, key, value string) replica.Op {
	return replica.Op{Key: key, Value: []byte(value), Delete: value == "", Context: m.Get(key).Context}
}

// salvageWatched calls look at every step of a salvage, and cuts the power after each of its first batches.
func salvageWatched(c *sim.Cluster, at *sim.Member, folder sim.Folder, batchBytes int, look func(*sim.Member)) *sim.Salvaged {
	errCut := errors.New("the power is cut")
	for cuts := 3; ; cuts-- {
		req, written := at.Bring(folder), -1
		req.BatchBytes = batchBytes
		got, err := at.TrySalvage(req, func(p salvage.Progress) error {
			look(at)
			if now := int(at.Status().EditsWritten); p.Keys == 0 {
				written = now
			} else if cuts > 0 && now > written {
				return errCut
			}
			return nil
		})
		if !errors.Is(err, errCut) {
			c.Must(err)
			c.Converge()
			return got
		}
		c.Rounds(1)
		at.PowerCut()
		at.Start()
		c.Converge()
		for _, m := range c.Members {
			look(m)
		}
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
	for name, batchBytes := range map[string]int{"in one batch": 0, "in stages": 8 << 10, "batch by batch": 1} {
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
				check(c, len(passed) > 2 == (batchBytes > 0), "it passed through %d states", len(passed))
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
		got := salvageWatched(c, c.Members[0], folder, 1, func(m *sim.Member) {
			for i := range links {
				check(c, len(m.Values(link(i))) <= len(m.Values(link(i+1))), "%s shows %s without %s", m, link(i), link(i+1))
			}
			check(c, slices.Equal(m.Values(link(links-1)), m.Values(link(links))), "%s shows part of the last batch", m)
		})
		c.Members[1].Want(link(0), "0")
		check(c, strings.Contains(fmt.Sprint(got.Warnings), "their batches are unknown"), "it warns only %q", got.Warnings)
	})
}

func TestASalvageOfMoreSiblingsThanABatchHoldsRemovesNothingBeforeTheLast(t *testing.T) {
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
		check(c, len(siblings) == 3 && siblings[2] == len(lost), "the key had %v siblings in turn", siblings)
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
