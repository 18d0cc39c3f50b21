package stories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

func largestSegment(m *sim.Member) sim.File {
	return m.Disk.Files("/" + replica.LogDir + "/window/")[0]
}

func TestADamagedLogGoesOnceAllThatItHeldHasComeFromPeers(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) {
		a := c.Members[0]
		fill(a, 0, 100)
		c.Converge()
		c.Must(a.Stop())
		loseMidLog(c, a)
		a.Start()
		check(c, len(a.Disk.Files("salvage-")) > 0, "the log was not set aside")
		c.Converge()
		c.Await("the log to go", 2, func() bool { return len(a.Disk.Files("salvage-")) == 0 && !has(a, "log_unreadable") })
		check(c, len(a.Items()) == 100, "%d of 100 records are left", len(a.Items()))
	})
}

func TestADamagedLogGivesBackEditsWhoseAuthorHasLostThem(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		c.Partition(other)
		fill(a, 0, 100)
		b.Put(wagon, "x", causal.Context{})
		c.Converge(a, b)
		c.Must(a.Stop())
		b.Wipe()
		loseMidLog(c, a)
		c.Heal()
		a.Start()
		b.Start()
		c.Await("the write", 2*sim.ConvergeRounds, func() bool { return other.Node().Ready() && len(other.Values(wagon)) > 0 })
	})
}

func TestLogDamageThatTheStoreMakesGoodStopsNothing(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"found by a start": true, "found by a scrub": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				c.Partition(a)
				fill(a, 0, 100)
				if restart { // which flushes the store
					c.Must(a.Stop())
					a.Start()
				}
				for _, stream := range logStreams {
					segment := a.Disk.Files(stream)[0]
					a.Disk.Unreadable(segment.Path, segment.Size/2)
					a.Disk.Flip(segment.Path, segment.Size-9)
					a.Disk.Flip(segment.Path, segment.Size-10) // one bit would be mended
				}
				if !restart {
					c.Must(a.Node().Replica().Log().Scrub(c.T.Context(), func(int) {}))
					c.Rounds(1)
				}
				a.PowerCut()
				a.Start()
				check(c, len(a.Items()) == 100 && has(a, "log_damaged"), "it has %d of 100 records, or does not say what it found", len(a.Items()))

				c.Heal()
				settle(c)
				check(c, len(b.Items()) == 100 && len(a.Disk.Files("salvage-")) == 0, "%d of 100 edits have spread", len(b.Items()))
				c.Await("the damage to leave the log", 10, func() bool { return !has(a, "log_damaged") })
			})
		})
	}
}

func TestAHungLogSyncCostsOnlyTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put(wagon, "x", causal.Context{})
		c.Converge()
		release := a.Disk.HangSyncs("/" + replica.LogDir + "/")
		ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
		defer cancel()
		_, _, err := a.Node().Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{{Key: "unsure", Value: []byte("x")}}})
		wantError(c, "the write", err, replica.ErrOutcomeUnknown)
		fill(b, 0, 100)
		c.Rounds(60)
		c.Converge(b, other)
		a.Want(wagon, "x")
		b.Want("unsure")

		release()
		c.Converge()
		b.Want("unsure", "x")
		check(c, !slices.ContainsFunc(c.Members, func(m *sim.Member) bool { return m.Status().FullResyncs > 0 }), "somebody was resynced")
	})
}

func TestOneBadCopyOfTheLogCostsACutOffDepotNothing(t *testing.T) {
	t.Parallel()
	const written = 1000
	removes := func(chosen func([]sim.File) sim.File) func(*sim.Member, []sim.File) {
		return func(m *sim.Member, files []sim.File) { _ = m.Disk.FS().Remove(chosen(files).Path) }
	}
	for name, spoil := range map[string]func(*sim.Member, []sim.File){
		"a flipped bit":           func(m *sim.Member, f []sim.File) { m.Disk.Flip(f[1].Path, f[1].Size/2) },
		"an unreadable sector":    func(m *sim.Member, f []sim.File) { m.Disk.Unreadable(f[0].Path, f[0].Size/10) },
		"its last block":          func(m *sim.Member, f []sim.File) { m.Disk.Flip(f[len(f)-1].Path, f[len(f)-1].Size-3) },
		"the newest file is gone": removes(func(f []sim.File) sim.File { return f[len(f)-1] }),
		"an earlier file is gone": removes(func(f []sim.File) sim.File { return f[len(f)-2] }),
	} {
		for i, stream := range logStreams {
			t.Run(name+" in "+path.Base(stream), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: 1 << 20}, func(c *sim.Cluster) {
					a, b, _ := abc(c)
					settle(c)
					c.Partition(a)
					fill(a, 0, written)
					first, err := keyedWrite(c, a, "17", []byte("x"))
					c.Must(err)
					c.Rounds(3)
					a.PowerCut()
					spoil(a, inOrder(a.Disk.Files(stream)))
					a.Start()
					again, err := keyedWrite(c, a, "17", []byte("x"))
					check(c, err == nil && again[0].Dot == first[0].Dot, "the retry is answered %v, %v", again, err)
					check(c, len(a.Items()) == written+1 && !has(a, "log_damaged"), "it has %d records", len(a.Items()))

					// Only the copy that was damaged is left to carry them.
					scrub(c, a)
					a.PowerCut()
					for _, f := range a.Disk.Files(logStreams[1-i]) {
						a.Disk.Flip(f.Path, 40)
					}
					a.Start()
					c.Heal()
					c.Converge()
					check(c, len(b.Items()) == written+1 && total(c.Members, recordsRead) == 0, "no replay has brought them")
				})
			})
		}
	}
}

func inOrder(files []sim.File) []sim.File {
	slices.SortFunc(files, func(f, g sim.File) int { return strings.Compare(f.Path, g.Path) })
	return files
}

func TestWhatFollowsAnEditThatHasLostBothCopiesIsKeptAsideAndNamed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		c.Partition(a)
		fill(a, 0, 100)
		lost := noise()
		a.Write(replica.Op{Key: "lost", Value: lost})
		fill(a, 100, 900)
		c.Must(a.Stop())
		loseEntryWith(c, a, lost[:32])
		a.Start()
		check(c, !a.Node().Ready() && has(a, "stale_disk"), "it does not say so")
		c.Heal()
		for range 2 {
			c.Await("it to say what is missing", sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
			settle(c)
			check(c, len(b.Items()) == 100, "%d edits came back, want the 100 before the lost one", len(b.Items()))
			status := a.Status()
			said := status.Conditions[slices.IndexFunc(status.Conditions, func(c health.Condition) bool { return c.Code == "log_unreadable" })]
			named := strings.Contains(said.Problem, "901 edits") && strings.Contains(said.Problem, "salvage-0000")
			check(c, named && strings.Contains(said.Action, "depot salvage"), "it says %v", said)
			// A peer's report leaves out what is stable, so after a start the first 100 count too until the watermark is known.
			c.Await("it to count 901 unsent edits", 3, func() bool {
				unsent := a.Status().UnsentEdits
				check(c, (unsent == 901 || unsent == 1001) && !mayGo(a), "it counts %d unsent edits", unsent)
				return unsent == 901
			})
			restart(c, a)
		}

		kept, err := wal.OpenQuarantined(a.Disk.FS(), sim.DataDir+"/salvage-0000", a.ID)
		c.Must(err)
		readable := 0
		for e, err := range kept.Entries() {
			c.Must(err)
			readable += e.Edits
		}
		check(c, readable == 1000, "the folder has %d of the other 1,000 edits", readable)
		c.Must(a.Disk.FS().RemoveAll(kept.Dir))
		c.Await("the condition to end", 3, func() bool { return a.Node().Ready() && !has(a, "log_unreadable") && mayGo(a) })
	})
}

func TestWhatWasKeptAsideIsDeliveredWhenTheLostEditTurnsUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, holder, other := abc(c)
		settle(c)
		isolate(c, other)
		lost := noise()
		a.Write(replica.Op{Key: "lost", Value: lost})
		c.Converge(a, holder)
		isolate(c, holder)
		written := a.Put(wagon, "x", causal.Context{})
		a.PowerCut()
		loseEntryWith(c, a, lost[:32])
		c.Net.Mend(a, other)
		a.Start()
		override(c, a)
		c.Await("it to answer without them", sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
		a.Want(wagon)

		c.Heal()
		c.Await("the folder to go", sim.ConvergeRounds, func() bool { return len(a.Disk.Files("salvage-")) == 0 })
		c.Converge()
		check(c, other.Get(wagon).Siblings[0].Dot == written.Mark.Dot && !has(a, "log_unreadable"), "it has not come as itself")
	})
}

func TestDamageToTheLastWriteIsNeverTakenForATornTail(t *testing.T) {
	t.Parallel()
	stops := map[string]func(*sim.Cluster, *sim.Member){
		"stopped":    func(c *sim.Cluster, m *sim.Member) { c.Must(m.Stop()) },
		"killed":     func(_ *sim.Cluster, m *sim.Member) { m.PowerCutKeeping(100) },
		"lost power": func(c *sim.Cluster, m *sim.Member) { c.Rounds(3); m.PowerCut() },
	}
	for name, stop := range stops {
		for _, fault := range []string{"flipped", "unreadable", "lost", "misdirected"} {
			for _, streams := range [][]string{logStreams[:1], logStreams[1:], logStreams} {
				t.Run(fmt.Sprint(name, " and ", fault, " in ", streams), func(t *testing.T) {
					sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) { damageTheLastWrite(c, stop, fault, streams) })
				})
			}
		}
	}
}

func damageTheLastWrite(c *sim.Cluster, stop func(*sim.Cluster, *sim.Member), fault string, streams []string) {
	a := c.Members[0]
	c.Partition(a)
	fill(a, 0, 20)
	for _, stream := range streams {
		if fault == "lost" {
			a.Disk.LoseWriteAt(sim.On("write", stream))
		} else if fault == "misdirected" {
			a.Disk.MisdirectWriteAt(sim.On("write", stream), a.Disk.Files(stream)[0].Path, 0)
		}
	}
	a.Put(wagon, "x", causal.Context{})
	stop(c, a)
	for _, stream := range streams {
		if last := a.Disk.Files(stream)[0]; fault == "flipped" {
			a.Disk.Flip(last.Path, last.Size-3)
			a.Disk.Flip(last.Path, last.Size-4) // one bit would be mended
		} else if fault == "unreadable" {
			a.Disk.Unreadable(last.Path, last.Size-9)
		}
	}
	a.Start()
	c.Rounds(3)
	if len(streams) == 1 {
		a.Want(wagon, "x")
		check(c, len(a.Items()) == 21, "it has %d of 21 records", len(a.Items()))
		return
	}
	check(c, !a.Node().Ready() && has(a, "stale_disk"), "it answers without an acknowledged write")
	c.Heal()
	c.Await("it to say that a write is lost", sim.ConvergeRounds, func() bool { return has(a, "log_unreadable") })
}

func TestWritesThatAreLostWithMissingLogFilesAreNamed(t *testing.T) {
	t.Parallel()
	const written = 1000
	for name, chosen := range map[string]func(segments []sim.File) []sim.File{
		"the newest file": func(s []sim.File) []sim.File { return s[len(s)-1:] },
		"an earlier file": func(s []sim.File) []sim.File { return s[len(s)-2:][:1] },
		"the oldest file": func(s []sim.File) []sim.File { return s[:1] },
		"every file":      func(s []sim.File) []sim.File { return s },
	} {
		for _, streams := range [][]string{logStreams[:1], logStreams[1:], logStreams} {
			for _, spread := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " of ", streams, ", of which a peer has a copy: ", spread), func(t *testing.T) {
					sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: 1 << 20}, func(c *sim.Cluster) {
						a, b, other := abc(c)
						if c.Partition(other); !spread { // so that the log is not trimmed
							c.Partition(a)
						}
						fill(a, 0, written)
						c.Rounds(3)
						c.Must(a.Stop())
						for _, stream := range streams {
							for _, f := range chosen(inOrder(a.Disk.Files(stream))) {
								c.Must(a.Disk.FS().Remove(f.Path))
							}
						}
						a.Start()
						c.Heal()
						for range 2 {
							c.Rounds(sim.ConvergeRounds)
							c.Converge()
							lost, safe := written-len(b.Items()), spread || len(streams) == 1
							check(c, (lost == 0) == safe && has(a, "log_unreadable") != safe, "%d writes are lost", lost)
							restart(c, a)
						}
					})
				})
			}
		}
	}
}

// The work has own and others' edits, keyed writes, rolls, flushes and drops. So do the starts that follow.
func TestAPowerCutAtAnyPointBetweenTheLogsAndTheStoreLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it plays some hundreds of clusters")
	}
	for _, keep := range []int{0, 50, 100} {
		t.Run(fmt.Sprint(keep, " percent is kept"), func(t *testing.T) {
			t.Parallel()
			for n, cut := 1, true; cut && !t.Failed(); n++ {
				sim.Run(t, sim.Config{Members: 2, LogLimit: wal.LimitMin}, func(c *sim.Cluster) { cut = cutAmongWrites(c, n, keep) })
			}
		})
	}
}

// cutAmongWrites cuts the power at the n-th change to a member's disk, and reports whether there were so many.
func cutAmongWrites(c *sim.Cluster, n, keep int) (cut bool) {
	const writes = 12
	a, b := c.Members[0], c.Members[1]
	c.Converge()
	a.Disk.CutPowerAt(sim.Nth(n, sim.On("", "")), keep)
	value := func(i int) []byte { return []byte(noiseFor(i)) }
	answered := map[int]causal.Dot{}
	for i := 0; i < writes && a.Up(); i++ {
		b.Put(key(i), noiseFor(i), causal.Context{})
		c.Sleep(sim.Delay)
		if n, up := a.Running(); up {
			request := replica.Request{IdempotencyKey: key(i), Ops: []replica.Op{{Key: "job/" + key(i), Value: value(i)}}}
			if results, _, err := n.Write(c.T.Context(), replica.Session{}, request); err == nil && a.Up() {
				answered[i] = results[0].Dot
			}
		}
	}
	if a.Up() {
		return false
	}
	c.Partition(a)
	a.Disk.CutPowerAt(sim.Nth(1+n%40, sim.On("", "")), keep)
	a.Start()
	a.PowerCutKeeping(keep)
	a.Disk.Mend()
	a.Start()
	for i := range writes {
		results, err := keyedWrite(c, a, key(i), value(i))
		check(c, err == nil && (answered[i] == causal.Dot{} || answered[i] == results[0].Dot), "after cut %d, retry %d has %v, %v", n, i, results, err)
	}
	check(c, !has(a, "log_damaged") && len(a.Disk.Files("salvage-")) == 0, "cut %d is taken for damage", n)
	c.Heal()
	c.Converge()
	for i := range writes {
		b.Want("job/"+key(i), string(value(i)))
	}
	return true
}

// noiseFor returns 500 bytes that follow from a number, and do not compress.
func noiseFor(i int) string {
	value := make([]byte, 500)
	_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value) // never fails
	return string(value)
}

func TestAStoreThatIsSetAsideTakesNoEditWithItThatIsPastTheLogsLimit(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		b.Put(wagon, "old", causal.Context{})
		settle(c)
		b.PowerCut()
		a.Put(wagon, "new", a.Get(wagon).Context)
		for i := range 4 {
			fill(a, 250*i, 250)
			restart(c, a)
		}
		a.PowerCut()
		damageStore(c, a)
		a.Start()
		b.Start()
		c.Await("every write to come back", 3*sim.ConvergeRounds, func() bool { return c.Level() && len(b.Items()) == 1001 })
		c.Converge()
		a.Want(wagon, "new")
		c.Await("the logs to go", sim.ConvergeRounds, func() bool { return len(a.Disk.Files("salvage-")) == 0 && a.Status().LogBytes <= tinyLog })
	})
}

// The only other member has expired, so the edits are stable on one disk.
func TestAStoreThatIsSetAsideTakesNoEditWithItThatIsStableAndOnNoOtherDisk(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		away.PowerCut()
		c.Await("the expiry", 100, func() bool { return len(a.Status().Expired) == 1 })
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, b, false))
		b.PowerCut()
		fill(a, 0, 1000)
		settle(c, a)
		c.Rounds(sim.ConvergeRounds)
		a.PowerCut()
		damageStore(c, a)
		a.Start()

		kept, err := wal.OpenQuarantined(a.Disk.FS(), sim.DataDir+"/salvage-0000", a.ID)
		c.Must(err)
		readable := 0
		for e, err := range kept.Entries() {
			c.Must(err)
			readable += e.Edits
		}
		check(c, readable >= 1000, "the log has only %d of them", readable)
	})
}
