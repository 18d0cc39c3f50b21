package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories are about telling a new member from one that has lost its disk.

const longWait = 3 * sim.ConvergeRounds

func staysSyncing(c *sim.Cluster, m *sim.Member) {
	for range longWait {
		c.Rounds(1)
		check(c, !m.Node().Ready(), "%s answers", m)
	}
}

func TestANewMemberAnswersThoughAMinorityIsAway(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"at its first start": false, "though its first start was cut short": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
				sponsor, away := c.Members[0], c.Members[1]
				sponsor.Put(wagon, "x", causal.Context{})
				settle(c)
				away.PowerCut()
				joiner := c.Recruit()
				c.Must(sponsor.Node().AddMember(c.T.Context(), joiner.Member))
				c.Rounds(2)
				sponsor.PowerCut()
				if joiner.Start(); restart {
					c.Await("a link", 5, func() bool { return joiner.Status().Neighbours > 0 })
					joiner.PowerCut()
					joiner.Start()
				}
				c.Await("it to answer", sim.ConvergeRounds, joiner.Node().Ready)
				joiner.Want(wagon, "x")
			})
		})
	}
}

func TestANewMemberWaitsWhileHalfAreAway(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		settle(c)
		c.Members[2].PowerCut()
		c.Members[3].PowerCut()
		joiner := c.Join(c.Members[0])
		staysSyncing(c, joiner)
		c.Members[2].Start()
		c.Await("it to answer", sim.ConvergeRounds, joiner.Node().Ready)
	})
}

// In each scene a member joins while d and e are cut off, answers, and loses its disk. Its write has reached only a, which then goes away.
func TestADiskThatHasServedIsNeverTakenForANewOne(t *testing.T) {
	t.Parallel()
	type cast struct {
		b, c, d, joiner *sim.Member
		unfilled        sim.Image
	}
	for name, meanwhile := range map[string]func(*sim.Cluster, cast){
		"nothing more": func(*sim.Cluster, cast) {},
		"it is rolled back to before it answered": func(_ *sim.Cluster, m cast) { m.joiner.RollBack(m.unfilled) },
		"every witness is away, and others have joined": func(c *sim.Cluster, m cast) {
			for range 3 {
				c.Await("another to answer", sim.ConvergeRounds, c.Join(m.d).Node().Ready)
			}
			m.b.PowerCut()
			m.c.PowerCut()
		},
		"the other witnesses are removed": func(c *sim.Cluster, m cast) {
			for _, gone := range []*sim.Member{m.b, m.c} {
				gone.PowerCut()
				_, err := m.d.Node().RemoveMember(c.T.Context(), gone.Name, true)
				c.Must(err)
			}
		},
		"the other witnesses have new disks": func(c *sim.Cluster, m cast) {
			for _, wiped := range []*sim.Member{m.b, m.c} {
				wiped.PowerCut()
				wiped.Wipe()
				wiped.Start()
				c.Rounds(sim.ConvergeRounds)
				c.Must(wiped.Node().Excuse([]string{c.Members[0].Name, m.joiner.Name}))
				c.Await("it to answer", sim.ConvergeRounds, wiped.Node().Ready)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
				a, m := c.Members[0], cast{b: c.Members[1], c: c.Members[2], d: c.Members[3]}
				settle(c)
				m.joiner = c.Recruit()
				c.Must(a.Node().AddMember(c.T.Context(), m.joiner.Member))
				c.Rounds(3)
				c.Partition(m.d, c.Members[4])
				m.joiner.Start()
				c.Await("its records", sim.ConvergeRounds, func() bool { return m.joiner.Status().FullResyncs > 0 })
				m.unfilled = m.joiner.Disk.Image()
				c.Await("it to answer", sim.ConvergeRounds, m.joiner.Node().Ready)
				c.Partition(a, m.joiner)
				m.joiner.Put(wagon, "x", causal.Context{})
				c.Converge(a, m.joiner)
				a.PowerCut()
				m.joiner.PowerCut()
				m.joiner.Wipe()
				for _, witness := range []*sim.Member{m.b, m.c} { // so that only their disks remember
					restart(c, witness)
				}
				c.Heal()
				c.Rounds(5)
				meanwhile(c, m)
				m.joiner.Start()
				staysSyncing(c, m.joiner)
				check(c, slices.Contains(m.joiner.Status().Awaits, a.Name), "it awaits %v", m.joiner.Status().Awaits)
			})
		})
	}
}

// The two scenes leave the new member's disk as it was at its restart, and its peers with the same debut on record.
// So it cannot tell the first, in which nothing can have been forgotten, from the second.
func TestANewMemberThatRestartsAfterItsDebutDoubtsRetries(t *testing.T) {
	t.Parallel()
	for name, answers := range map[string]bool{"it has never answered": false, "it has, and was rolled back": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				settle(c)
				c.Members[2].PowerCut()
				c.Members[3].PowerCut()
				joiner := c.Join(c.Members[0])
				staysSyncing(c, joiner)
				waiting := joiner.Disk.Image()
				if c.Members[2].Start(); answers {
					c.Await("it to answer", sim.ConvergeRounds, joiner.Node().Ready)
					c.Partition(joiner)
					_, err := keyedWrite(c, joiner, "17", []byte("booked"))
					c.Must(err)
				}
				joiner.PowerCut()
				joiner.RollBack(waiting)
				c.Heal()
				c.Members[3].Start()
				joiner.Start()
				c.Await("it to answer", sim.ConvergeRounds, joiner.Node().Ready)
				_, err := keyedWrite(c, joiner, "17", []byte("booked"))
				wantError(c, "the keyed write", err, replica.ErrOutcomeUnknown)
				check(c, has(joiner, "retries_in_doubt"), "it does not say why")
			})
		})
	}
}

func TestAFounderWithAnEmptyDiskIsNotNew(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		founder := c.Members[0]
		c.Members[1].PowerCut()
		founder.PowerCut()
		founder.Wipe()
		founder.Start()
		staysSyncing(c, founder)
	})
}

func TestAReplacedDiskNamesWhomItAwaitsAndAnswersOnceTheyAreExcused(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		replaced, first, second := abc(c)
		replaced.Put(wagon, "x", causal.Context{})
		settle(c)
		first.PowerCut()
		second.PowerCut()
		for range 2 { // an excuse does not last into the next wait
			replaced.PowerCut()
			replaced.Wipe()
			replaced.Start()
			staysSyncing(c, replaced)
			before := replaced.Status()
			check(c, len(before.Awaits) == 2 && !before.AwaitsSince.IsZero(), "it awaits %v since %v", before.Awaits, before.AwaitsSince)
			restart(c, replaced)
			check(c, replaced.Node().Excuse([]string{second.Name, "nobody"}) != nil, "it has excused a stranger")
			c.Must(replaced.Node().Excuse([]string{first.Name}))
			staysSyncing(c, replaced)
			now := replaced.Status()
			check(c, slices.Equal(now.Awaits, []string{second.Name}) && now.AwaitsSince.Equal(before.AwaitsSince),
				"it awaits %v since %v", now.Awaits, now.AwaitsSince)
			c.Must(replaced.Node().Excuse([]string{second.Name}))
			c.Await("it to answer", 2, replaced.Node().Ready)
			replaced.Want(wagon, "x")
			check(c, len(replaced.Status().Awaits) == 0 && replaced.Status().AwaitsSince.IsZero(), "it says that it still waits")
		}
	})
}

// The two that are cut off know of three witnesses only, so their word would make the joiner's next disk a new one.
func TestALaterNewcomerDoesNotMakeUpTheMajorityThatAnExcuseNeeds(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		sponsor, b, d := abc(c)
		settle(c)
		joiner, later := c.Recruit(), c.Recruit()
		c.Must(sponsor.Node().AddMember(c.T.Context(), joiner.Member))
		c.Converge()
		c.Partition(b, d)
		c.Net.Cut(b, d)
		c.Must(sponsor.Node().AddMember(c.T.Context(), later.Member))
		later.Start()
		joiner.Start()
		c.Must(joiner.Node().Excuse([]string{b.Name, d.Name}))
		staysSyncing(c, joiner)
		check(c, joiner.Node().Excuse([]string{b.Name, d.Name}) != nil, "the operator is not told")
		c.Net.Mend(joiner, b)
		c.Await("it to answer", sim.ConvergeRounds, joiner.Node().Ready)
	})
}

// The first excuse comes before the copy that shows the member to be new.
func TestNoExcuseLetsANewMemberAnswerWithoutAMajority(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		sponsor, b, d := abc(c)
		settle(c)
		joiner := c.Recruit()
		c.Must(sponsor.Node().AddMember(c.T.Context(), joiner.Member))
		c.Converge()
		c.Partition(sponsor, joiner)
		joiner.Start()
		c.Must(joiner.Node().Excuse([]string{b.Name, d.Name}))
		staysSyncing(c, joiner)
		check(c, joiner.Node().Excuse([]string{b.Name, d.Name}) != nil, "the operator is not told")
		c.Net.Mend(joiner, b)
		c.Await("it to answer", sim.ConvergeRounds, joiner.Node().Ready)
	})
}
