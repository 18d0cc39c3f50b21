package stories

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// These stories are about damage to every copy of some retired origins.

// manyRuns retire enough origins to fill several blocks of their own.
const manyRuns = 800

func firstOfRun(i int) string { return fmt.Sprint("first/", i) }

func lastOfRun(i int) string { return fmt.Sprint("last/", i) }

// retireMany gives a member many ended origins, each of which has written two keys, and waits until the members have swept them, but for one whose log keeps them for an hour.
func retireMany(c *sim.Cluster, m *sim.Member) {
	written := m.Put(wagon, "x", nil) // whose value, as it is encoded, theirs copy
	entries, err := m.Node().Replica().Log().Of(written[0].Dot.Origin).Next()
	c.Must(err)
	model, err := causal.ParseBatch(entries[0].Batch)
	c.Must(err)
	var batches [][]byte
	for i := range manyRuns {
		b := causal.Batch{First: causal.Dot{Origin: replica.DrawOrigin(m.ID), Counter: 1}, Time: model.Time}
		b.Edits = []causal.Edit{{Key: firstOfRun(i), Value: model.Edits[0].Value}, {Key: lastOfRun(i), Value: model.Edits[0].Value}}
		batches = append(batches, b.Append(nil))
	}
	_, err = m.Node().Replica().Deliver(c.T.Context(), batches)
	c.Must(err)
	c.Converge()
	c.Await("the origins to leave the clocks", 100, every(c.Members, func(m *sim.Member) bool {
		return len(m.Node().Replica().Clock()) < 10 || m.Options.KeepChanges == time.Hour
	}))
	c.Rounds(2)
}

// deleteAll deletes one key of each of those runs.
func deleteAll(m *sim.Member, key func(int) string) {
	var ops []replica.Op
	for i := range manyRuns {
		ops = append(ops, replica.Op{Key: key(i), Delete: true, Context: m.Get(key(i)).Context})
	}
	m.Write(ops...)
}

// rotRetiredOrigins damages their file, and each block that has nothing else, on both sides of the store.
func rotRetiredOrigins(c *sim.Cluster, m *sim.Member) {
	retired := func(key []byte) bool { return len(key) > 1 && key[0] != 'r' && key[1] == 'q' }
	for _, f := range storeFiles(m) {
		if !strings.HasSuffix(f.Path, disk.TableSuffix) {
			continue
		}
		table, err := sstable.Open(m.Disk.FS(), f.Path)
		c.Must(err)
		for b := range table.Blocks(0) {
			if retired(b.From) && retired(b.To) {
				m.Disk.Flip(f.Path, b.Offset+3)
			}
		}
		c.Must(table.Close())
	}
	m.Disk.Flip(m.Disk.Files("retired.json")[0].Path, 40)
}

// startWithoutOrigins returns once the member has come to that damage, and has opened its replica again.
func startWithoutOrigins(c *sim.Cluster, m *sim.Member) {
	m.Start()
	_, _ = m.Node().Replica().Origins().Whole(nil)
	c.Rounds(5)
	check(c, !has(m, "store_set_aside") && m.Node().Replica().Failure() == nil, "it has given up its store: %v", m.Node().Replica().Failure())
}

func wantOnly(c *sim.Cluster, m *sim.Member, key func(int) string, others int) {
	c.T.Helper()
	for i := range manyRuns {
		m.Want(key(i), "x")
	}
	check(c, len(m.Items()) == manyRuns+others, "%s has %d records", m, len(m.Items()))
}

func TestLosingEveryCopyOfTheRetiredOriginsCostsNoRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		retireMany(c, a)
		a.Backup() // which flushes
		had := a.Clock()
		a.Put("in the log", "x", nil)
		a.PowerCut()
		rotRetiredOrigins(c, a)
		for range 2 {
			startWithoutOrigins(c, a)
			check(c, a.Clock().CoversAll(had), "it has forgotten %v", had.Beyond(a.Clock()))
			check(c, len(a.Items()) == 2*manyRuns+2, "it has %d records", len(a.Items()))
			c.Must(a.Stop())
		}
		a.Start()
		deleteAll(a, lastOfRun)
		later := c.Join(a)
		c.Converge()
		wantOnly(c, later, firstOfRun, 2)
	})
}

// In a small store the same blocks have the pending removals and the roster, so every record is in doubt.
func TestAMemberThatIsAloneAndHasLostAllItsSmallTablesGivesUpNoRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", nil)
		retire(c, a)
		a.Backup() // which flushes
		records := len(a.Items())
		c.Must(a.Stop())
		for _, f := range storeFiles(a) {
			if table, err := sstable.Open(a.Disk.FS(), f.Path); err == nil {
				if from, _ := table.Bounds(); from[0] != 'r' {
					a.Disk.Flip(f.Path, 3)
				}
				c.Must(table.Close())
			}
		}
		a.Disk.Flip(a.Disk.Files("retired.json")[0].Path, 40)
		a.Options.AcceptStaleData = true
		startWithoutOrigins(c, a)
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		a.Put(wagon, "y", a.Get(wagon).Context)
		a.Want(wagon, "y")
		check(c, len(a.Items()) == records, "it has %d records of %d", len(a.Items()), records)
	})
}

// forgetDeletedVersions has a member lose the only sign that it has had some versions which have been deleted.
// Their author is away, and the peer in reach still holds them.
func forgetDeletedVersions(c *sim.Cluster, logged, recordsToo bool) {
	a, b, author := abc(c)
	retireMany(c, b)
	if c.Partition(b); !logged {
		a.Backup() // which flushes the sweep
		c.Must(a.Stop())
	}
	if deleteAll(author, lastOfRun); !logged {
		fill(author, 0, stocked) // so that only a state delta can bring them
		c.Rounds(3)
		a.Start()
	}
	c.Converge(a, author)
	c.Must(author.Stop())
	a.Put("only here", "x", nil)
	a.Backup() // which flushes
	c.Must(a.Stop())
	if rotRetiredOrigins(c, a); recordsToo {
		rotAt(a, 10)
	}
	startWithoutOrigins(c, a)
	check(c, a.Node().Replica().Origins().Rebuilt(), "the story needs a table that has been rebuilt")
	if !recordsToo {
		a.Want(firstOfRun(0), "x")
		a.Want("only here", "x")
	}
	c.Heal()
}

func awaitWholeTable(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	c.Await("the table to be whole", 3*sim.ConvergeRounds, func() bool { return !m.Node().Replica().Origins().Rebuilt() && sound(m) })
}

func TestAMemberThatHasLostItsRetiredOriginsTakesNoDeletedVersionAgain(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ damaged, unswept bool }{
		"with sound records": {}, "with damaged records": {damaged: true}, "beside a peer whose log still has them": {unswept: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, author := abc(c)
				if story.unswept {
					b.Options.KeepChanges = time.Hour
					restart(c, b)
				}
				forgetDeletedVersions(c, true, story.damaged)
				awaitWholeTable(c, a)
				author.Start()
				c.Converge()
				for _, m := range c.Members {
					wantOnly(c, m, firstOfRun, 2)
				}
			})
		})
	}
}

func TestAMemberThatHasLostItsRetiredOriginsWaitsForAPeerWithTheDeletesThatItsLogLacks(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, SpareUnsent: true}, func(c *sim.Cluster) {
		a, _, author := abc(c)
		forgetDeletedVersions(c, false, false)
		c.Rounds(15)
		check(c, a.Node().Replica().Origins().Rebuilt(), "it has resynced from a peer that lacks the deletes")
		author.Start()
		awaitWholeTable(c, a)
		c.Converge()
		for _, m := range c.Members {
			for i := range manyRuns {
				m.Want(firstOfRun(i), "x")
				m.Want(lastOfRun(i))
			}
		}
	})
}

// The versions in the hole were the last of their origins, so the rebuilt table does not cover them.
func TestAMemberThatHasLostItsRetiredOriginsHoldsNoVersionThatItDoesNotCover(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		retireMany(c, b)
		a.Backup() // which flushes
		c.Partition(a)
		c.Must(errors.Join(a.Stop(), away.Stop()))
		b.Restore(b.Backup()) // so that it is not whole, and no resync is asked of it
		b.Start()
		rotRetiredOrigins(c, a)
		rotAt(a, 75)
		startWithoutOrigins(c, a)
		c.Heal()
		c.Rounds(10)
		check(c, a.Node().Replica().Origins().Rebuilt() && !sound(a), "it has taken a peer's copy before its resync")
		away.Start()
		awaitWholeTable(c, a)
		c.Converge()
		wantOnly(c, a, lastOfRun, manyRuns+1)
	})
}

// Its log has edits that waited for versions which have gone from the records.
func TestALogIsReplayedThoughTheRetiredOriginsThatItNeedsAreLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retireMany(c, b)
		c.Partition(a)
		deleteAll(a, lastOfRun)
		deleteAll(b, lastOfRun)
		a.Backup() // which flushes
		c.Heal()
		c.Await("the second deletes", sim.ConvergeRounds, func() bool { return c.Level() })
		_, err := a.Node().Replica().DurableClock(c.T.Context())
		c.Must(errors.Join(err, b.Stop()))
		a.PowerCut()
		rotRetiredOrigins(c, a)
		startWithoutOrigins(c, a)
		check(c, len(a.Disk.Files("/salvage-")) == 0, "its log has been set aside")
		wantOnly(c, a, firstOfRun, 1)
	})
}

func TestMembersThatHaveAllLostTheirRetiredOriginsGoOnOnceOneIsToldTo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		retireMany(c, a)
		deleteAll(a, lastOfRun)
		c.Converge()
		c.Partition(a)
		for _, m := range c.Members {
			m.Backup() // which flushes
			c.Must(m.Stop())
			rotRetiredOrigins(c, m)
			startWithoutOrigins(c, m)
		}
		c.Heal()
		c.Rounds(10)
		a.Options.AcceptStaleData = true
		restart(c, a)
		c.Await("both to answer", 3*sim.ConvergeRounds, every(c.Members, func(m *sim.Member) bool {
			return m.Node().Ready() && !m.Node().Replica().Origins().Rebuilt()
		}))
		c.Converge()
		for _, m := range c.Members {
			wantOnly(c, m, firstOfRun, 1)
		}
	})
}
