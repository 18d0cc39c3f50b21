//go:build unported

package stories

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// acceptLossOfARename damages the table of a's rename, and all that b has of the wagon. One of them then accepts the loss.
func acceptLossOfARename(c *sim.Cluster, second string, resume func(), acceptor *sim.Member) {
	a, b := c.Members[0], c.Members[1]
	forgetLogs(c, a, b)
	isolate(c, a) // in which time the compactions of the start end
	flipInNewestTable(c, a, []byte(second[:32]))
	rotRecord(c, b, wagon)
	resume()
	scrub(c, a, b)
	c.Heal()
	c.Await("it to say that there is no good copy", 30, func() bool { return has(acceptor, "no_good_copy") })
	_, err := acceptor.Node().AcceptLoss(c.T.Context())
	c.Must(err)
	c.Await("the other to copy the result", sim.ConvergeRounds, every(c.Members, sound))
}

func loseTrails(c *sim.Cluster, members ...*sim.Member) {
	for _, m := range members {
		m.Backup() // which flushes
		c.Must(m.Stop())
		m.Start()
		c.Rounds(3) // for the compactions of the start
		rotBlocks(c, m, func(from, to []byte) bool { return string(from) < "w" && "v" < string(to) })
		scrub(c, m)
		c.Rounds(3)
		check(c, sound(m) && m.Node().Replica().Trails().Unsettled(), "the damage at %s was not to the trails alone", m)
	}
}

// They have asked each other, so neither hopes for more.
func TestASumThatTwoLivesShareCountsOnceThoughEveryHolderOfOneHasLostItsTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 6, LogLimit: tinyLog}, func(c *sim.Cluster) {
		outliveASharedSum(c, c.Members[1:3]...)
		c.Await("the search to end", 300, func() bool { return !c.Members[1].Node().Replica().Trails().Unsettled() })
		c.Repartition(c.Members[2]) // so that only one of them names the branch
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		c.Members[0].WantDoc(wagon, `{"km":1120}`)
	})
}

func TestAnAcceptedLossKeepsTheOtherLifesWriteAboveAnOldName(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{100, 40 << 10} {
		for acceptor := range 2 {
			t.Run(fmt.Sprintf("%d bytes, at member %d", bytes, acceptor), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
					first, second, resume := renameBesideAnotherLife(c, wagon, bytes)
					acceptLossOfARename(c, second, resume, c.Members[acceptor])
					for _, m := range c.Members {
						check(c, slices.Contains(m.Values(wagon), first), "%s lacks the first life's write, whose block was sound", m)
					}
				})
			})
		}
	}
}

// The removal is in a sound table, but under the new name.
func TestAnAcceptedLossBringsBackNoValueUnderItsOldName(t *testing.T) {
	t.Parallel()
	for acceptor := range 2 {
		t.Run(fmt.Sprint("at member ", acceptor), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				_, second, resume := renameBesideAnotherLife(c, "another key", 100)
				a.Put(wagon, "later", a.Get(wagon).Context)
				acceptLossOfARename(c, second, resume, c.Members[acceptor])
				for _, m := range c.Members {
					m.Want(wagon, "later")
				}
			})
		})
	}
}

// outliveASharedSum has both lives of a go on with one running sum, and some members hold the first. Their logs drop its increment, and damage takes their trails.
// The second life is the longer, and its side has more links.
func outliveASharedSum(c *sim.Cluster, holders ...*sim.Member) {
	a := c.Members[0]
	a.Patch(wagon, `{"km":{"$inc":1000}}`, nil)
	settle(c)
	snapshot, first := a.Snapshot(), append([]*sim.Member{a}, holders...)
	isolate(c, first...)
	a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
	for i := range 40 {
		fill(a, 10*i, 10)
		c.Converge(first...)
	}
	c.Repartition(holders...)
	a.Revert(snapshot)
	a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
	fill(a, 1000, 500)
	isolate(c, holders[0]) // or it would fetch its trails from one that has yet to lose them
	loseTrails(c, holders...)
	c.Repartition(holders...)
	c.Rounds(sim.ConvergeRounds)
}

func TestASumThatTwoLivesShareCountsOnceThoughBothHaveLostTheirTrails(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks26", `want \{"km":1120\}`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			outliveASharedSum(c, b)
			c.Converge(a, other)
			isolate(c, a)
			loseTrails(c, a, other)
			mend(c)
			a.WantDoc(wagon, `{"km":1120}`)
		})
	})
}

func TestASumThatTwoLivesShareCountsOnceThoughAHolderOfOneHasLostItsTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		outliveASharedSum(c, c.Members[1])
		mend(c)
		c.Members[0].WantDoc(wagon, `{"km":1120}`)
	})
}

// Both lives write one key under one dot. Then one of the tables that were made since is damaged, or none.
func TestDamageToARenamesTableUncoversNoValueUnderItsOldName(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"put", "delete"} {
		for nth := -1; nth < 10; nth++ {
			t.Run(fmt.Sprint(second, nth), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					a, b, _ := abc(c)
					seen := a.Put(wagon, "zero", nil)
					for i := range 300 { // so that a small table is not worth a compaction
						a.Put(fmt.Sprint("a/", i), rand.Text()+rand.Text()+rand.Text()+rand.Text(), nil)
					}
					settle(c)
					a.Backup()
					c.Rounds(20)
					snapshot := a.Snapshot()
					a.Put(wagon, "first life", seen)
					c.Converge()
					c.Partition(a)
					a.Revert(snapshot)
					want := []string{"first life"}
					if second == "put" {
						a.Put(wagon, "second life", seen)
						want = append(want, "second life")
					} else {
						a.Delete(wagon, seen)
					}
					a.Backup() // which flushes
					old := a.Disk.Files(disk.TableSuffix)
					mend(c)
					a.Want(wagon, want...)
					a.Backup()
					n := 0
					for _, f := range a.Disk.Files(disk.TableSuffix) {
						if !slices.Contains(old, f) {
							if n == nth {
								a.Disk.Flip(f.Path, 3)
							}
							n++
						}
					}
					scrub(c, a)
					c.Await("the damage to be repaired", 2*sim.ConvergeRounds, func() bool { return sound(a) })
					c.Rounds(sim.ConvergeRounds)
					if !slices.Equal(a.Values(wagon), want) {
						t.Errorf("after the repair a has %q, b has %q", a.Values(wagon), b.Values(wagon))
					}
				})
			})
		}
	}
}

// The set keeps its dot, and the rename changes the offset in its value.
func TestARenameChangesTheOffsetsInAWideDocument(t *testing.T) {
	t.Parallel()
	for _, notes := range []int{1, 2000} {
		t.Run(fmt.Sprint(notes, " notes"), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				var text strings.Builder
				for range notes {
					text.WriteString(rand.Text())
				}
				a.Patch(wagon, fmt.Sprintf(`{"notes":%q}`, text.String()), nil)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, b)
				a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
				c.Rounds(5)
				c.Heal()
				c.Partition(a, b)
				a.Revert(snapshot)
				a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
				c.Await("b to have the second life", sim.ConvergeRounds, func() bool { return strings.Contains(string(b.Doc(wagon).Document.JSON), `"km":20`) })
				b.Patch(wagon, `{"km":5}`, b.Doc(wagon).Context)
				c.Rounds(7)
				mend(c)
				for _, m := range []*sim.Member{a, b, other} {
					m.WantDoc(wagon, fmt.Sprintf(`{"km":105,"notes":%q}`, text.String()))
				}
			})
		})
	}
}

func TestARepairPrefersTheOtherLifesWriteToAnOldName(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{100, 40 << 10} {
		for _, lost := range []string{"the rename", "the rename and the write"} {
			for _, trailEra := range []uint64{0, 1} {
				t.Run(fmt.Sprintf("%d bytes, without %s, with eras of %d", bytes, lost, trailEra), func(t *testing.T) {
					sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
						a := c.Members[0]
						first, second, resume := renameBesideAnotherLife(c, wagon, bytes)
						forgetTrails(c, c.Members...)
						c.Rounds(7) // for the compactions of the start
						if flipInNewestTable(c, a, []byte(second[:32])); lost != "the rename" {
							flipInNewestTable(c, a, []byte(first[:32]))
						}
						resume()
						scrub(c, a)
						c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
						check(c, a.Status().Damage.RepairedParts > 0, "nothing was damaged")
						a.Want(wagon, first, second)
					})
				})
			}
		}
	}
}
