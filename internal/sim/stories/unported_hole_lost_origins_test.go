//go:build unported

package stories

import (
	"testing"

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
