package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestAnExpiredDepotRefusesAContextThatHasSeenADeleteWhichIsTrimmed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		a.Put(wagon, "fit to run", causal.Context{})
		settle(c)
		isolate(c, away)
		a.Delete(wagon, a.Get(wagon).Context)
		c.Await("the delete to be trimmed", 200, func() bool { return len(a.Get(wagon).Context.Seen) == 0 })
		for range 2 {
			write := replica.Op{Key: wagon, Value: []byte("scrapped"), Context: causaltest.Carried(a.Get(wagon).Context)}
			_, _, err := away.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{write}})
			wantError(c, "the write", err, causal.ErrLacksStable)
			restartAndAwait(c, a)
		}
		seen := b.Put(wagon, "scrapped", a.Get(wagon).Context)
		c.Heal()
		settle(c)
		away.Put(wagon, "sold", seen)
		away.Want(wagon, "sold")
		c.Await("contexts to be short again", 200, func() bool { return len(a.Get(wagon).Context.Witnesses) == 0 })
	})
}

// The first attempt never left its disk, so no peer shows that anything was forgotten.
func TestARetryIsNotMadeAgainOnADiskThatReplacedTheOneWhichMadeIt(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"restored", "empty"} {
		t.Run(disk, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				backup := a.Backup()
				c.Partition(a)
				_, err := keyedWrite(c, a, "17", []byte("booked"))
				c.Must(err)
				if a.PowerCut(); disk == "empty" {
					a.Wipe()
				} else {
					a.Restore(backup)
				}
				c.Heal()
				a.Start()
				c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
				restartAndAwait(c, a)
				c.Sleep(10 * time.Minute)
				_, err = keyedWrite(c, a, "17", []byte("booked"))
				wantError(c, "the retry", err, replica.ErrOutcomeUnknown)
				check(c, has(a, "retries_in_doubt"), "it does not say why")
				c.Await("the doubt to end", 3*60, func() bool { return !has(a, "retries_in_doubt") })

				newcomer := c.Join(b)
				c.Await("a new member to answer", sim.ConvergeRounds, newcomer.Node().Ready)
				_, err = keyedWrite(c, newcomer, "18", []byte("booked"))
				c.Must(err)
			})
		})
	}
}

// The retention is so short that no tick or baseline comes during the stall. One of those would be a witness.
func TestAnExpiredDepotShowsNoValueWhoseDeleteCameBeforeEightOthersWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 10, Retention: 20 * time.Second}, func(c *sim.Cluster) {
		a, away := c.Members[0], c.Members[9]
		a.Put(wagon, "fit to run", causal.Context{})
		settle(c)
		c.Partition(a)
		deleteWagon(a)
		c.Rounds(1)
		for _, m := range c.Members[1:9] {
			m.Put(m.Name, "later", causal.Context{})
		}
		c.Converge(c.Members[1:]...)
		c.Repartition(away)
		c.Await("the delete to be trimmed", 200, func() bool { return len(a.Get(wagon).Context.Seen) == 0 })
		seen := causaltest.Carried(a.Get(wagon).Context)
		if err := tryOp(c, away, replica.Op{Key: wagon, Value: []byte("scrapped"), Context: seen}); err != nil {
			wantError(c, "the write", err, causal.ErrLacksStable)
		} else {
			away.Want(wagon, "scrapped")
		}
		c.Heal()
		c.Await("its resync", 2*sim.ConvergeRounds, func() bool { return away.Status().FullResyncs > 0 && away.Node().Ready() })
		c.Must(tryOp(c, away, replica.Op{Key: wagon, Value: []byte("scrapped"), Context: seen}))
	})
}

func TestADepotThatWasRemovedUnawaresRefusesAContextFromAfterTheRemoval(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		a.Put(wagon, "fit to run", causal.Context{})
		settle(c)
		isolate(c, away)
		deleteWagon(a)
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, away, true))
		c.Await("the delete to be trimmed", 200, func() bool { return len(a.Get(wagon).Context.Seen) == 0 })
		op := replica.Op{Key: wagon, Value: []byte("scrapped"), Context: causaltest.Carried(a.Get(wagon).Context)}
		wantError(c, "the write", tryOp(c, away, op), causal.ErrLacksStable)
		c.Must(tryOp(c, b, op))
	})
}

func TestAnIncrementAtAnExpiredDepotDoesNotMakeItTakeAContext(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, _, away := abc(c)
		a.Patch(wagon, `{"state":"fit to run"}`, causal.Context{})
		settle(c)
		isolate(c, away)
		a.Write(replica.Op{Key: document.Prefix + wagon, Delete: true, Context: a.Doc(wagon).Context})
		c.Await("the delete to be trimmed", 400, func() bool { return len(a.Doc(wagon).Context.Seen) == 0 })
		seen := away.Patch(wagon, `{"km":{"$inc":1}}`, causaltest.Carried(a.Doc(wagon).Context))
		op := replica.Op{Key: document.Prefix + wagon, Value: []byte(`{"state":"scrapped"}`), Context: causaltest.Carried(seen)}
		wantError(c, "the patch", tryOp(c, away, op), causal.ErrLacksStable)
	})
}

func TestARetryIsNotMadeAgainOnAFoundingFolderThatIsInstalledTwice(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a := c.Members[0]
			c.Rounds(10)
			isolate(c, a)
			_, err := keyedWrite(c, a, "17", []byte("booked"))
			c.Must(err)
			folder := a.SetAside()
			a.Wipe()
			c.Must(datadir.FoundLocal(a.Disk.FS(), sim.DataDir))
			for _, peer := range c.Members[1:] {
				if restarted {
					restart(c, peer)
				}
			}
			c.Heal()
			a.Start()
			c.Converge()
			if _, err = keyedWrite(c, a, "17", []byte("booked")); err != nil {
				wantError(c, "the retry", err, replica.ErrOutcomeUnknown)
			}
			a.Salvage(folder)
			a.Want("job/17", "booked")
		})
	}
}
