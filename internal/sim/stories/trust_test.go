package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories are about R16: who may answer.

func fullResyncs(m *sim.Member) uint64 { return m.Status().FullResyncs }

func restart(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	c.Must(m.Stop())
	m.Start()
}

// override restarts a member once with --accept-stale-data.
func override(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	m.Options.AcceptStaleData = true
	restart(c, m)
	m.Options.AcceptStaleData = false
}

// refillAndOverride starts an empty disk, lets it copy one peer, and tells it that this is enough.
func refillAndOverride(c *sim.Cluster, m, peer *sim.Member) {
	c.T.Helper()
	m.Start()
	c.Await("it to copy its peer", sim.ConvergeRounds, func() bool { return fullResyncs(m) > 0 && m.Clock().CoversAll(peer.Clock()) })
	override(c, m)
}

// staysSilent checks a hundred times a round that some members answer nobody.
func staysSilent(c *sim.Cluster, rounds int, members ...*sim.Member) {
	c.T.Helper()
	always(c, rounds, func(m *sim.Member) { check(c, !slices.Contains(members, m), "%s answers", m) })
	for _, m := range members {
		_, err := tryRead(c, m, replica.Session{})
		wantError(c, "a read", err, node.ErrSyncing)
		_, err = tryWrite(c, m, wagon)
		wantError(c, "a write", err, node.ErrSyncing)
	}
}

// deleteBehindTheirBacks cuts some members off until they have expired, and a delete has been trimmed.
func deleteBehindTheirBacks(c *sim.Cluster, away ...*sim.Member) {
	home := slices.DeleteFunc(slices.Clone(c.Members), func(m *sim.Member) bool { return slices.Contains(away, m) })
	home[0].Put(wagon, "deleted", causal.Context{})
	settle(c)
	c.Partition(away...)
	home[0].Delete(wagon, home[0].Get(wagon).Context)
	for _, m := range away {
		expire(c, m, home...)
	}
	settle(c, home...)
}

func TestARefusedMemberStaysSilentThroughCutsAndRestarts(t *testing.T) {
	t.Parallel()
	for name, members := range map[string]int{"alone": 3, "beside another that it can resync from": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: members, Retention: shortRetention, RepairRate: 8 << 10}, func(c *sim.Cluster) {
				a, away := c.Members[0], c.Members[members/2+1:]
				deleteBehindTheirBacks(c, away...)
				fill(a, 0, 2000) // so that a resync from home takes a while
				c.Heal()
				c.Await("the refusal", 10, every(away, func(m *sim.Member) bool { return has(m, "resync_needed") }))
				c.Partition(away...)
				staysSilent(c, 30, away...)
				away[0].PowerCut()
				away[0].Start()
				staysSilent(c, 10, away...)

				c.Heal()
				c.Await("the resyncs", 200, func() bool { return c.Level() })
				away[0].Want(wagon)
			})
		})
	}
}

func TestTheOverrideLetsARefusedMemberAnswerUntilItIsRefusedAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, _, away := abc(c)
		deleteBehindTheirBacks(c, away)
		away.Disk.SetCapacity(away.Disk.Used() + 4<<10) // too little for a resync
		c.Heal()
		c.Await("the refusal", 10, func() bool { return has(away, "resync_needed") })
		c.Partition(away)
		away.Disk.Mend()
		override(c, away)
		away.Want(wagon, "deleted")
		away.Put("made offline", "x", causal.Context{})

		c.Heal()
		c.Converge()
		away.Want(wagon)
		a.Want("made offline", "x")
	})
}

func TestAnEmptyDiskIsNotMadeReadyByAnExpiredPeer(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5} {
		sim.Run(t, sim.Config{Members: members, Retention: shortRetention}, func(c *sim.Cluster) {
			emptied, expired := c.Members[1], c.Members[2]
			deleteBehindTheirBacks(c, expired)
			emptied.Wipe()
			c.Heal()
			c.Partition(emptied, expired)
			emptied.Start()
			staysSilent(c, 30, emptied)
			check(c, fullResyncs(emptied) > 0, "its transfer was held up too")

			c.Heal()
			c.Converge()
			emptied.Want(wagon)
		})
	}
}

func TestARefilledDiskAnswersOnceNobodyIsAwayThoughOthersWrite(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]sim.Config{
		"one of four is away":      {Members: 4},
		"one of three has expired": {Members: 3, Retention: shortRetention},
		"one of many is away":      {Members: 24},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, config, func(c *sim.Cluster) {
				a, emptied, away := abc(c)
				settle(c)
				if away.PowerCut(); config.Retention != 0 {
					expire(c, away, a)
				}
				emptied.Wipe()
				emptied.Start()
				l := load{c: c}
				l.runFor(sim.ConvergeRounds)
				staysSilent(c, 1, emptied)
				away.Start()
				l.run("it to be ready", sim.ConvergeRounds, emptied.Node().Ready)
			})
		})
	}
}

// The others were trimmed past the refused member, and then lost all that it was waiting for.
func TestARefusedMemberDoesNotWaitForEditsThatEveryDiskHasLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention, RepairRate: 8 << 10}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		deleteBehindTheirBacks(c, away)
		fill(a, 0, 2000)
		c.Heal()
		c.Await("the refusal", 10, func() bool { return has(away, "resync_needed") })
		for _, m := range []*sim.Member{a, b} {
			m.Wipe()
			m.Start()
		}
		c.Converge()
	})
}

// Nothing on the disk shows the rollback, and the member made no edit that a peer could hold.
func TestAStartLearnsFromItsPeersThatItsDiskIsOldBeforeItAnswers(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		passed := a.Put(wagon, "passed", causal.Context{})
		settle(c)
		c.Must(away.Stop()) // so that nothing is trimmed
		old := b.Disk.Image()
		fill(a, 0, 1000)
		a.Put(wagon, "failed", passed)
		c.Converge()
		c.Rounds(2)

		b.RollBack(old)
		b.Start()
		_, err := tryRead(c, b, replica.Session{})
		wantError(c, "its first read", err, node.ErrSyncing)
		away.Start()
		c.Await("it to be ready", sim.ConvergeRounds, b.Node().Ready)
		b.Want(wagon, "failed")
	})
}

func TestAStartWaitsTwoSecondsAtMostAndOnlyForPeersThatDoNotAnswer(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Round: 10 * time.Second}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		firstAnswer := func() time.Duration {
			restart(c, a)
			began := time.Now()
			a.Want(wagon)
			return time.Since(began)
		}
		took := firstAnswer()
		check(c, took < 20*sim.Delay, "with its peers in reach it took %v", took)
		c.Net.Cut(a, b)
		took = firstAnswer()
		check(c, took == 2*time.Second, "with one out of reach it took %v", took)
	})
}

func TestAFounderThatStartsLateShowsWhatItsPeersHold(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, late, never := abc(c)
		never.PowerCut()
		late.Wipe()
		c.Must(datadir.FoundLocal(late.Disk.FS(), sim.DataDir))
		fill(a, 0, 5000)
		late.Start()
		_, err := tryRead(c, late, replica.Session{})
		check(c, err != nil || len(late.Items()) == 5000, "it answered before it had the import")
		c.Await("it to be ready", sim.ConvergeRounds, late.Node().Ready) // it has lost nothing, so it needs no majority
		check(c, len(late.Items()) == 5000, "it answered before it had the import")
	})
}

func TestOnlyASessionFromAfterTheLastRefillStopsACutOffDepot(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Suspend(2 * time.Second) // so that its edits and its sessions name different origins
		a.Put(wagon, "x", causal.Context{})
		inADrawer, _ := tryRead(c, a, replica.Session{})
		settle(c)
		a.Wipe()
		a.Start()
		settle(c)
		c.Rounds(1)
		refilled := a.Disk.Image()
		restart(c, a)
		later, _ := tryRead(c, a, replica.Session{})

		c.Partition(a)
		a.RollBack(refilled)
		a.Start()
		_, err := tryRead(c, a, inADrawer)
		wantError(c, "the old tablet's read", err, replica.ErrSessionLost)
		a.Want(wagon, "x")
		_, err = tryRead(c, a, later)
		wantError(c, "a read that shows a new loss", err, node.ErrSyncing)
	})
}

func TestOneMembersShortRetentionExpiresNobody(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 6} {
		sim.Run(t, sim.Config{Members: members}, func(c *sim.Cluster) {
			odd, b, away := abc(c)
			odd.Options.Retention = 20 * time.Second
			restart(c, odd)
			settle(c)
			c.Partition(away)
			fill(b, 0, 10)
			c.Sleep(4 * odd.Options.Retention)
			check(c, nobodyIsExpired(c)() && has(odd, "retention_differs") && !has(b, "retention_differs"), "the odd setting counts, or is not named")
			c.Heal()
			c.Converge()
			check(c, fullResyncs(away) == 0, "it needed a full resync")
		})
	}
}

func TestOneMembersLongRetentionStopsNoExpiry(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Retention: shortRetention}, func(c *sim.Cluster) {
		odd, _, away := abc(c)
		odd.Options.Retention = 168 * time.Hour
		restart(c, odd)
		away.PowerCut()
		expire(c, away, c.Up()...)
	})
}

// The cluster was founded with one member, and has grown since that one's disk was saved.
func TestAnOldDiskDoesNotBelieveThatItsMemberIsAlone(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(m *sim.Member) (lose func()){
		"copied":   func(m *sim.Member) func() { old := m.Disk.Image(); return func() { m.RollBack(old.Copied()) } },
		"restored": func(m *sim.Member) func() { backup := m.Backup(); return func() { m.Restore(backup) } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				seen := a.Put(wagon, "deleted", causal.Context{})
				lose := prepare(a)
				for range 2 {
					c.Join(a)
					c.Converge()
				}
				a.Delete(wagon, seen)
				c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
				settle(c)

				lose()
				c.Partition(a)
				a.Start()
				staysSilent(c, 10, a)
				c.Heal()
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
				a.Want(wagon)
				check(c, a.Node().Revoked("stolen"), "it takes a revoked token")
			})
		})
	}
}

// By its own records it is the whole cluster, so whatever it writes would be stable at once.
func TestASoleFounderThatForgotTheOthersDoesNotSendThemIntoAResync(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(m *sim.Member) (lose func()){
		"emptied": func(m *sim.Member) func() { return func() { m.Wipe(); m.Options.AcceptStaleData = true } },
		"restored": func(m *sim.Member) func() {
			backup := m.Backup()
			return func() { m.Restore(backup); m.Options.AcceptStaleData = true }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				lose := prepare(a)
				for range 3 {
					c.Join(a)
					c.Converge()
				}
				rest := c.Members[1:]
				settle(c)
				lose()
				c.Partition(a)
				a.Start()
				c.Await("it to answer", 3, a.Node().Ready)
				a.Put(wagon, "x", causal.Context{})
				c.Rounds(10)
				restart(c, a)
				c.Rounds(10)

				before := total(rest, fullResyncs)
				c.Heal()
				settle(c)
				check(c, total(rest, fullResyncs) == before, "healthy members were resynced")
				rest[0].Want(wagon, "x")
			})
		})
	}
}

func TestAClusterOfOneThatWasRestoredAnswersWhenToldToAndTrimsAfterTheRetention(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Retention: shortRetention}, func(c *sim.Cluster) {
		a := c.Members[0]
		seen := a.Put(wagon, "x", causal.Context{})
		a.Restore(a.Backup())
		a.Start()
		staysSilent(c, 5, a)
		override(c, a)
		c.Await("it to answer", 2, a.Node().Ready)
		a.Delete(wagon, seen)
		c.Sleep(shortRetention)
		settle(c)
	})
}

func TestOneOverrideBringsBackAClusterOfDifferentBackups(t *testing.T) {
	t.Parallel()
	for _, members := range []int{2, 3, 5} {
		sim.Run(t, sim.Config{Members: members}, func(c *sim.Cluster) {
			a := c.Members[0] // its backup is the oldest, so the others hold edits of its own that it lacks
			var backups [][]byte
			for i, m := range c.Members {
				fill(a, i, 1)
				c.Converge()
				backups = append(backups, m.Backup())
			}
			for i, m := range c.Members {
				m.Restore(backups[i])
			}
			a.Options.AcceptStaleData = true
			for _, m := range c.Members {
				m.Start()
			}
			c.Converge()
			check(c, len(a.Items()) == members, "%d records came back", len(a.Items()))
		})
	}
}
