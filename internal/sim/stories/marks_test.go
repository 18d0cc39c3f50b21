package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories bring a context or a session from one life of a resumed machine to where its dots stand for another's writes.

// wantContextsRefused demands that a member refuses a put, a delete and a counter's set with contexts of another life, and changes nothing.
func wantContextsRefused(c *sim.Cluster, m *sim.Member, value, doc causal.Context) {
	c.T.Helper()
	values, shown := m.Values(wagon), string(m.Doc(wagon).Document.JSON)
	for _, op := range []replica.Op{
		{Key: wagon, Value: []byte("tablet"), Context: value},
		{Key: wagon, Delete: true, Context: value},
		{Key: document.Prefix + wagon, Value: []byte(`{"km":5}`), Context: doc},
		{Key: document.Prefix + wagon, Delete: true, Context: doc},
	} {
		_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{op}})
		wantError(c, fmt.Sprint("a write at ", m), err, replica.ErrOtherLife)
	}
	m.Want(wagon, values...)
	m.WantDoc(wagon, shown)
}

// The first life never leaves the machine, so no fork is ever found, and only the marks stand between its contexts and the second life's writes.
func TestAContextOfALostLifeRemovesNothingThatTheNextWrote(t *testing.T) {
	t.Parallel()
	for source, take := range map[string]func(c *sim.Cluster, a *sim.Member) (value, doc causal.Context){
		"a read": func(_ *sim.Cluster, a *sim.Member) (_, _ causal.Context) {
			return a.Get(wagon).Context, a.Doc(wagon).Context
		},
		"a page": func(_ *sim.Cluster, a *sim.Member) (_, _ causal.Context) {
			items := a.Items()
			return items[len(items)-1].Context, a.Doc(wagon).Context
		},
		"an answer": func(_ *sim.Cluster, a *sim.Member) (_, _ causal.Context) {
			return a.Put(wagon, "again", a.Get(wagon).Context), a.Patch(wagon, `{"by":"Ann"}`, a.Doc(wagon).Context)
		},
		"a read after a restart": func(c *sim.Cluster, a *sim.Member) (_, _ causal.Context) {
			a.Backup() // which flushes, so that the log is not replayed
			restart(c, a)
			return a.Get(wagon).Context, a.Doc(wagon).Context
		},
	} {
		for name, more := range map[string]int{"a little longer": 3, "far longer": 600} {
			t.Run(source+", and the second life is "+name, func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
					a := c.Members[0]
					snapshot := commonPast(c)
					isolate(c, a)
					life{"first", 0, 100}.play(a)
					value, doc := take(c, a)
					a.Revert(snapshot)
					life{"second", more, 20}.play(a)
					wantContextsRefused(c, a, value, doc)
					mend(c)
					for _, m := range c.Members {
						wantContextsRefused(c, m, value, doc)
					}
					forgetLogs(c, c.Members...)
					for _, m := range c.Members {
						wantContextsRefused(c, m, value, doc)
					}

					a.Put(wagon, "tablet", a.Get(wagon).Context)
					a.Patch(wagon, `{"km":5}`, a.Doc(wagon).Context)
					c.Converge()
					c.Members[1].Want(wagon, "tablet")
					c.Members[1].WantDoc(wagon, `{"km":5}`)
				})
			})
		}
	}
}

// The machine has yet to use the context's dots again, and now never will.
func TestAContextOfALostLifeEndsTheOriginOfAMachineThatIsShorter(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]struct{ carried, flushed bool }{
		"it was issued there":     {},
		"it was issued at a peer": {carried: true, flushed: true},
		"it was issued at a peer, and the image lacks the watermark": {carried: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, away := abc(c)
				commonPast(c)
				if how.flushed {
					a.Backup() // which flushes, so that the image has the watermark as a snapshot of the memory would
				}
				snapshot := a.Snapshot()
				isolate(c, away) // so that nothing is stable
				life{"first", 0, 100}.play(a)
				c.Converge(a, b)
				value, doc, atPeer := a.Get(wagon).Context, a.Doc(wagon).Context, b.Get(wagon).Context
				c.Partition(a)
				a.Revert(snapshot)
				want := []string{"first", "second"}
				switch {
				case how.flushed:
					a.Put(wagon, "tablet", atPeer)
					want = []string{"tablet", "second"}
				case how.carried: // the common past now counts among its latest writes (W24)
					put := replica.Op{Key: wagon, Value: []byte("tablet"), Context: atPeer}
					_, _, err := a.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{put}})
					wantError(c, "a write with the peer's context", err, replica.ErrOtherLife)
				default:
					wantContextsRefused(c, a, value, doc)
				}
				check(c, a.Put(wagon, "second", causal.Context{}).Mark.Origin != snapshot.Origin(), "it has kept its origin")
				mend(c)
				away.Want(wagon, want...)
			})
		})
	}
}

// The peer cannot judge the context, and bans dots that the machine would go on to use for the same key.
func TestABanFromALostLifeEndsTheOriginOfAMachineThatIsShorter(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		snapshot := commonPast(c)
		isolate(c, a)
		life{"first", 0, 100}.play(a)
		b.Put(wagon, "tablet", a.Get(wagon).Context)
		a.Revert(snapshot)
		mend(c)
		a.Put(wagon, "second", causal.Context{})
		c.Converge()
		b.Want(wagon, "tablet", "second")
	})
}

func TestAContextOfOneBranchIsRefusedByAHolderOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		snapshot := commonPast(c)
		c.Converge()
		isolate(c, other)
		life{"first", 0, 100}.play(a)
		value, doc := a.Get(wagon).Context, a.Doc(wagon).Context
		c.Converge(a, b)
		c.Partition(b)
		a.Revert(snapshot)
		c.Net.Mend(a, other)
		life{"second", 5, 20}.play(a)
		c.Converge(a, other)
		wantContextsRefused(c, other, value, doc)
		restart(c, other)
		wantContextsRefused(c, other, value, doc)
		b.Put(wagon, "tablet", value)
		b.Want(wagon, "tablet")
	})
}

// A write of another key is on its way to the disk when the context is issued, and the power is then cut.
func TestAMarkNamesNoWriteThatACrashCanTakeBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "old", causal.Context{})
		release := a.Disk.HangSyncs("/" + replica.LogDir + "/")
		go func() { _, _ = tryWrite(c, a, "never synced") }()
		c.Sleep(c.Config.Round / 10)
		item, session, err := a.Node().Get(c.T.Context(), replica.Session{}, wagon)
		c.Must(err)
		a.PowerCut()
		release()
		a.Start()
		a.Want("never synced")
		_, err = tryRead(c, a, session)
		c.Must(err)
		a.Put(wagon, "new", item.Context)
		a.Want(wagon, "new")
	})
}

func TestAResumedMemberRefusesASessionOfItsOtherLifeThoughItsLogIsAsLong(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*sim.Cluster, *sim.Member){
		"at once":           func(*sim.Cluster, *sim.Member) {},
		"as it runs":        func(_ *sim.Cluster, a *sim.Member) { fill(a, 10, 300) },
		"after a restart":   func(c *sim.Cluster, a *sim.Member) { restart(c, a); fill(a, 10, 300) },
		"after a power cut": func(_ *sim.Cluster, a *sim.Member) { a.PowerCut(); a.Start(); fill(a, 10, 300) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a := c.Members[0]
				snapshot := commonPast(c)
				isolate(c, a)
				a.Put(wagon, "first", causal.Context{})
				lost, err := tryRead(c, a, replica.Session{})
				c.Must(err)
				a.Revert(snapshot)
				for i := range 3 {
					a.Put(key(i), "x", causal.Context{})
				}
				own, err := tryRead(c, a, replica.Session{})
				c.Must(err)
				check(c, own.Position > lost.Position, "its log is not as long")
				lost.Origin, lost.Began = own.Origin, own.Began // a real resume keeps its incarnation, and Revert cannot

				befall(c, a)
				_, err = tryRead(c, a, own)
				c.Must(err)
				_, err = tryRead(c, a, lost)
				wantError(c, "a read that would miss the client's own write", err, node.ErrSyncing)
			})
		})
	}
}

// No dot is used twice, so the member has no reason to refuse what every other takes.
func TestAMemberTakesTheContextsThatItGaveBeforeItLostWritesWithItsDisk(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(a *sim.Member, backup []byte){
		"wiped":    func(a *sim.Member, _ []byte) { a.Wipe() },
		"restored": func(a *sim.Member, backup []byte) { a.Restore(backup) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put(wagon, "old", causal.Context{})
				c.Converge()
				backup := a.Backup()
				isolate(c, a)
				a.Put("unsent", "x", causal.Context{})
				seen := a.Get(wagon).Context
				lose(a, backup)
				c.Heal()
				a.Start()
				c.Converge()
				a.Put(wagon, "unseen", causal.Context{})
				restart(c, a)
				c.Converge()
				a.Put(wagon, "new", seen)
				c.Converge()
				b.Want(wagon, "new", "unseen")
			})
		})
	}
}

// The backup holds unsent edits of the member's previous disk. They are beyond all that the damaged log held, but are no sign of a resume.
func TestAMemberWithADamagedLogTakesItsContextsThoughAPeerIsRestoredFromItsOldBackup(t *testing.T) {
	t.Parallel()
	for name, partlySent := range map[string]bool{"the previous disk sent some edits": true, "it sent none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: 1 << 20}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				b.Put(wagon, "old", causal.Context{})
				if restart(c, a); partlySent {
					a.Put("sent", "x", causal.Context{})
				}
				c.Converge()
				isolate(c, a)
				a.Put("unsent", "x", causal.Context{})
				backup := a.Backup()
				a.Wipe()
				c.Heal()
				a.Start()
				c.Converge()

				isolate(c, a)
				a.Put("kept", "x", causal.Context{})
				a.Backup() // which flushes, so that the origin outlives the log
				lost := noise()
				a.Write(replica.Op{Key: "lost", Value: lost})
				fill(a, 0, 500) // which seals the segment, whose index then says what it held
				seen := a.Get(wagon).Context
				a.PowerCut()
				loseEntryWith(c, a, lost[:32])
				b.Restore(backup)
				c.Heal()
				b.Start()
				a.Start()
				c.Converge()
				a.Want("unsent", "x")
				a.Want("lost")

				a.Put(wagon, "unseen", causal.Context{})
				a.Put(wagon, "new", seen)
				c.Converge()
				other.Want(wagon, "new", "unseen")
			})
		})
	}
}

func TestAMemberTakesItsLostDisksContextsThoughABackupBringsBackPartOfTheirOrigin(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		b.Put(wagon, "old", causal.Context{})
		c.Converge()
		isolate(c, a)
		restart(c, a)
		a.Put("unsent", "x", causal.Context{})
		backup := a.Backup()
		a.Put("lost", "x", causal.Context{})
		seen := a.Get(wagon).Context
		a.Wipe()
		c.Heal()
		a.Start()
		c.Converge()

		b.Restore(backup)
		b.Start()
		c.Converge()
		a.Want("unsent", "x")
		a.Put(wagon, "new", seen)
		c.Converge()
		other.Want(wagon, "new")
	})
}

// The context's mark is then of an origin that the second life has never heard of, but its ranges are of the one that both share.
func TestAContextOfALostLifeThatHadRestartedRemovesNothingOfTheOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		snapshot := commonPast(c)
		isolate(c, a)
		life{"first", 0, 100}.play(a)
		restart(c, a)
		a.Put("other", "x", causal.Context{})
		seen := a.Get(wagon).Context
		a.Revert(snapshot)
		life{"second", 0, 20}.play(a)
		op := replica.Op{Key: wagon, Value: []byte("tablet"), Context: seen}
		_, _, err := a.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{op}})
		wantError(c, "a write with the first life's context", err, replica.ErrOtherLife)
		mend(c)
		b.Want(wagon, "second")
	})
}

// A peer issues the context, so its mark says nothing of the machine.
func TestAPeersContextOfALostLifeRemovesNothingThatTheNextWrote(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct{ first, second int }{"the second is shorter": {30, 0}, "the second is longer": {3, 30}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				snapshot := commonPast(c)
				isolate(c, other)
				fill(a, 0, s.first)
				a.Put(wagon, "first", a.Get(wagon).Context)
				c.Converge(a, b)
				read := b.Get(wagon).Context
				answer := b.Put(wagon, "at the peer", read)
				c.Repartition(b)
				a.Revert(snapshot)
				life{"second", s.second, 20}.play(a)
				c.Converge(a, other)
				judges := []*sim.Member{a}
				if s.second > s.first {
					judges = append(judges, other)
				}
				for range 2 {
					for _, m := range judges {
						for _, seen := range []causal.Context{read, answer} {
							op := replica.Op{Key: wagon, Value: []byte("tablet"), Context: causaltest.Carried(seen)}
							wantError(c, fmt.Sprint("a write at ", m), tryOp(c, m, op), replica.ErrOtherLife)
						}
						m.Want(wagon, "second")
						restart(c, m)
					}
				}
			})
		})
	}
}
