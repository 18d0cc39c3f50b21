//go:build unported

package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

func TestBothWritesSurviveWhenARevertedMachineUsesADotTwice(t *testing.T) {
	t.Parallel()
	for _, lengths := range [][2]int{{0, 0}, {30, 0}, {0, 30}, {25, 30}} {
		for _, logs := range []string{"kept", "gone", "and trails gone"} {
			t.Run(fmt.Sprintf("%d and %d more edits, with the logs %s", lengths[0], lengths[1], logs), func(t *testing.T) {
				t.Parallel()
				config := sim.Config{Members: 3}
				if logs == "and trails gone" {
					config.TrailEra = 1
				}
				sim.Run(t, config, func(c *sim.Cluster) {
					a, b, other := abc(c)
					seen, doomed := a.Put(wagon, "zero", nil), a.Put("deleted after the revert", "x", nil)
					settle(c)
					a.Put("common", "x", nil) // which is not stable in the snapshot
					snapshot := a.Snapshot()
					before := a.Put(wagon, "before", seen)
					fill(a, 0, lengths[0])
					if c.Converge(); logs != "kept" {
						forgetTrails(c, b, other)
					}

					c.Partition(a)
					a.Revert(snapshot)
					after := a.Put(wagon, "after", seen)
					check(c, after[0].Dot == before[0].Dot, "no dot was used twice")
					a.Delete("deleted after the revert", doomed)
					fill(a, 1000, lengths[1])
					mend(c)
					b.Want(wagon, "before", "after")
					b.Want("common", "x")
					b.Want("deleted after the revert")
					check(c, len(b.Items()) == 2+lengths[0]+lengths[1], "%d records are left", len(b.Items()))
				})
			})
		}
	}
}

func TestARevertedMachineThatHasWrittenNothingRenamesNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		c.Partition(a)
		fill(a, 0, 30)
		snapshot := a.Snapshot()
		c.Heal()
		fill(a, 0, 10)
		forgetLogs(c, b, other)
		a.Revert(snapshot)
		mend(c)
		check(c, len(a.Node().Replica().Branches().Forks()) == 0, "it renamed edits that the others had")
	})
}

func TestAPowerCutAtAnyStepOfARenameLosesNeitherBranch(t *testing.T) {
	t.Parallel()
	for n := 1; n <= 120; n += 3 {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			a.Put("common", "x", nil)
			snapshot := a.Snapshot()
			a.Put(wagon, "before", nil)
			c.Converge()
			c.Partition(a)
			a.Revert(snapshot)
			a.Put(wagon, "after", nil)
			a.Put("later", "x", nil)
			a.Disk.CutPowerAt(sim.Nth(n, sim.On("", "")), 50*(n%3))
			c.Heal()
			c.Rounds(5)
			a.Disk.Mend()
			a.PowerCut()
			a.Start()
			mend(c)
			b.Want(wagon, "before", "after")
			b.Want("common", "x")
		})
	}
}

func TestACounterThatBothBranchesAddToCountsEachIncrementOnce(t *testing.T) {
	t.Parallel()
	add := func(m *sim.Member, amounts ...int) {
		for _, n := range amounts {
			m.Patch(wagon, fmt.Sprintf(`{"km":{"$inc":%d}}`, n), nil)
		}
	}
	reset := func(m *sim.Member) { m.Patch(wagon, `{"km":0}`, m.Doc(wagon).Context) }
	for name, story := range map[string]struct {
		before, after func(a, b *sim.Member)
		want          int
	}{
		"both add":              {func(a, _ *sim.Member) { add(a, 10, 20) }, func(a, _ *sim.Member) { add(a, 100, 200) }, 337},
		"only the second adds":  {func(a, _ *sim.Member) { a.Put("other", "x", nil) }, func(a, _ *sim.Member) { add(a, 100) }, 107},
		"only the first adds":   {func(a, _ *sim.Member) { add(a, 10) }, func(a, _ *sim.Member) { a.Put("other", "x", nil) }, 17},
		"a peer sets it":        {func(a, b *sim.Member) { reset(b); add(a, 10) }, func(a, _ *sim.Member) { add(a, 100) }, 110},
		"the first sets":        {func(a, _ *sim.Member) { reset(a); add(a, 10) }, func(a, _ *sim.Member) { add(a, 100) }, 110},
		"the first adds, sets":  {func(a, _ *sim.Member) { add(a, 10); reset(a) }, func(a, _ *sim.Member) { add(a, 100) }, 100},
		"the second sets":       {func(a, _ *sim.Member) { add(a, 10) }, func(a, _ *sim.Member) { reset(a); add(a, 100) }, 110},
		"three lives add":       {func(a, _ *sim.Member) { add(a, 10) }, nil, 1117},
		"the second adds, sets": {func(a, _ *sim.Member) { add(a, 10) }, func(a, _ *sim.Member) { add(a, 100); reset(a) }, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				add(a, 1, 2, 4)
				settle(c)
				snapshot := a.Snapshot()
				story.before(a, b)
				c.Converge()
				c.Partition(a)
				a.Revert(snapshot)
				forks := 1
				if story.after == nil {
					add(a, 100)
					mend(c)
					c.Partition(a)
					a.Revert(snapshot)
					add(a, 1000)
					forks++
				} else {
					story.after(a, b)
				}
				mend(c)
				check(c, has(a, "dots_used_twice") && b.Status().Forks == forks, "the operator is not told")
				b.WantDoc(wagon, fmt.Sprintf(`{"km":%d}`, story.want))
				reset(b)
				add(a, 5)
				c.Converge()
				b.WantDoc(wagon, `{"km":5}`)
			})
		})
	}
}

// The late member links with both sides while it holds neither branch, so neither link has a fork to find.
func TestAMemberThatMeetsBothBranchesAtOnceMissesNoRemoval(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		old := a.Put(wagon, "old", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, late)
		first := a.Put(wagon, "first life", old)
		c.Converge(a, b)
		position := b.Node().Replica().Log().Head()
		b.Put(wagon, "over it", first)
		entries, err := b.Node().Replica().Log().From(position + 1).Next()
		c.Must(err)

		c.Partition(a)
		a.Revert(snapshot)
		a.Put("another key", "second life", nil)
		c.Net.Mend(a, late)
		c.Converge(a, late)
		_, _ = late.Node().Replica().Deliver(c.T.Context(), [][]byte{entries[0].Batch}) // as by such a link
		mend(c)
		late.Want(wagon, "over it")
	})
}

// Nothing in its memory then says that the origin was its own, and the others have no digest left to compare.
func TestAForkIsFoundByTheRecordsAfterTheMachineHasRestarted(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		seen := a.Put(wagon, "zero", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		forgetTrails(c, b, other)
		c.Partition(a)
		a.Revert(snapshot)
		a.Put(wagon, "after", seen)
		a.PowerCut()
		a.Start()
		mend(c)
		b.Want(wagon, "after")
		check(c, len(b.Items()) == 31, "%d records are left", len(b.Items()))
	})
}

func TestTwoBranchesThatHaveBothSpreadAreMendedWithoutTheirAuthor(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		cloneInTwoHalves(c)
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		c.Converge()
		c.Members[0].Start()
		mend(c)
		b := c.Members[1]
		b.Want(wagon, "b", "d")
		b.Want("overwritten", "c", "e")
		for _, item := range b.Items() {
			check(c, len(item.Siblings) == 1 || item.Key == wagon || item.Key == "overwritten", "%s is there twice", item.Key)
		}
		check(c, len(b.Items()) == 33, "%d records are left", len(b.Items()))
	})
}

func TestAContextFromBeforeAForkWasMendedRemovesOnlyWhatItSaw(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"b", "d"} {
		t.Run(survivor, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
				seen, right := cloneInTwoHalves(c)
				if survivor == "b" {
					seen = right
				}
				c.Members[0].Start()
				mend(c)
				b := c.Members[1]
				b.Put(wagon, "later", seen)
				b.Want(wagon, "later", survivor)
				b.Put(wagon, "last", b.Get(wagon).Context)
				b.Want(wagon, "last")
			})
		})
	}
}

// The write is made where neither branch is held, and meets only the other. The holders of its own get it by a state delta.
func TestACarriedContextRemovesWhatItSawThoughItMeetsTheOtherBranchFirst(t *testing.T) {
	t.Parallel()
	for _, sameKey := range []bool{true, false} {
		for _, seenByMore := range []bool{true, false} { // which decides who renames
			t.Run(fmt.Sprintf("on one key: %t, seen by more: %t", sameKey, seenByMore), func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 7, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
					a, writer, own, other := c.Members[0], c.Members[1], c.Members[2:3], c.Members[3:]
					if seenByMore {
						own, other = c.Members[3:], c.Members[2:3]
					}
					settle(c)
					snapshot := a.Snapshot()
					live := func(side []*sim.Member, key, value string) causal.Context {
						c.Partition(a)
						a.Revert(snapshot)
						isolate(c, side...)
						for _, m := range side {
							c.Net.Mend(a, m)
						}
						seen := a.Put(key, value, nil)
						c.Converge(append(slices.Clip(side), a)...)
						return seen
					}
					seen, want := live(own, wagon, "seen"), []string{"later"}
					writer.Put(wagon, "later", seen)
					if sameKey {
						live(other, wagon, "unseen")
						want = append(want, "unseen")
					} else {
						live(other, "another", "x")
					}
					a.PowerCut()
					for _, m := range other {
						c.Net.Mend(writer, m)
					}
					fill(writer, 0, 1000)
					c.Converge(append(slices.Clip(other), writer)...)
					a.Start()
					mend(c)
					writer.Want(wagon, want...)
					check(c, every(c.Members, func(m *sim.Member) bool { return m.Status().PendingRemovals == 0 })(), "the removal is still pending")
				})
			})
		}
	}
}

// The clones' edits are made up, since one address has only one node here.
func TestTwoBranchesThatArriveAtOnceOverOpenLinksAreFound(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		settle(c)
		c.Rounds(3)
		first := causal.Dot{Origin: replica.DrawOrigin(c.Members[0].ID), Counter: 1}
		for _, m := range c.Members[1:3] {
			b := causal.Batch{First: first, Edits: []causal.Edit{{Key: wagon, Value: []byte(m.Name)}}}
			_, err := m.Node().Replica().Deliver(c.T.Context(), [][]byte{b.Append(nil)})
			c.Must(err)
		}
		mend(c)
		c.Members[3].Want(wagon, "b", "c")
	})
}

// The model is the slowest there is: a value must be shown in the end exactly if no writer had read it.
func TestRandomRevertsLoseNoWriteAndShowNoneTwice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*forkSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3 + int(seed%3)}, func(c *sim.Cluster) {
				random, a := rand.New(rand.NewPCG(seed, 0)), c.Members[0]
				written, read := map[string]string{}, map[string]bool{}
				work := func(side []*sim.Member) {
					for range random.IntN(12) {
						m, key, value := side[random.IntN(len(side))], key(random.IntN(4)), fmt.Sprint(len(written))
						if random.IntN(2) == 0 {
							m = a
						}
						if c.Sleep(c.Config.Round / 20); !m.Node().Ready() {
							continue
						}
						item := m.Get(key)
						for _, v := range item.Siblings {
							read[string(v.Value)] = true
						}
						m.Put(key, value, item.Context)
						written[value] = key
					}
				}
				work(c.Members)
				snapshot := a.Snapshot()
				c.Converge()
				// Each life of the machine reaches some members of its own, and the last may reach none.
				others := slices.Clone(c.Members[1:])
				for lives := 2 + random.IntN(2); lives > 0; lives-- {
					n := min(len(others), 1+random.IntN(2))
					side := append(slices.Clone(others[:n]), a)
					if others = others[n:]; n == 0 {
						lives = 1
					}
					c.Partition(a)
					a.Revert(snapshot)
					isolate(c, side...)
					for _, m := range side[:n] {
						c.Net.Mend(a, m)
					}
					work(side)
					c.Converge(side...)
				}
				mend(c)
				for value, key := range written {
					shown := len(slices.DeleteFunc(a.Values(key), func(v string) bool { return v != value }))
					check(c, (shown == 1) != read[value] && shown <= 1, "%s=%s is shown %d times, and whether it was overwritten is %v", key, value, shown, read[value])
				}
			})
		})
	}
}

// A tablet reads at another depot, and then writes at the reverted one while that is still cut off.
func TestAContextFromOneBranchRemovesNothingOfTheOther(t *testing.T) {
	t.Parallel()
	for _, reused := range []bool{true, false} {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, _ := abc(c)
			a.Put("common", "x", nil)
			snapshot := a.Snapshot()
			seen, seenDoc := a.Put(wagon, "before", nil), a.Patch(wagon, `{"by":"before"}`, nil)
			c.Converge()
			c.Partition(a)
			a.Revert(snapshot)
			if !reused {
				check(c, a.Put(wagon, "tablet", seen)[0].Dot.Origin != seen[0].Dot.Origin, "it kept its origin")
			}
			a.Put(wagon, "after", nil)
			a.Patch(wagon, `{"by":"after"}`, nil)
			if reused {
				a.Put(wagon, "tablet", seen)
			}
			a.Patch(wagon, `{"by":null}`, seenDoc)
			mend(c)
			check(c, slices.Contains(b.Values(wagon), "after") && slices.Contains(b.Values(wagon), "tablet"), "%s is %q", wagon, b.Values(wagon))
			b.Patch(wagon, `{"by":null}`, seenDoc)
			b.WantDoc(wagon, `{"by":"after"}`)
			b.Patch(wagon, `{"by":"last"}`, b.Doc(wagon).Context)
			b.WantDoc(wagon, `{"by":"last"}`)
		})
	}
}

func TestAForkOfAnOriginThatTheOthersHaveRetiredIsMended(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 20} {
		sim.Run(t, sim.Config{Members: 3, RetireAfter: 2}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			origin := a.Put("common", "x", nil)[0].Dot.Origin
			snapshot := a.Snapshot()
			a.Put(wagon, "before", nil)
			for i := range 3 {
				fill(a, 5*i, 5)
				forgetLogs(c, a, b, other)
			}
			c.Await("the origin to leave the clocks", 60, func() bool { return b.Node().Replica().Clock()[origin]+other.Node().Replica().Clock()[origin] == 0 })
			c.Partition(a)
			a.Revert(snapshot)
			a.Put(wagon, "after", nil)
			fill(a, 1000, more)
			mend(c)
			b.Want(wagon, "before", "after")
			b.Want("common", "x")
			check(c, len(b.Items()) == 17+more, "%d records are left", len(b.Items()))
		})
	}
}

func TestAReplicaNeverJoinsTheStartOfOneBranchToTheRestOfAnother(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		origin := replica.DrawOrigin(7)
		deliver := func(counter uint64, time int64, follows causal.Link) error {
			b := causal.Batch{First: causal.Dot{Origin: origin, Counter: counter}, Time: time, Follows: follows, Edits: []causal.Edit{{Key: wagon, Value: []byte("x")}}}
			_, err := c.Members[0].Node().Replica().Deliver(c.T.Context(), [][]byte{b.Append(nil)})
			return err
		}
		c.Must(deliver(1, 100, 0))
		check(c, deliver(2, 300, causal.LinkTo(200)) != nil && c.Members[0].Clock()[origin] == 1, "it took the other branch's second edit")
		c.Must(deliver(2, 150, causal.LinkTo(100)))
	})
}

// Only b has the first life's last write, and the member that it meets has had the second's by a state delta.
func TestAForkIsFoundThoughNoLogHasEitherBranchAndItsAuthorIsGone(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*sim.Cluster, *sim.Member){
		"nothing else":     func(*sim.Cluster, *sim.Member) {},
		"a restore":        func(_ *sim.Cluster, m *sim.Member) { m.Restore(m.Backup()); m.Start() },
		"a damaged record": func(c *sim.Cluster, m *sim.Member) { c.Must(m.Stop()); m.Start(); rotAt(m, 50) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: wal.LimitMin}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, other)
				a.Put(wagon, "before", nil)
				c.Converge(a, b)

				c.Partition(a)
				a.Revert(snapshot)
				a.Put(wagon, "after", nil)
				fill(a, 0, 600)
				c.Net.Mend(a, other)
				c.Rounds(sim.ConvergeRounds)
				c.Converge(a, other)
				befall(c, other)
				c.Rounds(sim.ConvergeRounds)
				a.PowerCut()
				c.Heal()
				c.Rounds(sim.ConvergeRounds)
				check(c, b.Status().Forks == 1, "no fork was found")
				a.Start()
				mend(c)
				b.Want(wagon, "before", "after")
				check(c, len(b.Items()) == 602, "%d records are left", len(b.Items()))
			})
		})
	}
}

// The first life's writes are lost with it, but a tablet has their context, and takes it to b.
func TestAContextFromALostLifeRemovesNothingThatTheNextWrites(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"the tablet first", "the depot first", "a state delta"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: wal.LimitMin}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, a)
				seen := a.Put(wagon, "lost too", a.Put(wagon, "lost", nil))
				a.Revert(snapshot)
				a.Put(wagon, "as its ancestor", nil)
				a.Put(wagon, "as itself", nil)
				if way == "a state delta" {
					fill(a, 0, 600)
				} else if way == "the depot first" {
					c.Heal()
					c.Converge()
				}
				b.Put(wagon, "tablet", seen)
				c.Converge(b, other)
				mend(c)
				b.Want(wagon, "as its ancestor", "as itself", "tablet")
			})
		})
	}
}

// Applied, it would remove the wrong version. Or it would stand in the clock without the edit that it
// replaced, and no state delta would then bring that edit's own removals.
func TestAnEditThatWasMadeOverOneBranchIsNotAppliedToTheOther(t *testing.T) {
	t.Parallel()
	for _, key := range []string{wagon, "another key"} {
		for _, restarted := range []bool{false, true} { // which empties the marks in memory
			t.Run(fmt.Sprintf("of %s, restarted: %t", key, restarted), func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
					m, doubled := c.Members[0], causal.Dot{Origin: replica.DrawOrigin(7), Counter: 1}
					deliver := func(first causal.Dot, time int64, key, value string, replaces ...causal.Replaced) error {
						b := causal.Batch{First: first, Time: time, Edits: []causal.Edit{{Key: key, Value: []byte(value), Replaces: replaces}}}
						_, err := m.Node().Replica().Deliver(c.T.Context(), [][]byte{b.Append(nil)})
						return err
					}
					if c.Must(deliver(doubled, 100, wagon, "here")); restarted {
						forgetLogs(c, m)
					}
					over := causal.Dot{Origin: replica.DrawOrigin(8), Counter: 1}
					err := deliver(over, 300, key, "over", causal.Replaced{Dot: doubled, Mark: 200})
					check(c, err != nil && !m.Clock().Covers(over), "it was delivered")
					m.Want(wagon, "here")
				})
			})
		}
	}
}

// The second write names the lost version only as an ancestor, and the next life has given its dot to the same key.
func TestAnAncestorFromALostLifeRemovesNothingThatTheNextWrote(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted: ", restarted), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, a)
				seen := a.Put(wagon, "lost", nil)
				c.Rounds(1)
				a.Revert(snapshot)
				next := a.Put(wagon, "next life", nil)
				check(c, next[0].Dot == seen[0].Dot, "the dot was not used twice")
				if mend(c); restarted {
					forgetLogs(c, b)
				}
				b.Put(wagon, "tablet again", b.Put(wagon, "tablet", seen))
				c.Converge()
				other.Want(wagon, "next life", "tablet again")
			})
		})
	}
}
