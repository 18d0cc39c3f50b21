package stories

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// These stories are about R16 too: what an old or empty disk waits for, and how it is noticed.

// saysOfItsWait reports whether a member's condition stale_disk has some text.
func saysOfItsWait(m *sim.Member, text string) bool {
	for _, condition := range m.Status().Conditions {
		if condition.Code == "stale_disk" {
			return strings.Contains(condition.Consequence+condition.Action, text)
		}
	}
	return false
}

// loseAllButOneCopy has a member overwrite a value that only one other hears of, and then refills it while that one is cut off.
func loseAllButOneCopy(c *sim.Cluster, m, holder *sim.Member) {
	seen := m.Put(wagon, "fit", causal.Context{})
	settle(c)
	c.Partition(m, holder)
	m.Put(wagon, "cracked wheel", seen)
	c.Converge(m, holder)
	m.Wipe()
	c.Heal()
	c.Partition(holder)
	m.Start()
}

func TestARefilledDiskWaitsForTheOneMemberThatHoldsItsWrite(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, holder, _ := abc(c)
		loseAllButOneCopy(c, a, holder)
		staysSilent(c, sim.ConvergeRounds, a)
		check(c, saysOfItsWait(a, "yet to hear from b, and is level with all the rest"), "it says %v", a.Status().Conditions)
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

// An expired member is refused, but its disk still has the write, and will send it.
func TestARefilledDiskWaitsForAnExpiredMemberThatHoldsItsWrite(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, holder, whole := abc(c)
		loseAllButOneCopy(c, a, holder)
		staysSilent(c, 10, a)
		expire(c, holder, whole)
		staysSilent(c, sim.ConvergeRounds, a)
		check(c, saysOfItsWait(a, "yet to hear from b, and is level with all the rest"), "it says %v", a.Status().Conditions)
		c.Heal()
		c.Await("it to be ready", 2*sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

func TestTheWaitForAMemberEndsWhenThatIsRemoved(t *testing.T) {
	t.Parallel()
	for name, expired := range map[string]bool{"away": false, "expired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
				a, holder, whole := abc(c)
				loseAllButOneCopy(c, a, holder)
				staysSilent(c, 10, a)
				if expired {
					expire(c, holder, whole)
				}
				remove(c, whole, holder, true)()
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
			})
		})
	}
}

// The only whole member is the furthest behind.
func TestARestoredDiskWaitsForWhatAnotherWaitingMemberHolds(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		makeWait func(*sim.Member)
		// A log may be pushed, which the repair rate does not slow, and so arrive before its owner has reported.
		hasLog bool
	}{
		"copied":   {func(m *sim.Member) { m.RollBack(m.Disk.Image().Copied()) }, true},
		"restored": {func(m *sim.Member) { m.Restore(m.Backup()) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, RepairRate: 16 << 10}, func(c *sim.Cluster) {
				a, holder, behind := abc(c)
				seen := holder.Put(wagon, "deleted", causal.Context{})
				settle(c)
				backup := a.Backup()
				c.Partition(behind)
				fill(holder, 0, 2000)
				holder.Delete(wagon, seen)
				c.Converge(a, holder)
				a.Want(wagon)
				held := holder.Clock()

				a.Restore(backup)
				scene.makeWait(holder)
				c.Net.Mend(a, behind)
				holder.Start()
				a.Start()
				ready := func() bool {
					is := a.Node().Ready()
					check(c, !is || a.Clock().CoversAll(held), "it answered from an old disk")
					return is
				}
				c.Await("it to say whom it is behind", 10, func() bool {
					ready()
					return saysOfItsWait(a, "yet to catch up with b") || scene.hasLog && a.Clock().CoversAll(held)
				})
				c.Await("it to be ready", 100, ready)
				a.Want(wagon)
				c.Await("all to be level", 100, func() bool { return c.Level() })
			})
		})
	}
}

// The member has returned since, and the only other that knows has restarted, and so has no report of it to pass on.
func TestAnOldDiskWaitsForAMemberThatItRemembersAsExpired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, holder, other := abc(c)
		c.Partition(holder)
		expire(c, holder, a, other)
		c.Rounds(2)
		old := a.Disk.Image()
		c.Heal()
		c.Await("the expiry to be lifted", sim.ConvergeRounds, nobodyIsExpired(c))
		c.Rounds(2)
		c.Partition(other)
		a.Put(wagon, "on two disks", causal.Context{})
		c.Converge(a, holder)

		a.RollBack(old.Copied())
		c.Heal()
		c.Partition(holder)
		restart(c, other)
		a.Start()
		staysSilent(c, sim.ConvergeRounds, a)
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "on two disks")
	})
}

// They are both from before the third member joined.
func TestDisksThatAreAllOldSayThatOneMustBeToldToAnswer(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		backup := a.Backup()
		joiner := c.Join(a)
		c.Converge()
		c.Partition(joiner)
		for _, m := range []*sim.Member{a, b} {
			m.Restore(backup)
		}
		a.Start()
		b.Start()
		staysSilent(c, 10, a, b)
		check(c, saysOfItsWait(a, "start one of them once with --accept-stale-data"), "it says %v", a.Status().Conditions)
		c.Heal()
		c.Converge()
	})
}

func TestAFullDiskRemembersThatItsMemberMustNotAnswer(t *testing.T) {
	t.Parallel()
	for name, fallBehind := range map[string]func(c *sim.Cluster, m *sim.Member){
		"its disk is old": func(c *sim.Cluster, m *sim.Member) { rolledBack(c, m) },
		"it has expired":  func(c *sim.Cluster, m *sim.Member) { deleteBehindTheirBacks(c, m) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
				a := c.Members[0]
				fallBehind(c, a)
				c.Rounds(10)
				a.Disk.SetCapacity(1)
				c.Rounds(2)
				c.Heal()
				c.Await("it to stop answering", sim.ConvergeRounds, func() bool { return !a.Node().Ready() })
				c.Rounds(1)
				c.Partition(a)
				a.PowerCut()
				a.Start()
				staysSilent(c, 10, a)

				a.Disk.Mend()
				c.Heal()
				c.Converge()
			})
		})
	}
}

// It gave up its marker to remember the wait, and a start that finds none would wait again.
func TestADiskThatWasFullWhileItWaitedIsTrustedOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		session := rolledBack(c, a)
		c.Rounds(3)
		a.Disk.SetCapacity(1)
		_, err := tryRead(c, a, session)
		wantError(c, "the pinned client's read", err, node.ErrSyncing)
		a.Disk.Mend()
		c.Heal()
		c.Converge()
		c.Rounds(2)
		c.Partition(a)
		a.PowerCut()
		a.Start()
		a.Want(wagon, "before the rollback")
	})
}

// installCopy gives a member a copy of a founder's folder, as on a machine that is new or has been rebuilt.
func installCopy(c *sim.Cluster, m *sim.Member) {
	m.Wipe()
	c.Must(datadir.Found(m.Disk.FS(), sim.DataDir))
	m.RollBack(m.Disk.Image().Copied())
}

func TestACopyOfAFoundingFolderCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "cracked wheel", causal.Context{})
		c.Converge()
		installCopy(c, a)
		c.Partition(a)
		for range 2 {
			a.PowerCut()
			a.Start()
			staysSilent(c, 10, a)
		}
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

func TestFoundersThatAreAllInstalledFromCopiesBeginByThemselves(t *testing.T) {
	t.Parallel()
	for _, members := range []int{1, 2, 3, 12} {
		sim.Run(t, sim.Config{Members: members}, func(c *sim.Cluster) {
			for _, m := range c.Members {
				installCopy(c, m)
			}
			for _, m := range c.Members {
				m.Start()
			}
			l := load{c: c}
			l.run("all to be ready", sim.ConvergeRounds, every(c.Members, func(m *sim.Member) bool { return m.Node().Ready() }))
			c.Converge()
			l.wantAt(c.Members[0])
		})
	}
}

// Members that are waiting expire nobody, so this is the guide's way out.
func TestFoundersBeginWithoutOneThatNeverStartsOnceItIsRemoved(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, absent := abc(c)
		for _, m := range c.Members {
			installCopy(c, m)
		}
		a.Start()
		b.Start()
		staysSilent(c, sim.ConvergeRounds, a, b)
		a.Options.AcceptStaleData = true
		restart(c, a)
		c.Await("the one to be ready", 5, a.Node().Ready)
		c.Await("the removal", 3, remove(c, a, absent, true))
		c.Await("the other to follow", 10, b.Node().Ready)
	})
}

// Its peer's records show that this is no first start, and both have forgotten the member that joined.
func TestACopyOfAFoundingFolderDoesNotBeginAClusterThatHasRecords(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		b.Put(wagon, "x", causal.Context{})
		backup := b.Backup()
		c.Join(a)
		c.Converge()
		c.Partition(a, b)
		installCopy(c, a)
		b.Restore(backup)
		a.Start()
		b.Start()
		staysSilent(c, sim.ConvergeRounds, a, b)
	})
}

// rebuildSoleFounder grows a cluster of one, and then starts its founder on a copy of its founding folder.
func rebuildSoleFounder(c *sim.Cluster, cutOff bool) *sim.Member {
	a := c.Members[0]
	a.Put(wagon, "x", causal.Context{})
	c.Join(a)
	c.Converge()
	if installCopy(c, a); cutOff {
		c.Partition(a)
	}
	a.Start()
	return a
}

// showsOnly checks that a member shows a value whenever it answers.
func showsOnly(c *sim.Cluster, m *sim.Member, value string) {
	always(c, sim.ConvergeRounds, func(ready *sim.Member) {
		if ready == m {
			check(c, slices.Equal(m.Values(wagon), []string{value}), "it answered from an old disk")
		}
	})
}

func TestASoleFounderThatIsRebuiltGivesLaterMembersTimeToCall(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		showsOnly(c, rebuildSoleFounder(c, false), "x")
		c.Converge()
	})
}

func TestAFoundingFolderDoesNotAnswerAfterACopyOfItHasServed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		a.Wipe() // its disk stands for the copy, and the folder that follows for the original
		c.Must(datadir.Found(a.Disk.FS(), sim.DataDir))
		c.Partition(a)
		a.Start()
		showsOnly(c, a, "x")
		c.Heal()
		c.Converge()
	})
}

func TestFoundersThatAreRebuiltFromFoldersWithNoDateBeginNoCluster(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", causal.Context{})
		c.Join(a)
		c.Converge()
		a.Wipe()
		a.SetWallClock(72 * time.Hour)
		c.Must(errors.Join(disk.MakeDir(a.Disk.FS(), sim.DataDir), nodestate.New(a.Disk.FS(), sim.DataDir, nodestate.State{}).Save()))
		c.Partition(a)
		a.Start()
		showsOnly(c, a, "x")
		c.Heal()
		c.Converge()
	})
}

// servedNote returns the path of the note beside a member's data folder.
func servedNote(c *sim.Cluster, m *sim.Member) string {
	files := m.Disk.FS()
	names, err := files.List(files.PathDir(sim.DataDir))
	c.Must(err)
	i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "served-") })
	return files.PathJoin(files.PathDir(sim.DataDir), names[i])
}

// An operator tries one image of the volume, and then a later one, which is still old.
func TestAVolumeThatIsRolledBackTwiceDoesNotAnswerWhileCutOff(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		images := []sim.Image{a.Disk.Image()}
		c.Rounds(300)
		images = append(images, a.Disk.Image())
		a.Put(wagon, "x", causal.Context{})
		c.Converge()
		c.Partition(a)
		for _, image := range images {
			c.Must(a.Stop())
			note := servedNote(c, a)
			a.RollBack(image)
			c.Must(a.Disk.FS().Rename(servedNote(c, a), note))
			a.Start()
			staysSilent(c, 10, a)
		}
		c.Heal()
		c.Converge()
		a.Want(wagon, "x")
		c.Partition(a)
		restart(c, a)
		a.Want(wagon, "x")
	})
}

// The data folder is a volume of its own, so the folder above it stays as it was.
func TestAVolumeThatIsRolledBackDoesNotAnswerWhileCutOff(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*sim.Cluster, *sim.Member){
		"after a stop":                    func(c *sim.Cluster, m *sim.Member) { c.Must(m.Stop()) },
		"after 60 rounds and a power cut": func(c *sim.Cluster, m *sim.Member) { c.Rounds(60); m.PowerCut() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a := c.Members[0]
				settle(c)
				old := a.Disk.Image()
				a.Put(wagon, "x", causal.Context{})
				c.Converge()
				end(c, a)
				note := servedNote(c, a)
				a.RollBack(old)
				c.Must(a.Disk.FS().Rename(servedNote(c, a), note))
				c.Partition(a)
				for range 2 {
					a.Start()
					staysSilent(c, 10, a)
					a.PowerCut()
				}
				c.Heal()
				a.Start()
				c.Converge()
				a.Want(wagon, "x")
			})
		})
	}
}

// Each of these disks is, byte for byte, one that must answer with no link: after a restart, or at a cluster's first start.
// So it answers a client that has no session. What must hold is that a session stops it, as the first peer does, and that no write is lost.
func TestADiskThatGoesBackWithNoTraceIsStoppedByASessionOrAPeerAndLosesNoWrite(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		members int
		prepare func(*sim.Cluster, *sim.Member) (goBack func())
	}{
		"an image": {3, func(_ *sim.Cluster, m *sim.Member) func() {
			old := m.Disk.Image()
			return func() { m.RollBack(old) }
		}},
		"a disk that only pretended to sync": {3, func(_ *sim.Cluster, m *sim.Member) func() {
			pretendToSync(m)
			return func() { m.PowerCut(); m.Disk.Mend() }
		}},
		"the founding folder of a cluster on one machine": {3, func(c *sim.Cluster, m *sim.Member) func() {
			return func() { m.Wipe(); c.Must(datadir.FoundLocal(m.Disk.FS(), sim.DataDir)) }
		}},
		"every founder is rebuilt": {1, func(c *sim.Cluster, m *sim.Member) func() {
			c.Join(m)
			return func() { installCopy(c, m) }
		}},
	} {
		for _, stoppedBy := range []string{"a session", "a peer"} {
			t.Run(name+", "+stoppedBy, func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: scene.members}, func(c *sim.Cluster) {
					a := c.Members[0]
					settle(c)
					goBack := scene.prepare(c, a)
					a.Put(wagon, "before", causal.Context{})
					_, session, err := a.Node().Get(c.T.Context(), replica.Session{}, wagon)
					c.Must(err)
					c.Converge()
					goBack()
					c.Partition(a)
					a.Start()
					c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
					a.Put(wagon, "after", causal.Context{})
					if stoppedBy == "a session" {
						_, err = tryRead(c, a, session)
						wantError(c, "the pinned client's read", err, node.ErrSyncing)
						check(c, !a.Node().Ready(), "it goes on answering")
					}
					c.Heal()
					c.Converge()
					a.Want(wagon, "before", "after")
				})
			})
		}
	}
}

func TestAStartWaitsForNeighboursWhoseCallsHaveConnected(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		seen := a.Put(wagon, "fit", causal.Context{})
		settle(c)
		old := a.Disk.Image()
		a.Put(wagon, "cracked wheel", seen)
		settle(c)
		for _, peer := range c.Members[1:] {
			c.Net.Shape(a, peer, 350*time.Millisecond, 0) // as by satellite
		}
		a.RollBack(old)
		a.Start()
		showsOnly(c, a, "cracked wheel")
		c.Converge()
	})
}

// The member has made no edit, and nothing is trimmed, so only its last report shows the rollback.
func TestPeersThatHaveRestartedStillExposeARollback(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(c *sim.Cluster){
		"stopped": func(c *sim.Cluster) {
			for _, m := range c.Up() {
				c.Must(m.Stop())
			}
		},
		"lost power": func(c *sim.Cluster) {
			c.Rounds(6)
			for _, m := range c.Up() {
				m.PowerCut()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, reader, away := abc(c)
				settle(c)
				c.Must(away.Stop())
				old := reader.Disk.Image()
				fill(a, 0, 1000)
				c.Converge()
				c.Rounds(2)
				stop(c)
				a.Start()
				reader.RollBack(old)
				reader.Start()
				_, err := tryRead(c, reader, replica.Session{})
				wantError(c, "its first read", err, node.ErrSyncing)
			})
		})
	}
}

func TestARefillUnderAClockThatIsBehindForgivesTheLostDisksSessionsAndNoLaterOne(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", causal.Context{})
		inADrawer, _ := tryRead(c, a, replica.Session{})
		settle(c)
		a.Wipe()
		a.SetWallClock(-24 * time.Hour)
		a.Start()
		settle(c)
		c.Rounds(1)
		refilled := a.Disk.Image()
		a.Put("later", "x", causal.Context{})
		later, _ := tryRead(c, a, replica.Session{})

		c.Partition(a)
		a.RollBack(refilled)
		a.Start()
		_, err := tryRead(c, a, inADrawer)
		wantError(c, "the old tablet's read", err, replica.ErrSessionLost)
		_, err = tryRead(c, a, later)
		wantError(c, "a read that shows a new loss", err, node.ErrSyncing)
	})
}

// The refilled disk has heard from the heir before that had the write, and the holder never tells of it.
func TestARefilledDiskWaitsForAWriteThatChangesHandsMeanwhile(t *testing.T) {
	t.Parallel()
	for name, drop := range map[string]func(c *sim.Cluster, m, holder, other *sim.Member){
		"its holder is removed": func(c *sim.Cluster, _, holder, other *sim.Member) { remove(c, other, holder, true)() },
		"its holder loses its disk": func(c *sim.Cluster, m, holder, other *sim.Member) {
			holder.Wipe()
			c.Heal()
			c.Partition(m, holder, other)
			holder.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, holder, heir := abc(c)
				loseAllButOneCopy(c, a, holder)
				staysSilent(c, sim.ConvergeRounds, a)
				c.Partition(holder, heir)
				c.Net.Mend(holder, heir)
				c.Converge(holder, heir)
				drop(c, a, holder, c.Members[3])
				staysSilent(c, sim.ConvergeRounds, a)
				c.Heal()
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
				a.Want(wagon, "cracked wheel")
			})
		})
	}
}

func TestARefilledDiskWaitsForTheHeirOfAMemberThatItNeverKnew(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, heir, other := abc(c)
		holder := c.Join(heir)
		for i := range 20 {
			heir.Put(fmt.Sprint("photo/", i), incompressible(80_000), causal.Context{})
		}
		loseAllButOneCopy(c, a, holder)
		c.Net.Cut(a, other)
		c.Net.Shape(a, heir, time.Millisecond, 60_000) // so that the heir's report comes, and the roster does not
		c.Await("the heir's report", sim.ConvergeRounds, func() bool { return saysOfItsWait(a, "catch up with b") })
		check(c, a.Status().Members == 3, "it knows of the holder")
		c.Heal()
		c.Partition(heir, holder)
		c.Partition(a)
		c.Converge(heir, holder)
		holder.Wipe()
		remove(c, other, holder, true)()
		c.Net.Mend(a, other)
		staysSilent(c, 3*sim.ConvergeRounds, a)
		check(c, saysOfItsWait(a, "yet to hear from b, and is level with all the rest"), "it says %v", a.Status().Conditions)
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

func TestASoleFounderThatIsRebuiltGivesSlowCallsTimeToBringAClock(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 2*time.Second; wait += 400 * time.Millisecond {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			a.Put(wagon, "x", causal.Context{})
			later := c.Join(a)
			c.Converge()
			c.Net.Shape(a, later, 800*time.Millisecond, 0) // nearly the slowest on which a call connects
			installCopy(c, a)
			c.Sleep(time.Minute + wait)
			a.Start()
			showsOnly(c, a, "x")
			c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		})
	}
}

// The later member cannot call it, so only the folder's age shows that this is no first start.
func TestAnOutdatedCopyOfAFoundingFolderBeginsNoClusterUntilItIsToldTo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		c.Members[0].SetWallClock(25 * time.Hour)
		a := rebuildSoleFounder(c, true)
		staysSilent(c, sim.ConvergeRounds, a)
		check(c, saysOfItsWait(a, "start it once with --accept-stale-data"), "it says %v", a.Status().Conditions)
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		a.Want(wagon, "x")
	})
}

// restoreBehindALease restores a member without edits that the holder's reports leave out, since it made them after it began
// to send a snapshot. Others' edits make up the count.
func restoreBehindALease(c *sim.Cluster) (a, holder *sim.Member) {
	a, holder, slow := abc(c)
	other := c.Members[3]
	fill(holder, 0, 3000)
	settle(c)
	slow.Wipe()
	c.Partition(slow)
	c.Partition(other)
	c.Net.Mend(slow, holder)
	slow.Start()
	c.Rounds(5)
	fill(holder, 3000, 2000)
	holder.Put(wagon, "cracked wheel", causal.Context{})
	fill(other, 5000, 5000)
	c.Converge(a, holder)
	a.Want(wagon, "cracked wheel")

	a.Restore(other.Backup())
	c.Net.Mend(a, other)
	c.Net.Mend(a, slow)
	return a, holder
}

func TestARefilledDiskWaitsForWhatAMemberHasMadeWhileItSendsASnapshot(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, RepairRate: 16 << 10}, func(c *sim.Cluster) {
		a, _ := restoreBehindALease(c)
		a.Start()
		showsOnly(c, a, "cracked wheel")
		c.Await("it to be ready", 200, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

// The line is slow, so that the holder's reports come before its edits even if those are pushed.
func TestARefilledDiskWaitsForTheEditsOfALeaseHolderOnASlowLine(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, RepairRate: 16 << 10}, func(c *sim.Cluster) {
		a, holder := restoreBehindALease(c)
		c.Net.Shape(a, holder, sim.Delay, 48<<10)
		a.Start()
		showsOnly(c, a, "cracked wheel")
		c.Await("it to be ready", 200, a.Node().Ready)
		a.Want(wagon, "cracked wheel")
	})
}

func TestAFullDiskRemembersARemovalOrARevocationThatItCannotSave(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		declare func(c *sim.Cluster, at, full *sim.Member)
		heard   func(*node.Node) bool
	}{
		"a removal": {func(c *sim.Cluster, at, full *sim.Member) { remove(c, at, full, true)() }, (*node.Node).Withdrawn},
		"a revocation": {
			func(c *sim.Cluster, at, _ *sim.Member) { c.Must(at.Node().Revoke(c.T.Context(), "stolen")) },
			func(n *node.Node) bool { return n.Revoked("stolen") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, full, _ := abc(c)
				settle(c)
				c.Partition(full)
				scene.declare(c, a, full)
				c.Rounds(10)
				full.Disk.SetCapacity(1)
				c.Rounds(2)
				c.Heal()
				c.Await("it to hear", sim.ConvergeRounds, func() bool { return scene.heard(full.Node()) })
				c.Rounds(1)
				c.Partition(full)
				full.PowerCut()
				full.Start()
				_, err := tryRead(c, full, replica.Session{})
				check(c, err != nil || scene.heard(full.Node()), "it has forgotten, and serves records")
			})
		})
	}
}

func TestTheOverrideExcusesNothingThatHappensAfterItsStart(t *testing.T) {
	t.Parallel()
	refuse := func(c *sim.Cluster, a, b *sim.Member, beforeHealing func()) {
		c.Partition(a)
		b.Delete(wagon, b.Get(wagon).Context)
		expire(c, a, b, c.Members[2])
		c.Rounds(10)
		beforeHealing()
		c.Heal()
		for end := time.Now().Add(sim.ConvergeRounds * c.Config.Round); a.Node().Ready(); c.Sleep(time.Millisecond) {
			check(c, time.Now().Before(end), "it was not refused")
		}
		c.Partition(a)
		c.Rounds(2)
	}
	for name, story := range map[string]func(c *sim.Cluster, a, b *sim.Member){
		"a removal": func(c *sim.Cluster, a, b *sim.Member) {
			c.Await("the removal", sim.ConvergeRounds, remove(c, b, a, false))
			c.Await("it to serve no records", sim.ConvergeRounds, a.Node().Withdrawn)
		},
		"a snapshot of its memory": func(c *sim.Cluster, a, b *sim.Member) {
			_, err := tryRead(c, a, resumed(c, a, b))
			wantError(c, "a read in the session of its other life", err, node.ErrSyncing)
			c.Partition(a)
			staysSilent(c, 5, a)
		},
		"a refusal, and then reads that fail": func(c *sim.Cluster, a, b *sim.Member) {
			refuse(c, a, b, func() {})
			end := a.Disk.FailReads(sim.EveryRead)
			a.Node().Scrub()
			c.Rounds(2)
			end()
			staysSilent(c, sim.ConvergeRounds, a)
		},
		"a refusal, and then a gap in time that reopens it": func(c *sim.Cluster, a, b *sim.Member) {
			before, release := a.Node().Replica(), func() {}
			refuse(c, a, b, func() { // which leaves an edit unwritten
				release = a.Disk.HangSyncs(".log")
				for _, key := range []string{"written", "unwritten"} {
					go func() { _, _ = tryWrite(c, a, key) }()
					c.Sleep(10 * sim.SyncTime)
				}
			})
			a.SuspendUnseen(time.Hour)
			release()
			c.Await("another incarnation", sim.ConvergeRounds, func() bool { return a.Node().Replica() != before })
			staysSilent(c, sim.ConvergeRounds, a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				retire(c, a)
				a.Backup() // which flushes
				override(c, a)
				b.Put(wagon, "x", causal.Context{})
				settle(c)
				story(c, a, b)
			})
		})
	}
}

func TestAnEmptyDiskIsNotLevelWithTheRestForBeingAsEmptyAsAnother(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, whole := abc(c)
		whole.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(whole)
		a.Wipe()
		b.Wipe()
		a.Start()
		b.Start()
		staysSilent(c, sim.ConvergeRounds, a, b)
		check(c, saysOfItsWait(a, "yet to hear from c") && !saysOfItsWait(a, "level with all the rest"), "it says %v", a.Status().Conditions)
	})
}

func TestAFoundingFolderIsNotLevelWithTheRestForBeingAsEmptyAsAnother(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, whole := abc(c)
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		c.Partition(whole)
		installCopy(c, a)
		installCopy(c, b)
		a.Start()
		b.Start()
		staysSilent(c, sim.ConvergeRounds, a, b)
		check(c, saysOfItsWait(a, "yet to hear from c, and cannot tell whether the cluster has begun"), "it says %v", a.Status().Conditions)
	})
}

// The holder's reports from before the write are still on their way when the wait begins, and come one after another.
func TestARefilledDiskTakesNoQueuedReportForAFreshOne(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, holder, relay := abc(c)
		seen := a.Put(wagon, "fit", causal.Context{})
		settle(c)
		c.Net.Cut(a, relay)
		c.Net.SetProxied(holder, true)
		c.Net.SetProxied(relay, true)
		const queueRounds = 30
		for half := range time.Duration(2 * queueRounds) { // slowly, so that the line never falls silent
			c.Net.Shape(holder, relay, half*c.Config.Round/2, 0)
			c.Rounds(1)
		}
		a.Put(wagon, "cracked wheel", seen)
		c.Converge(a, holder)
		a.Wipe()
		c.Net.Cut(a, holder)
		c.Net.Mend(a, relay)
		a.Start()
		c.Await("it to be ready", 4*queueRounds+sim.ConvergeRounds, a.Node().Ready) // a route, a subscription, its report and the echo
		check(c, slices.Equal(a.Values(wagon), []string{"cracked wheel"}), "it answered without its write")
	})
}

// The full member cannot take the admission, so to it the new one is a stranger.
func TestAMemberJoinsWhileAnothersDiskIsFull(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, full := c.Members[0], c.Members[1]
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		full.Disk.SetCapacity(full.Disk.Used())
		wantError(c, "the first write to fail", fillUntilRefused(c, full), replica.ErrDiskFull)
		c.Rounds(10)
		joined := c.Join(a)
		c.Await("it to be ready", sim.ConvergeRounds, joined.Node().Ready)
		check(c, !full.Clock().CoversAll(a.Clock()), "the admission has reached the full disk")
	})
}

// Cut off, the member cannot know of the first attempt. Once a peer has brought that back, a retry must write nothing.
func TestARetryOnADiskThatOnlyPretendedToSyncWritesNothingOnceAPeerIsInReach(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		pretendToSync(a)
		first, err := keyedWrite(c, a, "17", []byte("x"))
		c.Must(err)
		c.Converge()
		a.PowerCut()
		a.Disk.Mend()
		a.Start()
		c.Converge()
		again, err := keyedWrite(c, a, "17", []byte("x"))
		check(c, err != nil || again[0].Dot == first[0].Dot, "it wrote again")
		a.Want("job/17", "x")
	})
}
