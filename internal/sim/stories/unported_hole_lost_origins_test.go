//go:build unported

package stories

import (
	"errors"
	"testing"
	"time"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim"
)

func TestAMemberCannotGoBackToTheOlderReleaseWhileItsRetiredOriginsAreRebuilt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		install(c, newer, c.Members...)
		retireMany(c, a)
		c.Partition(a)
		a.Backup() // which flushes
		c.Must(a.Stop())
		rotRetiredOrigins(c, a)
		startWithoutOrigins(c, a)
		wantError(c, "the older release", tryInstall(a, older), format.ErrUnreadable)
		install(c, newer, a)
		c.Heal()
		awaitWholeTable(c, a)
		c.Rounds(5)
		install(c, older, c.Members...)
		c.Converge()
	})
}

func TestTheOlderReleaseRefusesABackupOfRetiredOriginsThatWereRebuilt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		install(c, newer, c.Members...)
		retireMany(c, a)
		c.Partition(a)
		c.Must(older.Check(backupFormat(c, a.Backup()))) // which flushes
		c.Must(a.Stop())
		rotRetiredOrigins(c, a)
		startWithoutOrigins(c, a)
		c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
		backup := a.Backup()
		wantError(c, "a restore by the older release", older.Check(backupFormat(c, backup)), format.ErrUnreadable)
		a.Restore(backup)
		wantError(c, "a start of the older release", tryInstall(a, older), format.ErrUnreadable)
		install(c, newer, a)
		c.Heal()
		awaitWholeTable(c, a)
		c.Await("it to catch up", 3*sim.ConvergeRounds, a.Node().Ready)
		c.Rounds(5)
		c.Must(older.Check(backupFormat(c, a.Backup())))
		install(c, older, c.Members...)
		c.Converge()
	})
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
		rotRecord(c, a, lastOfRun(400))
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

// The replica's failure is then the disk's, and says nothing of the table.
func TestAMemberKeepsALinkThoughItFindsItsRetiredOriginsLostAfterItsDiskHasFailed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		retireMany(c, a)
		c.Partition(a)
		a.Backup() // which flushes
		restart(c, a)
		a.Put("only here", "x", nil)
		writeInSomeRuns(c, b) // whose origins a link must look up
		turnReadOnly(c, a)
		rotRetiredOrigins(c, a)
		c.Heal()
		c.Await("it to hear that its write has left", 3*sim.ConvergeRounds, func() bool { return a.Status().UnsentEdits == 0 && len(b.Values("only here")) > 0 })
		c.Rounds(10)
		for range 10 {
			c.Rounds(1)
			check(c, a.Status().Neighbours == 1, "it has lost its link")
		}
	})
}
