package stories

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

func tryOp(c *sim.Cluster, m *sim.Member, op replica.Op) error {
	_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{op}})
	return err
}

// strand has the first member write while it is cut off, and then sets its folder aside. It returns once that member has refilled.
func strand(c *sim.Cluster, write func(a *sim.Member)) sim.Folder {
	a := c.Members[0]
	settle(c)
	isolate(c, a)
	write(a)
	folder := a.SetAside()
	c.Heal()
	c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
	return folder
}

func wantReport(c *sim.Cluster, got *sim.Salvaged, written, listed int64) {
	c.T.Helper()
	check(c, got.Written == written && got.Listed == listed, "it reports %+v, want %d written and %d listed:\n%.2000s", got.Report, written, listed, fmt.Sprint(got.Lines))
}

// keepLogFromNow has a member keep its later edits, and lose an earlier one from its log. It then cannot rebuild a range by itself.
func keepLogFromNow(c *sim.Cluster, m *sim.Member) {
	m.Delete(wagon, m.Put(wagon, "x", causal.Context{}))
	forgetLogs(c, m)
	m.Options.KeepChanges = time.Hour
	restart(c, m)
	c.Converge()
}

// One bit costs a cut-off depot a block of its store, and its edits are only there and in its log.
func TestAWriteWhoseOnlyGoodCopyIsInTheLogComesBack(t *testing.T) {
	t.Parallel()
	type scene struct {
		members int
		mend    func(c *sim.Cluster, a *sim.Member)
	}
	for name, scene := range map[string]scene{
		"by way of a peer": {2, func(c *sim.Cluster, _ *sim.Member) { c.Heal() }},
		"by a salvage": {2, func(c *sim.Cluster, a *sim.Member) {
			c.Must(a.Stop())
			c.Heal()
			wantReport(c, c.Salvage(a, a), stocked, 0)
		}},
		"by an import, at a member that is alone": {1, func(c *sim.Cluster, a *sim.Member) {
			c.Rounds(30)
			check(c, has(a, "no_good_copy"), "it does not say so")
			a.Import(c.GiveUp(a))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: scene.members}, func(c *sim.Cluster) {
				a := c.Members[0]
				keepLogFromNow(c, a)
				isolate(c, a)
				fill(a, 0, stocked)
				restart(c, a)                   // which flushes
				c.Sleep(100 * time.Millisecond) // and compacts
				rotAt(a, 50)
				check(c, len(refusedKeys(c, a)) > 0, "it did not notice")
				scene.mend(c, a)
				c.Await("the damage to end", sim.ConvergeRounds, every(c.Members, sound))
				wantRepaired(c, stocked)
			})
		})
	}
}

// The others lack its edits, and can get them neither from its log nor by a state delta. They have good copies of all the rest.
func TestOneBitCostsACutOffDepotOnlyABlockOfTheEditsThatLeftItsLog(t *testing.T) {
	t.Parallel()
	for name, uncallable := range map[string]bool{"in reach": false, "behind NAT": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				c.Net.SetUncallable(a, uncallable)
				c.Net.SetUncallable(b, uncallable)
				settle(c)
				c.Partition(a)
				fill(a, 0, stocked)
				c.Rounds(5)
				a.ShedOwnEdits()
				rotAt(a, 50)
				refused := refusedKeys(c, a)
				lost := len(refused)
				check(c, lost > 0 && lost < 100, "%d keys are refused", lost)
				c.Heal()
				c.Await("it to say that there is no good copy", 30, func() bool { return has(a, "no_good_copy") })
				b.Put(wagon, "meanwhile", causal.Context{})

				got := c.Salvage(a, a)
				a.Import(got)
				c.Converge()
				for _, m := range c.Members {
					m.Want(wagon, "meanwhile")
				}
				for i := range stocked {
					check(c, len(b.Values(key(i))) == 1 || slices.Contains(refused, key(i)), "%s, which was sound, has not one value", key(i))
				}
				check(c, len(b.Items()) >= stocked-lost+1 && len(got.Damaged) == 1, "%d records are left, and it names %q", len(b.Items()), got.Damaged)
			})
		})
	}
}

func TestAllThatFollowsALostEditIsSalvagedWithoutARefill(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Put("deleted", "x", causal.Context{})
		a.Patch(wagon, `{"km":{"$inc":1000},"status":"worn","note":"x"}`, causal.Context{})
		settle(c)
		isolate(c, a)
		lost := noise()
		a.Write(replica.Op{Key: "lost", Value: lost}, replica.Op{Key: document.Prefix + "van", Value: []byte(`{"km":{"$inc":-100}}`)})
		a.Patch("van", `{"km":{"$inc":-1}}`, causal.Context{})
		a.Delete("deleted", a.Get("deleted").Context)
		a.Patch(wagon, `{"km":{"$inc":-1},"status":"mended","note":null}`, a.Doc(wagon).Context)
		for i := range 300 {
			a.Put("hot", fmt.Sprint(i), a.Get("hot").Context)
		}
		a.PowerCut()
		loseEntryWith(c, a, lost[:32])
		c.Heal()
		a.Start()
		c.Await("it to say so", 3*sim.ConvergeRounds, func() bool { return a.Node().Ready() && has(a, "log_unreadable") })

		got := a.Salvage()
		wantReport(c, got, 3, 1)
		c.Converge()
		b.Want("deleted")
		b.Want("hot", "299")
		b.Want("lost")
		b.WantDoc(wagon, `{"km":999,"status":"mended"}`)
		check(c, got.Lists("van") && b.Doc("van").Document.JSON == nil, "a running sum that includes the lost batch's increment is entered")
		check(c, got.Lost == 2, "it counts %d lost edits", got.Lost)
		check(c, len(b.Get("hot").Context.Append(nil)) < 100, "the bans of the overwrites have not merged: %v", b.Get("hot").Context)
		c.Must(disk.RemoveAll(a.Disk.FS(), sim.DataDir+"/salvage-0000"))
		c.Await("the condition to end", sim.ConvergeRounds, func() bool { return !has(a, "log_unreadable") && a.Status().UnsentEdits == 0 })
	})
}

// The two bad bits have no write in common, so each write in the table's bad block has a good copy in the log.
func TestAWriteThatIsGoodInALogThatWasSetAsideOutlivesDamageToTheStore(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		settle(c)
		isolate(c, a)
		fill(a, 0, stocked)
		restart(c, a) // which flushes them
		c.Rounds(3)
		rotAt(a, 50)
		check(c, len(refusedKeys(c, a)) > 0, "the store's damage was not noticed")
		c.Rounds(3)
		last := noise()
		a.Write(replica.Op{Key: "the only write that is lost", Value: last})
		c.Rounds(3)
		a.PowerCut()
		loseEntryWith(c, a, last[:32])
		a.Start()
		c.Rounds(3)
		check(c, len(a.Disk.Files("salvage-0000")) > 0, "the story needs a log that is set aside")
		image := a.Disk.Image()
		others := []sim.Image{b.Disk.Image(), c.Members[2].Disk.Image()}
		c.Heal()
		c.Await("the damage to end by itself", 3*sim.ConvergeRounds, func() bool { return sound(a) && c.Level() })
		check(c, len(refusedKeys(c, b)) == 0, "some keys are refused") // and each has its value

		a.RollBack(image)
		for i, m := range c.Members[1:] {
			m.RollBack(others[i])
		}
		b.Start()
		c.Members[2].Start()
		c.Salvage(b, a)
		check(c, len(refusedKeys(c, b)) == 0, "some keys are refused")
	})
}

func TestASalvageRevokesTheContextsThatNameWhatItWritesAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, third := abc(c)
		a.Put("other", "x", causal.Context{})
		var written, read, counted, innocent causal.Context
		folder := strand(c, func(a *sim.Member) {
			innocent = a.Get("other").Context
			written, read = a.Put(wagon, "unsent", causal.Context{}), a.Get(wagon).Context
			counted = a.Patch(wagon, `{"km":{"$inc":5}}`, causal.Context{})
		})
		innocent.Mark, read.Mark = causal.Head{}, causal.Head{} // as from a member that has made no edit
		wantReport(c, b.Salvage(folder), 2, 0)
		restart(c, third)
		c.Converge()
		for _, m := range c.Members[1:] {
			for _, op := range []replica.Op{
				{Key: wagon, Delete: true, Context: written}, {Key: wagon, Delete: true, Context: read},
				{Key: document.Prefix + wagon, Value: []byte(`{"km":0}`), Context: counted},
			} {
				wantError(c, "a write with a context of the folder", tryOp(c, m, op), replica.ErrRevoked)
			}
		}
		third.Put("other", "y", innocent)
		third.Want("other", "y")
		// Later contexts name the same dots, since the counter's table does, and stay good.
		b.Patch(wagon, `{"km":7}`, third.Patch(wagon, `{"note":"x"}`, a.Doc(wagon).Context))
		b.Delete(wagon, a.Get(wagon).Context)
		c.Converge()
		a.Want(wagon)
		a.WantDoc(wagon, `{"km":7,"note":"x"}`)
	})
}

// A tablet has read a value at the depot whose folder is set aside. It deletes that at another depot, at any moment of the salvage.
// The delete must be refused, or must hold.
func TestAWriteThatRacesASalvageIsRefusedOrHolds(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for after := time.Duration(0); after < 30*time.Second; after += 700 * time.Millisecond {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, far := abc(c)
			var seen causal.Context
			folder := strand(c, func(a *sim.Member) { seen = a.Put(wagon, "unsent", causal.Context{}) })
			c.Net.Shape(far, a, 700*time.Millisecond, 0)
			c.Net.Shape(far, b, 700*time.Millisecond, 0)
			isolate(c, far)
			time.AfterFunc(2*time.Second, c.Heal)
			deleted, n := make(chan error, 1), far.Node()
			time.AfterFunc(after, func() {
				_, _, err := n.Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{{Key: wagon, Delete: true, Context: seen}}})
				deleted <- err
			})
			b.Salvage(folder)
			err := <-deleted
			c.Converge()
			if outcomes[err == nil]++; err == nil {
				a.Want(wagon)
			} else {
				wantError(c, "the delete", err, replica.ErrRevoked)
				a.Want(wagon, "unsent")
			}
		})
	}
	if len(outcomes) < 2 {
		t.Errorf("the deletes have all had one outcome: %v", outcomes)
	}
}

// The salvage has already drafted its edit of the key when a client writes it.
func TestAWriteAtTheSalvagingMemberIsKeptBesideWhatIsSalvaged(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		for i := range 3 {
			a.Put(key(i), "old", causal.Context{})
		}
		a.Patch(wagon, `{"km":{"$inc":1}}`, causal.Context{})
		folder := strand(c, func(a *sim.Member) {
			a.Patch(wagon, `{"km":{"$inc":10}}`, causal.Context{})
			a.Put(key(1), "unsent", a.Get(key(1)).Context)
			a.Put(key(1), "unsent too", causal.Context{})
			a.Delete(key(2), a.Get(key(2)).Context)
		})
		drafted := 0
		_, err := b.TrySalvage(b.Bring(folder), func(p salvage.Progress) error {
			if p.Step != salvage.StepWriting {
				return nil
			} else if drafted++; drafted == 3 {
				b.Patch(wagon, `{"km":{"$inc":100}}`, causal.Context{})
				b.Put(key(1), "meanwhile", b.Get(key(1)).Context)
				b.Put(key(2), "meanwhile", b.Get(key(2)).Context)
			}
			return nil
		})
		c.Must(err)
		c.Converge()
		a.WantDoc(wagon, `{"km":111}`)
		a.Want(key(1), "unsent", "unsent too", "meanwhile")
		a.Want(key(2), "meanwhile")
		a.Delete(key(1), a.Get(key(1)).Context)
		c.Rounds(3 * sim.ConvergeRounds)
		wantReport(c, a.Salvage(folder), 0, 0)
		a.Want(key(1))
	})
}

// The two that are set aside had expired the third, so no tombstone is left of their delete.
func TestADeleteThatAFolderHasTrimmedIsSalvaged(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, kept := abc(c)
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		isolate(c, kept)
		a.Delete(wagon, a.Get(wagon).Context)
		expire(c, kept, a, b)
		c.Await("the tombstone to go", sim.ConvergeRounds, func() bool { return a.Status().Tombstones+b.Status().Tombstones == 0 })
		for _, m := range []*sim.Member{a, b} {
			m.Backup() // which flushes
			c.Must(m.Stop())
		}
		c.Heal()
		wantReport(c, c.Salvage(kept, a, b), 1, 0)
		a.Want(wagon)
	})
}

func TestASalvageWaitsForAMemberThatIsAwayUnlessItIsForced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		_, b, away := abc(c)
		req := b.Bring(strand(c, func(a *sim.Member) { a.Put(wagon, "unsent", causal.Context{}) }))
		isolate(c, away)
		var waitingFor []string
		_, err := b.TrySalvage(req, func(p salvage.Progress) error {
			if waitingFor = p.WaitingFor; p.Step == salvage.StepWaiting {
				_, err := b.TrySalvage(req, nil)
				wantError(c, "a second salvage at once", err, salvage.ErrRefused)
			}
			return nil
		})
		wantError(c, "the salvage", err, context.DeadlineExceeded)
		check(c, slices.Equal(waitingFor, []string{away.Name}) && b.Node().Ready(), "it waited for %v", waitingFor)
		b.Want(wagon)
		req.Force = true
		wantReport(c, b.SalvageAs(req), 1, 0)
		c.Heal()
		c.Converge()
		away.Want(wagon, "unsent")
	})
}

func TestASalvageRefusesWhatIsNoFolderOfThisClusterAndChangesNone(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		folder := strand(c, func(a *sim.Member) { a.Put(wagon, "unsent", causal.Context{}) })
		a.Bring(folder)
		c.Must(a.Disk.FS().Rename("/"+folder.Name, "/foreign"))
		a.Bring(folder)
		files := a.Disk.FS()
		c.Must(disk.MakeDir(files, "/empty"))
		c.Must(disk.WriteFile(files, "/foreign/owner-1-of-another", nil))
		for _, names := range [][]string{nil, {"data"}, {"missing"}, {"empty"}, {"foreign"}, {"../" + folder.Name}, {"/" + folder.Name}, {folder.Name, folder.Name}} {
			_, err := a.TrySalvage(node.SalvageRequest{Folders: names}, nil)
			wantError(c, fmt.Sprint("a salvage of ", names), err, salvage.ErrRefused)
		}
		_, err := a.TrySalvage(node.SalvageRequest{Folders: []string{folder.Name}, Forked: []string{"nobody"}}, nil)
		wantError(c, "doubting a stranger", err, node.ErrNoSuchMember)
		a.Want(wagon)

		a.Disk.FailAt(func(op sim.Op) bool {
			return strings.HasPrefix(op.Path, "/"+folder.Name+"/") && !strings.HasSuffix(op.Path, "/lock")
		})
		wantReport(c, a.Salvage(folder), 1, 0)
		check(c, len(a.Disk.Files("/sorting/")) == 0, "it has left its scratch files")
	})
}

func TestASalvageBringsAFoldersRevocationsAndItsDictionarysValues(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 1}), func(c *sim.Cluster) {
		a := c.Members[0]
		b := c.Join(a)
		folder := strand(c, func(a *sim.Member) {
			c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
			teach(c, a, 1)
			speak(a, 1, 300)
		})
		b.Salvage(folder)
		c.Converge()
		wantProse(1, 300, a, b)
		check(c, a.Node().Revoked("stolen"), "it would let a thief in")
	})
}

// A forkScene has a resumed machine's second life meet some more trouble. Each life adds to a counter, and writes keys of its own.
type forkScene struct {
	spread    bool // the second life reaches one other member
	storeLost bool
	lose      string // "start" or "ends": the writes of the second life that its log loses
	shorter   int    // so many of the first life's five last writes are left out
	retired   bool   // the first life is, before the salvage
}

func (s forkScene) play(c *sim.Cluster) {
	const stock, increment = "stock", `{"wheels":{"$inc":1}}`
	a, b, holder := abc(c)
	a.Patch(stock, increment, causal.Context{})
	a.Put(wagon, "common", causal.Context{})
	a.Put("deleted", "common", causal.Context{})
	settle(c)
	snapshot := a.Snapshot()
	isolate(c, holder)
	a.Patch(stock, increment, causal.Context{})
	a.Put(wagon, "first life", a.Get(wagon).Context)
	fill(a, s.shorter, 5-s.shorter)
	c.Converge(a, b, c.Members[3])
	isolate(c, b, c.Members[3])
	a.Revert(snapshot)

	var lost [][]byte
	writeLost := func(times int) {
		for range times {
			lost = append(lost, noise())
			a.Write(replica.Op{Key: fmt.Sprint("lost ", len(lost)), Value: lost[len(lost)-1]})
		}
	}
	writeLost(map[string]int{"start": 2, "ends": 1}[s.lose])
	a.Patch(stock, `{"wheels":{"$inc":10}}`, causal.Context{})
	seen := a.Put(wagon, "second life", a.Get(wagon).Context)
	a.Put("second life", "x", causal.Context{})
	a.Delete("deleted", a.Get("deleted").Context)
	writeLost(map[string]int{"ends": 1}[s.lose])
	aside := []*sim.Member{a}
	if s.spread {
		c.Net.Mend(a, holder)
		c.Converge(a, holder)
		holder.Put("bystander", "x", causal.Context{})
		aside = append(aside, holder)
	}
	a.PowerCut()
	for _, value := range lost {
		loseEntryWith(c, a, value[:32])
	}
	if s.storeLost {
		damageStore(c, a)
	}
	var folders []sim.Folder
	for _, m := range aside {
		_ = m.Stop()
	}
	for _, m := range aside {
		folders = append(folders, m.SetAside())
	}
	c.Heal()
	c.Await("the refills", 3*sim.ConvergeRounds, func() bool { return c.Level() })
	if s.retired {
		age(c, a, 4)
		awaitSweep(c, snapshot.Origin())
	}

	got := b.Salvage(folders...)
	seen.Mark = causal.Head{} // by which a member that has kept that hash would refuse it too
	check(c, slices.Equal(got.Forked, []string{a.Name}), "it doubts %v", got.Forked)
	check(c, slices.Equal(got.Values(stock), []string{`{"wheels":11}`}), "it lists the counter as %q", got.Values(stock))
	check(c, got.Lists("deleted") && len(got.Values("deleted")) == 0, "it does not list the delete")
	wantError(c, "a write with the second life's context", tryOp(c, b, replica.Op{Key: wagon, Delete: true, Context: seen}), replica.ErrRevoked)
	got.Lines = slices.DeleteFunc(got.Lines, func(line salvage.Line) bool { return line.Key == stock }) // as an import spares it
	b.Import(got)
	c.Converge()
	a.Want(wagon, "first life", "second life")
	a.Want("second life", "x")
	a.WantDoc(stock, `{"wheels":2}`)
	check(c, len(a.Values(key(4))) == min(1, 5-s.shorter), "the first life's write has %d values", len(a.Values(key(4))))
	check(c, (len(a.Values("bystander")) == 1) == s.spread && !got.Lists("bystander"), "the bystander's write is not entered")
}

func TestASalvageKeepsBothLivesOfAResumedMachineAndGuessesNoCounter(t *testing.T) {
	t.Parallel()
	for _, scene := range []forkScene{
		{}, {spread: true}, {shorter: 5}, {storeLost: true}, {retired: true}, {retired: true, shorter: 5, spread: true},
		{lose: "start"}, {lose: "ends"}, {lose: "start", spread: true}, {lose: "ends", spread: true}, {lose: "start", storeLost: true, spread: true},
		{lose: "start", shorter: 5}, {lose: "start", shorter: 5, storeLost: true}, {lose: "start", shorter: 4, retired: true},
	} {
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4, Memory: unflushed}, scene.play)
		})
	}
}

// A state delta may have taken a member past a fork. It then has the cluster's heads, and the other life's write in place of one.
func TestAFolderThatDiffersUnderEqualHeadsRemovesNothingAndIsListedOnRequest(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, mixed := abc(c)
		a.Put("first life", "x", causal.Context{})
		settle(c)
		restart(c, mixed) // which flushes
		c.Must(mixed.Stop())
		s, err := store.Open(store.Options{FS: mixed.Disk.FS(), Dir: sim.DataDir + "/" + replica.StoreDir, Memory: tinyMemory})
		c.Must(err)
		record, err := s.Get("first life")
		moved := s.NewBatch()
		moved.Put("second life", record)
		moved.Put("first life", causal.Record{})
		moved.Commit(0)
		c.Must(errors.Join(err, s.Flush(c.T.Context()), s.Close()))
		req := b.Bring(mixed.SetAside())

		wantReport(c, b.SalvageAs(req), 0, 0)
		req.Forked = []string{a.Name}
		got := b.SalvageAs(req)
		wantReport(c, got, 0, 1)
		b.Want("first life", "x")
		check(c, slices.Equal(got.Values("second life"), []string{"x"}), "it lists %v", got.Lines)
		req.Forked = nil
		wantReport(c, b.SalvageAs(req), 0, 1) // the cluster remembers the fork
	})
}

func TestASalvageThatFindsTheDiskFullSaysSoAndGoesOnLater(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		b := c.Members[1]
		req := b.Bring(strand(c, func(a *sim.Member) { fill(a, 0, stocked) }))
		req.BatchBytes = 64 << 10
		drafted := 0
		_, err := b.TrySalvage(req, func(p salvage.Progress) error {
			if p.Step != salvage.StepWriting {
				return nil
			} else if drafted++; drafted == stocked/2 {
				b.Disk.SetCapacity(b.Disk.Used())
			}
			return nil
		})
		check(c, errors.Is(err, replica.ErrDiskFull), "it ends with %v", err)
		b.Disk.Mend()
		c.Rounds(3)
		got := b.SalvageAs(req)
		check(c, got.Written == stocked, "it had left only %d keys to write", got.Written)
		wantRepaired(c, stocked)
	})
}
