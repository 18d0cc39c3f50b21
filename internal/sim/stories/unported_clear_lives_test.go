//go:build unported

package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func tellTheTime(c *sim.Cluster, m *sim.Member, from time.Time) {
	c.T.Helper()
	check(c, has(m, "edits_in_doubt"), "it does not ask the operator")
	c.Must(m.Stop())
	m.Options.ResumedFrom.From = from
	m.Start()
	m.Options.ResumedFrom.From = time.Time{}
	c.Rounds(sim.ConvergeRounds)
	mend(c)
}

// The lagging member holds a value and its copy, which have one mark, when the copy of their overwrite comes. The original overwrite comes later.
func TestAWriteThatIsKeptInDoubtTakesItsOwnCopyAtAMemberThatStillHoldsTheOriginal(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, lagging := abc(c)
		fill(b, 0, 100) // so that a replay is less than a state delta
		settle(c)
		early := time.Now()
		c.Rounds(2)
		seen := a.Put(wagon, "fit", nil)
		c.Converge()
		isolate(c, lagging)
		seen = a.Put(wagon, "pad worn", seen)
		image := a.Disk.Image()
		a.Put(wagon, "pad replaced", seen)
		for range 3 {
			for range 5 {
				b.Delete("passing", b.Put("passing", "x", nil))
			}
			c.Rounds(10)
			b.Backup() // which flushes the store
		}
		c.Must(b.Stop())
		b.Start()
		putBackWithoutAStore(c, a, image)
		c.Must(a.Stop())
		a.Options.ResumedFrom.From = early
		a.Start()
		c.Rounds(sim.ConvergeRounds)
		b.Want(wagon, "pad worn", "pad replaced")

		c.Net.Mend(a, lagging)
		for end := time.Now().Add(sim.ConvergeRounds * c.Config.Round); len(lagging.Clock().OfMember(a.ID)) == 1 && time.Now().Before(end); {
			c.Sleep(sim.Delay / 2)
		}
		c.Net.Cut(a, lagging) // before it can send a state delta
		lagging.Want(wagon, "fit", "pad worn")
		c.Net.Mend(b, lagging)
		c.Rounds(sim.ConvergeRounds)
		check(c, lagging.Status().Repair.StateDeltas == 0, "it has taken a state delta")
		lagging.Want(wagon, "pad worn", "pad replaced")
		mend(c)
	})
}

func TestRecoveryDoesNotJudgeAgainWhatItHasFoundCommon(t *testing.T) {
	t.Parallel()
	config := sim.Config{Members: 3, Memory: unflushed, LogLimit: tinyLog}
	for name, words := range map[string]func(early replica.Resume) []replica.Resume{
		"the time is left in":   func(early replica.Resume) []replica.Resume { return []replica.Resume{early} },
		"the time is taken out": func(early replica.Resume) []replica.Resume { return []replica.Resume{early, {}} },
		"never is taken out":    func(replica.Resume) []replica.Resume { return []replica.Resume{{Never: true}, {}} },
		"never is corrected":    func(early replica.Resume) []replica.Resume { return []replica.Resume{{Never: true}, early} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, config, func(c *sim.Cluster) {
				recoverWhileOneIsAway(c, false, func(a *sim.Member, early time.Time) {
					check(c, has(a, "edits_in_doubt"), "it does not ask the operator")
					want := []string{"new"}
					for _, word := range words(replica.Resume{From: early}) {
						c.Must(a.Stop())
						a.Options.ResumedFrom = word
						a.Start()
						if c.Rounds(2 * sim.ConvergeRounds); !word.From.IsZero() {
							want = []string{"new", "old"}
						}
					}
					c.Members[1].Want("replaced", want...)
				})
			})
		})
	}
	t.Run("the fork is proven", func(t *testing.T) {
		t.Parallel()
		sim.Run(t, config, func(c *sim.Cluster) {
			recoverWhileOneIsAway(c, true, func(*sim.Member, time.Time) {})
			check(c, len(c.Members[1].Values(key(1000))) == 1, "the second life's first write is not shown once")
		})
	})
}

// b is a bystander: it holds a branch of a's that must be renamed. It has also been cut off, and a block of
// its store that holds unsent writes is damaged. Its log has them all, so they must come back.
func TestARenameKeepsTheOnlyGoodCopyOfUnsentWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, a, b)
		a.Put("first life", "x", nil)
		c.Converge(a, b)

		c.Partition(b)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		c.Net.Mend(a, other)
		c.Net.Mend(a, c.Members[3])

		fill(b, 0, stocked) // acknowledged, and they have reached nobody
		c.Must(b.Stop())
		b.Start() // which flushes them to the store; the log keeps them too
		c.Rounds(10)
		rotAt(b, 50)
		inDoubt := refusedKeys(c, b)
		check(c, len(inDoubt) > 0, "the damage was not noticed")

		c.Heal()
		c.Rounds(4 * sim.ConvergeRounds)
		if !sound(b) { // the runbook's next step
			_, err := b.Node().AcceptLoss(c.T.Context())
			c.Must(err)
		}
		c.Await("the damage to end", sim.ConvergeRounds, every(c.Members, sound))
		c.Converge()
		lost := slices.DeleteFunc(slices.Clone(inDoubt), func(key string) bool { return len(other.Values(key)) == 1 })
		if len(lost) > 0 {
			t.Fatalf("%d acknowledged writes are lost (%s to %s), though b's log was never damaged", len(lost), lost[0], lost[len(lost)-1])
		}
	})
}

// No trail of the first life says that the sum which the last goes on from is not that one's.
func TestASumThatTwoRecoveredLivesShareCountsOncePastTheTrails(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 100, 10)
		forgetTrails(c, b, other)
		for life := range 2 {
			isolate(c, a)
			if a.Revert(snapshot); life == 0 {
				a.Patch(wagon, `{"km":{"$inc":10}}`, nil)
				snapshot = a.Snapshot()
			}
			a.Patch(wagon, fmt.Sprintf(`{"km":{"$inc":%d}}`, 1+life), nil)
			a.PowerCut()
			damageStore(c, a)
			a.Start()
			if c.Heal(); life == 0 {
				tell(c, a)
			}
			mend(c)
		}
		b.WantDoc(wagon, `{"km":13}`)
	})
}

func TestALifeThatIsRecoveredInDoubtStillReplacesItsOwnWrites(t *testing.T) {
	t.Parallel()
	eitherSideOfTheHorizon(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		forgetTrails(c, b, other)
		isolate(c, a)
		a.Revert(snapshot)
		a.Delete("deleted", a.Put("deleted", "x", nil))
		a.Put("replaced", "new", a.Put("replaced", "old", nil))
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		tell(c, a)
		mend(c)
		b.Want("deleted")
		b.Want("replaced", "new")
	})
}

// recoverAnImageFromAnEarlyTime has an unsure operator keep edits that the others had, and that only b's memory can still judge.
func recoverAnImageFromAnEarlyTime(c *sim.Cluster) (image sim.Image, early time.Time) {
	a, b, other := abc(c)
	settle(c)
	isolate(c, a)
	old := a.Put("old", "x", nil)
	c.Rounds(2)
	early = time.Now()
	c.Rounds(2)
	a.Delete("deleted", a.Put("deleted", "x", nil))
	image = a.Disk.Image()
	mend(c)
	a.Delete("old", old)
	fill(a, 0, 400)
	for range 3 {
		for range 5 {
			b.Delete("passing", b.Put("passing", "x", nil))
		}
		forgetLogs(c, other)
		b.Backup() // which flushes the store
	}
	putBackWithoutAStore(c, a, image)
	isolate(c, b) // so that it gets the copies in one group
	tellTheTime(c, a, early)
	b.Want("old")
	return image, early
}

func TestAnImageThatIsRecoveredAgainBringsNothingBackFromBeforeTheOperatorsTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		image, early := recoverAnImageFromAnEarlyTime(c)
		putBackWithoutAStore(c, a, image)
		b.Want("old")
		tellTheTime(c, a, early)
		b.Want("old")
	})
}

// removalPastTheTrails has b delete a write of a's second life, which then loses its store. No trail says that the first life had another edit
// under that dot, and the members from some index on have restarted, so that their memory does not either.
func removalPastTheTrails(t *testing.T, members, restarted int) {
	sim.Run(t, sim.Config{Members: members, Memory: unflushed}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30)
		for range 3 {
			for range 5 {
				b.Delete("passing", b.Put("passing", "x", nil))
			}
			forgetLogs(c, c.Members[restarted:]...)
			b.Backup() // which flushes the store
		}
		isolate(c, a)
		a.Revert(snapshot)
		b.Delete("deleted", a.Put("deleted", "x", nil))
		a.Put("second life", "acknowledged", nil)
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		c.Heal()
		tell(c, a)
		mend(c)
		b.Want("second life", "acknowledged")
		a.Want("deleted")
	})
}

func TestADeleteThatIsKeptInDoubtTakesItsOwnCopyAtAMemberThatRemembersTheOriginal(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: tinyLog}, func(c *sim.Cluster) {
		recoverAnImageFromAnEarlyTime(c)
		c.Members[1].Want("deleted")
	})
}

func TestRecoveryBringsBackNoWriteWhoseRemovalNoTrailCouldJudge(t *testing.T) {
	t.Parallel()
	removalPastTheTrails(t, 2, 2)
}

func TestABystanderKeepsARemovalOfAnotherLifesWriteThatNoTrailCanJudge(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks12", `with equal clocks`, func(t *testing.T) { removalPastTheTrails(t, 3, 2) })
}

func TestADeleteTakesAnotherLifesWriteThoughItsOwnMemberCannotJudgeThat(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks12", `"deleted" at a is \["x"\]`, func(t *testing.T) { removalPastTheTrails(t, 2, 1) })
}
