package stories

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// These stories are about disks that fail for a moment, and have lost nothing.

func wantNothingGivenUp(c *sim.Cluster, m *sim.Member, records int) {
	c.T.Helper()
	c.Await("the member to be ready", 5, m.Node().Ready)
	scrub(c, m)
	check(c, len(m.Status().Conditions) == 0 && m.Status().Damage.Found == 0, "it has found damage, or says %v", m.Status().Conditions)
	check(c, len(m.Items()) == records, "%d of %d records are left", len(m.Items()), records)
}

func TestReadsThatFailForAMomentCostOnlyTheirRequests(t *testing.T) {
	t.Parallel()
	for name, chosen := range map[string]func(string, int64) bool{
		"all":        sim.EveryRead,
		"the tables": func(path string, _ int64) bool { return strings.HasSuffix(path, disk.TableSuffix) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				end := a.Disk.FailReads(chosen)
				for i := 0; i < stocked; i += 300 {
					_, _, err := a.Node().Get(c.T.Context(), replica.Session{}, key(i))
					wantError(c, "a read", err, disk.ErrReadsFail)
				}
				scrub(c, a)
				c.Rounds(100)
				end()
				wantNothingGivenUp(c, a, stocked)
			})
		})
	}
}

func TestADiskThatFailsSomeOfItsReadsAtRandomIsNotTakenToHaveLostAny(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{5, 33, 60, 90} {
		t.Run(fmt.Sprint(percent, "%"), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				end := a.Disk.FailReads(func(string, int64) bool { return rand.IntN(100) < percent })
				for i := range stocked {
					if _, _, err := a.Node().Get(c.T.Context(), replica.Session{}, key(i)); err != nil {
						wantError(c, "a read", err, disk.ErrReadsFail)
					}
				}
				end()
				wantNothingGivenUp(c, a, stocked)
			})
		})
	}
}

func TestReadsThatFailForAMomentSetNoStoreAside(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*sim.Cluster, *sim.Member){
		"a scrub": func(c *sim.Cluster, m *sim.Member) { m.Node().Scrub() },
		"a lookup of a retired origin": func(c *sim.Cluster, m *sim.Member) {
			_, err := m.Node().Replica().Origins().Whole(nil)
			c.Must(errors.Join(err, m.Node().Replica().Failure())) // it needs no read
		},
		"a start": func(c *sim.Cluster, m *sim.Member) {
			c.Must(m.Stop())
			wantError(c, "the start", m.TryStart(), disk.ErrReadsFail)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				a.Put(wagon, "x", causal.Context{})
				retire(c, a)
				a.Backup() // which flushes
				restart(c, a)
				end := a.Disk.FailReads(sim.EveryRead)
				meanwhile(c, a)
				c.Rounds(5)
				if end(); !a.Up() {
					a.Start()
				}
				wantNothingGivenUp(c, a, 5)
				restart(c, a)
				wantNothingGivenUp(c, a, 5)
			})
		})
	}
}

func TestASectorThatCanBeReadAgainEndsItsHole(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				table := storeFiles(a)[0]
				end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at > table.Size/3 && at < table.Size/2 })
				scrub(c, a)
				check(c, len(refusedKeys(c, a)) > 0, "no key is refused")
				if c.Rounds(100); restarted {
					restart(c, a)
				}
				end()
				c.Await("the holes to end", 3, func() bool { return sound(a) })
				restart(c, a)
				wantNothingGivenUp(c, a, stocked)
			})
		})
	}
}

func TestATableWhoseEndCouldNotBeReadAtAStartComesBack(t *testing.T) {
	t.Parallel()
	for _, restarts := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				table := storeFiles(a)[0]
				erase(a, 0, 10) // in a later table, which must stay the later
				end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at > table.Size-sim.SectorBytes })
				restart(c, a)
				check(c, !sound(a), "no key is refused")
				if c.Rounds(30); restarts > 1 {
					restart(c, a)
				}
				if end(); restarts > 0 {
					restart(c, a)
				}
				c.Await("the holes to end", 3, func() bool { return sound(a) })
				restart(c, a)
				wantNothingGivenUp(c, a, stocked-10)
			})
		})
	}
}

// failSectors makes a stretch of a member's largest table unreadable for a time, and has it find that.
func failSectors(c *sim.Cluster, m *sim.Member) (end func()) {
	m.Backup() // which flushes
	table := storeFiles(m)[0]
	end = m.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at > table.Size/3 && at < table.Size/2 })
	scrub(c, m)
	check(c, !sound(m), "no key is refused")
	return end
}

// The state delta could not tell what to remove in the hole, and no other member has its edits.
func TestASectorThatRecoversAfterAStateDeltaWhoseSenderIsGoneEndsItsHole(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		a.ShedOwnEdits() // or its log would repair the hole at once
		fill(b, stocked, stocked)
		b.ShedOwnEdits()
		end := failSectors(c, a)
		c.Heal()
		c.Await("the other's edits to come", 2*sim.ConvergeRounds, func() bool { return a.Clock().CoversAll(b.Clock()) })
		check(c, a.Status().Repair.StateDeltas > 0 && !sound(a), "the story needs a state delta on the hole")
		b.Wipe()
		end()
		c.Rounds(2 * sim.ConvergeRounds)
		check(c, sound(a), "%d keys are still refused", len(refusedKeys(c, a)))
	})
}

func failBothEndsOfEveryTable(m *sim.Member) {
	for _, f := range storeFiles(m) {
		if strings.HasSuffix(f.Path, disk.TableSuffix) {
			m.Disk.Unreadable(f.Path, 0)
			m.Disk.Unreadable(f.Path, f.Size-1)
		}
	}
}

// Flushes, compactions and the log all need to read or to open files.
func TestWritesGoOnOnceAMomentOfTroubleHasPassed(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*sim.Disk) func(){
		"reads fail":     func(d *sim.Disk) func() { return d.FailReads(sim.EveryRead) },
		"no descriptors": (*sim.Disk).UseUpDescriptors,
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b, away := abc(c)
				c.Partition(away) // so that a's own edits must be kept
				fill(a, 0, 100)
				end := trouble(a.Disk)
				for i := 100; i < 3000; i += 100 {
					fill(b, i, 100)
					c.Rounds(1)
				}
				end()
				check(c, a.Node().Replica().Failure() == nil, "it has failed: %v", a.Node().Replica().Failure())
				c.Heal()
				c.Converge()
				a.Put(wagon, "x", causal.Context{})
				settle(c)
				wantNothingGivenUp(c, a, 3001)
			})
		})
	}
}

func tableWith(c *sim.Cluster, m *sim.Member, text []byte) sim.File {
	c.T.Helper()
	files := storeFiles(m)
	i := slices.IndexFunc(files, func(f sim.File) bool {
		data, _ := disk.ReadFile(m.Disk.FS(), f.Path)
		return bytes.Contains(data, text)
	})
	check(c, i >= 0, "no table of %s has that text", m)
	return files[i]
}

// A member compares this count with what its peer has heard it report.
func TestEditsAreCountedThoughReadsFail(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		const newEdits = 10
		a := c.Members[0]
		retire(c, a)
		c.Partition(a)
		a.Backup() // which flushes
		restart(c, a)
		r := a.Node().Replica()
		clock := r.Clock()
		want := r.Origins().Total(clock)
		for random := range uint64(newEdits) {
			clock[causal.NewOrigin(2, 400*random)] = 1
		}
		defer a.Disk.FailReads(sim.EveryRead)()
		got := r.Origins().Total(clock)
		check(c, got == want+newEdits && r.Failure() == nil, "it counts %d edits of %d (%v)", got, want+newEdits, r.Failure())
	})
}

func TestARequestThatWaitsOutAStartIsToldOfAReadThatFailsMeanwhile(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", causal.Context{})
		c.Partition(a)
		a.Backup() // which flushes
		restart(c, a)
		check(c, !a.Node().Ready(), "it is not waiting for its neighbour")
		answer := make(chan error)
		go func() { _, err := tryRead(c, a, replica.Session{}); answer <- err }()
		time.Sleep(time.Millisecond)
		defer a.Disk.FailReads(sim.EveryRead)()
		wantError(c, "the read", <-answer, disk.ErrReadsFail)
	})
}

// Only the log has the last writes, which shared a sync and are more than is read at once.
// All reads fail for a round, from each of a start's reads of the log in turn.
func TestReadsThatBeginToFailDuringAStartCostTheLogNothing(t *testing.T) {
	t.Parallel()
	const writes = 4
	for _, keptPercent := range []int{0, 100} { // of the note that they were synced
		for good, met := int64(0), true; met && !t.Failed(); good++ {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				a.Disk.Slow(10 * time.Millisecond)
				var writers sync.WaitGroup
				for i := range writes {
					writers.Go(func() { a.Put(key(i), incompressible(70<<10), causal.Context{}) })
					c.Sleep(time.Millisecond)
				}
				writers.Wait()
				a.PowerCutKeeping(keptPercent)

				var reads atomic.Int64
				end := a.Disk.FailReads(func(path string, _ int64) bool {
					if strings.HasSuffix(path, ".log") {
						reads.Add(1)
					}
					return reads.Load() > good
				})
				time.AfterFunc(c.Config.Round, end)
				_ = a.TryStart() // which may fail, or wait
				met = reads.Load() > good
				if c.Rounds(2); !a.Up() {
					a.Start()
				}
				check(c, !c.Said("stored data is damaged"), "it set its log aside when the reads failed after %d", good)
				wantNothingGivenUp(c, a, writes)
			})
		}
	}
}

// The rest of the disk works, so the sector is taken for damaged. It fails from each of a start's reads of the log in turn.
func TestASectorOfTheLogThatFailsOnlyDuringAStartIsNotWrittenOver(t *testing.T) {
	t.Parallel()
	const writes = 4
	for good, met := int64(0), true; met && !t.Failed(); good++ {
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			settle(c)
			c.Partition(a)
			a.Disk.Slow(10 * time.Millisecond)
			var writers sync.WaitGroup
			for i := range writes {
				writers.Go(func() { a.Put(key(i), incompressible(70<<10), causal.Context{}) })
				c.Sleep(time.Millisecond)
			}
			writers.Wait()
			a.PowerCut()

			var reads, sector atomic.Int64
			end := a.Disk.FailReads(func(path string, at int64) bool {
				if !strings.HasSuffix(path, ".log") {
					return false
				} else if reads.Add(1) == good+1 {
					sector.Store(at / sim.SectorBytes)
				}
				return reads.Load() > good && at/sim.SectorBytes == sector.Load()
			})
			a.Start()
			end()
			met = reads.Load() > good
			c.Heal()
			c.Await("every write to leave", 2*sim.ConvergeRounds, func() bool { return len(b.Items()) == writes })
		})
	}
}

func TestALostWriteIsNotTakenForATornOneWhenItsWitnessIsDamaged(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*sim.Disk, string, int64){"a bad sector": (*sim.Disk).Unreadable, "a flipped bit": (*sim.Disk).Flip} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
				a := c.Members[0]
				settle(c)
				c.Partition(a)
				loseNextWrite(a)
				a.Put(wagon, "x", causal.Context{})
				c.Rounds(5)
				a.PowerCut()
				spoil(a.Disk, a.Disk.Files("/synced")[0].Path, 3)
				a.Start()
				c.Rounds(10)
				check(c, !a.Node().Ready(), "it answers without an acknowledged write")
				c.Heal()
				c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
				check(c, has(a, "log_unreadable"), "it does not name the loss")
			})
		})
	}
}

// Only the witness says that the disk has lost the log's last write.
func TestAWitnessThatCannotBeReadForAMomentStillTellsOfALostWrite(t *testing.T) {
	t.Parallel()
	for _, failures := range []int64{1, 20, 30, 45, 60} { // some outlast the rereads of the witness, and end before the next file is read
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a := c.Members[0]
			settle(c)
			c.Partition(a)
			loseNextWrite(a)
			a.Put(wagon, "x", causal.Context{})
			c.Rounds(5)
			a.PowerCut()

			var failed atomic.Int64
			end := a.Disk.FailReads(func(path string, _ int64) bool {
				return (strings.HasSuffix(path, "/synced") || failed.Load() > 0) && failed.Add(1) <= failures
			})
			_ = a.TryStart() // which may fail
			if end(); !a.Up() {
				a.Start()
			}
			c.Rounds(10)
			check(c, failed.Load() > 0 && !a.Node().Ready(), "it answers without an acknowledged write, after %d failed reads", failures)
		})
	}
}

// loseTheEndOfTheLog stops a member that is cut off, takes its last write from both streams of its log, and returns the path of the witness.
func loseTheEndOfTheLog(c *sim.Cluster, a *sim.Member) string {
	settle(c)
	c.Partition(a)
	a.Put("kept", "x", causal.Context{})
	c.Rounds(3)
	short := map[string][]byte{}
	for _, stream := range logStreams {
		path := a.Disk.Files(stream)[0].Path
		data, err := disk.ReadFile(a.Disk.FS(), path)
		c.Must(err)
		short[path] = data
	}
	a.Put(wagon, "x", causal.Context{})
	c.Rounds(5)
	a.PowerCut()
	for path, data := range short {
		c.Must(disk.WriteFile(a.Disk.FS(), path, data))
	}
	return a.Disk.Files("/synced")[0].Path
}

func TestALogThatEndsCleanlyIsNotTrustedBesideADamagedWitness(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		witness := loseTheEndOfTheLog(c, a)
		a.Disk.Flip(witness, 3)
		a.Disk.Flip(witness, a.Disk.Files(witness)[0].Size-3)
		a.Start()
		c.Rounds(10)
		check(c, !a.Node().Ready(), "it answers without an acknowledged write")
		c.Heal()
		c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
		check(c, has(a, "log_unreadable"), "it does not name the loss")
		a.Want("kept", "x")
	})
}

func wantALostEndNoticed(t *testing.T, lose func(files vfs.FS, witness string) error) {
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		witness := loseTheEndOfTheLog(c, a)
		c.Must(lose(a.Disk.FS(), witness))
		a.Start()
		c.Rounds(10)
		check(c, !a.Node().Ready() || len(a.Values(wagon)) > 0, "it answers without an acknowledged write")
	})
}

func TestALogThatHasLostItsEndAndItsWitnessIsNotTrusted(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(vfs.FS, string) error{
		"missing": disk.RemoveAll,
		"zeroed":  func(files vfs.FS, path string) error { return disk.WriteFile(files, path, make([]byte, 32)) },
		"cut short": func(files vfs.FS, path string) error {
			whole, err := disk.ReadFile(files, path)
			return errors.Join(err, disk.WriteFile(files, path, whole[:8]))
		},
	} {
		t.Run(name, func(t *testing.T) { wantALostEndNoticed(t, lose) })
	}
}

func TestALogThatHasLostItsEndAndEverySignOfItsWitnessIsNotTrusted(t *testing.T) {
	t.Parallel()
	wantALostEndNoticed(t, func(files vfs.FS, witness string) error {
		log := files.PathDir(witness)
		names, err := files.List(log)
		for _, name := range names {
			if name != "window" && name != "own" {
				err = errors.Join(err, disk.RemoveAll(files, files.PathJoin(log, name)))
			}
		}
		return err
	})
}

// It cannot write a table to compare them with.
func TestAWriteLeavesADiskThatTakesNoMoreThoughEachOfItsTablesHasABadSector(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*sim.Disk){
		"read-only": func(d *sim.Disk) { d.SetReadOnly(true) },
		"full":      func(d *sim.Disk) { d.SetCapacity(d.Used()) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				a.Put(wagon, "x", causal.Context{})
				settle(c)
				isolate(c, a)
				a.Put("unsent", "x", causal.Context{})
				a.Backup() // which flushes
				c.Must(a.Stop())
				failBothEndsOfEveryTable(a)
				fault(a.Disk)
				c.Heal()
				c.Must(a.TryStart())
				c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Values("unsent")) > 0 })
				b.Want(wagon, "x")
			})
		})
	}
}
