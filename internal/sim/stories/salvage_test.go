package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// unflushed is enough memory that only the log has a story's edits.
const unflushed = 64 << 20

func TestADamagedLogWaitsForAnAbsentMemberOnlyIfThatMayHoldWhatItLost(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct{ sealed, spread, rolledBack, waits bool }{
		"its index names edits that a peer has":        {sealed: true, spread: true},
		"its index names edits that no peer has":       {sealed: true, waits: true},
		"nothing says whose edits it held":             {spread: true, waits: true},
		"a peer shows that the disk had gone back too": {sealed: true, spread: true, rolledBack: true, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: 1 << 20}, func(c *sim.Cluster) {
				a, b, away := abc(c)
				settle(c)
				if away.PowerCut(); !scene.spread {
					c.Partition(a)
				}
				value := noise()
				if a.Write(replica.Op{Key: wagon, Value: value}); scene.sealed {
					fill(a, 0, 500)
				}
				c.Rounds(3)
				a.PowerCut()
				if scene.rolledBack {
					image := a.Disk.Image()
					a.Start()
					fill(a, 500, 10)
					c.Converge(a, b)
					a.PowerCut()
					a.RollBack(image)
				}
				loseEntryWith(c, a, value[:32])
				c.Net.Reset(a, b) // or the edits that the cut has held up could still arrive
				c.Heal()
				a.Start()
				c.Rounds(sim.ConvergeRounds)
				check(c, a.Node().Ready() != scene.waits, "it is ready: %t", a.Node().Ready())
				if !scene.waits {
					a.Want(wagon, string(value))
				}
				away.Start()
				c.Converge()
			})
		})
	}
}

func keyedWrite(c *sim.Cluster, m *sim.Member, idempotencyKey string, value []byte) ([]replica.Result, error) {
	request := replica.Request{IdempotencyKey: idempotencyKey, Ops: []replica.Op{{Key: "job/" + idempotencyKey, Value: value}}}
	results, _, err := m.Node().Write(c.T.Context(), replica.Session{}, request)
	return results, err
}

func TestARetryGetsItsFirstAnswerFromALogThatWasSetAside(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fill(a, 0, 1)
		foreign := noise()
		b.Write(replica.Op{Key: wagon, Value: foreign})
		c.Converge()
		a.Get(wagon) // so that it is a block of its own
		first, err := keyedWrite(c, a, "17", []byte("x"))
		c.Must(err)
		a.PowerCut()
		flipEntryWith(c, a, foreign[:32])
		a.Start()
		a.PowerCut() // what it has read there must outlast that
		a.Start()
		c.Converge()

		again, err := keyedWrite(c, a, "17", []byte("x"))
		check(c, err == nil && again[0].Dot == first[0].Dot, "the first answer was %v, and the retry's is %v, %v", first, again, err)
		_, err = keyedWrite(c, a, "18", []byte("x"))
		check(c, err == nil, "no record was lost, and a new key is answered: %v", err)
	})
}

// The start that sets the log aside has no room to flush the records that it has read there.
func TestARetryGetsItsFirstAnswerThoughTheDiskWasFullWhenItsLogWasSetAside(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		c.Partition(away) // so that the log is not trimmed
		foreign := noise()
		b.Write(replica.Op{Key: wagon, Value: foreign})
		c.Converge(a, b)
		a.Get(wagon) // so that it is a block of its own
		first, err := keyedWrite(c, a, "17", []byte("x"))
		c.Must(err)
		for i := range 500 {
			_, err = keyedWrite(c, a, key(i), []byte("x"))
			c.Must(err)
		}
		a.PowerCut()
		flipEntryWith(c, a, foreign[:32])
		for _, f := range a.Disk.Files("ballast") {
			c.Must(a.Disk.FS().Remove(f.Path))
		}
		a.Disk.SetCapacity(a.Disk.Used() + 4<<10)
		a.Start()
		c.Rounds(3)
		a.PowerCut()
		a.Disk.Mend()
		a.Start()
		c.Heal()
		c.Converge()

		again, err := keyedWrite(c, a, "17", []byte("x"))
		check(c, err == nil && again[0].Dot == first[0].Dot, "the first answer was %v, and the retry's is %v, %v", first, again, err)
	})
}

// Nothing is written after the damage, so every start finds the store where the log was set aside.
func TestTheDoubtAfterADamagedLogLastsItsTimeHoweverOftenTheMemberRestarts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Memory: unflushed}, func(c *sim.Cluster) {
		a, lost := c.Members[0], noise()
		_, err := keyedWrite(c, a, "16", []byte("x"))
		c.Must(err)
		time.Sleep(8 * time.Minute) // of an era
		restart(c, a)
		_, err = keyedWrite(c, a, "17", lost)
		c.Must(err)
		a.PowerCut()
		loseEntryWith(c, a, lost[:32])
		for minutes := 0; minutes <= 21; minutes += 3 {
			a.Start()
			doubts := has(a, "retries_in_doubt")
			check(c, doubts && minutes < 18 || !doubts && minutes > 10, "after %d minutes it is in doubt: %t", minutes, doubts)
			time.Sleep(3 * time.Minute)
			a.PowerCut()
		}
	})
}

// pretendToSync makes a disk drop the log's next block in both streams, and the notes that it was pending and that it was synced.
func pretendToSync(m *sim.Member) {
	loseNextWrite(m)
	m.Disk.LoseWriteAt(sim.On("write", "/synced"))
	m.Disk.LoseWriteAt(sim.On("write", "/synced"))
}

func TestARetryOfAWriteThatHasComeBackFromAPeerWritesNothing(t *testing.T) {
	t.Parallel()
	// Each prepares a loss before the write, and returns what completes it once the power is off.
	losses := map[string]func(*sim.Member) func(){
		"the disk is replaced": func(m *sim.Member) func() { return m.Wipe },
		"the disk goes back with no trace": func(m *sim.Member) func() {
			image := m.Disk.Image()
			return func() { m.RollBack(image) }
		},
		"a backup is restored": func(m *sim.Member) func() {
			backup := m.Backup()
			return func() { m.Restore(backup) }
		},
		"the disk only pretends to sync it": func(m *sim.Member) func() {
			pretendToSync(m)
			return func() {}
		},
	}
	for name, prepare := range losses {
		for _, trimmed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", and the peers have trimmed it: ", trimmed), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
					a, b, away := abc(c)
					a.Put(wagon, "x", causal.Context{})
					if settle(c); !trimmed {
						c.Partition(away)
					}
					lose := prepare(a)
					_, err := keyedWrite(c, a, "17", []byte("x"))
					c.Must(err)
					if c.Converge(a, b); trimmed {
						settle(c)
					}
					a.PowerCut()
					lose()
					a.Start()
					c.Rounds(5)
					c.Heal()
					for range 2 {
						c.Converge()
						_, _ = keyedWrite(c, a, "17", []byte("x"))
						a.Want("job/17", "x")
						a.PowerCut()
						a.Start()
					}
					c.Await("the doubt to end", 21*60, func() bool { return !has(a, "retries_in_doubt") })
				})
			})
		}
	}
}

// That backup has the write, so no peer brings it back, and it has none of a's idempotency records.
func TestARetryWritesNothingAfterAnotherMembersBackupIsRestored(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		settle(c)
		_, err := keyedWrite(c, a, "17", []byte("x"))
		c.Must(err)
		c.Converge()
		backup := b.Backup()
		a.PowerCut()
		a.Restore(backup)
		a.Start()
		for range 2 {
			c.Converge()
			_, err = keyedWrite(c, a, "17", []byte("x"))
			a.Want("job/17", "x")
			wantError(c, "the retry", err, replica.ErrOutcomeUnknown)
			a.PowerCut()
			a.Start()
		}
		c.Await("the doubt to end", 11*60, func() bool { return !has(a, "retries_in_doubt") })
	})
}

// Only the damaged log says that there was such a write, since it has yet to come back.
func TestARetryWritesNothingAtADamagedMemberThatIsToldToAnswerWhileCutOff(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, value := c.Members[0], noise()
		_, err := keyedWrite(c, a, "17", value)
		c.Must(err)
		c.Converge()
		c.Partition(a)
		a.PowerCut()
		loseEntryWith(c, a, value[:32])
		a.Start()
		override(c, a)
		c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
		a.Want("job/17")
		_, err = keyedWrite(c, a, "17", value)
		wantError(c, "the retry", err, replica.ErrOutcomeUnknown)
	})
}
